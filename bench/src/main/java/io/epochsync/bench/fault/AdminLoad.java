package io.epochsync.bench.fault;

import static io.epochsync.bench.fault.ClusterCaller.drawElement;
import static io.epochsync.bench.fault.ClusterCaller.drawInt;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.epochsync.bench.fault.HistoryEntry.Assignment;
import io.epochsync.bench.fault.HistoryEntry.Device;
import io.epochsync.bench.fault.HistoryEntry.DeviceRevocation;
import io.epochsync.bench.fault.HistoryEntry.FinalListings;
import io.epochsync.bench.fault.HistoryEntry.Membership;
import io.epochsync.bench.fault.HistoryEntry.PatientRead;
import io.epochsync.bench.fault.HistoryEntry.Purge;
import io.epochsync.bench.fault.HistoryEntry.Truncation;
import io.epochsync.bench.net.Request;
import io.epochsync.bench.net.Response;
import io.epochsync.client.wire.Problem;
import io.netty.handler.codec.http.HttpMethod;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes and records administrators' calls. Thread-safe, but the assignments of one patient, and the
 * membership changes of one user, must come from one thread at a time.
 */
final class AdminLoad {
  private static final int DEVICE_REPLACEMENT_DELAY_MILLIS = 2000;
  private static final int SWEEP_POLL_MILLIS = 1000;
  private static final Duration RETENTION = Duration.ofSeconds(2);

  private final ClusterCaller caller;
  private final Population population;
  private final String token;
  private final AtomicLong sourceVersion = new AtomicLong();
  private final Map<String, Request> supersededRequests = new ConcurrentHashMap<>();

  /** A final response. A refusal has the {@code end} {@link HistoryEntry#NEVER}. */
  record TimedResponse(long start, long end, JsonNode body) {
    boolean isRefusal() {
      return end == HistoryEntry.NEVER;
    }
  }

  AdminLoad(ClusterCaller caller, Population population, String token) {
    this.caller = caller;
    this.population = population;
    this.token = token;
  }

  boolean isClusterEmpty() {
    return sendCall(createRequest(HttpMethod.GET, "teams", Map.of())).body.path("teams").isEmpty();
  }

  void createTeam(String team) {
    sendCall(createRequest(HttpMethod.PUT, "teams/" + team, Map.of()));
  }

  /** Assigns {@code patient} to between zero and three random teams. */
  void reassignPatient(String patient) {
    int teamCount = drawElement(List.of(0, 1, 1, 1, 2, 2, 2, 2, 3, 3));
    assignPatient(
        patient,
        Stream.generate(() -> drawElement(Population.TEAMS)).distinct().limit(teamCount).toList());
  }

  void assignPatient(String patient, List<String> teams) {
    Request request =
        createRequest(
            HttpMethod.PUT,
            "patients/" + patient + "/teams",
            Map.of("teams", teams, "sourceVersion", sourceVersion.incrementAndGet()));
    recordCall(
        request, response -> new Assignment(response.start, response.end, patient, teams), 409);
    repeatSupersededCall(request);
  }

  void setMembership(String user, String team, boolean isMember) {
    Request request =
        createRequest(
            isMember ? HttpMethod.PUT : HttpMethod.DELETE,
            "teams/" + team + "/members/" + user,
            Map.of("sourceVersion", sourceVersion.incrementAndGet()));
    recordCall(
        request, response -> new Membership(response.start, response.end, user, team, isMember));
    repeatSupersededCall(request);
  }

  /** Revokes a device, which keeps pushing and pulling until it is replaced. */
  void revokeDevice() {
    int tablet = drawInt(population.getTabletCount());
    Device device = population.getDevice(tablet);
    recordCall(
        createRequest(
            HttpMethod.DELETE, "users/" + device.user() + "/devices/" + device.id(), Map.of()),
        response -> new DeviceRevocation(response.start, response.end, device));
    caller.sleepMillis(DEVICE_REPLACEMENT_DELAY_MILLIS);
    population.replaceDevice(tablet);
  }

  /** Purges a patient in one call of eight, and otherwise a record. */
  void purgeData() {
    int slot = drawInt(Population.PATIENT_COUNT);
    String patient = population.getPatient(slot);
    if (drawInt(8) == 0) {
      sendPurge(patient, "", Map.of("scope", "patient", "patient", patient));
      population.replacePatient(slot, this::reassignPatient);
    } else {
      int visitSlot = drawInt(Population.VISITS_PER_PATIENT);
      String visit = population.getVisit(slot, visitSlot);
      sendPurge(
          patient,
          visit,
          Map.of("scope", "records", "patient", patient, "records", List.of(visit)));
      population.replaceVisit(slot, visitSlot);
    }
    readPatient(patient);
  }

  /** Drops the changes from more than {@link #RETENTION} before {@code micros}. */
  void truncateFeeds(long micros) {
    Instant before = Instant.ofEpochMilli(micros / 1000).minus(RETENTION);
    // Each attempt is recorded: a delayed one drops newer changes if the leader's clock is behind.
    caller.sendCall(
        createRequest(HttpMethod.POST, "truncate", Map.of("before", before.toString())),
        (_, start, response) -> {
          caller.recordEntry(new Truncation(start, response.receivedMicros()));
          Problem problem = response.problem();
          if (problem != null && !problem.isTransient()) {
            throw new IllegalStateException("a truncation got " + problem);
          }
          return problem == null;
        });
  }

  /** A sweep truncates the Raft logs, so that returning replicas need snapshots. */
  void startErasureSweep() {
    sendCall(createRequest(HttpMethod.POST, "erasure-sweeps", Map.of()));
  }

  void readPatient(String patient) {
    TimedResponse response =
        sendCall(createRequest(HttpMethod.GET, "patients/" + patient, Map.of()), 404);
    caller.recordEntry(
        new PatientRead(
            response.start,
            caller.getMicros(),
            patient,
            response.body.path("version").asLong(PatientRead.NOT_FOUND),
            PageEvent.parseEdits(response.body)));
  }

  Set<String> listHeldKeys() {
    return listItems("held", "held").stream()
        .map(write -> write.path("key").asText())
        .collect(Collectors.toSet());
  }

  /** Starts one sweep, waits until every listed purge is erased, and records the listings. */
  void recordFinalListings() {
    startErasureSweep();
    Set<String> erasedIds = new HashSet<>();
    for (JsonNode purge : listItems("purges", "purges")) {
      String id = purge.path("purge").asText();
      for (JsonNode latest = purge; !latest.path("status").asText().equals("erased"); ) {
        caller.sleepMillis(SWEEP_POLL_MILLIS);
        latest = sendCall(createRequest(HttpMethod.GET, "purges/" + id, Map.of())).body;
      }
      erasedIds.add(id);
    }
    List<JsonNode> events = listItems("audit", "events");
    caller.recordEntry(
        new FinalListings(
            events.stream().map(AuditChecks::parseEvent).toList(),
            events.stream()
                .filter(event -> erasedIds.contains(event.path("purge").asText()))
                .map(AuditChecks::parseEvent)
                .collect(Collectors.toSet())));
  }

  private List<JsonNode> listItems(String listing, String member) {
    List<JsonNode> items = new ArrayList<>();
    for (String path = listing; ; ) {
      JsonNode page = sendCall(createRequest(HttpMethod.GET, path, Map.of())).body;
      page.path(member).forEach(items::add);
      if (!page.hasNonNull("next")) {
        return items;
      }
      String next = URLEncoder.encode(page.path("next").asText(), StandardCharsets.UTF_8);
      path = listing + "?after=" + next;
    }
  }

  private void sendPurge(String patient, String record, Map<String, ?> body) {
    recordCall(
        createRequest(HttpMethod.POST, "purges", body),
        response -> new Purge(response.start, response.end, patient, record));
  }

  /**
   * Sometimes repeats the target's previous call. It must change nothing, so it is not recorded.
   */
  private void repeatSupersededCall(Request latest) {
    Request superseded = supersededRequests.put(latest.path(), latest);
    if (superseded != null && !latest.path().contains(Population.PROBE_PREFIX) && drawInt(5) == 0) {
      sendCall(superseded, 409);
    }
  }

  Request createRequest(HttpMethod method, String path, Map<String, ?> body) {
    return Request.createJson(
        method,
        "/v1/admin/" + path,
        token,
        body.isEmpty() ? new byte[0] : ClusterCaller.formatJson(body));
  }

  void recordCall(
      Request request, Function<TimedResponse, HistoryEntry> entryFactory, int... refusalStatuses) {
    observeCall(
        () -> sendCall(request, refusalStatuses),
        response -> caller.recordEntry(entryFactory.apply(response)));
  }

  /**
   * Runs {@code recorder} also without a final response, because the call can still take effect.
   */
  TimedResponse observeCall(Supplier<TimedResponse> call, Consumer<TimedResponse> recorder) {
    TimedResponse response =
        new TimedResponse(caller.getMicros(), HistoryEntry.NEVER, MissingNode.getInstance());
    try {
      response = call.get();
      return response;
    } finally {
      recorder.accept(response);
    }
  }

  TimedResponse sendCall(Request request, int... refusalStatuses) {
    long start = caller.getMicros();
    Response response = caller.sendCall(request);
    Problem problem = response.problem();
    if (problem != null
        && IntStream.of(refusalStatuses).noneMatch(status -> status == problem.status())) {
      throw new IllegalStateException(request.method() + " " + request.path() + " got " + problem);
    }
    return new TimedResponse(
        start,
        problem == null ? response.receivedMicros() : HistoryEntry.NEVER,
        ClusterCaller.parseJson(response.body()));
  }
}
