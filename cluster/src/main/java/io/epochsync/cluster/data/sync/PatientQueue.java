package io.epochsync.cluster.data.sync;

import io.epochsync.cluster.api.WriteCost;
import io.epochsync.core.command.Authority;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The undecided mutations that one push has for one patient. Owned by the event loop. */
final class PatientQueue {
  private static final int MAX_COMMAND_WEIGHT = 128 << 10;

  final String patient;

  /** Null if the directories must provide it. */
  WriteRoute.@Nullable ToTeam route;

  int rerouteCount;

  /** Whether an attempt of a command got no answer, so that its mutations may be stored. */
  boolean hasUnknownOutcome;

  /** Whether the directory's leader provided the last entry, as a rejection requires. */
  boolean isEntryCurrent;

  private final PushPlan plan;
  private final MutationResult[] results;
  private final Runnable onFinished;
  private int headIndex;
  private int sentCount;

  /** By key. A command has one authority, so it ends before a late note of another team. */
  private Map<String, WriteRoute.ToTeam> lateNoteRoutes = Map.of();

  /** Whether a rejection became {@code retry}, which all later mutations must get too. */
  private boolean needsRetry;

  /** By key, from earlier commands. The home may have forgotten those keys by the next one. */
  private @Nullable Map<String, Long> appliedVersions;

  /** The queue stores its part of {@code results}, and then runs {@code onFinished}. */
  PatientQueue(
      PushPlan plan,
      MutationResult[] results,
      int headIndex,
      WriteRoute.@Nullable ToTeam route,
      Runnable onFinished) {
    this.plan = plan;
    this.results = results;
    this.headIndex = headIndex;
    this.route = route;
    this.onFinished = onFinished;
    patient = getHead().patient();
  }

  boolean isFinished() {
    return headIndex == PushPlan.NO_INDEX;
  }

  Mutation getHead() {
    return plan.mutations.get(headIndex);
  }

  List<Mutation> listMutations() {
    return IntStream.iterate(headIndex, index -> index >= 0, index -> plan.nextIndexes[index])
        .mapToObj(plan.mutations::get)
        .toList();
  }

  /** Adds at least one mutation to {@code command}, and returns whether that is full. */
  boolean addToCommand(List<Mutation> command, WriteCost cost) {
    sentCount = 0;
    for (int index = headIndex; index >= 0; index = plan.nextIndexes[index]) {
      if (sentCount > 0 && !Objects.equals(findRoute(index), route)) {
        return false;
      }
      command.add(addAppliedVersions(plan.mutations.get(index)));
      sentCount++;
      plan.addCost(index, cost);
      if (cost.getWeight() >= MAX_COMMAND_WEIGHT) {
        return true;
      }
    }
    return false;
  }

  /** Takes one outcome for each mutation that {@link #addToCommand} has added. */
  void receiveOutcomes(Iterator<WriteOutcome> outcomes) {
    MutationResult.Reason retryReason = null;
    int firstIndex = headIndex;
    for (int count = 0; count < sentCount; count++) {
      WriteOutcome outcome = outcomes.next();
      if (outcome instanceof WriteOutcome.Decided(MutationResult result)) {
        decideHead(result);
        retryReason =
            result.status() == MutationResult.Status.RETRY ? result.reason() : retryReason;
      } else {
        route =
            outcome instanceof WriteOutcome.Forward forward
                ? new WriteRoute.ToTeam(forward.home(), new Authority.ViaMirror(forward.mirror()))
                : null;
      }
    }
    // The leader has skipped the patient's later mutations.
    if (retryReason != null) {
      refuseRemaining(retryReason);
    }
    route = route == null || isFinished() ? route : findRoute(headIndex);
    for (int index = firstIndex; index < headIndex; index = plan.nextIndexes[index]) {
      if (results[index].status() == MutationResult.Status.APPLIED) {
        appliedVersions = Objects.requireNonNullElseGet(appliedVersions, HashMap::new);
        appliedVersions.put(plan.mutations.get(index).key(), results[index].version());
      }
    }
  }

  void followRoute(WriteRoute newRoute) {
    followRoute(newRoute, Map.of());
  }

  void followRoute(WriteRoute newRoute, Map<String, WriteRoute.ToTeam> newLateNoteRoutes) {
    lateNoteRoutes = newLateNoteRoutes;
    switch (newRoute) {
      case WriteRoute.ToTeam toTeam -> {
        route = toTeam;
        route = findRoute(headIndex);
      }
      case WriteRoute.Rejected rejected -> refuseRemaining(rejected.reason());
    }
  }

  /** Any of the routes holds a mutation that is no late note, so that keeps the current one. */
  private WriteRoute.@Nullable ToTeam findRoute(int index) {
    return lateNoteRoutes.isEmpty()
        ? route
        : lateNoteRoutes.getOrDefault(plan.mutations.get(index).key(), route);
  }

  void refuseRemaining(MutationResult.Reason reason) {
    while (!isFinished()) {
      decideHead(MutationResult.refused(reason));
    }
  }

  private Mutation addAppliedVersions(Mutation mutation) {
    Map<String, Long> versions = appliedVersions;
    return versions == null
        ? mutation
        : mutation.withDependencyVersions(
            entry -> versions.getOrDefault(entry.key(), entry.version()));
  }

  private void decideHead(MutationResult result) {
    // A rejection means "not stored", but a purge can follow an attempt that stored the mutation.
    needsRetry |= hasUnknownOutcome && result.status() == MutationResult.Status.REJECTED;
    results[headIndex] =
        needsRetry ? MutationResult.refused(MutationResult.Reason.UNAVAILABLE) : result;
    headIndex = plan.nextIndexes[headIndex];
    if (isFinished()) {
      onFinished.run();
    }
  }
}
