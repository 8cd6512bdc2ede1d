package io.epochsync.bench.fault;

import io.epochsync.bench.fault.AccessModel.Interval;
import io.epochsync.bench.fault.HistoryEntry.PatientRead;
import io.epochsync.bench.fault.HistoryEntry.ReceivedPage;
import io.epochsync.bench.fault.HistoryEntry.RefusedPull;
import io.epochsync.bench.fault.WriteModel.WriteTrace;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks that no response contains data that was revoked or purged, and that no member is refused.
 */
record VisibilityChecks(
    AccessModel access, WriteModel writes, Findings findings, Duration deliveryBound) {
  void checkHistory(History history) {
    NavigableMap<Long, Long> stallStartsByEnd = new TreeMap<>();
    history
        .streamEntries(HistoryEntry.RecorderStall.class)
        .forEach(stall -> stallStartsByEnd.merge(stall.end(), stall.start(), Math::min));
    long earliestStart = HistoryEntry.NEVER;
    for (Map.Entry<Long, Long> stall : stallStartsByEnd.descendingMap().entrySet()) {
      earliestStart = Math.min(earliestStart, stall.getValue());
      stall.setValue(earliestStart);
    }
    history
        .streamEntries(ReceivedPage.class)
        .forEach(
            page -> {
              checkNoLeaks(page);
              checkFence(page, stallStartsByEnd);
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

  /** A page that was read during a stall of the recorder may have arrived when the stall began. */
  private void checkFence(ReceivedPage page, NavigableMap<Long, Long> stallStartsByEnd) {
    if (page.isThrottled()) {
      return;
    }
    long boundMicros = deliveryBound.toMillis() * 1000;
    Map.Entry<Long, Long> stall = stallStartsByEnd.ceilingEntry(page.end() - boundMicros);
    long arrivalTime = stall == null ? page.end() : Math.min(page.end(), stall.getValue());
    checkVisibleSince(Promise.FENCE, page, arrivalTime - boundMicros);
  }

  private void checkNoLeaksInRead(PatientRead read) {
    if (read.version() != PatientRead.NOT_FOUND
        && hasPurgedData(read.patient(), read.records(), read.start())) {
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
              || hasPurgedData(event.patient(), event.edits(), time))) {
        findings.addViolation(
            promise,
            "%s has version %d of %s, with data removed before %d"
                .formatted(page.describeRequest(), event.version(), event.patient(), time));
      }
    }
  }

  private boolean hasPurgedData(String patient, List<RecordEdit> edits, long time) {
    return access.isPurged(patient, "", time)
        || edits.stream().anyMatch(edit -> access.isPurged(patient, edit.record(), time));
  }
}
