package io.epochsync.bench.check;

import io.epochsync.bench.evidence.PullLog;
import io.epochsync.protocol.Event;

/** Checks that the resyncs and removals of one pull log name true reasons. */
final class NoticeChecker {
  private final TeamModel team;
  private final AccessPeriods membership;
  private final int cursorSlice;

  /** A time at or before which the tablet's content of the team was last started afresh. */
  private long baselineTime;

  NoticeChecker(TeamModel team, AccessPeriods membership, int cursorSlice) {
    this.team = team;
    this.membership = membership;
    this.cursorSlice = cursorSlice;
    baselineTime = AccessHistory.getCursorTime(cursorSlice);
  }

  /** Returns whether {@code notice} is justified in an answer between the two times. */
  boolean isJustified(Event notice, boolean hasCursor, long sentMicros, long receivedMicros) {
    return switch (notice) {
      case Event.RemoveTeam removal ->
          removal.reason() == Event.RemoveReason.MEMBERSHIP_REVOKED
              && !membership.isCertain(sentMicros, receivedMicros);
      case Event.RemovePatient removal -> isRemovalJustified(removal, receivedMicros);
      case Event.Resync resync -> {
        boolean isTrue =
            !resync.detail().isEmpty() && isResyncJustified(resync, hasCursor, receivedMicros);
        if (resync.reason().getScope() == Event.ResyncScope.TEAM) {
          baselineTime = sentMicros;
        }
        yield isTrue;
      }
      case Event.Priority _ -> team.context.plan().getWorkload().priorityPatientsPerTablet() > 0;
      case Event.RemoveRecord _, Event.State _, Event.Change _ -> false;
    };
  }

  private boolean isRemovalJustified(Event.RemovePatient removal, long receivedMicros) {
    TeamPatient patient = team.patientsById.get(removal.patient());
    if (patient == null) {
      return false;
    }
    return removal.reason() == Event.RemoveReason.PURGED
        ? team.access.getPurgeTime(patient.patient()) <= receivedMicros
        : removal.reason() == Event.RemoveReason.ACCESS_REVOKED
            && patient.assignment().findLoss(baselineTime, receivedMicros) != null;
  }

  private boolean isResyncJustified(Event.Resync resync, boolean hasCursor, long receivedMicros) {
    return switch (resync.reason()) {
      case INITIAL_SYNC -> !hasCursor;
      case MEMBERSHIP_CHANGED -> hasCursor && membership.hasGain(baselineTime, receivedMicros);
      case TOMBSTONE_HORIZON_PASSED ->
          cursorSlice != PullLog.NO_CURSOR
              && baselineTime
                  < AccessHistory.getCursorTime(team.context.plan().getTimeline().horizonSlice());
      case ACCESS_GAINED -> {
        TeamPatient patient = team.patientsById.get(resync.patient());
        yield patient != null && patient.assignment().hasGain(baselineTime, receivedMicros);
      }
      case CURSOR_INVALID, HISTORY_CHANGED -> false;
    };
  }
}
