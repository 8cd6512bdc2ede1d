package io.epochsync.simulation.check;

import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.PageFrame;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.core.model.Author;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.FrameCodec;
import io.epochsync.protocol.Page;
import io.epochsync.protocol.PullRequest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks the pages of one pull against what its cursor stands for (I2, I3, I7, I8, I9). */
final class PullChecker implements ResponseChecker {
  private final Checkers checkers;
  private final AccessHistory access;
  private final ContentChecker content;
  private final Map<String, ReaderState> statesByCursor;
  private final String team;
  private final Author reader;
  private final long requestTime;
  private final boolean acceptsChanges;
  private final List<String> priorityPatients;

  /** The states of a priority page. The ordinary pages after it must not rely on them. */
  private final Map<String, Long> priorityVersions = new TreeMap<>();

  private String cursor;
  private String nextCursor;
  private ReaderState state;

  PullChecker(
      Checkers checkers,
      Map<String, ReaderState> statesByCursor,
      Author reader,
      PullRequest request,
      SyncService.PageEncoding encoding) {
    acceptsChanges = encoding != SyncService.PageEncoding.OUTDATED;
    this.checkers = checkers;
    this.statesByCursor = statesByCursor;
    this.reader = reader;
    access = checkers.access();
    content = new ContentChecker(checkers, this);
    team = request.team();
    priorityPatients = request.priorityPatients();
    cursor = request.cursor();
    requestTime = checkers.violations().scheduler().getTimeMicros();
  }

  @Override
  public FenceChecker checkResponse(GatedResponse response) {
    List<Frame> frames =
        ((GatedResponse.Frames) response).frames().stream().map(PageFrame::toFrame).toList();
    FenceChecker fence = new FenceChecker(checkers, this);
    state = cursor == null ? new ReaderState() : statesByCursor.get(cursor).copy();
    priorityVersions.clear();
    boolean hasData = false;
    for (Frame frame : frames.subList(0, frames.size() - 1)) {
      // The changes that the reader is told to skip are on the wire too.
      for (Event event : FrameCodec.decodeEvents(new Frame(frame.type(), 0, frame.payload()))) {
        hasData |= addData(event, fence);
        require(
            acceptsChanges || !(event instanceof Event.Change),
            "I1: a client that cannot decode blocks gets a change",
            event);
        require(
            !hasData
                || !(event instanceof Event.RemovePatient || event instanceof Event.RemoveRecord),
            "I8: a removal follows data",
            event);
        if (!(event instanceof Event.Change change) || change.offset() >= frame.fromOffset()) {
          applyEvent(event);
        }
      }
    }
    Page page = FrameCodec.decodePageEnd(frames.getLast(), List.of());
    nextCursor = page.cursor();
    if (nextCursor != null) {
      statesByCursor.put(nextCursor, state);
      checkPatients(hasData, !page.hasMore());
    }
    checkers.statistics().countEvent("pages");
    return fence;
  }

  @Override
  public void recordWritten() {
    cursor = nextCursor;
  }

  @Override
  public void checkRefusal(ApiException refusal) {
    if (refusal.getCode() == ErrorCode.FORBIDDEN) {
      checkDenial(refusal);
    }
  }

  @Override
  public String toString() {
    return "pull of " + team + " by " + reader + " at " + requestTime + " us";
  }

  private boolean addData(Event event, FenceChecker fence) {
    if (event instanceof Event.State chunk) {
      fence.addTeamData(team, reader, chunk.patient(), chunk.records());
      content.checkState(chunk);
      require(
          chunk.version() >= getVersionBeforeAccess(chunk.patient()),
          "I2: a state has values that were replaced before its reader had access",
          chunk);
    } else if (event instanceof Event.Change change) {
      fence.addTeamData(team, reader, change.patient(), change.operations());
      content.checkChange(change);
      require(
          change.version() > getVersionBeforeAccess(change.patient()),
          "I2: a change precedes the latest admission of its patient or its reader",
          change);
    }
    return event instanceof Event.State
        || event instanceof Event.Change
        || event instanceof Event.Priority;
  }

  /** Returns a version that {@code patient} had before it and the reader were in the team. */
  private long getVersionBeforeAccess(String patient) {
    long grantTime =
        Math.max(
            access.getPeriod(team, patient).grantStart,
            access.getPeriod(team, reader.user()).grantStart);
    return checkers.writes().getVersionAcknowledgedBefore(patient, grantTime);
  }

  private void applyEvent(Event event) {
    switch (event) {
      case Event.RemoveTeam removal -> checkDenial(removal);
      case Event.RemovePatient removal -> {
        AccessPeriod period =
            removal.reason() == Event.RemoveReason.PURGED
                ? access.getLifetime(removal.patient())
                : access.getPeriod(team, removal.patient());
        require(period.mayHaveEndedSince(state.resyncTime), "I7: a removal has no cause", removal);
        state.versions.remove(removal.patient());
        if (state.partialState != null && state.partialState.patient().equals(removal.patient())) {
          state.partialState = null;
        }
      }
      case Event.RemoveRecord removal ->
          require(
              access.getLifetime(removal.patient(), removal.record()).isRevokeStarted(),
              "I7: a removal has no cause",
              removal);
      case Event.Resync resync -> applyResync(resync);
      case Event.State whole when !priorityPatients.isEmpty() -> {
        require(
            whole.first() && whole.last() && priorityPatients.contains(whole.patient()),
            "a priority page has a split or unrequested state",
            whole);
        checkers.statistics().countEvent("priority states");
        priorityVersions.put(whole.patient(), whole.version());
      }
      case Event.State chunk -> applyChunk(chunk);
      case Event.Priority priority -> checkPriorityEvent(priority);
      case Event.Change change -> {
        require(priorityPatients.isEmpty(), "a priority page has a change", change);
        require(
            change.offset() > state.lastOffset, "I9: a change is repeated or out of order", change);
        require(
            change.version() <= state.versions.getOrDefault(change.patient(), -1L) + 1,
            "I9: a change was skipped",
            change);
        state.lastOffset = change.offset();
        state.versions.merge(change.patient(), change.version(), Math::max);
      }
    }
  }

  private void checkPriorityEvent(Event.Priority priority) {
    checkers.statistics().countEvent("priority pages");
    require(
        priorityPatients.containsAll(priority.current())
            && priorityPatients.containsAll(priority.skipped())
            && priority.current().size() + priority.skipped().size() > 0,
        "a priority event lists no patient, or an unrequested one",
        priority);
    for (String patient : priority.current()) {
      require(
          priorityVersions.getOrDefault(patient, state.versions.getOrDefault(patient, -1L))
              >= checkers.writes().getVersionAcknowledgedBefore(patient, requestTime),
          "I3: a current priority patient lacks an acknowledged write",
          patient);
    }
  }

  private void applyResync(Event.Resync resync) {
    checkers.statistics().countEvent("resyncs " + resync.reason());
    boolean hasCause =
        switch (resync.reason()) {
          case INITIAL_SYNC -> cursor == null;
          case MEMBERSHIP_CHANGED ->
              access.getPeriod(team, reader.user()).mayHaveEndedSince(state.resyncTime);
          case TOMBSTONE_HORIZON_PASSED -> access.isTruncationStarted();
          case ACCESS_GAINED -> !state.versions.containsKey(resync.patient());
          case CURSOR_INVALID, HISTORY_CHANGED -> false;
        };
    require(hasCause, "I7: a resync has no cause", resync);
    state.partialState = null;
    if (resync.reason().getScope() == Event.ResyncScope.TEAM) {
      state = new ReaderState();
      state.resyncTime = requestTime;
    }
  }

  private void applyChunk(Event.State chunk) {
    checkers.statistics().countEvent(chunk.first() ? "states" : "later chunks of states");
    if (!chunk.first()) {
      Event.State previous = state.partialState;
      require(
          previous != null
              && previous.patient().equals(chunk.patient())
              && previous.version() == chunk.version()
              && previous.throughVersion() <= chunk.throughVersion(),
          "I9: a chunk does not continue the previous one",
          chunk);
    }
    state.partialState = chunk.last() ? null : chunk;
    if (chunk.last()) {
      state.versions.put(chunk.patient(), chunk.version());
    }
  }

  private void checkPatients(boolean hasData, boolean isCurrent) {
    for (String patient : checkers.writes().listPatients()) {
      AccessPeriod period = access.getPeriod(team, patient);
      AccessPeriod lifetime = access.getLifetime(patient);
      if ((hasData || isCurrent) && state.versions.containsKey(patient)) {
        require(
            period.isPossibleSince(requestTime) && lifetime.isPossibleSince(requestTime),
            "I8: an acknowledged removal is missing",
            patient);
      }
      if (isCurrent
          && (state.versions.containsKey(patient)
              || (period.isCertainSince(requestTime) && !lifetime.isRevokeStarted()))) {
        require(
            state.versions.getOrDefault(patient, -1L)
                >= checkers.writes().getVersionAcknowledgedBefore(patient, requestTime),
            "I3: a current reader lacks an acknowledged write or patient",
            patient);
      }
    }
  }

  private void checkDenial(Object denial) {
    require(
        !access.getPeriod(team, reader.user()).isCertainSince(requestTime)
            || access.getLifetime(reader).isRevokeStarted(),
        "I7: a member is denied",
        denial);
  }

  private void require(boolean condition, String rule, Object subject) {
    checkers.violations().require(condition, rule, subject, this);
  }
}
