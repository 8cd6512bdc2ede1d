package io.epochsync.bench.load;

import io.epochsync.bench.evidence.PullLog;
import io.epochsync.bench.net.ConnectionPool;
import io.epochsync.bench.net.Request;
import io.epochsync.bench.net.Response;
import io.epochsync.bench.plan.Names;
import io.epochsync.bench.plan.TabletPlan;
import io.epochsync.bench.report.Violation;
import io.epochsync.client.wire.PageReader;
import io.epochsync.client.wire.Problem;
import io.epochsync.client.wire.RequestEncoder;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.FrameCodec;
import io.epochsync.protocol.FrameReader;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.MalformedDataException;
import io.epochsync.protocol.Page;
import io.epochsync.protocol.PullRequest;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One tablet's cursor of one team, and the call that advances it. Frames are logged without being
 * decoded; the checker applies them after the run. At most one attempt is in progress.
 */
final class TeamPull implements Call {
  /** Each tablet has one store. A pull without its ID would confirm no removal. */
  private static final String STORE_ID = "5f0c7d1e-8a42-4b6f-9c3d-2e7a1b904c58";

  private static final Problem INCOMPLETE =
      Problem.withoutResponse("the stream ended before its last page");

  private final LoadContext context;
  private final int tablet;
  private final int team;
  private final PullLog log;
  private volatile @Nullable String cursor;

  /** The patients that no whole page has listed yet. */
  private final List<String> priorityPatients = new ArrayList<>();

  /** The event of the page that is arriving. */
  private Event.@Nullable Priority priorityEvent;

  private boolean isPriorityPull;
  private boolean isFollowing;
  private boolean isCurrent;
  private boolean hasReceivedPage;

  private TeamPull(
      LoadContext context, int tablet, int team, int cursorSlice, @Nullable String cursor) {
    this.context = context;
    this.tablet = tablet;
    this.team = team;
    this.cursor = cursor;
    log = context.recorder.createPullLog(tablet, team, cursorSlice);
  }

  static TeamPull startWithoutCursor(LoadContext context, int tablet, int team) {
    return new TeamPull(context, tablet, team, PullLog.NO_CURSOR, null);
  }

  static TeamPull startAtCursor(LoadContext context, TabletPlan plan, int team, String cursor) {
    return new TeamPull(context, plan.tablet(), team, plan.cursorSlice(), cursor);
  }

  /**
   * Obtains a cursor at the team's head, which must be at the start of the tablet's cursor slice.
   */
  static String fetchHeadCursor(
      LoadContext context, ConnectionPool pool, TabletPlan plan, int team) {
    List<Page> pages = new ArrayList<>();
    context.sendCall(
        pool,
        context.getReplicas(team),
        () -> {
          PageReader reader = new PageReader();
          return createRequest(
              createPull(team, null, true, false),
              context.getToken(plan.tablet()),
              input -> {
                for (Page page = reader.readPage(input);
                    page != null;
                    page = reader.readPage(input)) {
                  pages.add(page);
                }
              });
        });
    if (pages.isEmpty()
        || pages.stream().anyMatch(page -> page.cursor() == null || !page.events().isEmpty())) {
      throw new ViolationException(
          Violation.INVALID_RESPONSE,
          "a pull from the head of " + Names.formatTeam(team) + " returned events or no cursor");
    }
    return Objects.requireNonNull(pages.getLast().cursor());
  }

  /** Returns the body of the response to a pull from {@code cursor}. */
  static byte[] fetchResponseBody(
      LoadContext context, ConnectionPool pool, int tablet, int team, String cursor) {
    ByteWriter body = new ByteWriter();
    context.sendCall(
        pool,
        context.getReplicas(team),
        () -> {
          body.clear();
          return createRequest(
              createPull(team, cursor, false, false),
              context.getToken(tablet),
              input -> {
                byte[] chunk = new byte[input.remaining()];
                input.get(chunk);
                body.writeRaw(chunk);
              });
        });
    return body.toByteArray();
  }

  @Nullable String getCursor() {
    return cursor;
  }

  boolean hasCursor() {
    return cursor != null;
  }

  /** Pulls until the tablet is current or has lost the team. */
  void pullTeam(ConnectionPool pool) {
    isFollowing = false;
    context.sendCall(pool, context.getReplicas(team), this);
  }

  /** Pulls until the team has listed each of {@code patients}, or the tablet has lost it. */
  void pullPriorityPatients(ConnectionPool pool, List<String> patients) {
    isFollowing = false;
    isPriorityPull = true;
    priorityPatients.addAll(patients);
    while (!priorityPatients.isEmpty() && !pool.isClosed()) {
      context.sendCall(pool, context.getReplicas(team), this);
    }
    isPriorityPull = false;
  }

  /** Receives pages until {@code pool} is closed or the tablet has lost the team. */
  void followTeam(ConnectionPool pool) {
    isFollowing = true;
    do {
      context.sendCall(pool, context.getReplicas(team), this);
    } while (hasCursor() && !pool.isClosed());
  }

  @Override
  public Request startAttempt() {
    isCurrent = false;
    hasReceivedPage = false;
    priorityEvent = null;
    log.recordRequest(context.clock.getMicros());
    FrameReader reader = new FrameReader();
    return createRequest(
        createPull(team, cursor, false, isFollowing)
            .withPriorityPatients(List.copyOf(priorityPatients)),
        context.getToken(tablet),
        input -> {
          for (Frame frame = reader.readFrame(input);
              frame != null;
              frame = reader.readFrame(input)) {
            receiveFrame(frame);
          }
        });
  }

  @Override
  public @Nullable Problem finishAttempt(Response response) {
    Problem problem = response.problem();
    if (problem != null && problem.hasCode(ErrorCode.FORBIDDEN)) {
      log.recordForbidden(response.receivedMicros());
      cursor = null;
      priorityPatients.clear();
      return null;
    }
    return isCurrent ? null : Objects.requireNonNullElse(problem, INCOMPLETE);
  }

  @Override
  public boolean isFollowing() {
    return isFollowing;
  }

  @Override
  public boolean hasProgressed() {
    return hasReceivedPage;
  }

  private static PullRequest createPull(
      int team, @Nullable String cursor, boolean fromHead, boolean follow) {
    return new PullRequest(
        Names.formatTeam(team),
        cursor,
        fromHead,
        Limits.DEFAULT_PAGE_BYTES,
        0,
        follow,
        STORE_ID,
        false,
        /* isSinglePage= */ false);
  }

  private static Request createRequest(
      PullRequest pull, String token, Consumer<ByteBuffer> pageStream) {
    return new Request(
        HttpMethod.POST,
        RequestEncoder.getPullPath(pull.team()),
        token,
        Request.JSON,
        RequestEncoder.encodePull(pull),
        (bytes, _) -> pageStream.accept(bytes));
  }

  private void receiveFrame(Frame frame) {
    if (frame.type() == Frame.Type.PAGE_END) {
      Page end = FrameCodec.decodePageEnd(frame, List.of());
      log.recordPageEnd(context.clock.getMicros(), end);
      cursor = end.cursor();
      hasReceivedPage = true;
      isCurrent = !end.hasMore() || (isFollowing && isCurrent);
      if (isPriorityPull) {
        finishPriorityPage();
      }
    } else {
      log.recordFrame(frame);
      if (isPriorityPull && frame.type() == Frame.Type.NOTICES) {
        for (Event event : FrameCodec.decodeEvents(frame)) {
          priorityEvent = event instanceof Event.Priority priority ? priority : null;
        }
      }
    }
  }

  private void finishPriorityPage() {
    if (priorityEvent != null) {
      boolean hasCurrent = priorityPatients.removeAll(priorityEvent.current());
      boolean hasSkipped = priorityPatients.removeAll(priorityEvent.skipped());
      if (!hasCurrent && !hasSkipped) {
        throw new MalformedDataException("a priority event lists no requested patient");
      }
      isCurrent = true;
    } else if (isCurrent) {
      priorityPatients.clear();
    }
  }
}
