package io.epochsync.cluster.data.admin;

import io.epochsync.cluster.RpcTypes;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.cluster.data.DataContext;
import io.epochsync.cluster.data.replica.PartitionLeader;
import io.epochsync.cluster.data.routing.PartitionCall;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.HomeLedger;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.MutationResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The administrator's calls on held writes. Owned by the event loop. */
public final class HeldWrites implements HeldWriteService {
  public static final PartitionCall<Query, Answer> LIST =
      PartitionCall.createQuery(
          RpcTypes.LIST_HELD_WRITES, Query.class, Answer.class, HeldWrites::listInPartition);

  /** No identifier contains this character. */
  private static final String POSITION_SEPARATOR = "~";

  private static final Pattern POSITION = Pattern.compile("(.*?)" + POSITION_SEPARATOR + "(.*)");

  private final DataContext context;

  record Query(
      @Nullable String team,
      @Nullable String patient,
      String afterPatient,
      String afterKey,
      int limit) {}

  record Answer(List<HeldSummary> writes) {}

  public HeldWrites(DataContext context) {
    this.context = context;
  }

  @Override
  public CompletableFuture<AdminService.Listing<HeldSummary>> listHeldWrites(
      @Nullable String team, @Nullable String patient, @Nullable String after, int limit) {
    return ApiCalls.runOnLoop(
        context.loop,
        () ->
            Futures.callAll(team == null ? List.<String>of() : List.of(team), context::requireTeam)
                .thenCompose(_ -> listWrites(team, patient, after, limit)));
  }

  @Override
  public void readHeldWrite(String patient, String key, ResponseChannel channel) {
    new PatientRead(context, patient, channel, (_, image) -> extractWrite(image, patient, key))
        .start();
  }

  @Override
  public CompletableFuture<MutationResult> resolveHeldWrite(
      String actor, String patient, String key, boolean release) {
    return ApiCalls.runOnLoop(context.loop, () -> resolveWrite(actor, patient, key, release));
  }

  /** Returns held writes in order of patient and key. */
  private CompletableFuture<AdminService.Listing<HeldSummary>> listWrites(
      @Nullable String team, @Nullable String patient, @Nullable String after, int limit) {
    MatchResult position =
        MergedListing.parsePosition(POSITION, after == null ? POSITION_SEPARATOR : after);
    Query query = new Query(team, patient, position.group(1), position.group(2), limit + 1);
    return context
        .router
        .callAllLeaders(LIST, query)
        .thenApply(
            answers -> {
              // A patient that changes its home between two answers can appear in both.
              List<HeldSummary> writes =
                  answers.stream()
                      .flatMap(answer -> answer.writes.stream())
                      .distinct()
                      .sorted(
                          Comparator.comparing(HeldSummary::patient)
                              .thenComparing(HeldSummary::key))
                      .toList();
              return AdminService.Listing.cut(
                  writes, limit, last -> last.patient() + POSITION_SEPARATOR + last.key());
            });
  }

  private CompletableFuture<MutationResult> resolveWrite(
      String actor, String patient, String key, boolean release) {
    return context.directories.callHome(
        patient,
        home ->
            context
                .router
                .callLeader(
                    home.partition(),
                    PartitionLeader.EXECUTE,
                    new Command.ResolveHeld(home.name(), patient, key, release, actor))
                .thenApply(
                    result ->
                        switch (((CommandResult.Written) result).outcomes().getFirst()) {
                          case WriteOutcome.Decided decided ->
                              Optional.of(requireOutcome(decided.result(), key, release));
                          case WriteOutcome.NotHeld _ -> throw createNotFound(patient, key);
                          case WriteOutcome.Forward _,
                              WriteOutcome.Conflicting _,
                              WriteOutcome.Reroute _ ->
                              Optional.<MutationResult>empty();
                        }));
  }

  private static GatedResponse extractWrite(PatientImage image, String patient, String key) {
    HomeLedger.HeldMutation held = image.getLedger().findHeldMutation(key);
    if (held == null) {
      throw createNotFound(patient, key);
    }
    return new GatedResponse.HeldWrite(summarize(patient, held.write()), held.operations());
  }

  private static MutationResult requireOutcome(MutationResult result, String key, boolean release) {
    MutationResult.Reason reason = result.reason();
    if (release ? reason != null : reason != MutationResult.Reason.DISCARDED) {
      throw new ApiException(
          ErrorCode.CONFLICT,
          "held write "
              + key
              + " cannot be "
              + (release ? "released" : "discarded")
              + ": its outcome is "
              + (reason == null ? "applied" : reason.getWireName()));
    }
    return result;
  }

  private static Answer listInPartition(Partition state, Query query) {
    List<HeldSummary> writes = new ArrayList<>();
    for (PatientCopy copy :
        state.getHomesWithHeldWrites().tailMap(query.afterPatient, true).values()) {
      String patient = copy.getPatient();
      if ((query.patient == null || query.patient.equals(patient))
          && (query.team == null || copy.getAssignment().includesTeam(query.team))) {
        for (HeldWrite write :
            copy.getHeldWrites().stream()
                .filter(
                    held ->
                        !patient.equals(query.afterPatient)
                            || held.key().compareTo(query.afterKey) > 0)
                .sorted(Comparator.comparing(HeldWrite::key))
                .toList()) {
          writes.add(summarize(patient, write));
          if (writes.size() == query.limit) {
            return new Answer(writes);
          }
        }
      }
    }
    return new Answer(writes);
  }

  private static HeldSummary summarize(String patient, HeldWrite write) {
    return new HeldSummary(
        patient,
        write.key(),
        write.author().user(),
        write.author().device(),
        write.reason(),
        write.heldAtMillis());
  }

  private static ApiException createNotFound(String patient, String key) {
    return new ApiException(
        ErrorCode.NOT_FOUND, "patient " + patient + " has no held write with key " + key);
  }
}
