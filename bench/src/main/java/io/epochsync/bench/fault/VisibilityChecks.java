package io.epochsync.bench.fault;

import io.epochsync.bench.fault.AccessModel.Interval;
import io.epochsync.bench.fault.HistoryEntry.PatientRead;
import io.epochsync.bench.fault.HistoryEntry.ReceivedPage;
import io.epochsync.bench.fault.HistoryEntry.RecorderStall;
import io.epochsync.bench.fault.HistoryEntry.RefusedPull;
import io.epochsync.bench.fault.WriteModel.WriteTrace;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks that no response contains data that was revoked or purged, and that no member is refused.
 */
record VisibilityChecks(
    AccessModel access, WriteModel writes, Findings findings, Duration deliveryBound) {
  void checkHistory(History history) {
    NavigableMap<Long, Long> stallEndsByStart = mergeStalls(history);
    history
        .streamEntries(ReceivedPage.class)
        .forEach(
            page -> {
              checkNoLeaks(page);
              checkOnlyRemovalsWithoutToken(page);
              checkFence(page, stallEndsByStart);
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

  /** Returns the disjoint intervals in which the recorder was stalled, as ends by start. */
  private static NavigableMap<Long, Long> mergeStalls(History history) {
    NavigableMap<Long, Long> endsByStart = new TreeMap<>();
    history
        .streamEntries(RecorderStall.class)
        .sorted(Comparator.comparingLong(RecorderStall::start))
        .forEach(
            stall -> {
              Map.Entry<Long, Long> last = endsByStart.lastEntry();
              boolean overlaps = last != null && last.getValue() >= stall.start();
              endsByStart.merge(
                  overlaps ? endsByStart.lastKey() : stall.start(), stall.end(), Math::max);
            });
    return endsByStart;
  }

  /** The delivery bound counts only the time in which the recorder was not stalled. */
  private void checkFence(ReceivedPage page, NavigableMap<Long, Long> stallEndsByStart) {
    if (page.isThrottled()) {
      return;
    }
    long earliestArrival = page.end() - deliveryBound.toMillis() * 1000;
    for (Map.Entry<Long, Long> stall :
        stallEndsByStart.headMap(page.end(), false).descendingMap().entrySet()) {
      if (stall.getValue() <= earliestArrival) {
        break;
      }
      earliestArrival -= Math.min(stall.getValue(), page.end()) - stall.getKey();
    }
    checkVisibleSince(Promise.FENCE, page, earliestArrival);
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
