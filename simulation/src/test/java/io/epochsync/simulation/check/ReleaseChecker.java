package io.epochsync.simulation.check;

import io.epochsync.core.command.Command;
import io.epochsync.core.command.ReviewStep;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.model.Author;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Conflict;
import io.epochsync.protocol.Operation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Checks a release or copy of held writes when its log entry first applies (I4, I5, I13). */
final class ReleaseChecker {
  private final Checkers checkers;
  private final WriteChecker writes;
  private final Command.Review release;
  private final ReleaseModel model;
  private final Set<String> copiedKeys = new HashSet<>();

  /** In the order in which the writes were held. */
  private final Map<WriteTrace, WriteOutcome> outcomes = new LinkedHashMap<>();

  ReleaseChecker(
      Checkers checkers,
      Command.Review release,
      List<ReviewStep> steps,
      List<WriteOutcome> keyOutcomes) {
    this.checkers = checkers;
    this.release = release;
    writes = checkers.writes();
    model = new ReleaseModel(writes, release.patient(), Long.MAX_VALUE);
    for (ReviewStep step : steps) {
      if ((step instanceof ReviewStep.Release released && released.isCopy())
          || (step instanceof ReviewStep.ReleaseStored stored && stored.isCopy())) {
        copiedKeys.add(step.key());
      }
    }
    IntStream.range(0, keyOutcomes.size())
        .mapToObj(
            index -> Map.entry(writes.getTrace(release.keys().get(index)), keyOutcomes.get(index)))
        .sorted(Comparator.comparingInt(entry -> entry.getKey().arrivalIndex))
        .forEach(entry -> outcomes.put(entry.getKey(), entry.getValue()));
  }

  void checkOutcomes() {
    Map<Long, WriteTrace> applied = new TreeMap<>();
    outcomes.forEach(
        (write, outcome) -> {
          if (outcome instanceof WriteOutcome.Decided(MutationResult result)
              && result.reason() == null
              && !result.duplicate()) {
            applied.put(result.version(), write);
          }
        });
    if (applied.isEmpty()) {
      checkRefusal();
      return;
    }
    require(
        outcomes.keySet().stream()
            .allMatch(write -> applied.containsValue(write) || !isReleasable(write)),
        "I5: a release applies only some of its writes");
    applied.values().forEach(this::checkApplication);
    applied.forEach(this::recordApplication);
    for (WriteTrace other : writes.getHistory(release.patient()).writes) {
      require(
          !isReleasable(other)
              || Collections.disjoint(other.unappliedDependencies, release.keys())
              || writes.listGroup(other.mutation.key()).stream().anyMatch(this::mayNeedCopy),
          "I5: a release leaves a dependent write behind");
    }
    if (applied.size() > 1) {
      checkers.statistics().countEvent("releases of several writes");
    }
  }

  private void checkRefusal() {
    boolean hasCause = false;
    for (Map.Entry<WriteTrace, WriteOutcome> entry : outcomes.entrySet()) {
      WriteTrace write = entry.getKey();
      hasCause |= !write.refusedCallIds.add(release.callId()) || !isReleasable(write);
      if (entry.getValue() instanceof WriteOutcome.Incomplete(List<String> missingKeys)) {
        require(
            outcomes.keySet().stream()
                .flatMap(member -> writes.listGroup(member.mutation.key()).stream())
                .filter(key -> !release.keys().contains(key))
                .toList()
                .containsAll(missingKeys),
            "I6: a release must include an independent write");
        checkers.statistics().countEvent("refused releases of a part of a group");
        return;
      }
    }
    List<String> heldKeys = release.keys().stream().filter(writes::isHeld).toList();
    hasCause |=
        release.action().isCopy()
            ? heldKeys.stream().noneMatch(writes::needsCopy)
            : heldKeys.stream().anyMatch(this::mayNeedCopy);
    // The model does not know which operations a running purge has already erased.
    boolean isExact = heldKeys.stream().noneMatch(writes::mayBeFullyPurged);
    for (WriteTrace write : orderHeldWrites()) {
      Set<Conflict> blocking = findBlockingConflicts(write);
      if (outcomes.get(write) instanceof WriteOutcome.Conflicting refusal
          && !refusal.conflicts().isEmpty()) {
        hasCause = true;
        require(
            !isExact || excludePurged(blocking).equals(excludePurged(refusal.conflicts())),
            "I13: a refusal has the wrong conflicts");
        checkers
            .statistics()
            .countEvent(release.overwritesConflicts() ? "refused overwrites" : "refused releases");
        if (write.getReason() != MutationResult.Reason.RULE_VIOLATION
            && refusal.conflicts().getFirst().rule() != null) {
          checkers
              .statistics()
              .countEvent("releases refused for a violation of a write with another reason");
        }
      }
    }
    hasCause |=
        release.reviewedVersion() != null
            && release.reviewedVersion() < writes.getFinalVersion(release.patient())
            && heldKeys.stream()
                .flatMap(key -> writes.getTrace(key).mutation.operations().listRecords().stream())
                .anyMatch(checkers.access().getPurgedRecords(release.patient())::contains);
    require(hasCause, "I6: a release is refused without cause");
  }

  private void checkApplication(WriteTrace write) {
    require(write.isHeld(), "I4: a release applies a write that it must not");
    require(!write.isRejected, "I6: a write is released after its rejection");
    require(
        !write.refusedCallIds.contains(release.callId()),
        "I14: a release applies after its refusal");
    require(
        excludePurged(findBlockingConflicts(write)).isEmpty(),
        "I13: a release replaces a value that its administrator has not seen");
    checkers
        .statistics()
        .countEvent(
            release.overwritesConflicts() ? "overwriting releases" : "releases without conflicts");
  }

  private void recordApplication(long version, WriteTrace write) {
    boolean needsCopy =
        write.getReason() == MutationResult.Reason.KEY_EXPIRED
            || write.unappliedDependencies.stream()
                .anyMatch(key -> writes.findDependencyVersion(write, key) <= 0);
    if (!copiedKeys.contains(write.mutation.key())) {
      require(!needsCopy, "I13: a write is released without one that it was built on");
      writes.recordApplication(write, write.committedOperations, version);
      return;
    }
    require(release.action().isCopy() && needsCopy, "I6: a write is copied without cause");
    checkers
        .statistics()
        .countEvent(
            write.getReason() == MutationResult.Reason.KEY_EXPIRED
                ? "copies of writes with expired keys"
                : "copies of writes with missing dependencies");
    writes.recordDiscard(write);
    writes.recordVersion(
        release.patient(), version, new Author(release.actor(), ""), write.committedOperations);
  }

  /** Returns the held writes in order of arrival, except that each follows its dependencies. */
  private List<WriteTrace> orderHeldWrites() {
    List<WriteTrace> remaining =
        new ArrayList<>(outcomes.keySet().stream().filter(WriteTrace::isHeld).toList());
    List<WriteTrace> ordered = new ArrayList<>();
    while (!remaining.isEmpty()) {
      ordered.add(
          remaining.stream()
              .filter(
                  write ->
                      remaining.stream()
                          .noneMatch(
                              other -> write.unappliedDependencies.contains(other.mutation.key())))
              .findFirst()
              .orElse(remaining.getFirst()));
      remaining.remove(ordered.getLast());
    }
    return ordered;
  }

  private boolean isReleasable(WriteTrace write) {
    return write.isHeld() && !writes.mayBeFullyPurged(write.mutation.key());
  }

  private boolean mayNeedCopy(String key) {
    return writes.needsCopy(key)
        || writes.mayBeFullyPurged(key)
        || writes.getTrace(key).unappliedDependencies.stream()
            .filter(writes::isHeld)
            .anyMatch(writes::mayBeFullyPurged);
  }

  /** Advances the model by {@code write}. */
  private Set<Conflict> findBlockingConflicts(WriteTrace write) {
    Map<Conflict, Long> conflicts = model.applyWrite(write, write.committedOperations);
    Long reviewedVersion = release.reviewedVersion();
    if (release.overwritesConflicts()) {
      conflicts
          .values()
          .removeIf(
              version -> version <= reviewedVersion || version > ReleaseModel.PLANNED_VERSION);
    }
    for (Operation operation : write.committedOperations) {
      String record = operation.record();
      if (reviewedVersion != null
          && conflicts.keySet().stream().noneMatch(conflict -> conflict.record().equals(record))
          && model.hasRevisionAfter(record, reviewedVersion)) {
        conflicts.put(new Conflict(record, null), reviewedVersion);
      }
    }
    return conflicts.keySet();
  }

  private Set<Conflict> excludePurged(Collection<Conflict> conflicts) {
    Set<String> purgedRecords = checkers.access().getPurgedRecords(release.patient());
    return conflicts.stream()
        .filter(conflict -> !purgedRecords.contains(conflict.record()))
        .collect(Collectors.toSet());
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
                  .map(write -> List.of(write.committedOperations, write.unappliedDependencies))
                  .toList());
    }
  }
}
