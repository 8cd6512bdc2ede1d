package io.epochsync.bench.check;

import io.epochsync.bench.evidence.FrameSummary;
import io.epochsync.bench.evidence.PullLog;
import io.epochsync.bench.evidence.SyncClaim;
import io.epochsync.bench.plan.Fleet;
import io.epochsync.bench.plan.Names;
import io.epochsync.bench.report.Metrics;
import io.epochsync.bench.report.Violation;
import io.epochsync.client.replica.PageApplier;
import io.epochsync.client.replica.PageOutcome;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Page;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Replays one tablet's pull log of one team through the client's page rules, and checks every page.
 *
 * <p>The tablet starts with the model's content at its cursor. After each request's first page with
 * {@code hasMore: false} it must hold everything that was acknowledged before the request, and
 * nothing that was removed before it. A gap ends the replay, since all that follows would be wrong.
 */
final class PullReplay implements PullLog.Visitor {
  private static final String ANY_CURSOR = "cursor";

  /** A request that left the tablet current or, unless {@code holdsTeam}, without the team. */
  private record Completion(long sentMicros, long receivedMicros, boolean holdsTeam) {}

  private record ReceivedFrame(CheckedFrame frame, long fromOffset) {}

  private final TeamModel team;
  private final CheckContext context;
  private final PullLog.Recorded log;
  private final List<CheckedFrame> frames;
  private final AccessPeriods membership;
  private final NoticeChecker notices;
  private final VersionStore store;
  private final PageApplier applier;
  private final boolean isFollower;
  private final long catchUpEndMicros;

  /** For each patient, the last version that was received as a change since its last state. */
  private final int[] lastChangeVersions;

  private final Map<Integer, Long> partialDigests = new HashMap<>();

  /** The version of each priority state, by slot. A later scan or gain can send an older one. */
  private final Map<Integer, Integer> priorityVersions = new HashMap<>();

  private final List<ReceivedFrame> pageFrames = new ArrayList<>();
  private final List<Event> pageEvents = new ArrayList<>();
  private final List<Completion> completions = new ArrayList<>();
  private Event.ResyncReason scanReason = Event.ResyncReason.ACCESS_GAINED;
  private final Set<String> gainedPatients = new HashSet<>();
  private Event.@Nullable Priority priorityEvent;
  private long sentMicros;
  private boolean isRequestComplete;
  private boolean hasGap;
  private long pageCount;
  private long changeCount;
  private long stormChangeCount;

  /**
   * Prepares the replay of {@code log}, whose frame IDs are indexes of {@code frames}.
   *
   * @param catchUpEndMicros when the tablet's timed catch-up ended, or 0 if it had none
   */
  PullReplay(
      TeamModel team, PullLog.Recorded log, List<CheckedFrame> frames, long catchUpEndMicros) {
    this.team = team;
    this.context = team.context;
    this.log = log;
    this.frames = frames;
    this.catchUpEndMicros = catchUpEndMicros;
    membership = team.access.getMembership(log.tablet(), team.team);
    notices = new NoticeChecker(team, membership, log.cursorSlice());
    store = new VersionStore(team.patientsById);
    applier = new PageApplier(store);
    isFollower =
        context.plan().getWorkload().livePollSeconds() == 0
            && context.plan().getFleet().getRole(log.tablet()) == Fleet.Role.LIVE;
    lastChangeVersions = new int[team.patients.size()];
    if (log.cursorSlice() != PullLog.NO_CURSOR) {
      long cursorTime = AccessHistory.getCursorTime(log.cursorSlice());
      store.setCursor(team.id, ANY_CURSOR);
      completions.add(new Completion(cursorTime, cursorTime, true));
      for (TeamPatient patient : team.patients) {
        if (patient.assignment().isCertain(cursorTime, cursorTime)) {
          lastChangeVersions[patient.slot()] =
              context.plan().getBacklogHistory().getVersion(patient.patient(), log.cursorSlice());
          store.setHeldVersion(patient, lastChangeVersions[patient.slot()]);
        }
      }
    }
  }

  /** Checks the log, and then that it supports each of the tablet's {@code claims}. */
  void checkLog(List<SyncClaim> claims) {
    log.replayEntries(this);
    context.tally().addCount(Metrics.CHECKED_PAGES, pageCount);
    context.tally().addCount(Metrics.CHECKED_CHANGES, changeCount);
    context.tally().addCount(Metrics.STORM_CHANGES, stormChangeCount);
    if (!hasGap) {
      claims.forEach(this::checkClaim);
    }
  }

  @Override
  public void visitRequest(long micros) {
    // Frames of an interrupted page are not applied, but the tablet has received their data.
    pageFrames.forEach(received -> checkForLeaks(received.frame(), micros));
    pageFrames.clear();
    sentMicros = micros;
    isRequestComplete = false;
  }

  @Override
  public void visitFrame(int frameId, long fromOffset) {
    pageFrames.add(new ReceivedFrame(frames.get(frameId), fromOffset));
  }

  @Override
  public void visitForbidden(long receivedMicros) {
    if (store.getCursor(team.id) != null || membership.isCertain(sentMicros, receivedMicros)) {
      reportViolation(
          Violation.FALSE_REASON, "got status 403 although it is a member or sent a cursor");
    }
    store.removeTeam(team.id);
    completions.add(new Completion(sentMicros, receivedMicros, false));
  }

  @Override
  public void visitPageEnd(long receivedMicros, boolean hasCursor, boolean hasMore) {
    pageCount++;
    pageEvents.clear();
    priorityEvent = findPriorityEvent();
    for (ReceivedFrame received : pageFrames) {
      checkForLeaks(received.frame(), receivedMicros);
      if (!hasGap) {
        checkEvents(received.frame(), received.fromOffset(), receivedMicros);
      }
    }
    pageFrames.clear();
    if (hasGap) {
      return;
    }
    PageOutcome outcome =
        applier.applyPage(
            team.id,
            store.getCursor(team.id),
            new Page(pageEvents, hasCursor ? ANY_CURSOR : null, hasMore));
    if (outcome instanceof PageOutcome.Gap gap) {
      hasGap = true;
      reportViolation(
          isReordered(gap.patient()) ? Violation.REORDERED : Violation.SKIPPED,
          "has a gap in " + gap.patient() + ": " + gap.detail());
    } else if (outcome instanceof PageOutcome.TeamRemoved) {
      completions.add(new Completion(sentMicros, receivedMicros, false));
    } else if (!hasMore && !isRequestComplete) {
      isRequestComplete = true;
      checkContent(receivedMicros);
      completions.add(new Completion(sentMicros, receivedMicros, true));
    } else if (priorityEvent != null) {
      checkRemovals(receivedMicros);
    }
    if (priorityEvent != null && !hasGap) {
      priorityEvent.current().forEach(this::checkPriorityPatient);
    }
  }

  private Event.@Nullable Priority findPriorityEvent() {
    List<? extends Event> events =
        pageFrames.isEmpty() ? List.of() : pageFrames.getLast().frame().events();
    return !events.isEmpty() && events.getLast() instanceof Event.Priority priority
        ? priority
        : null;
  }

  private void checkPriorityPatient(String id) {
    context.tally().addCount(Metrics.CURRENT_PRIORITY_PATIENTS, 1);
    TeamPatient patient = team.patientsById.get(id);
    if (patient == null) {
      reportViolation(Violation.FALSE_REASON, "is told that " + id + " of another team is current");
    } else {
      checkVersion(patient);
    }
  }

  private void checkForLeaks(CheckedFrame frame, long receivedMicros) {
    if (frame.patients().length > 0 && !membership.isPossible(sentMicros, receivedMicros)) {
      reportViolation(Violation.LEAKED, "received data after its membership was revoked");
    }
    for (TeamPatient patient : frame.restrictedPatients()) {
      // A stream can outlast a purge, but nothing of the patient may follow the page that reports
      // it.
      if (!patient.assignment().isPossible(sentMicros, receivedMicros)
          || store.isPatientPurged(patient.id())) {
        reportViolation(
            Violation.LEAKED,
            "received data of " + patient.id() + ", which was not in the team during the request");
      }
    }
  }

  private void checkEvents(CheckedFrame frame, long fromOffset, long receivedMicros) {
    switch (frame.summary()) {
      case FrameSummary.Changes changes -> checkChanges(frame, changes, fromOffset, receivedMicros);
      case FrameSummary.States states -> {
        for (int index = 0; index < states.states().size(); index++) {
          checkState(frame.patients()[index], states.states().get(index));
        }
        pageEvents.addAll(frame.events());
      }
      case FrameSummary.Notices _, FrameSummary.Malformed _ -> {
        frame.events().forEach(notice -> checkNotice(notice, receivedMicros));
        pageEvents.addAll(frame.events());
      }
    }
  }

  private void checkNotice(Event notice, long receivedMicros) {
    if (!notices.isJustified(
        notice, store.getCursor(team.id) != null, sentMicros, receivedMicros)) {
      reportViolation(Violation.FALSE_REASON, "received " + notice + " without cause");
    }
    if (notice instanceof Event.Resync resync) {
      countResync(Metrics.RESYNCS, resync.reason(), 1);
      if (resync.patient() == null) {
        gainedPatients.clear();
        scanReason = resync.reason();
      } else {
        gainedPatients.add(resync.patient());
      }
    } else if (isFollower && priorityEvent == null) {
      TeamPatient removed =
          notice instanceof Event.RemovePatient removal
              ? team.patientsById.get(removal.patient())
              : null;
      AccessPeriods.Span loss =
          (removed == null ? membership : removed.assignment())
              .findLoss(context.stormStartMicros(), receivedMicros);
      if (loss != null && loss.latest() < context.loadEndMicros()) {
        context
            .tally()
            .recordValue(
                Metrics.REMOVAL_PROPAGATION,
                receivedMicros - (loss.latest() - context.toleranceMicros()));
      }
    }
  }

  /** Omits the final downloads, which are part of the verification and not of the workload. */
  private void countResync(String prefix, Event.ResyncReason reason, int amount) {
    if (context.plan().getFleet().getRole(log.tablet()) != Fleet.Role.AUTHOR_ONLY) {
      context.tally().addCount(prefix + reason.getWireName(), amount);
    }
  }

  private void checkState(TeamPatient patient, FrameSummary.State state) {
    Event.ResyncReason reason =
        gainedPatients.contains(patient.id()) ? Event.ResyncReason.ACCESS_GAINED : scanReason;
    if (priorityEvent == null) {
      countResync(Metrics.RESYNC_RECORDS, reason, state.recordCount());
    }
    long digest =
        state.digest()
            + (state.first()
                ? 0
                : Objects.requireNonNullElse(partialDigests.remove(patient.slot()), 0L));
    if (!state.last()) {
      partialDigests.put(patient.slot(), digest);
      return;
    }
    boolean mayBeOlder = false;
    if (priorityEvent == null) {
      lastChangeVersions[patient.slot()] = 0;
      mayBeOlder =
          priorityVersions.getOrDefault(patient.slot(), -1) == store.getHeldVersion(patient);
    } else {
      priorityVersions.put(patient.slot(), state.version());
      context.tally().addCount(Metrics.PRIORITY_STATES, 1);
    }
    if (state.version() < store.getHeldVersion(patient) && !mayBeOlder) {
      reportViolation(
          Violation.REORDERED,
          "received version "
              + state.version()
              + " of "
              + patient.id()
              + " after version "
              + store.getHeldVersion(patient));
    }
    if (!state.first() && state.throughVersion() != state.version()) {
      // The chunks were read at different versions, so their sum is the state of no single version.
      context.tally().addCount(Metrics.INEXACT_STATES, 1);
      return;
    }
    context.tally().addCount(Metrics.CHECKED_STATES, 1);
    if (!patient.model().matchesState(state.version(), digest)) {
      reportViolation(
          Violation.WRONG_STATE,
          "received records of "
              + patient.id()
              + " that differ from its version "
              + state.version());
    }
  }

  private void checkChanges(
      CheckedFrame frame, FrameSummary.Changes changes, long fromOffset, long receivedMicros) {
    int found = Arrays.binarySearch(changes.offsets(), fromOffset);
    int start = found < 0 ? ~found : found;
    int end = changes.offsets().length;
    for (int position = start; position < end; position++) {
      TeamPatient patient = frame.patients()[position];
      int version = changes.versions()[position];
      if (version <= lastChangeVersions[patient.slot()]) {
        reportViolation(
            Violation.DELIVERED_TWICE,
            "received version "
                + version
                + " of "
                + patient.id()
                + " after version "
                + lastChangeVersions[patient.slot()]);
      }
      lastChangeVersions[patient.slot()] = version;
      long acknowledgedMicros = frame.acknowledgementTimes()[position];
      if (isFollower
          && acknowledgedMicros >= context.stormStartMicros()
          && acknowledgedMicros < context.loadEndMicros()) {
        team.changePropagation.recordValue(Math.max(0, receivedMicros - acknowledgedMicros));
      }
    }
    pageEvents.addAll(frame.events().subList(start, end));
    changeCount += end - start;
    stormChangeCount += receivedMicros <= catchUpEndMicros ? end - start : 0;
  }

  /**
   * Returns whether the current page has a change of {@code patient} after one with a higher
   * version.
   */
  private boolean isReordered(String patient) {
    List<Long> versions =
        pageEvents.stream()
            .filter(
                event -> event instanceof Event.Change change && change.patient().equals(patient))
            .map(event -> ((Event.Change) event).version())
            .toList();
    return !versions.equals(versions.stream().sorted().toList());
  }

  private void checkContent(long receivedMicros) {
    checkRemovals(receivedMicros);
    for (TeamPatient patient : team.patients) {
      if (patient.assignment().isCertain(sentMicros, receivedMicros)) {
        checkVersion(patient);
      }
    }
  }

  private void checkRemovals(long receivedMicros) {
    if (!membership.isPossible(sentMicros, receivedMicros)) {
      reportViolation(Violation.NOT_REMOVED, "keeps the team after its membership was revoked");
    }
    for (TeamPatient patient : team.patients) {
      if (store.getHeldVersion(patient) != VersionStore.ABSENT
          && !patient.assignment().isPossible(sentMicros, receivedMicros)) {
        reportViolation(Violation.NOT_REMOVED, "is current but keeps " + patient.id());
      }
    }
  }

  private void checkVersion(TeamPatient patient) {
    int heldVersion = store.getHeldVersion(patient);
    int expectedVersion =
        patient.model().getAcknowledgedVersion(sentMicros - context.toleranceMicros());
    if (heldVersion < expectedVersion) {
      reportViolation(
          Violation.SKIPPED,
          "is current with "
              + (heldVersion == VersionStore.ABSENT ? "no copy" : "version " + heldVersion)
              + " of "
              + patient.id()
              + ", expected version "
              + expectedVersion);
    }
  }

  private void checkClaim(SyncClaim claim) {
    Completion last =
        completions.reversed().stream()
            .filter(completion -> completion.receivedMicros() <= claim.endMicros())
            .findFirst()
            .orElse(null);
    boolean holdsTeam = last != null && last.holdsTeam();
    if (membership.isCertain(claim.startMicros(), claim.endMicros())) {
      if (last == null || !holdsTeam || last.sentMicros() < claim.pushedMicros()) {
        reportViolation(Violation.SKIPPED, "is current without having pulled the team");
      }
    } else if (holdsTeam && !membership.isPossible(claim.startMicros(), claim.endMicros())) {
      reportViolation(Violation.NOT_REMOVED, "is current but keeps the team");
    }
  }

  private void reportViolation(Violation kind, String detail) {
    team.reportViolation(kind, Names.formatUser(log.tablet()) + " " + detail);
  }
}
