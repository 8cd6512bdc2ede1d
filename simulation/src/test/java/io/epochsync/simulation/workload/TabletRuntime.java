package io.epochsync.simulation.workload;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.epochsync.client.runtime.BootTime;
import io.epochsync.client.runtime.Cancellable;
import io.epochsync.client.runtime.Scheduler;
import io.epochsync.client.runtime.Transport;
import io.epochsync.client.wire.RequestEncoder;
import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.PageFrame;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.core.model.Author;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.PullRequest;
import io.epochsync.server.http.Request;
import io.epochsync.server.json.Documents;
import io.epochsync.server.json.Push;
import io.epochsync.server.json.PushFormat;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.cluster.SimulatedSocket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** The transport and the timers of one process of the Java client. */
final class TabletRuntime implements Transport, Scheduler {
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .defaultSetterInfo(JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY))
          .build();

  private final SimulatedCluster cluster;
  private final Author author;
  private final Choices choices;
  private final BooleanSupplier isLinkFaulty;
  private final long clockErrorMillis;
  private final Runnable onCompletionScheduled;

  TabletRuntime(
      SimulatedCluster cluster,
      Author author,
      Choices choices,
      BooleanSupplier isLinkFaulty,
      long clockErrorMillis,
      Runnable onCompletionScheduled) {
    this.cluster = cluster;
    this.author = author;
    this.choices = choices;
    this.isLinkFaulty = isLinkFaulty;
    this.clockErrorMillis = clockErrorMillis;
    this.onCompletionScheduled = onCompletionScheduled;
  }

  @Override
  public long getWallClockMillis() {
    return cluster.getWallMillis() + clockErrorMillis;
  }

  @Override
  public long getMonotonicMillis() {
    return cluster.getScheduler().getTimeMillis();
  }

  @Override
  public BootTime readBootTime() {
    return new BootTime("", cluster.getWallMillis());
  }

  @Override
  public Cancellable schedule(long delayMillis, Runnable task) {
    AtomicReference<Runnable> pendingTask = new AtomicReference<>(task);
    cluster.getScheduler().scheduleMillis(delayMillis, () -> pendingTask.get().run());
    return () -> pendingTask.set(() -> {});
  }

  /** The client calls this after the notices that precede a sync's end, and before later ones. */
  @Override
  public void runCompletionTask(Runnable task) {
    onCompletionScheduled.run();
    Scheduler.super.runCompletionTask(task);
  }

  /** Like a load balancer, a faulty link can pass a request to any node. */
  @Override
  public Cancellable send(Request request, ResponseHandler clientHandler) {
    SimulatedNode node =
        drawFault(0.3)
            ? choices.selectElement(cluster.getNodes())
            : cluster.getNodes().stream()
                .filter(candidate -> candidate.getClientUrl().equals(request.baseUrl()))
                .findFirst()
                .orElse(null);
    if (node == null) {
      return schedule(1, () -> clientHandler.onFailure("the restored cluster lacks the node"));
    }
    ResponseHandler handler = new HistoryHeader(node, clientHandler);
    String history = node.getProcess().findOpenHistoryId();
    if (request.path().startsWith(RequestEncoder.PEER_PATH_PREFIX)) {
      String query = request.path().substring(RequestEncoder.PEER_PATH_PREFIX.length());
      forwardResponse(
          cluster.watchPeer(node, URLDecoder.decode(query, StandardCharsets.UTF_8)),
          isUnreachable ->
              Documents.encode(Map.of("status", isUnreachable ? "unreachable" : "live")),
          clientHandler);
    } else if (request.history() != null && history != null && !history.equals(request.history())) {
      schedule(
          1,
          () ->
              sendProblem(
                  handler,
                  new ApiException(ErrorCode.HISTORY_CHANGED, "the history is " + history)));
    } else if (request.body() == null) {
      forwardResponse(
          cluster.listTeams(node, author), teams -> Documents.encodeTeamRoutes(teams), handler);
    } else if (request.path().equals(RequestEncoder.PUSH_PATH)) {
      Push push = PushFormat.BINARY.parse(request.body());
      // A delayed push can arrive after the client has repeated it.
      schedule(
          drawFault(0.1) ? choices.drawLogUniform(10, 10_000) : 1,
          () ->
              forwardResponse(
                  cluster.pushMutations(node, author, push.mutations()),
                  results -> PushFormat.BINARY.encodeResults(push, results),
                  handler));
    } else if (request.path().equals(RequestEncoder.STATUS_PATH)) {
      List<SyncService.WriteQuery> queries =
          parseBody(request)
              .path("writes")
              .valueStream()
              .map(
                  write ->
                      new SyncService.WriteQuery(
                          write.path("patient").asText(),
                          write.path("key").asText(),
                          write.path("records").valueStream().map(JsonNode::asText).toList()))
              .toList();
      List<String> keys = queries.stream().map(SyncService.WriteQuery::key).toList();
      forwardResponse(
          cluster
              .readWriteStatuses(node, author, queries)
              .thenCombine(
                  cluster.listAccessiblePatients(node, author, queries),
                  (statuses, patients) -> Push.encodeStatuses(keys, statuses, patients)),
          body -> body,
          handler);
    } else {
      SimulatedSocket socket =
          cluster.startPull(
              node,
              author,
              parsePull(request),
              SyncService.PageEncoding.BUNDLED,
              new PageReceiver(handler));
      socket.setSpeed(choices.drawSpeed(isLinkFaulty.getAsBoolean() ? 0.3 : 0));
      return socket::resetConnection;
    }
    return () -> {};
  }

  @Override
  public void close() {}

  private boolean drawFault(double probability) {
    return isLinkFaulty.getAsBoolean() && choices.drawBoolean(probability);
  }

  private <T> void forwardResponse(
      CompletableFuture<T> response, Function<T, byte[]> encoder, ResponseHandler handler) {
    cluster.handleResult(
        response,
        result -> {
          if (drawFault(0.15)) {
            handler.onFailure("the response was lost");
          } else {
            sendDocument(handler, 200, encoder.apply(result));
          }
        },
        failure -> sendProblem(handler, (ApiException) failure));
  }

  private static PullRequest parsePull(Request request) {
    JsonNode body = parseBody(request);
    return new PullRequest(
            request.path().split("/")[3],
            body.path("cursor").textValue(),
            false,
            body.path("maxBytes").asInt(Limits.DEFAULT_PAGE_BYTES),
            body.path("waitSeconds").asInt(),
            body.path("follow").asBoolean())
        .withPriorityPatients(
            body.path("priorityPatients").valueStream().map(JsonNode::asText).toList());
  }

  private static JsonNode parseBody(Request request) {
    try {
      return JSON.readTree(request.body());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void sendProblem(ResponseHandler handler, ApiException refusal) {
    sendDocument(handler, refusal.getCode().getHttpStatus(), Documents.encodeProblem(refusal));
  }

  private static void sendDocument(ResponseHandler handler, int status, byte[] body) {
    handler.onHeaders(status, null);
    handler.onData(ByteBuffer.wrap(body));
    handler.onEnd();
  }

  /** Adds the header that the HTTP server adds. */
  private record HistoryHeader(SimulatedNode node, ResponseHandler handler)
      implements ResponseHandler {
    @Override
    public void onHeaders(int status, String retryAfter) {
      String history = node.getMachine().isRunning() ? node.getProcess().findOpenHistoryId() : null;
      if (history != null) {
        handler.onHistory(history);
      }
      handler.onHeaders(status, retryAfter);
    }

    @Override
    public void onData(ByteBuffer data) {
      handler.onData(data);
    }

    @Override
    public void onEnd() {
      handler.onEnd();
    }

    @Override
    public void onFailure(String detail) {
      handler.onFailure(detail);
    }
  }

  private static final class PageReceiver implements SimulatedSocket.Receiver {
    private final ResponseHandler handler;
    private boolean hasHeaders;
    private boolean hasEnded;

    PageReceiver(ResponseHandler handler) {
      this.handler = handler;
    }

    @Override
    public void onResponse(GatedResponse response) {
      GatedResponse.Frames page = (GatedResponse.Frames) response;
      if (!hasHeaders) {
        hasHeaders = true;
        handler.onHeaders(200, null);
      }
      for (Frame frame : page.frames().stream().map(PageFrame::toFrame).toList()) {
        handler.onData(ByteBuffer.wrap(frame.encodeHeader()));
        handler.onData(ByteBuffer.wrap(frame.payload()));
      }
      hasEnded = page.isLast();
      if (hasEnded) {
        handler.onEnd();
      }
    }

    @Override
    public void onRefusal(ApiException refusal) {
      hasEnded = true;
      if (hasHeaders) {
        handler.onEnd();
      } else {
        sendProblem(handler, refusal);
      }
    }

    @Override
    public void onReset() {
      if (!hasEnded) {
        handler.onFailure("the connection was reset");
      }
    }
  }
}
