package io.epochsync.bench.fault;

import static io.epochsync.bench.fault.ClusterCaller.drawElement;
import static io.epochsync.bench.fault.ClusterCaller.drawInt;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsync.bench.fault.AdminLoad.TimedResponse;
import io.epochsync.bench.fault.HistoryEntry.HeldDecision;
import io.epochsync.bench.fault.HistoryEntry.Outcome;
import io.epochsync.bench.fault.HistoryEntry.Review;
import io.epochsync.bench.fault.HistoryEntry.WritePurge;
import io.epochsync.client.wire.ResponseDecoder;
import io.epochsync.protocol.MutationResult;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;

/**
 * Makes and records the reviews and decisions of held writes. Thread-safe, but the writes of one
 * device must be decided by the thread that pushes them.
 */
final class ReviewLoad {
  private static final int DISCARDS_PER_PURGE = 20;

  private final ClusterCaller caller;
  private final AdminLoad admin;
  private final Map<String, List<String>> discardedKeysByPatient = new ConcurrentHashMap<>();

  ReviewLoad(ClusterCaller caller, AdminLoad admin) {
    this.caller = caller;
    this.admin = admin;
  }

  /** Discards the write in one call of three, and otherwise releases its group. */
  void decideHeldWrite(String patient, String key) {
    if (drawInt(3) == 0 || !releaseGroup(patient, key)) {
      discardWrite(patient, key);
    }
  }

  void reviewRandomDiscardedWrite(String patient) {
    List<String> keys = discardedKeysByPatient.get(patient);
    if (keys != null && !keys.isEmpty()) {
      reviewWrite(patient, drawElement(keys));
    }
  }

  void reviewDiscardedWrites(String patient) {
    discardedKeysByPatient
        .getOrDefault(patient, List.of())
        .forEach(key -> reviewWrite(patient, key));
  }

  /**
   * Returns false if the group must be copied. Before the right call, this makes those that the
   * server must refuse: the release of a group's first write, or of a group that must be copied.
   */
  private boolean releaseGroup(String patient, String key) {
    while (true) {
      JsonNode review = reviewWrite(patient, key);
      List<String> keys = listGroupKeys(review);
      if (keys.isEmpty()) {
        return true;
      }
      if (review.path("group").findValuesAsText("action").contains("copy")) {
        return decideWrites(patient, keys, true, TimedResponse::isRefusal);
      }
      if ((keys.size() > 1
              && decideWrites(patient, keys.subList(0, 1), true, ReviewLoad::isIncomplete))
          || decideWrites(patient, keys, true, ReviewLoad::isIncomplete)) {
        return true;
      }
    }
  }

  private void discardWrite(String patient, String key) {
    decideWrites(patient, List.of(key), false, _ -> false);
    discardedKeysByPatient.computeIfAbsent(patient, _ -> new CopyOnWriteArrayList<>()).add(key);
    if (drawInt(DISCARDS_PER_PURGE) == 0) {
      Map<String, ?> body = Map.of("scope", "write", "patient", patient, "key", key);
      admin.recordCall(
          admin.createRequest(HttpMethod.POST, "purges", body),
          response -> new WritePurge(response.start(), response.end(), key),
          404,
          409);
      reviewWrite(patient, key);
    }
  }

  private JsonNode reviewWrite(String patient, String key) {
    String path = "patients/" + patient + "/held/" + key;
    TimedResponse response =
        admin.sendCall(admin.createRequest(HttpMethod.GET, path, Map.of()), 404);
    caller.recordEntry(
        new Review(
            response.start(),
            caller.getMicros(),
            key,
            PageEvent.parseEditList(response.body().path("operations")),
            listGroupKeys(response.body())));
    return response.body();
  }

  /** Returns false, and records no decision, if the response matches {@code isExpectedRefusal}. */
  private boolean decideWrites(
      String patient,
      List<String> keys,
      boolean isRelease,
      Predicate<TimedResponse> isExpectedRefusal) {
    String path = "patients/" + patient + "/held/" + (isRelease ? "release" : "discard");
    return !isExpectedRefusal.test(
        admin.observeCall(
            () -> sendDecision(path, keys),
            response -> {
              if (response.body().isMissingNode() || !isExpectedRefusal.test(response)) {
                recordDecisions(keys, isRelease, response);
              }
            }));
  }

  private void recordDecisions(List<String> keys, boolean isRelease, TimedResponse response) {
    long end = caller.getMicros();
    List<Outcome> outcomes = decodeOutcomes(response, keys.size());
    for (int index = 0; index < keys.size(); index++) {
      caller.recordEntry(
          new HeldDecision(response.start(), end, keys.get(index), isRelease, outcomes.get(index)));
    }
  }

  /** Answers each conflict of a release by overwriting at the version that the refusal states. */
  private TimedResponse sendDecision(String path, List<String> keys) {
    TimedResponse first =
        admin.sendCall(admin.createRequest(HttpMethod.POST, path, Map.of("keys", keys)), 404, 409);
    TimedResponse last = first;
    while (last.isRefusal() && last.body().has("conflicts")) {
      Map<String, ?> body =
          Map.of("keys", keys, "onConflict", "overwrite", "version", last.body().path("version"));
      last = admin.sendCall(admin.createRequest(HttpMethod.POST, path, body), 404, 409);
    }
    return new TimedResponse(first.start(), last.end(), last.body());
  }

  private static List<Outcome> decodeOutcomes(TimedResponse response, int keyCount) {
    if (response.body().isMissingNode()) {
      return Collections.nCopies(keyCount, Outcome.UNKNOWN);
    }
    if (response.isRefusal()) {
      return Collections.nCopies(keyCount, new Outcome(MutationResult.Reason.PURGED, 0, false));
    }
    return ResponseDecoder.decodeStatuses(ClusterCaller.formatJson(response.body()), keyCount)
        .stream()
        .map(status -> Outcome.of(Objects.requireNonNull(status.result())))
        .toList();
  }

  private static boolean isIncomplete(TimedResponse response) {
    return response.body().has("missingKeys");
  }

  private static List<String> listGroupKeys(JsonNode review) {
    return review.path("group").valueStream().map(write -> write.path("key").asText()).toList();
  }
}
