package io.epochsync.bench.net;

import static java.util.Objects.requireNonNull;

import io.epochsync.client.routing.PeerWatcher;
import io.epochsync.client.wire.ResponseDecoder;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.DeferredResponse;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.MalformedDataException;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 connection with at most one exchange in progress. Its event loop owns all state. */
final class Connection extends SimpleChannelInboundHandler<HttpObject> {
  /** Twice the interval at which a server sends an empty page on an idle stream. */
  private static final long READ_TIMEOUT_MICROS = 30_000_000;

  private static final String ACCEPT_ANY = "*/*, " + DeferredResponse.MEDIA_TYPE;
  private static final String ACCEPT_PAGES =
      Frame.BUNDLES_MEDIA_RANGE + ", " + DeferredResponse.MEDIA_TYPE;

  /** A check outlives its exchange, and must not be late for the next one's watch. */
  private static final long MAX_CHECK_DELAY_MICROS = 3_000_000;

  private final Channel channel;
  private final RunClock clock;
  private final Consumer<Request> successListener;
  private final @Nullable ArrivalTracker arrivals;
  private @Nullable Exchange exchange;
  private @Nullable ScheduledFuture<?> timeoutCheck;
  private long lastActivityMicros;

  private static final class Exchange {
    final Request request;
    final NodeWatch watch;
    final CompletableFuture<Response> result = new CompletableFuture<>();
    final ByteWriter body = new ByteWriter();
    @Nullable HttpResponse head;

    /** Null unless the real head is still to arrive in an envelope. */
    @Nullable DeferredResponse deferred;

    long lastKeepaliveMicros = Long.MIN_VALUE;

    Exchange(Request request, NodeWatch watch) {
      this.request = request;
      this.watch = watch;
    }
  }

  Connection(Channel channel, RunClock clock, Consumer<Request> successListener) {
    this.channel = channel;
    this.successListener = successListener;
    arrivals = channel.pipeline().get(ArrivalTracker.class);
    this.clock = clock;
  }

  boolean isOpen() {
    return channel.isActive();
  }

  /** Closes at the first handler, which skips the TLS shutdown and its wait for the peer. */
  void close() {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }

  /** Sends {@code request} and blocks until the exchange has ended, in success or failure. */
  Response exchange(Request request, NodeWatch watch) {
    Exchange started = new Exchange(request, watch);
    channel.eventLoop().execute(() -> startExchange(started));
    return started.result.join();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    Exchange current = exchange;
    if (current == null || message.decoderResult().isFailure()) {
      fail("unexpected or incomplete HTTP response: " + message.decoderResult());
      return;
    }
    if (message instanceof HttpResponse head) {
      if (DeferredResponse.isEnvelope(
          head.status().code(), head.headers().get(HttpHeaderNames.CONTENT_TYPE))) {
        current.deferred = new DeferredResponse();
      } else {
        current.head = head;
      }
    }
    if (!readDeferredHead(current, message)) {
      current.lastKeepaliveMicros = clock.getMicros();
      return;
    }
    lastActivityMicros = clock.getMicros();
    if (message instanceof HttpContent content) {
      HttpResponse head = requireNonNull(current.head);
      ObjLongConsumer<ByteBuffer> pageStream = current.request.pageStream();
      if (pageStream != null && head.status().code() == 200) {
        pageStream.accept(content.content().nioBuffer(), getEarliestArrivalMicros());
      } else {
        current.body.writeRaw(ByteBufUtil.getBytes(content.content()));
      }
      if (content instanceof LastHttpContent) {
        finishExchange(current, head);
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (timeoutCheck != null) {
      timeoutCheck.cancel(false);
    }
    fail("the connection was closed");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof MalformedDataException && exchange != null) {
      exchange.result.completeExceptionally(cause);
    }
    fail(cause.toString());
  }

  /** Returns whether {@code current} has its real head, which {@code message} may complete. */
  private static boolean readDeferredHead(Exchange current, HttpObject message) {
    DeferredResponse deferred = current.deferred;
    if (deferred != null && message instanceof HttpContent content) {
      ByteBuffer input = content.content().nioBuffer();
      if (deferred.readHead(input)) {
        content.content().skipBytes(content.content().readableBytes() - input.remaining());
        HttpResponse head =
            new DefaultHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(deferred.getStatus()));
        deferred.getHeaders().forEach(head.headers()::set);
        current.head = head;
        current.deferred = null;
      } else if (content instanceof LastHttpContent) {
        throw new MalformedDataException("a deferred response ended before its head");
      }
    }
    return current.deferred == null;
  }

  private void startExchange(Exchange started) {
    exchange = started;
    if (!(channel.isActive() && channel.remoteAddress() instanceof InetSocketAddress address)) {
      fail("the connection was closed");
      return;
    }
    Request request = started.request;
    FullHttpRequest message =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            request.method(),
            request.path(),
            Unpooled.wrappedBuffer(request.body()));
    message
        .headers()
        .set(HttpHeaderNames.HOST, address.getHostString() + ":" + address.getPort())
        .setInt(HttpHeaderNames.CONTENT_LENGTH, request.body().length);
    if (request.body().length > 0) {
      message.headers().set(HttpHeaderNames.CONTENT_TYPE, request.contentType());
    }
    if (!request.token().isEmpty()) {
      message.headers().set(HttpHeaderNames.AUTHORIZATION, "Bearer " + request.token());
    }
    message
        .headers()
        .set(HttpHeaderNames.ACCEPT, request.pageStream() == null ? ACCEPT_ANY : ACCEPT_PAGES);
    lastActivityMicros = clock.getMicros();
    channel
        .writeAndFlush(message)
        .addListener(
            written -> {
              lastActivityMicros = clock.getMicros();
              if (!written.isSuccess()) {
                fail(String.valueOf(written.cause()));
              }
            });
    if (timeoutCheck == null) {
      checkTimeout();
    }
  }

  private void checkTimeout() {
    timeoutCheck = null;
    Exchange current = exchange;
    if (current == null) {
      return;
    }
    long silenceMicros = clock.getMicros() - lastActivityMicros;
    if (silenceMicros >= READ_TIMEOUT_MICROS) {
      fail("no byte was received for " + READ_TIMEOUT_MICROS / 1_000_000 + " s");
      return;
    }
    long nodeSilenceMicros =
        clock.getMicros() - Math.max(lastActivityMicros, current.lastKeepaliveMicros);
    long watchMicros =
        1000
            * Math.max(
                current.watch.silenceMillis(),
                current.head == null ? 0 : PeerWatcher.BODY_SILENCE_MILLIS);
    long delayMicros =
        Math.min(
            READ_TIMEOUT_MICROS - silenceMicros, watchMicros - nodeSilenceMicros % watchMicros);
    timeoutCheck =
        channel
            .eventLoop()
            .schedule(
                this::checkTimeout,
                Math.min(MAX_CHECK_DELAY_MICROS, delayMicros),
                TimeUnit.MICROSECONDS);
    if (nodeSilenceMicros >= watchMicros) {
      current.watch.runOnFailure(
          () -> channel.eventLoop().execute(() -> fail("the cluster cannot reach the node")));
    }
  }

  private void fail(String detail) {
    Exchange failed = exchange;
    exchange = null;
    close();
    if (failed != null) {
      failed.result.complete(Response.createFailure(detail, clock.getMicros()));
    }
  }

  private void finishExchange(Exchange finished, HttpResponse head) {
    exchange = null;
    if (!HttpUtil.isKeepAlive(head)) {
      channel.close();
    }
    byte[] body = finished.body.toByteArray();
    int status = head.status().code();
    if (status == 200) {
      successListener.accept(finished.request);
    }
    finished.result.complete(
        new Response(
            status == 200
                ? null
                : ResponseDecoder.decodeProblem(
                    status, head.headers().get(HttpHeaderNames.RETRY_AFTER), body),
            body,
            lastActivityMicros,
            getEarliestArrivalMicros()));
  }

  private long getEarliestArrivalMicros() {
    return arrivals == null ? 0 : arrivals.getEarliestArrivalMicros();
  }
}
