package io.epochsync.simulation.check;

import io.epochsync.core.command.Command;
import io.epochsync.core.command.Command.ReleaseHeld.OnConflict;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.model.Author;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Conflict;
import io.epochsync.protocol.Operation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks a release or copy of held writes when its log entry first applies (I4, I5, I13). */
final class ReleaseChecker {
  private final Checkers checkers;
  private final WriteChecker writes;
  private final Command.ReleaseHeld release;

  /** In the order in which the writes were held. */
  private final Map<WriteTrace, WriteOutcome> outcomes = new LinkedHashMap<>();

  ReleaseChecker(Checkers checkers, Command.ReleaseHeld release, List<WriteOutcome> keyOutcomes) {
    this.checkers = checkers;
    this.release = release;
    writes = checkers.writes();
    IntStream.range(0, keyOutcomes.size())
        .mapToObj(
            index -> Map.entry(writes.getTrace(release.keys().get(index)), keyOutcomes.get(index)))
        .sorted(Comparator.comparingInt(entry -> entry.getKey().arrivalIndex))
        .forEach(entry -> outcomes.put(entry.getKey(), entry.getValue()));
  }

  void checkOutcomes() {
    Map<WriteTrace, MutationResult> applied = new LinkedHashMap<>();
    outcomes.forEach(
        (write, outcome) -> {
          if (outcome instanceof WriteOutcome.Decided(MutationResult result)
              && result.reason() == null
              && !result.duplicate()) {
            applied.put(write, result);
          }
        });
    if (applied.isEmpty()) {
      checkRefusal();
      return;
    }
    require(
        outcomes.keySet().stream()
            .allMatch(write -> applied.containsKey(write) || !isReleasable(write)),
        "I5: a release applies only some of its writes");
    // The writes of one release do not conflict with each other, so all are checked first.
    Map<WriteTrace, List<Operation>> operations =
        applied.keySet().stream().collect(Collectors.toMap(write -> write, this::checkApplication));
    applied.forEach((write, result) -> recordApplication(write, operations.get(write), result));
    if (applied.size() > 1) {
      checkers.statistics().countEvent("releases of several writes");
    }
  }

  private void checkRefusal() {
    boolean hasCause = false;
    for (Map.Entry<WriteTrace, WriteOutcome> entry : outcomes.entrySet()) {
      WriteTrace write = entry.getKey();
      boolean isRepeat = !write.refusedCallIds.add(release.callId());
      hasCause |= isRepeat || !isReleasable(write);
      if (entry.getValue() instanceof WriteOutcome.Conflicting refusal
          && !refusal.conflicts().isEmpty()) {
        hasCause = true;
        require(
            findBlockingConflicts(write).containsAll(refusal.conflicts())
                && excludePurged(findBlockingConflicts(write))
                    .allMatch(refusal.conflicts()::contains),
            "I13: a refusal has the wrong conflicts");
        checkers.statistics().countEvent("refused releases " + release.onConflict());
      }
    }
    require(hasCause, "I6: a release is refused without cause");
  }

  /** Returns the operations that the release must apply for {@code write}. */
  private List<Operation> checkApplication(WriteTrace write) {
    require(write.isHeld() && matchesCall(write), "I4: a release applies a write that it must not");
    require(
        !write.refusedCallIds.contains(release.callId()),
        "I14: a release applies after its refusal");
    require(
        excludePurged(findBlockingConflicts(write)).findAny().isEmpty(),
        "I13: a release replaces a value that its administrator has not seen");
    Set<Conflict> conflicts = findConflictsSince(write, write.getReleaseBaseVersion());
    checkers
        .statistics()
        .countEvent(
            "releases "
                + (excludePurged(conflicts).findAny().isEmpty()
                    ? "without conflicts"
                    : release.onConflict()));
    return excludeConflicts(
        write.committedOperations, release.onConflict() == OnConflict.KEEP ? conflicts : Set.of());
  }

  private void recordApplication(
      WriteTrace write, List<Operation> operations, MutationResult result) {
    if (release.isCopy()) {
      writes.recordDiscard(write);
      writes.recordVersion(
          release.patient(), result.version(), new Author(release.actor(), ""), operations);
      checkers.statistics().countEvent("copies of writes with expired keys");
    } else {
      writes.recordApplication(write, operations, result.version());
    }
  }

  private boolean isReleasable(WriteTrace write) {
    return write.isHeld() && matchesCall(write) && !writes.mayBeFullyPurged(write.mutation.key());
  }

  /** A write with an expired key can only be copied, and any other only released. */
  private boolean matchesCall(WriteTrace write) {
    return release.isCopy() == (write.getReason() == MutationResult.Reason.KEY_EXPIRED);
  }

  private Set<Conflict> findBlockingConflicts(WriteTrace write) {
    long reviewedVersion = Objects.requireNonNullElse(release.reviewedVersion(), Long.MAX_VALUE);
    return findConflictsSince(
        write,
        release.onConflict() == OnConflict.REFUSE
            ? write.getReleaseBaseVersion()
            : Math.max(reviewedVersion, write.getReleaseBaseVersion()));
  }

  /** A release conflicts with the changes of any author, that of {@code write} included. */
  private Set<Conflict> findConflictsSince(WriteTrace write, long baseVersion) {
    return writes
        .getHistory(release.patient())
        .findConflicts(
            write.committedOperations,
            Long.MAX_VALUE,
            revision -> revision.version() > baseVersion,
            true);
  }

  private Stream<Conflict> excludePurged(Set<Conflict> conflicts) {
    Set<String> purgedRecords = checkers.access().getPurgedRecords(release.patient());
    return conflicts.stream().filter(conflict -> !purgedRecords.contains(conflict.record()));
  }

  private static List<Operation> excludeConflicts(
      List<Operation> operations, Set<Conflict> conflicts) {
    List<Operation> remaining = new ArrayList<>();
    for (Operation operation : operations) {
      Predicate<String> isApplied =
          field -> !conflicts.contains(new Conflict(operation.record(), field));
      if (isApplied.test(null)) {
        remaining.add(
            new Operation(
                operation.kind(),
                operation.record(),
                operation.set().stream().filter(field -> isApplied.test(field.name())).toList(),
                operation.unset().stream().filter(isApplied).toList()));
      }
    }
    return remaining;
  }

  private void require(boolean condition, String rule) {
    if (!condition) {
      checkers
          .violations()
          .require(
              false,
              rule,
              release,
              outcomes,
              outcomes.keySet().stream()
                  .map(
                      write ->
                          List.of(
                              write.committedOperations,
                              findConflictsSince(write, write.getReleaseBaseVersion())))
                  .toList());
    }
  }
}
