package io.epochsync.bench.fault;

import static io.epochsync.bench.fault.ClusterCaller.drawElement;
import static io.epochsync.bench.fault.ClusterCaller.drawInt;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsync.bench.fault.HistoryEntry.Device;
import io.epochsync.bench.fault.HistoryEntry.PullWithoutRemovals;
import io.epochsync.bench.fault.HistoryEntry.ReceivedPage;
import io.epochsync.bench.fault.HistoryEntry.RefusedPull;
import io.epochsync.bench.net.ConnectionPool;
import io.epochsync.bench.net.Connector;
import io.epochsync.bench.net.Link;
import io.epochsync.bench.net.Request;
import io.epochsync.bench.net.Response;
import io.epochsync.bench.workload.Workload;
import io.epochsync.client.store.Identity;
import io.epochsync.client.wire.PageReader;
import io.epochsync.client.wire.Problem;
import io.epochsync.client.wire.RequestEncoder;
import io.epochsync.protocol.Page;
import io.epochsync.protocol.PullRequest;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes and records the pulls of one tablet from one team, member or not. Each session stays with
 * one random node, also if that node is isolated or paused. Owned by one thread, which blocks while
 * an event loop delivers the pages of a stream.
 */
final class PullLoad {
  private static final int MAX_SESSION_MILLIS = 8000;
  private static final int MAX_OFFLINE_MILLIS = 12_000;
  private static final int MAX_POLL_DELAY_MILLIS = 400;
  private static final List<Integer> PAGE_SIZES = List.of(1 << 10, 16 << 10, 1 << 20, 1 << 20);
  private static final Workload.LinkProfile SLOW_LINK =
      new Workload.LinkProfile(1, 0.3, null, 0, 0);

  private final ClusterCaller caller;
  private final Connector connector;
  private final Function<Device, String> tokens;
  private final Supplier<Device> currentDevice;
  private final String team;
  private Device device;
  private @Nullable String cursor;
  private boolean hasMore;

  private interface PageRecorder {
    void recordPage(List<PageEvent> events, long earliestArrival, long end);
  }

  private enum Mode {
    JSON,
    LONG_POLL,
    BINARY,
    FOLLOW,
    THROTTLED_FOLLOW
  }

  PullLoad(
      ClusterCaller caller,
      Connector connector,
      Function<Device, String> tokens,
      Supplier<Device> currentDevice,
      String team) {
    this.caller = caller;
    this.connector = connector;
    this.tokens = tokens;
    this.currentDevice = currentDevice;
    this.team = team;
    device = currentDevice.get();
  }

  /** Pulls in one mode until the connection is closed at a random time, or stays offline. */
  void runSession() {
    if (drawInt(6) == 0) {
      caller.sleepMillis(drawInt(MAX_OFFLINE_MILLIS));
      return;
    }
    Mode mode = drawElement(List.of(Mode.values()));
    Link link =
        mode == Mode.THROTTLED_FOLLOW
            ? new Link(SLOW_LINK, new SplittableRandom())
            : Link.createUnconstrained();
    try (ConnectionPool pool = new ConnectionPool(connector, link, 1)) {
      CompletableFuture.delayedExecutor(drawInt(MAX_SESSION_MILLIS), TimeUnit.MILLISECONDS)
          .execute(pool::close);
      String url = caller.drawUrl();
      if (drawInt(3) == 0) {
        pullRemovalsWithoutToken(pool, url, mode);
      }
      while (!pool.isClosed()) {
        Problem problem = pullPages(pool, url, mode, true);
        if (problem != null && !problem.replicas().isEmpty()) {
          url = caller.drawUrl();
        } else if (problem != null || !hasMore) {
          caller.sleepMillis(drawInt(MAX_POLL_DELAY_MILLIS));
        }
      }
    }
  }

  /** Pulls until the tablet is current or is refused as a non-member. */
  void finishCatchUp() {
    try (ConnectionPool pool = new ConnectionPool(connector, Link.createUnconstrained(), 1)) {
      while (true) {
        Problem problem = pullPages(pool, caller.drawUrl(), Mode.BINARY, true);
        if (problem == null ? !hasMore : !problem.isTransient()) {
          return;
        }
        caller.checkDeadline(RequestEncoder.getPullPath(team));
        caller.sleepMillis(drawInt(MAX_POLL_DELAY_MILLIS));
      }
    }
  }

  private void pullRemovalsWithoutToken(ConnectionPool pool, String url, Mode mode) {
    Problem problem = null;
    while (cursor != null && problem == null) {
      problem = pullPages(pool, url, mode, false);
    }
  }

  private @Nullable Problem pullPages(
      ConnectionPool pool, String url, Mode mode, boolean hasToken) {
    if (hasToken && !device.equals(currentDevice.get())) {
      device = currentDevice.get();
      cursor = null;
    }
    long start = caller.getMicros();
    PageRecorder recorder =
        (events, earliestArrival, end) ->
            caller.recordEntry(
                new ReceivedPage(
                    start, end, url, device, team, earliestArrival, hasToken, events, hasMore));
    Request request = createRequest(mode, hasToken, recorder);
    Response response = pool.exchange(url, request);
    Problem problem = response.problem();
    if (problem == null) {
      if (request.pageStream() == null) {
        recorder.recordPage(
            readJsonPage(response), response.earliestArrivalMicros(), response.receivedMicros());
      }
    } else if (problem.status() == 403 && cursor == null) {
      caller.recordEntry(new RefusedPull(start, response.receivedMicros(), device, team));
    } else if (problem.status() == 401 && !hasToken) {
      caller.recordEntry(
          new PullWithoutRemovals(start, response.receivedMicros(), url, device, team));
    } else if (!problem.isTransient()) {
      throw new IllegalStateException("a pull of " + team + " from " + url + " got " + problem);
    }
    return problem;
  }

  private Request createRequest(Mode mode, boolean hasToken, PageRecorder recorder) {
    PullRequest pull =
        new PullRequest(
            team,
            cursor,
            false,
            drawElement(PAGE_SIZES),
            mode == Mode.LONG_POLL ? 3 : 0,
            mode == Mode.FOLLOW || mode == Mode.THROTTLED_FOLLOW);
    PageReader reader = new PageReader();
    return new Request(
        HttpMethod.POST,
        RequestEncoder.getPullPath(team),
        hasToken ? tokens.apply(device) : "",
        Request.JSON,
        RequestEncoder.encodePull(pull, hasToken ? null : new Identity(device.user(), device.id())),
        mode == Mode.JSON || mode == Mode.LONG_POLL
            ? null
            : (input, earliestArrival) ->
                readBinaryPages(
                    reader,
                    input,
                    events -> recorder.recordPage(events, earliestArrival, caller.getMicros())));
  }

  private List<PageEvent> readJsonPage(Response response) {
    JsonNode page = ClusterCaller.parseJson(response.body());
    cursor = page.path("cursor").textValue();
    hasMore = page.path("hasMore").asBoolean();
    return page.path("events").valueStream().map(PageEvent::parseEvent).toList();
  }

  private void readBinaryPages(
      PageReader reader, ByteBuffer input, Consumer<List<PageEvent>> recorder) {
    for (Page page = reader.readPage(input); page != null; page = reader.readPage(input)) {
      cursor = page.cursor();
      hasMore = page.hasMore();
      recorder.accept(page.events().stream().map(PageEvent::of).toList());
    }
  }
}
