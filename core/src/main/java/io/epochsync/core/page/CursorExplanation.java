package io.epochsync.core.page;

import static java.util.Objects.requireNonNull;

import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.cursor.StartPosition;
import io.epochsync.core.model.Author;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.team.Member;
import io.epochsync.core.team.SizeEstimator;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Tag;
import io.epochsync.protocol.WireName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a cursor holds, and what pulls from it would get until the tablet is current.
 *
 * @param cursor the stamps of the cursor, or null if it is not authentic
 * @param current the stamps that a new cursor would have, or null if the reader has no access
 */
public record CursorExplanation(
    @Nullable Stamps cursor, @Nullable Stamps current, NextPull nextPull) {
  /** Bounds the pages that counting loads. */
  private static final int MAX_COUNT = 10_000;

  private static final PagePlanner.Budget BUDGET =
      new PagePlanner.Budget(
          1, Integer.MAX_VALUE, SizeEstimator.BINARY, /* acceptsBundles= */ false);

  /** The stamps that a pull compares. */
  public record Stamps(
      long membershipEpoch, long accessEpoch, long offset, long tombstoneHorizon) {}

  /** The largest thing that the next pull does. */
  public enum Action implements WireName {
    @Tag(0)
    REMOVE_TEAM,
    @Tag(1)
    RESYNC,
    @Tag(2)
    CONTINUE_RESYNC,
    @Tag(3)
    CATCH_UP,
    @Tag(4)
    NONE
  }

  /** The {@code reason} and {@code detail} are those of the event that the tablet would get. */
  public record NextPull(
      Action action, @Nullable String reason, @Nullable String detail, Backlog backlog) {}

  /**
   * The events that the tablet would get, apart from the states of a resync. Removals and gains are
   * counted up to 10,000.
   */
  public record Backlog(long removalCount, long gainedPatientCount, long changeCount) {
    static final Backlog EMPTY = new Backlog(0, 0, 0);
  }

  /** Explains {@code cursor}, which is null if its text failed authentication. */
  public static CursorExplanation create(
      Partition partition, String teamName, Author reader, @Nullable Cursor cursor) {
    Stamps stamps =
        cursor == null
            ? null
            : new Stamps(
                cursor.membershipEpoch(), cursor.accessEpoch(), cursor.offset(), cursor.horizon());
    Team team = partition.findTeam(teamName);
    Event.RemoveReason denial =
        team == null ? Event.RemoveReason.MEMBERSHIP_REVOKED : team.findDenial(reader);
    if (denial != null) {
      return new CursorExplanation(
          stamps,
          null,
          new NextPull(Action.REMOVE_TEAM, denial.getWireName(), null, Backlog.EMPTY));
    }
    Member member = requireNonNull(requireNonNull(team).findMember(reader.user()));
    StartPosition position =
        cursor == null
            ? new StartPosition.Invalid()
            : new StartPosition.At(skipRemovals(cursor, team));
    PagePlan plan = new PagePlanner(partition, team, reader, BUDGET).planPage(position);
    return new CursorExplanation(
        stamps,
        new Stamps(
            member.epoch(),
            team.getAccessEpoch(),
            team.getFeed().getHeadOffset(),
            team.getFeed().getHorizon()),
        describePull(team, cursor, findResync(plan)));
  }

  /** A page that is full of removals would hide a resync that follows them. */
  private static Cursor skipRemovals(Cursor cursor, Team team) {
    return new Cursor(
        cursor.timeline(),
        cursor.membershipEpoch(),
        Math.max(cursor.accessEpoch(), team.getAccessEpoch()),
        cursor.gainEpoch(),
        cursor.offset(),
        cursor.horizon(),
        cursor.scan(),
        cursor.partialState(),
        cursor.historyId(),
        cursor.ancestors(),
        cursor.device(),
        cursor.clockMillis(),
        cursor.previousHistoryId(),
        cursor.fingerprint());
  }

  private static NextPull describePull(
      Team team, @Nullable Cursor cursor, Event.@Nullable Resync resync) {
    Backlog backlog =
        cursor == null || (resync != null && resync.reason().getScope() == Event.ResyncScope.TEAM)
            ? Backlog.EMPTY
            : new Backlog(
                team.getAccessLog().listRemovalsAfter(cursor.accessEpoch(), MAX_COUNT).size(),
                team.countAdmissionsAfter(cursor.gainEpoch(), MAX_COUNT),
                resync == null ? team.getFeed().getHeadOffset() - cursor.offset() : 0);
    if (resync != null) {
      return new NextPull(Action.RESYNC, resync.reason().getWireName(), resync.detail(), backlog);
    }
    if (requireNonNull(cursor).scan() != null) {
      return new NextPull(Action.CONTINUE_RESYNC, null, null, backlog);
    }
    return new NextPull(
        backlog.equals(Backlog.EMPTY) ? Action.NONE : Action.CATCH_UP, null, null, backlog);
  }

  /** Returns the page's resync of the team or of its changed patients, or null. */
  private static Event.@Nullable Resync findResync(PagePlan plan) {
    for (PagePlan.Part part : plan.parts()) {
      if (part instanceof PagePlan.Notices(List<Event> events)) {
        for (Event event : events) {
          if (event instanceof Event.Resync resync && resync.patient() == null) {
            return resync;
          }
        }
      }
    }
    return null;
  }
}
