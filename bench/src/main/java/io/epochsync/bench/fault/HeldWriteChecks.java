package io.epochsync.bench.fault;

import io.epochsync.bench.fault.HistoryEntry.HeldDecision;
import io.epochsync.bench.fault.HistoryEntry.Review;
import io.epochsync.bench.fault.WriteModel.WriteTrace;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.Collectors;

/** Checks the promises about dependencies, the release of groups, and reviews. */
record HeldWriteChecks(AccessModel access, WriteModel writes, Findings findings) {
  void checkHistory(History history) {
    for (WriteTrace trace : writes.getTraces()) {
      for (WriteTrace dependency : writes.listDependencies(trace)) {
        checkDependencyOrder(trace, dependency);
        checkReleasedTogether(trace, dependency);
      }
    }
    history
        .streamEntries(HeldDecision.class)
        .filter(HeldDecision::isRelease)
        .collect(Collectors.groupingBy(this::getCallId))
        .values()
        .forEach(this::checkAtomicRelease);
    history.streamEntries(Review.class).forEach(this::checkReview);
  }

  private List<?> getCallId(HeldDecision decision) {
    return List.of(writes.getTrace(decision.key()).device, decision.start());
  }

  private void checkDependencyOrder(WriteTrace trace, WriteTrace dependency) {
    if (trace.versions.isEmpty()) {
      return;
    }
    boolean isOrdered =
        dependency.versions.isEmpty()
            ? dependency.mayBeAppliedSilently()
            : dependency.versions.first() < trace.versions.first();
    if (!isOrdered) {
      findings.addViolation(
          Promise.DEPENDENCY_ORDER, trace + " was applied before or without " + dependency);
    }
  }

  private void checkReleasedTogether(WriteTrace trace, WriteTrace dependency) {
    HeldDecision release = dependency.decision;
    if (release != null
        && release.outcome().reason() == null
        && trace.firstHold < release.start()
        && !trace.mayBeDiscarded(release.end())
        && (trace.decision == null || trace.decision.start() != release.start())) {
      findings.addViolation(
          Promise.WHOLE_GROUPS, dependency + " was released without its dependent " + trace);
    }
  }

  private void checkAtomicRelease(List<HeldDecision> release) {
    LongSummaryStatistics versions =
        release.stream()
            .filter(decision -> decision.outcome().reason() == null)
            .mapToLong(decision -> decision.outcome().version())
            .summaryStatistics();
    if (versions.getCount() > 0
        && (versions.getCount() != release.size()
            || versions.getMax() - versions.getMin() + 1 != release.size())) {
      findings.addViolation(Promise.WHOLE_GROUPS, "a release was not atomic: " + release);
    }
  }

  private void checkReview(Review review) {
    WriteTrace trace = writes.getTrace(review.key());
    String patient = trace.write.patient();
    if (review.edits().stream()
        .anyMatch(
            edit ->
                trace.isPurgedByKey(review.start())
                    || access.isPurged(patient, edit.record(), review.start()))) {
      findings.addViolation(Promise.NO_LEAKS, review + " has purged data");
    }
    if (review.edits().isEmpty() && trace.mayBeRemoved(review.end())) {
      return;
    }
    List<RecordEdit> expected = new ArrayList<>(trace.write.edits());
    expected.removeIf(
        edit ->
            !review.edits().contains(edit)
                && access.mayBePurged(patient, edit.record(), review.end()));
    if (!expected.equals(review.edits())) {
      findings.addViolation(
          trace.mayBeDiscarded(review.end())
              ? Promise.DISCARDED_WRITES_KEPT
              : Promise.HELD_WRITES_KEPT,
          review + ", expected " + expected);
    }
  }
}
