package io.epochsync.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.consensus.runtime.WorkClass;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.DeferredResponse;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.PullRequest;
import io.epochsync.server.auth.Permission;
import io.epochsync.server.auth.Principal;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One request and its response. The request is routed, authenticated and admitted before its body
 * is buffered. After a refusal, the rest of the body is discarded. Owned by the connection's I/O
 * thread.
 */
final class Exchange {
  /** Many clients read no response until they have sent the whole body. */
  private static final long MAX_DISCARDED_BYTES = 16L * Limits.MAX_REQUEST_BYTES;

  private static final int INITIAL_BODY_BYTES = 64 << 10;
  private static final byte[] NO_BYTES = new byte[0];
  private static final byte[] CONTINUE =
      "HTTP/1.1 100 Continue\r\n\r\n".getBytes(StandardCharsets.US_ASCII);

  private static final byte[] KEEPALIVE_CHUNK = HttpSyntax.encodeChunk(new byte[] {'\n'});

  private final HttpConnection connection;
  private final ServerContext server;
  private final long startNanos = System.nanoTime();

  /** Null unless the request was admitted and is unfinished. */
  private @Nullable AdmittedRequest admitted;

  private Admission.@Nullable Reservation reservation;

  /** Null unless the request has a tablet's token. */
  private volatile CatchUpQueue.@Nullable Permit catchUpPermit;

  private @Nullable GatedChannel gatedChannel;
  private UnaryOperator<Request> attachCall = UnaryOperator.identity();
  private String corsHeaders = "";
  private boolean isTabletCall;
  private boolean isAdminCall;
  private byte[] body = NO_BYTES;
  private long receivedBytes;
  private boolean isKeepAlive;
  private boolean omitsResponseBody;
  private boolean acceptsDeferral;
  private boolean isDeferred;
  private boolean isRequestComplete;
  private boolean isResponseStarted;
  private boolean isResponseComplete;

  private record AdmittedRequest(
      Router.Match match,
      @Nullable Principal principal,
      String acceptHeader,
      String contentType,
      @Nullable String clientHeader,
      int maxBodyBytes) {}

  Exchange(HttpConnection connection, ServerContext server) {
    this.connection = connection;
    this.server = server;
  }

  boolean isRequestComplete() {
    return isRequestComplete;
  }

  boolean omitsResponseBody() {
    return omitsResponseBody;
  }

  /** Returns whether the client accepts keepalives, and its response has not started. */
  boolean needsKeepalive() {
    return acceptsDeferral && !isResponseStarted;
  }

  /** Starts or continues the envelope of a {@link DeferredResponse}. */
  void sendKeepalive() {
    byte[] head =
        isDeferred
            ? NO_BYTES
            : formatHead(
                DeferredResponse.STATUS, DeferredResponse.MEDIA_TYPE, HttpSyntax.CHUNKED_HEADER);
    isDeferred = true;
    connection.getWriter().writeUnguarded(() -> {}, head, KEEPALIVE_CHUNK);
  }

  /** Takes the request's head or a part of its body. */
  void readMessage(HttpObject message) {
    boolean isMalformed = message.decoderResult().isFailure();
    isRequestComplete = isMalformed || message instanceof LastHttpContent;
    boolean wasAnswered = isResponseComplete;
    try {
      if (isMalformed) {
        isKeepAlive = false;
        if (message instanceof HttpRequest) {
          // The Origin can follow an oversized token, and a browser must see this status.
          corsHeaders = Cors.ANY_ORIGIN_HEADERS;
        }
        throw HttpSyntax.createRefusal(message.decoderResult().cause());
      }
      if (message instanceof HttpRequest head) {
        readHead(head);
      } else {
        readContent(((HttpContent) message).content());
      }
    } catch (ApiException error) {
      if (!isResponseStarted) {
        releaseRequest();
        Response problem = Response.createProblem(error);
        sendResponse(
            error.getCode() == ErrorCode.METHOD_NOT_ALLOWED && message instanceof HttpRequest head
                ? problem.withHeader("allow", server.router().formatAllowedMethods(head.uri()))
                : problem);
      }
    }
    if (wasAnswered && isRequestComplete) {
      connection.finishExchange(isKeepAlive, selectIdleState());
    }
  }

  void sendResponse(Response response) {
    isResponseStarted = true;
    // A client that is still sending would get a reset instead of the response.
    isKeepAlive &= !(response.closesConnection() && isRequestComplete);
    byte[] content = response.body().get();
    byte[] head =
        startResponse(
            response.status(),
            response.contentType(),
            response.headers() + "content-length: " + content.length + "\r\n");
    if (response.isShared() && !omitsResponseBody && !isDeferred) {
      connection.getWriter().writeShared(this::completeResponse, head, content);
      return;
    }
    byte[] encoded = isDeferred && content.length > 0 ? HttpSyntax.encodeChunk(content) : content;
    connection
        .getWriter()
        .writeUnguarded(
            this::completeResponse,
            head,
            omitsResponseBody ? NO_BYTES : encoded,
            isDeferred ? HttpSyntax.LAST_CHUNK : NO_BYTES);
  }

  /**
   * Returns the response's head, as a chunk if it is deferred. {@code headers} never contains text
   * from the request.
   */
  byte[] startResponse(int status, String contentType, String headers) {
    isResponseStarted = true;
    server.metrics().countResponse(status);
    byte[] head = formatHead(status, contentType, headers);
    return isDeferred ? HttpSyntax.encodeChunk(head) : head;
  }

  private byte[] formatHead(int status, String contentType, String headers) {
    String historyId = isTabletCall ? server.historyId().get() : null;
    return ("HTTP/1.1 "
            + status
            + " "
            + HttpResponseStatus.valueOf(status).reasonPhrase()
            + "\r\ncontent-type: "
            + contentType
            + "\r\ncache-control: no-store\r\n"
            + HttpSyntax.getDateHeader()
            + headers
            + corsHeaders
            + (historyId == null ? "" : "epochsync-history: " + historyId + "\r\n")
            + (isKeepAlive ? "\r\n" : "connection: close\r\n\r\n"))
        .getBytes(StandardCharsets.ISO_8859_1);
  }

  /** Call it when the kernel has accepted the whole response. */
  void completeResponse() {
    isResponseComplete = true;
    releaseRequest();
    if (isRequestComplete || !isKeepAlive) {
      connection.finishExchange(isKeepAlive, selectIdleState());
    }
  }

  /**
   * Returns null if this bulk push or catch-up may start, and otherwise its refusal. Any thread may
   * call this method.
   */
  @Nullable ApiException findCatchUpRefusal(boolean skipsQueue) {
    ApiException refusal = server.connectionLimit().findLongRequestRefusal();
    CatchUpQueue.Permit permit = catchUpPermit;
    return refusal != null || permit == null ? refusal : permit.tryAcquire(skipsQueue);
  }

  /** Returns null unless the request has a tablet's token. Any thread may call this method. */
  CatchUpQueue.@Nullable Permit findCatchUpPermit() {
    return catchUpPermit;
  }

  /** Any thread may call this method. */
  void finishCatchUp() {
    CatchUpQueue.Permit permit = catchUpPermit;
    if (permit != null) {
      permit.releaseIfAcquired();
    }
  }

  private IdleConnections.State selectIdleState() {
    if (isAdminCall) {
      return IdleConnections.State.ADMIN;
    }
    CatchUpQueue.Permit permit = catchUpPermit;
    if (permit != null && permit.wasRefused()) {
      return permit.hasShortDelay()
          ? IdleConnections.State.RETRYING_SOON
          : IdleConnections.State.QUEUED;
    }
    return permit != null && gatedChannel != null && permit.wasAcquired()
        ? IdleConnections.State.CAUGHT_UP
        : IdleConnections.State.OTHER;
  }

  void onClosed() {
    if (gatedChannel != null) {
      gatedChannel.onClosed();
    }
    // A running handler still holds the body, so its completion releases the request.
    if (gatedChannel != null || !isRequestComplete || isResponseStarted) {
      releaseRequest();
    }
  }

  private void readHead(HttpRequest head) {
    corsHeaders = server.cors().getHeaders(head.headers().get(HttpHeaderNames.ORIGIN));
    omitsResponseBody = head.method().equals(HttpMethod.HEAD);
    boolean expectsContinue = HttpUtil.is100ContinueExpected(head);
    // After a refusal, it is unknown whether a client that expects 100 Continue sends its body.
    isKeepAlive = HttpSyntax.isKeepAlive(head) && !expectsContinue;
    if (head.method().equals(HttpMethod.OPTIONS)
        && head.headers().contains(HttpHeaderNames.ORIGIN)) {
      if (corsHeaders.isEmpty()) {
        throw new ApiException(
            ErrorCode.FORBIDDEN, "the Origin is not one of the node's cors.allowedOrigins");
      }
      sendResponse(Cors.PREFLIGHT_RESPONSE);
      return;
    }
    admitted = admitRequest(head);
    acceptsDeferral =
        !omitsResponseBody
            && head.protocolVersion().equals(HttpVersion.HTTP_1_1)
            && head.headers().get(HttpHeaderNames.ACCEPT, "").contains(DeferredResponse.MEDIA_TYPE);
    server.metrics().startRequest(admitted.match.route());
    if (expectsContinue) {
      isKeepAlive = HttpSyntax.isKeepAlive(head);
      connection.getWriter().writeUnguarded(() -> {}, CONTINUE);
    }
  }

  private AdmittedRequest admitRequest(HttpRequest head) {
    Router.Match match = server.router().findRoute(head.method().name(), head.uri());
    Route route = match.route();
    if (route.options().contains(Route.Option.ALLOWS_ANY_ORIGIN)) {
      corsHeaders = Cors.ANY_ORIGIN_HEADERS;
    }
    if (route.permissions().isEmpty()) {
      return new AdmittedRequest(match, null, "", "", null, 0);
    }
    String authorization = head.headers().get(HttpHeaderNames.AUTHORIZATION);
    Principal principal = null;
    if (authorization != null || !route.options().contains(Route.Option.ACCEPTS_EXPIRED_TOKEN)) {
      principal = server.authenticator().authenticate(authorization);
      route.authorize(principal);
    }
    isTabletCall = route.permissions().contains(Permission.DEVICE);
    isAdminCall = principal != null && !principal.isDeviceOnly();
    if (route.options().contains(Route.Option.CHECKS_HISTORY)) {
      requireHistory(head.headers().get(PullRequest.HISTORY_HEADER));
    }
    boolean isGated = route.action() instanceof Route.GatedHandler;
    if (isGated && !head.protocolVersion().equals(HttpVersion.HTTP_1_1)) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          route.getName() + " needs HTTP/1.1, because its response is chunked");
    }
    HttpSyntax.requireIdentityEncoding(head);
    int limitBytes = isGated ? Limits.MAX_PULL_BODY_BYTES : Limits.MAX_REQUEST_BYTES;
    long declaredBytes = HttpUtil.getContentLength(head, (long) limitBytes);
    requireBodySize(declaredBytes, limitBytes);
    if (route.isAdminChange()) {
      prepareCall(CallHeaders.parse(head.headers()));
    }
    long queuedMillis = parseQueuedMillis(match);
    if (principal != null) {
      reservation = server.admission().admitRequest(principal);
      catchUpPermit =
          principal.isDeviceOnly()
              ? server.catchUps().createPermit(principal.caller(), queuedMillis)
              : null;
      connection.markBusy();
    }
    return new AdmittedRequest(
        match,
        principal,
        isGated ? head.headers().get(HttpHeaderNames.ACCEPT, "") : "",
        head.headers().get(HttpHeaderNames.CONTENT_TYPE, ""),
        isGated ? head.headers().get(PullRequest.CLIENT_HEADER) : null,
        (int) declaredBytes);
  }

  private static long parseQueuedMillis(Router.Match match) {
    List<String> values = match.query().get("queuedSeconds");
    if (values != null && !values.getFirst().matches("[0-9]{1,9}")) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "queuedSeconds must be an integer from 0 to 999999999");
    }
    return values == null ? 0 : 1_000 * Long.parseLong(values.getFirst());
  }

  private void requireHistory(@Nullable String historyId) {
    String currentId = server.historyId().get();
    if (historyId != null && currentId != null && !historyId.equals(currentId)) {
      throw new ApiException(
          ErrorCode.HISTORY_CHANGED,
          PullRequest.HISTORY_HEADER
              + " is not this cluster's history; replay the retained writes, and push again");
    }
  }

  private void prepareCall(CallHeaders headers) {
    long arrivalMillis = server.pauses().readClocks() - connection.getInputAgeMillis();
    BooleanSupplier isAbandoned =
        () -> !connection.isOpen() || server.pauses().mayHaveDelayed(arrivalMillis);
    attachCall = request -> request.withCall(headers.createCall(request, isAbandoned));
  }

  private static void requireBodySize(long byteCount, int limitBytes) {
    if (byteCount > limitBytes) {
      throw new ApiException(
          ErrorCode.TOO_LARGE, "body exceeds the limit of " + limitBytes + " bytes");
    }
  }

  private void readContent(ByteBuf content) {
    int byteCount = content.readableBytes();
    receivedBytes += byteCount;
    if (admitted == null) {
      if (receivedBytes > MAX_DISCARDED_BYTES) {
        connection.resetConnection(ResetCause.EXCESS_INPUT);
      }
      return;
    }
    requireBodySize(receivedBytes, admitted.maxBodyBytes);
    if (receivedBytes > body.length) {
      // The buffer grows with the received bytes, so that a declared length reserves little.
      int capacity =
          (int) Math.min(admitted.maxBodyBytes, Math.max(INITIAL_BODY_BYTES, 2 * receivedBytes));
      // A request without a token has none, and at most the body of a pull.
      if (reservation != null) {
        reservation.reserveBody(capacity);
      }
      body = Arrays.copyOf(body, capacity);
    }
    content.readBytes(body, (int) receivedBytes - byteCount, byteCount);
    connection.extendReadDeadline(byteCount);
    if (isRequestComplete) {
      Request request =
          new Request(
              admitted.match,
              admitted.principal,
              admitted.acceptHeader,
              admitted.contentType,
              admitted.clientHeader,
              receivedBytes == body.length ? body : Arrays.copyOf(body, (int) receivedBytes),
              null,
              () -> !connection.isOpen(),
              () -> findCatchUpRefusal(false));
      body = NO_BYTES;
      dispatchRequest(request);
    }
  }

  private void dispatchRequest(Request request) {
    Route route = request.match().route();
    if (request.principal() == null) {
      if (!route.permissions().isEmpty()) {
        reservation = server.admission().admitTokenlessRequest(request.body());
      }
      connection.markBusy();
    }
    String administrator = request.findAdministrator();
    if (administrator == null || route.userCheck() == null) {
      runAction(request);
      return;
    }
    completedFuture(administrator)
        .thenCompose(route.userCheck()::authorizeUser)
        .whenComplete((_, failure) -> connection.execute(() -> finishUserCheck(request, failure)));
  }

  private void finishUserCheck(Request request, @Nullable Throwable failure) {
    if (failure != null) {
      finishHandler(Response.createProblem(failure));
    } else if (!connection.isOpen()) {
      releaseRequest();
    } else {
      try {
        runAction(request);
      } catch (ApiException error) {
        finishHandler(Response.createProblem(error));
      }
    }
  }

  private void runAction(Request request) {
    Route route = request.match().route();
    switch (route.action()) {
      case Route.GatedHandler handler -> {
        gatedChannel = new GatedChannel(this, connection, server, request);
        CatchUpQueue.Permit permit = catchUpPermit;
        if (permit != null) {
          permit.acquireIfAdmitted();
        }
        handler.handleRequest(request, gatedChannel);
      }
      case Route.Handler handler -> {
        // An exception must fail the future, whose completion releases the request.
        CompletableFuture<Response> result =
            completedFuture(request)
                .thenComposeAsync(
                    received -> handler.handleRequest(attachCall.apply(received)),
                    selectExecutor(request));
        result.whenComplete(
            (response, failure) ->
                connection.execute(
                    () ->
                        finishHandler(
                            failure == null ? response : Response.createProblem(failure))));
      }
    }
  }

  private Executor selectExecutor(Request request) {
    Set<Route.Option> options = request.match().route().options();
    if (!request.hasSmallBody() && !options.contains(Route.Option.DEFERS_LONG_WORK)) {
      return server
          .workers()
          .getExecutor(
              options.contains(Route.Option.IS_REMOVAL) ? WorkClass.REMOVAL : WorkClass.BULK_PUSH);
    }
    return options.contains(Route.Option.RUNS_ON_WORKER)
        ? server.workers().getExecutor(WorkClass.REMOVAL)
        : Runnable::run;
  }

  private void finishHandler(Response response) {
    if (connection.isOpen()) {
      sendResponse(response);
    } else {
      releaseRequest();
    }
  }

  private void releaseRequest() {
    if (admitted != null) {
      CatchUpQueue.Permit permit = catchUpPermit;
      if (permit != null) {
        permit.release();
      }
      if (reservation != null) {
        reservation.release();
      }
      server.metrics().finishRequest(admitted.match.route(), System.nanoTime() - startNanos);
      admitted = null;
      body = NO_BYTES;
    }
  }
}
