package io.epochsync.bench.fault;

import io.epochsync.bench.fault.AccessModel.Interval;
import io.epochsync.bench.fault.HistoryEntry.PatientRead;
import io.epochsync.bench.fault.HistoryEntry.ReceivedPage;
import io.epochsync.bench.fault.HistoryEntry.RefusedPull;
import io.epochsync.bench.fault.WriteModel.WriteTrace;

/**
 * Checks that no response contains data that was revoked or purged, and that no member is refused.
 */
record VisibilityChecks(AccessModel access, WriteModel writes, Findings findings) {
  void checkHistory(History history) {
    history
        .streamEntries(ReceivedPage.class)
        .forEach(
            page -> {
              checkNoLeaks(page);
              checkOnlyRemovalsWithoutToken(page);
              checkFence(page);
            });
    history.streamEntries(PatientRead.class).forEach(this::checkNoLeaksInRead);
    history.streamEntries(RefusedPull.class).forEach(this::checkRefusal);
  }

  /** A page was built after its request began, and after each write in it was first sent. */
  private void checkNoLeaks(ReceivedPage page) {
    long earliestBuildTime = page.start();
    for (PageEvent event : page.events()) {
      WriteTrace trace = writes.findWrite(event);
      if (trace != null) {
        earliestBuildTime = Math.max(earliestBuildTime, trace.firstStart);
      }
    }
    checkVisibleSince(Promise.NO_LEAKS, page, earliestBuildTime);
  }

  private void checkOnlyRemovalsWithoutToken(ReceivedPage page) {
    if (!page.hasToken()
        && page.events().stream()
            .anyMatch(
                event -> event.type() != PageEvent.Type.REMOVE && !event.patient().isEmpty())) {
      findings.addViolation(
          Promise.ONLY_REMOVALS_WITHOUT_TOKEN, page.describeRequest() + " has " + page.events());
    }
  }

  /** {@link #checkNoLeaks} covers the removals before the request. */
  private void checkFence(ReceivedPage page) {
    if (page.earliestArrival() > page.start()) {
      checkVisibleSince(Promise.FENCE, page, page.earliestArrival());
    }
  }

  private void checkNoLeaksInRead(PatientRead read) {
    if (read.version() != PatientRead.NOT_FOUND
        && access.hasPurgedData(read.patient(), read.records(), read.start())) {
      findings.addViolation(
          Promise.NO_LEAKS,
          "read of " + read.patient() + " at " + read.start() + " has purged data");
    }
  }

  private void checkRefusal(RefusedPull pull) {
    if (!access.mayBeRevoked(pull.device(), pull.end())
        && !access.mayBeNonMember(
            pull.device().user(), pull.team(), new Interval(pull.start(), pull.end()))) {
      findings.addViolation(Promise.TRUE_REASONS, "a member got " + pull);
    }
  }

  private void checkVisibleSince(Promise promise, ReceivedPage page, long time) {
    Interval interval = new Interval(time, page.end());
    boolean maySeeTeam =
        !access.isRevoked(page.device(), time)
            && access.mayBeMember(page.device().user(), page.team(), interval);
    for (PageEvent event : page.events()) {
      if (event.hasRecordData()
          && (!maySeeTeam
              || !access.mayBeAssigned(event.patient(), page.team(), interval)
              || access.hasPurgedData(event.patient(), event.edits(), time))) {
        findings.addViolation(
            promise,
            "%s has version %d of %s, with data removed before %d"
                .formatted(page.describeRequest(), event.version(), event.patient(), time));
      }
    }
  }
}
