package io.epochsync.core.page;

import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.cursor.StartPosition;
import io.epochsync.core.model.Author;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.team.BundleGroup;
import io.epochsync.core.team.Feed;
import io.epochsync.core.team.Member;
import io.epochsync.core.team.Removal;
import io.epochsync.core.team.SharedBuild;
import io.epochsync.core.team.SizeEstimator;
import io.epochsync.core.team.StoredBundles;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Event.ResyncReason;
import io.epochsync.protocol.Frame;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Compares a cursor with a team and plans the next page. One instance plans one page, on the state
 * thread of a replica that has applied everything committed before the request.
 *
 * <p>A page has, in this order: removals, a resync of the team or its changed patients, scanned
 * states, gained patients, and changes. Each stage starts only when the earlier ones are complete,
 * so a change never precedes the state of its patient.
 */
public final class PagePlanner {
  private static final int NOTICE_RAW_BYTES = 40;

  /** Bounds the time and the memory of planning one page. */
  private static final int MAX_VISITED_COPIES = 4096;

  private static final int MAX_REMOVALS = 4096;

  private final Partition partition;
  private final Team team;
  private final Author reader;
  private final Member member;
  private final Budget budget;

  /**
   * Whether an older state and its later changes may replace a current one, which saves a build.
   */
  private final boolean allowsReplay;

  private final List<PagePlan.Part> parts = new ArrayList<>();
  private final Set<String> statePatients = new HashSet<>();
  private long accessEpoch;
  private long gainEpoch;
  private long offset;
  private Cursor.@Nullable Scan scan;
  private Cursor.@Nullable PartialState partialState;
  private PagePlan.@Nullable StateChunk chunk;
  private long plannedBytes;
  private int visitedCopyCount;
  private long firstChangeOffset;
  private boolean hasRecordData;
  private boolean isResync;

  /**
   * The size of a page.
   *
   * @param targetBytes the page ends when it has reached this size
   * @param maxBytes a state or a block that is larger than this is split
   * @param acceptsBundles whether the reader decodes {@link Frame.Type#BUNDLE}
   */
  public record Budget(
      int targetBytes, int maxBytes, SizeEstimator estimator, boolean acceptsBundles) {}

  /** {@code reader} must be a member of {@code team} whose device is not revoked. */
  public PagePlanner(Partition partition, Team team, Author reader, Budget budget) {
    this.partition = partition;
    this.team = team;
    this.reader = reader;
    this.budget = budget;
    // JSON decodes every state anyway, and its changes are large.
    allowsReplay = budget.estimator == SizeEstimator.BINARY;
    member = Objects.requireNonNull(team.findMember(reader.user()));
  }

  public PagePlan planPage(StartPosition start) {
    boolean isComplete = planStates(start);
    firstChangeOffset = offset;
    long changeStartOffset = offset;
    isComplete = isComplete && planChanges();
    return createPlan(!isComplete, offset - changeStartOffset);
  }

  /**
   * As {@link #planWithoutData}, but the resync of the team has its first states. At a resync
   * without a state, a client library before 0.4.0 erases the writes that it keeps for a replay.
   */
  public PagePlan planForOutdatedClient(StartPosition start) {
    if (findTeamResync(start) == null) {
      return planWithoutData(start);
    }
    boolean isComplete = planStates(start);
    firstChangeOffset = offset;
    return createPlan(!isComplete || offset < team.getFeed().getHeadOffset(), 0);
  }

  /**
   * Plans the removals, any resync and, if they all fit, the states of {@code patients} at the head
   * of the feed. Those states advance no stamp, so the ordinary pages still deliver everything.
   */
  public PagePlan planPriorityPage(StartPosition start, List<String> patients) {
    boolean hasAllRemovals = planStart(start);
    long headOffset = team.getFeed().getHeadOffset();
    if (hasAllRemovals) {
      PrioritySelection selection =
          PrioritySelection.select(
              team, createCursor(), patients, budget, this::estimateStateBytes);
      for (PatientCopy copy : selection.states()) {
        // Only the state of a gained patient is worth the memory of a block.
        boolean isGained = copy.getAdmission().epoch() > gainEpoch;
        parts.add(
            new PagePlan.SharedFrame(
                Frame.Type.STATE, 0, new StateBuild(team, copy, headOffset, !isGained)));
        statePatients.add(copy.getPatient());
        plannedBytes += estimateStateBytes(copy);
      }
      addNotices(List.of(selection.event()));
    }
    firstChangeOffset = offset;
    return createPlan(
        !hasAllRemovals || scan != null || gainEpoch < accessEpoch || offset < headOffset, 0);
  }

  /** Plans every stage before the changes, and returns whether they all fit in the page. */
  private boolean planStates(StartPosition start) {
    return planStart(start) && planScan() && planGains();
  }

  /** Plans the removals and any resync, and returns whether all removals fit in the page. */
  private boolean planStart(StartPosition start) {
    return switch (start) {
      case StartPosition.Head _ -> startAtHead();
      case StartPosition.Beginning _ ->
          startTeamResync(
              new Event.Resync(ResyncReason.INITIAL_SYNC, null, "the request has no cursor"));
      case StartPosition.Invalid invalid -> startTeamResync(createInvalidCursorResync(invalid));
      case StartPosition.At at -> resume(at.cursor());
    };
  }

  /** Returns a page with only the removals that {@code start} lacks, or null if it lacks none. */
  public @Nullable PagePlan planRemovalsOnly(StartPosition start) {
    if (!(start instanceof StartPosition.At at) || findTeamResync(at.cursor()) != null) {
      return null;
    }
    PagePlan plan = planWithoutData(start);
    return plan.isEmpty() ? null : plan;
  }

  /**
   * Returns a page, which may be empty, with only what makes a reader at {@code start} drop data:
   * its removals, or else the resync of the team that replaces them.
   */
  public PagePlan planWithoutData(StartPosition start) {
    Event.Resync resync = findTeamResync(start);
    if (resync != null) {
      startTeamResync(resync);
    } else if (start instanceof StartPosition.At at) {
      restore(at.cursor());
      planRemovals();
    }
    firstChangeOffset = offset;
    return createPlan(true, 0);
  }

  private Event.@Nullable Resync findTeamResync(StartPosition start) {
    return switch (start) {
      case StartPosition.At at -> findTeamResync(at.cursor());
      case StartPosition.Invalid invalid -> createInvalidCursorResync(invalid);
      case StartPosition.Head _, StartPosition.Beginning _ -> null;
    };
  }

  private Event.Resync createInvalidCursorResync(StartPosition.Invalid position) {
    Cursor unverified = position.unverified();
    if (unverified != null && !partition.hasInHistory(unverified.timeline())) {
      return new Event.Resync(
          ResyncReason.HISTORY_CHANGED,
          null,
          "neither the cursor's key nor its timeline is in this cluster's history");
    }
    return new Event.Resync(
        ResyncReason.CURSOR_INVALID,
        null,
        "the cursor was not issued by this cluster for team "
            + team.getName()
            + " and user "
            + reader.user());
  }

  private boolean startAtHead() {
    accessEpoch = team.getAccessEpoch();
    gainEpoch = accessEpoch;
    offset = team.getFeed().getHeadOffset();
    return true;
  }

  private boolean startTeamResync(Event.Resync resync) {
    startAtHead();
    return startScan(resync, null);
  }

  private boolean startScan(Event.Resync resync, @Nullable Long baseline) {
    addNotices(List.of(resync));
    scan = new Cursor.Scan(baseline, "");
    partialState = null;
    offset =
        allowsReplay
            ? team.getBundles().selectScanOffset(member, budget.acceptsBundles)
            : team.getFeed().getHeadOffset();
    return true;
  }

  private boolean resume(Cursor cursor) {
    Event.Resync teamResync = findTeamResync(cursor);
    if (teamResync != null) {
      return startTeamResync(teamResync);
    }
    restore(cursor);
    if (!planRemovals()) {
      return false;
    }
    long horizon = team.getFeed().getHorizon();
    if (offset >= horizon) {
      return true;
    }
    String detail =
        "the cursor's offset "
            + offset
            + " is below the tombstone horizon "
            + horizon
            + ", which was "
            + cursor.horizon()
            + " at its issue";
    // An interrupted scan keeps its baseline, or the patients that it has not reached would be
    // lost.
    return startScan(
        new Event.Resync(ResyncReason.TOMBSTONE_HORIZON_PASSED, null, detail),
        scan == null ? Long.valueOf(offset) : scan.baseline());
  }

  private Event.@Nullable Resync findTeamResync(Cursor cursor) {
    if (!partition.hasInHistory(cursor)) {
      return new Event.Resync(
          ResyncReason.HISTORY_CHANGED,
          null,
          "the cursor's timeline at log index "
              + cursor.timeline().index()
              + " is not in this cluster's history");
    }
    Feed feed = team.getFeed();
    if (cursor.offset() > feed.getHeadOffset()
        || cursor.accessEpoch() > team.getAccessEpoch()
        || cursor.horizon() > feed.getHorizon()
        || cursor.membershipEpoch() > team.getMembershipEpoch()) {
      return new Event.Resync(
          ResyncReason.HISTORY_CHANGED,
          null,
          "a stamp of the cursor (offset "
              + cursor.offset()
              + ", access epoch "
              + cursor.accessEpoch()
              + ") is ahead of the team (offset "
              + feed.getHeadOffset()
              + ", access epoch "
              + team.getAccessEpoch()
              + ")");
    }
    if (cursor.membershipEpoch() != member.epoch()) {
      return new Event.Resync(
          ResyncReason.MEMBERSHIP_CHANGED,
          null,
          "the cursor's membership epoch "
              + cursor.membershipEpoch()
              + " differs from the current one, "
              + member.epoch());
    }
    return null;
  }

  private void restore(Cursor cursor) {
    accessEpoch = cursor.accessEpoch();
    gainEpoch = cursor.gainEpoch();
    offset = cursor.offset();
    scan = cursor.scan();
    partialState = cursor.partialState();
  }

  /** Returns whether all removals fit in the page. */
  private boolean planRemovals() {
    int limit =
        Math.clamp(
            budget.maxBytes / budget.estimator.estimateBytes(NOTICE_RAW_BYTES, 1), 1, MAX_REMOVALS);
    List<Removal> removals = team.getAccessLog().listRemovalsAfter(accessEpoch, limit + 1);
    int count = Math.min(removals.size(), limit);
    if (count > 0) {
      addNotices(removals.subList(0, count).stream().map(Removal::toEvent).toList());
    }
    accessEpoch =
        count == removals.size() ? team.getAccessEpoch() : removals.get(count - 1).epoch();
    return count == removals.size();
  }

  private boolean planScan() {
    if (scan == null) {
      return true;
    }
    isResync = true;
    if (budget.acceptsBundles && partialState == null) {
      offset = team.getBundles().adjustScanOffset(member, offset);
    }
    Long baseline = scan.baseline();
    for (var copies = team.streamCopiesAfter(scan.afterPatient()).iterator(); copies.hasNext(); ) {
      BundleGroup group = BundleGroup.readGroup(copies);
      // A patient that was admitted after the scan started is sent as a gain.
      List<PatientCopy> included =
          group.copies().stream()
              .filter(copy -> copy.getAdmission().epoch() <= gainEpoch)
              .filter(copy -> baseline == null || copy.getChangeEndOffset() > baseline)
              .toList();
      while (!included.isEmpty()) {
        List<PatientCopy> run = included.subList(0, countWholeStates(included));
        Cursor.Scan next =
            new Cursor.Scan(baseline, included.get(Math.max(0, run.size() - 1)).getPatient());
        Runnable advance = () -> scan = next;
        if (run.isEmpty()
            ? !planState(included.getFirst(), null, advance)
            : !planBundle(group, run, advance)) {
          return false;
        }
        included = included.subList(Math.max(1, run.size()), included.size());
      }
      visitedCopyCount += group.copies().size();
      if (visitedCopyCount >= MAX_VISITED_COPIES) {
        scan = new Cursor.Scan(baseline, group.getLastPatient());
        return false;
      }
    }
    scan = null;
    return true;
  }

  /**
   * Returns how many of the first {@code copies} one bundle can take. The target size varies with
   * the load, and readers share only equal bundles, so it does not count.
   */
  private int countWholeStates(List<PatientCopy> copies) {
    if (!budget.acceptsBundles || partialState != null) {
      return 0;
    }
    int count = 0;
    for (long byteCount = 0; count < copies.size(); count++) {
      byteCount += estimateStateBytes(copies.get(count));
      if (byteCount > budget.maxBytes) {
        break;
      }
    }
    return count;
  }

  /** The estimate is that of single states, which are about twice as large. */
  private long getBundlePageBytes() {
    return Math.min(budget.maxBytes, 2L * budget.targetBytes);
  }

  /** As {@link #planState}, for all or none of {@code copies}, which belong to {@code group}. */
  private boolean planBundle(BundleGroup group, List<PatientCopy> copies, Runnable advance) {
    if (!tryReserveBundle(copies)) {
      return false;
    }
    StoredBundles bundles = team.getBundles();
    List<PatientCopy> bundled = new ArrayList<>();
    for (PatientCopy copy : copies) {
      if (bundles.isBundled(copy, offset)) {
        bundled.add(copy);
      } else {
        addState(copy, true);
      }
    }
    if (!bundled.isEmpty()) {
      parts.add(
          new PagePlan.SharedFrame(
              Frame.Type.BUNDLE, 0, bundles.createBuild(group, bundled, offset)));
    }
    advance.run();
    return true;
  }

  /** Adds {@code copies} to the size and the scope of the page, if they fit. */
  private boolean tryReserveBundle(List<PatientCopy> copies) {
    long byteCount = copies.stream().mapToLong(this::estimateStateBytes).sum();
    if (hasRecordData && plannedBytes + byteCount > getBundlePageBytes()) {
      return false;
    }
    hasRecordData = true;
    plannedBytes += byteCount;
    copies.forEach(copy -> statePatients.add(copy.getPatient()));
    return true;
  }

  private void addState(PatientCopy copy, boolean isForResync) {
    long resumeOffset = allowsReplay ? offset : team.getFeed().getHeadOffset();
    parts.add(
        new PagePlan.SharedFrame(
            Frame.Type.STATE, 0, new StateBuild(team, copy, resumeOffset, isForResync)));
  }

  private boolean planGains() {
    while (gainEpoch < accessEpoch) {
      List<PatientCopy> window = GainedStates.listNextWindow(team, gainEpoch);
      if (window.isEmpty()) {
        break;
      }
      visitedCopyCount += window.size();
      if (!planWindow(window) || visitedCopyCount >= MAX_VISITED_COPIES) {
        return false;
      }
    }
    gainEpoch = accessEpoch;
    partialState = null;
    return true;
  }

  /** Returns whether all gained patients of {@code window} fit in the page. */
  private boolean planWindow(List<PatientCopy> window) {
    if (GainedStates.isBundled(team, window, gainEpoch)
        && countWholeStates(window) == window.size()) {
      if (!tryReserveBundle(window)) {
        return false;
      }
      addNotices(window.stream().<Event>map(this::createGainResync).toList());
      parts.add(
          new PagePlan.SharedFrame(
              Frame.Type.BUNDLE, 0, team.getBundles().createGainBuild(window, offset)));
      gainEpoch = window.getLast().getAdmission().epoch();
      return true;
    }
    for (PatientCopy copy : window) {
      if (!planState(copy, createGainResync(copy), () -> gainEpoch = copy.getAdmission().epoch())) {
        return false;
      }
    }
    return true;
  }

  private Event.Resync createGainResync(PatientCopy copy) {
    return new Event.Resync(
        ResyncReason.ACCESS_GAINED,
        copy.getPatient(),
        "admitted at access epoch "
            + copy.getAdmission().epoch()
            + ", after the cursor's "
            + gainEpoch);
  }

  /**
   * Adds the state of {@code copy} after {@code resync} if it fits, and then runs {@code advance}.
   * Returns whether the page can take more.
   */
  private boolean planState(PatientCopy copy, Event.@Nullable Resync resync, Runnable advance) {
    // A partial state of any other admission was abandoned when its patient was removed.
    Cursor.PartialState previous =
        partialState != null && partialState.admissionEpoch() == copy.getAdmission().epoch()
            ? partialState
            : null;
    long stateBytes = estimateStateBytes(copy);
    if (hasRecordData && plannedBytes + stateBytes > budget.targetBytes) {
      return false;
    }
    if (resync != null && previous == null) {
      addNotices(List.of(resync));
    }
    hasRecordData = true;
    plannedBytes += Math.min(stateBytes, budget.maxBytes);
    statePatients.add(copy.getPatient());
    partialState = null;
    if (previous == null && stateBytes <= budget.maxBytes) {
      addState(copy, resync == null);
    } else {
      SharedBuild<PatientImage> image = new ImageBuild(copy, offset, previous);
      chunk =
          new PagePlan.StateChunk(
              copy.getAdmission(),
              image,
              previous,
              budget.estimator.estimateRawBytes(budget.maxBytes),
              createCursor());
    }
    advance.run();
    return chunk == null;
  }

  private long estimateStateBytes(PatientCopy copy) {
    return budget.estimator.estimateBytes(copy.getRecordBytesBound() + NOTICE_RAW_BYTES, 1);
  }

  private boolean planChanges() {
    Feed feed = team.getFeed();
    while (offset < feed.getHeadOffset()) {
      Feed.Segment segment =
          feed.selectSegment(offset, member.joinOffset(), budget.maxBytes, budget.estimator);
      if (hasRecordData && plannedBytes + segment.estimatedBytes() > budget.targetBytes) {
        return false;
      }
      parts.add(
          segment.rows() == null
              ? new PagePlan.SharedFrame(Frame.Type.CHANGES, offset, segment.build())
              : new PagePlan.Rows(segment.rows()));
      firstChangeOffset = Math.min(firstChangeOffset, segment.startOffset());
      hasRecordData = true;
      plannedBytes += segment.estimatedBytes();
      offset = segment.endOffset();
    }
    return true;
  }

  private void addNotices(List<Event> events) {
    parts.add(new PagePlan.Notices(events));
    plannedBytes +=
        budget.estimator.estimateBytes((long) NOTICE_RAW_BYTES * events.size(), events.size());
  }

  private Cursor createCursor() {
    return new Cursor(
        partition.getTimelinePosition(),
        member.epoch(),
        accessEpoch,
        gainEpoch,
        offset,
        team.getFeed().getHorizon(),
        scan,
        partialState,
        null,
        partition.getTimelineAncestors(),
        null,
        partition.findClockReading(),
        null,
        partition.findFingerprint());
  }

  private PagePlan createPlan(boolean hasMore, long changeCount) {
    PageScope scope =
        new PageScope(
            team, reader, team.getAccessEpoch(), statePatients, firstChangeOffset, offset);
    return new PagePlan(
        parts, chunk, createCursor(), hasMore, scope, changeCount, plannedBytes, isResync);
  }
}
