package io.epochsync.server.http;

import static java.util.Objects.requireNonNull;

import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.PageClass;
import io.epochsync.cluster.api.PageFrame;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.cluster.api.Transmission;
import io.epochsync.consensus.runtime.WorkClass;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.Backlog;
import io.epochsync.protocol.Frame;
import io.epochsync.server.json.GatedJson;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends the record data of one request as a chunked response, under the rules of the send gate.
 *
 * <p>A transmission is withdrawable until its first slice is encrypted, because TLS cannot skip a
 * record. From then on it is either acknowledged in full or ends in a reset. Any thread may call
 * the methods of {@link ResponseChannel}; all state is owned by the connection's I/O thread.
 */
final class GatedChannel implements ResponseChannel {
  /** Larger pages wait behind live writes and removals. */
  private static final int MAX_URGENT_PAGE_BYTES = 16 << 10;

  /** A reader that blocks one page for longer waits for its own link, and not for the node. */
  private static final long SLOW_PAGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** So does one that blocks all pages of its response for longer. */
  private static final long SLOW_RESPONSE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int MAX_FRAMING_BYTES = 1 << 10;

  /** A document can have a user's bytes, which no browser may run. */
  private static final String DOCUMENT_HEADERS =
      "x-content-type-options: nosniff\r\ncontent-disposition: attachment\r\ncontent-security-policy: sandbox\r\n";

  private static final byte[] CHUNK_END = "\r\n".getBytes(StandardCharsets.US_ASCII);

  private final Exchange exchange;
  private final HttpConnection connection;
  private final ServerContext server;
  private final boolean acceptsFrames;
  private final @Nullable String administrator;
  private final long startNanos = System.nanoTime();
  private final long blockedNanosBeforeResponse;

  /** The transmission that the kernel has not accepted in full. */
  private @Nullable Transmission current;

  private boolean isCurrentStarted;
  private long blockedNanosBeforePage;
  private boolean isHeadWritten;
  private boolean isEnded;
  private @Nullable ApiException pendingError;
  private volatile @Nullable Backlog backlog;

  GatedChannel(
      Exchange exchange, HttpConnection connection, ServerContext server, Request request) {
    this.exchange = exchange;
    this.connection = connection;
    this.server = server;
    acceptsFrames = request.acceptsFrames();
    administrator = request.findAdministrator();
    blockedNanosBeforeResponse = getBlockedNanos();
    blockedNanosBeforePage = blockedNanosBeforeResponse;
  }

  @Override
  public @Nullable String findAdministrator() {
    return administrator;
  }

  @Override
  public void setBacklog(Backlog newBacklog) {
    backlog = newBacklog;
  }

  @Override
  public void send(Transmission transmission) {
    connection.execute(() -> startTransmission(transmission));
  }

  @Override
  public void withdraw() {
    connection.execute(
        () -> {
          if (current != null && !isCurrentStarted) {
            withdrawCurrent();
          }
        });
  }

  @Override
  public void abort(Transmission transmission, long drainMillis) {
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(drainMillis);
    connection.execute(
        () -> {
          if (transmission == current && !isCurrentStarted) {
            withdrawCurrent();
          } else {
            DeliveryTracker tracker = connection.getTracker();
            tracker.drainUntil(
                deadlineNanos, () -> transmission == current || tracker.isTracking(transmission));
          }
        });
  }

  @Override
  public void fail(ApiException error) {
    connection.execute(
        () -> {
          pendingError = error;
          sendPendingError();
        });
  }

  @Override
  public @Nullable ApiException findWaitRefusal() {
    finishCatchUp();
    return server.connectionLimit().findLongRequestRefusal();
  }

  @Override
  public @Nullable ApiException findCatchUpRefusal(boolean skipsQueue) {
    ApiException refusal = exchange.findCatchUpRefusal(skipsQueue);
    CatchUpQueue.Permit permit = exchange.findCatchUpPermit();
    if (refusal == null && permit != null) {
      permit.keepActiveWhile(
          () -> getBlockedNanos() - blockedNanosBeforeResponse < SLOW_RESPONSE_NANOS);
    }
    return refusal;
  }

  @Override
  public boolean mayOvertakeCatchUps() {
    CatchUpQueue.Permit permit = exchange.findCatchUpPermit();
    return permit != null && permit.mayOvertake();
  }

  private long getBlockedNanos() {
    return connection.getWriter().getBlockedNanos();
  }

  @Override
  public void finishCatchUp() {
    exchange.finishCatchUp();
  }

  @Override
  public boolean isOpen() {
    return connection.isOpen();
  }

  @Override
  public long getStalledMillis() {
    return connection.getWriter().getStalledMillis();
  }

  void onClosed() {
    if (current != null) {
      takeCurrent().onFinished(Transmission.Outcome.RESET);
    }
  }

  private void startTransmission(Transmission transmission) {
    if (!connection.isOpen()) {
      transmission.onFinished(Transmission.Outcome.RESET);
      return;
    }
    if (exchange.omitsResponseBody()) {
      isEnded = true;
      byte[] head = exchange.startResponse(200, Response.JSON, "");
      connection.getWriter().writeUnguarded(exchange::completeResponse, head);
      transmission.onWritten();
      transmission.onFinished(Transmission.Outcome.DELIVERED);
      return;
    }
    current = transmission;
    isCurrentStarted = false;
    if (acceptsFrames && transmission.getResponse() instanceof GatedResponse.Frames page) {
      sendFrames(transmission, page);
    } else {
      sendJson(transmission, new GatedJson(transmission.getResponse(), server.eventCache()));
    }
  }

  private void sendFrames(Transmission transmission, GatedResponse.Frames page) {
    List<PageFrame> frames = page.frames();
    Deque<OutputPart> buffers = new ArrayDeque<>(2 * frames.size() + 4);
    long recordBytes = 0;
    for (PageFrame frame : frames) {
      buffers.add(OutputPart.of(frame.encodeHeader()));
      buffers.add(OutputPart.of(frame.payload()));
      recordBytes += frame.type() == Frame.Type.NOTICES ? 0 : frame.getByteCount();
    }
    if (recordBytes <= MAX_URGENT_PAGE_BYTES) {
      writeChunk(transmission, buffers, null);
    } else {
      connection.executeInEgressWindow(
          () -> writeChunk(transmission, buffers, null),
          selectQueueNanos(page.pageClass(), startNanos, System.nanoTime()));
    }
  }

  /**
   * Returns the time by which a page is ordered in the egress queue. A catch-up keeps its position,
   * so it ends before its team changes much. The far more numerous pages of a resync each wait
   * again.
   */
  static long selectQueueNanos(PageClass pageClass, long startNanos, long nowNanos) {
    return switch (pageClass) {
      case LIVE -> startNanos - TimeUnit.MILLISECONDS.toNanos(PageClass.LIVE_ADVANTAGE_MILLIS);
      case PRIORITY ->
          startNanos - TimeUnit.MILLISECONDS.toNanos(PageClass.PRIORITY_ADVANTAGE_MILLIS);
      case CATCH_UP -> startNanos;
      case RESYNC -> nowNanos;
    };
  }

  private void sendJson(Transmission transmission, GatedJson json) {
    if (!json.hasEncodedText() && json.isSmall()) {
      json.encodePart();
    }
    if (json.hasEncodedText()) {
      writeJson(transmission, json);
      return;
    }
    CompletableFuture<Void> encoding =
        CompletableFuture.runAsync(
            () -> {
              if (isOpen()) {
                json.encodePart();
              }
            },
            server
                .workers()
                .getExecutor(
                    transmission.getResponse() instanceof GatedResponse.Frames page
                        ? page.pageClass().workClass
                        : WorkClass.BULK_PULL));
    encoding.whenComplete(
        (_, _) ->
            connection.execute(
                () -> {
                  // The payloads of a finished transmission can be freed while they are encoded.
                  if (transmission != current) {
                    return;
                  }
                  encoding.join();
                  if (json.hasEncodedText()) {
                    writeJson(transmission, json);
                  }
                }));
  }

  private void writeJson(Transmission transmission, GatedJson json) {
    int maxBytes = connection.getWriter().getSliceLimit() - MAX_FRAMING_BYTES;
    // The first chunk, which has the removals, does not wait for the egress window.
    Deque<OutputPart> buffers = new ArrayDeque<>();
    json.takeChunk(isCurrentStarted ? maxBytes : Math.min(maxBytes, MAX_URGENT_PAGE_BYTES))
        .forEach(buffer -> buffers.add(OutputPart.of(buffer)));
    writeChunk(transmission, buffers, json);
  }

  /** Writes {@code buffers} as one chunk. {@code json} is null for binary frames. */
  private void writeChunk(
      Transmission transmission, Deque<OutputPart> buffers, @Nullable GatedJson json) {
    if (transmission != current) {
      return;
    }
    if (!isCurrentStarted && !transmission.mayWrite()) {
      withdrawCurrent();
      return;
    }
    isCurrentStarted = true;
    boolean isComplete = json == null || json.isComplete();
    isEnded =
        isComplete
            && !(transmission.getResponse() instanceof GatedResponse.Frames page && !page.isLast());
    String mediaType = json == null ? Frame.MEDIA_TYPE : Response.JSON;
    server
        .metrics()
        .countGatedBytes(
            ResponseWriter.countBytes(buffers),
            transmission.getResponse() instanceof GatedResponse.Frames frames
                ? frames.pageClass()
                : null);
    if (transmission.getResponse() instanceof GatedResponse.Document document) {
      addFraming(buffers, document.mediaType(), DOCUMENT_HEADERS);
    } else {
      addFraming(buffers, mediaType, "");
    }
    Runnable onWritten =
        isComplete
            ? this::completeCurrent
            : () ->
                connection.executeInEgressWindow(
                    () -> sendJson(transmission, requireNonNull(json)), EgressWindow.STARTED);
    GuardedWrite guard =
        (socket, bytes) -> connection.getTracker().writeBytes(transmission, socket, bytes);
    connection
        .getWriter()
        .writeGuarded(new ResponseWriter.Output(buffers, guard, isComplete, onWritten));
  }

  private void addFraming(Deque<OutputPart> buffers, String contentType, String headers) {
    long byteCount = ResponseWriter.countBytes(buffers);
    buffers.addFirst(
        OutputPart.of((Long.toHexString(byteCount) + "\r\n").getBytes(StandardCharsets.US_ASCII)));
    buffers.add(OutputPart.of(CHUNK_END));
    if (!isHeadWritten) {
      isHeadWritten = true;
      buffers.addFirst(
          OutputPart.of(exchange.startResponse(200, contentType, headers + formatHeaders())));
    }
    if (isEnded) {
      buffers.add(OutputPart.of(HttpSyntax.LAST_CHUNK));
    }
  }

  private String formatHeaders() {
    Backlog totals = backlog;
    return totals == null
        ? HttpSyntax.CHUNKED_HEADER
        : HttpSyntax.CHUNKED_HEADER + "epochsync-backlog: " + totals.formatHeaderValue() + "\r\n";
  }

  private void completeCurrent() {
    Transmission transmission = takeCurrent();
    if (transmission.getResponse() instanceof GatedResponse.Frames page) {
      server.metrics().countPage(page.frames());
    }
    long blockedNanos = getBlockedNanos();
    if (blockedNanos - blockedNanosBeforePage > SLOW_PAGE_NANOS) {
      finishCatchUp();
    }
    blockedNanosBeforePage = blockedNanos;
    connection.getTracker().trackTransmission(transmission);
    transmission.onWritten();
    if (isEnded) {
      exchange.completeResponse();
    } else {
      sendPendingError();
    }
  }

  private void withdrawCurrent() {
    takeCurrent().onFinished(Transmission.Outcome.WITHDRAWN);
    sendPendingError();
  }

  private Transmission takeCurrent() {
    Transmission transmission = requireNonNull(current);
    current = null;
    return transmission;
  }

  private void sendPendingError() {
    if (pendingError == null || current != null || isEnded) {
      return;
    }
    isEnded = true;
    if (isHeadWritten) {
      connection.getWriter().writeUnguarded(exchange::completeResponse, HttpSyntax.LAST_CHUNK);
    } else {
      exchange.sendResponse(Response.createProblem(pendingError));
    }
  }
}
