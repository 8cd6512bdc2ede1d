package io.epochsync.client;

import io.epochsync.client.routing.NodeHealth;
import io.epochsync.client.routing.PeerWatcher;
import io.epochsync.client.routing.Route;
import io.epochsync.client.runtime.Cancellable;
import io.epochsync.client.runtime.Transport;
import io.epochsync.client.store.Identity;
import io.epochsync.client.store.StorageException;
import io.epochsync.client.wire.PageReader;
import io.epochsync.client.wire.Problem;
import io.epochsync.client.wire.RequestEncoder;
import io.epochsync.client.wire.ResponseDecoder;
import io.epochsync.protocol.Backlog;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.MalformedDataException;
import io.epochsync.protocol.Page;
import io.epochsync.protocol.PullRequest;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of requests of which at most one is open, with routing, timeouts and retries.
 *
 * <p>The loop is idle, has an open request, or waits for a retry delay. {@link #poll} leaves the
 * idle state; the end of a request, of a delay, or {@link #cancel} returns to it. The response to a
 * request that is no longer the open one is ignored. All methods run under the client's lock, but
 * pages are decoded on the transport's thread before it takes the lock.
 */
abstract class RequestLoop {
  /** Receives what concerns the client as a whole. */
  interface Observer {
    /** A loop changed its state, so others may have work to do. */
    void advance();

    /**
     * Takes the history that a response names, before its body, or null after a request without
     * such a response.
     */
    void reportHistory(@Nullable String history);

    /** Reports a failure, which is permanent if repeating the request is not expected to help. */
    void reportProblem(RequestLoop source, Problem problem, boolean isPermanent);
  }

  static final String JSON_MEDIA_TYPE = "application/json";

  /**
   * The progress of an upload is invisible once its bytes are in socket buffers. Until the response
   * begins, the timeout is extended by what this many bytes need at 16 kbit/s.
   */
  private static final int MAX_BUFFERED_UPLOAD_BYTES = 80 << 10;

  private static final int MIN_UPLOAD_BYTES_PER_MILLI = 2;

  /** The rate of a page is extrapolated only after this fraction of the time that it may take. */
  private static final double MIN_RATE_SAMPLE_FRACTION = 0.2;

  final SyncContext context;
  final Route route;

  /** The generation in which the latest request was sent. */
  long requestGeneration;

  /** The monotonic time at which the latest request was sent. */
  long requestMillis = Long.MIN_VALUE;

  /** Orders the loops that wait for a connection and have the same {@link #requestMillis}. */
  int startRank;

  /**
   * Whether the end of a sync has cancelled the latest request, so that the next one starts first.
   * That does not repeat, because a request can outlast any sync.
   */
  boolean hasPriority;

  private boolean hadPriority;

  /** The history that the latest request has named. */
  @Nullable String sentHistory;

  /** The history of the latest response that has named one. */
  @Nullable String receivedHistory;

  /** The generation of the latest request that succeeded or failed permanently. */
  long settledGeneration;

  private final Observer observer;
  private @Nullable Exchange exchange;
  private @Nullable Cancellable timer;

  /** Until this time, the loop stays on the replica to which a failure has moved it. */
  private long failoverEndMillis = Long.MIN_VALUE;

  private long pauseEndMillis = Long.MIN_VALUE;

  RequestLoop(SyncContext context, Observer observer, List<String> baseUrls) {
    this.context = context;
    this.observer = observer;
    this.route = context.createRoute(baseUrls);
  }

  /** Calls {@link #send} if there is something to request. */
  abstract void sendIfNeeded();

  /** Handles the end of a response with status 200. {@code body} is empty for a page stream. */
  abstract void handleSuccess(String baseUrl, byte[] body);

  void handlePage(Page page) {
    throw new IllegalStateException("received a page, but the request did not accept pages");
  }

  /** Handles a page with record data that has arrived after the end of its node's lease. */
  void handleLatePage(Page page) {
    handlePage(page);
  }

  /** Handles a response with another status. The default is to retry. */
  void handleRefusal(String baseUrl, Problem problem) {
    retryLater(baseUrl, problem, !problem.isTransient());
  }

  /** Handles a request that was not sent because there is no token. The default is to retry. */
  void handleMissingToken(String baseUrl, Problem problem) {
    retryLater(baseUrl, problem, !problem.isTransient());
  }

  /** Takes the header of a pull's response, before its pages. */
  void handleBacklog(Backlog backlog) {}

  /** Is called when the request or the timer of this loop changes, and for each response. */
  void handleStateChange() {}

  /** Returns the history that the next request names, or null. */
  @Nullable String getHistory() {
    return null;
  }

  /** Makes the next request, or its response, smaller than the one that has just failed. */
  void reduceSize() {}

  /** Handles a page that needs over half a request timeout at its rate so far. */
  void handleSlowPage() {}

  /** Returns whether the open request is a stream that is silent until something changes. */
  boolean isWaitingForEvents() {
    return false;
  }

  /** Returns how long the open request may receive nothing. */
  long getTimeoutMillis() {
    // The time for an upload is added to it.
    return Math.min(context.config.requestTimeout().toMillis(), Long.MAX_VALUE / 2);
  }

  final boolean hasOpenRequest() {
    return exchange != null;
  }

  final boolean hasResponseBegun() {
    return exchange != null && exchange.status != Problem.NO_RESPONSE;
  }

  /** Returns the identity in the token of the open request, or null. */
  final @Nullable Identity getRequestIdentity() {
    String token = exchange == null ? null : exchange.token;
    return token == null ? null : context.config.decodeIdentity(token);
  }

  final boolean isIdle() {
    return exchange == null && timer == null;
  }

  /** Returns whether the open request is at another node, and the next would go to the leader. */
  final boolean canReturnToLeader() {
    return exchange != null
        && !exchange.baseUrl.equals(route.getLeaderUrl())
        && selectBaseUrl().equals(route.getLeaderUrl());
  }

  final void poll() {
    if (isIdle()) {
      try {
        sendIfNeeded();
      } catch (StorageException e) {
        requestGeneration = context.generation;
        retryLater(route.getBaseUrl(), Problem.ofStorageFailure(e), true);
      }
    }
  }

  final void cancel() {
    handleStateChange();
    if (exchange != null && exchange.request != null) {
      exchange.request.cancel();
    }
    exchange = null;
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  /** Cancels because the sync has ended, which the request may have outlasted by its size. */
  final void cancelAndReduceSize() {
    if (hasOpenRequest() && !isWaitingForEvents()) {
      reduceSize();
      hasPriority = !hadPriority;
    }
    cancel();
  }

  final void send(String path, String accept, byte @Nullable [] body) {
    startExchange(body == null ? "GET" : "POST", path, accept, body, true);
  }

  final void sendChunk(String path, byte[] chunk) {
    startExchange("PUT", path, JSON_MEDIA_TYPE, chunk, true);
  }

  /** Sends a pull with a token, or without one if it names {@code tokenlessOwner}. */
  final void sendPull(PullRequest request, @Nullable Identity tokenlessOwner) {
    startExchange(
        "POST",
        RequestEncoder.getPullPath(request.team()),
        Frame.BUNDLES_MEDIA_RANGE,
        RequestEncoder.encodePull(request, tokenlessOwner),
        tokenlessOwner == null);
  }

  private void startExchange(
      String method, String path, String accept, byte @Nullable [] body, boolean hasToken) {
    handleStateChange();
    requestGeneration = context.generation;
    requestMillis = context.getMonotonicMillis();
    hadPriority = hasPriority;
    hasPriority = false;
    sentHistory = getHistory();
    int bufferedBytes = body == null ? 0 : Math.min(body.length, MAX_BUFFERED_UPLOAD_BYTES);
    Exchange started =
        new Exchange(selectBaseUrl(), accept.equals(Frame.BUNDLES_MEDIA_RANGE), bufferedBytes);
    exchange = started;
    started.request =
        context
            .runtime
            .transport()
            .send(
                new Transport.Request(
                    method,
                    started.baseUrl,
                    context.queueTime.addQuery(path),
                    accept,
                    body,
                    () -> hasToken ? started.getToken() : null,
                    sentHistory),
                started);
    started.checkTimeout();
  }

  final void retryLater(String baseUrl, Problem problem, boolean isPermanent) {
    if (isPermanent) {
      settledGeneration = requestGeneration;
    }
    failoverEndMillis = context.getMonotonicMillis() + NodeHealth.FAILOVER_MILLIS;
    if (problem.canDependOnSize()) {
      reduceSize();
    }
    context.queueTime.recordProblem(problem);
    pause(route.recordFailure(baseUrl, problem));
    observer.reportProblem(this, problem, isPermanent);
  }

  /** Ends the open request, if any, and sends no other for {@code delayMillis}. */
  final void pause(long delayMillis) {
    cancel();
    pauseEndMillis = context.getMonotonicMillis() + delayMillis;
    timer =
        context.startTimer(
            delayMillis,
            () -> {
              timer = null;
              handleStateChange();
              observer.advance();
            });
  }

  /** Replaces the open request with the next one, unless it ends within {@code delayMillis}. */
  final void replaceRequestAfter(long delayMillis) {
    if (timer != null) {
      timer.cancel();
    }
    timer =
        context.startTimer(
            delayMillis,
            () -> {
              cancel();
              poll();
              observer.advance();
            });
  }

  /** Ends a delay that a {@code Retry-After} has made longer than any backoff. */
  final void endLongPause() {
    long maxEndMillis = context.getMonotonicMillis() + context.config.backoff().maxDelayMillis();
    if (exchange == null && pauseEndMillis > maxEndMillis) {
      cancel();
    }
  }

  private String selectBaseUrl() {
    if (context.getMonotonicMillis() >= failoverEndMillis) {
      route.returnToLeader();
    }
    route.skipReplicas(context.nodeHealth::isUnresponsive);
    return route.getBaseUrl();
  }

  private final class Exchange implements Transport.ResponseHandler {
    private final String baseUrl;
    private final boolean acceptsPages;
    private final long uploadMillis;
    private final long headSilenceMillis;
    private final PageReader pageReader = new PageReader();
    private final ByteWriter body = new ByteWriter();
    private @Nullable Cancellable request;
    private final TokenSource tokenSource = context.tokenSource;
    private volatile int status = Problem.NO_RESPONSE;
    private volatile boolean isWaitingForToken;
    private volatile @Nullable String token;
    private volatile @Nullable Problem tokenProblem;
    private @Nullable String retryAfter;
    private boolean isMalformed;
    private @Nullable Long pageStartMillis;
    private volatile @Nullable String history;
    private @Nullable Long dateMillis;
    private @Nullable Backlog backlog;
    private volatile long lastActivityMillis = context.getMonotonicMillis();
    private volatile long lastKeepaliveMillis = lastActivityMillis;

    /** When the request was sent, on both clocks, because the monotonic one stops during sleep. */
    private volatile long sentMillis = context.getMonotonicMillis();

    private volatile long sentWallMillis = context.runtime.scheduler().getWallClockMillis();

    Exchange(String baseUrl, boolean acceptsPages, int bufferedBytes) {
      this.baseUrl = baseUrl;
      this.acceptsPages = acceptsPages;
      uploadMillis = bufferedBytes / MIN_UPLOAD_BYTES_PER_MILLI;
      headSilenceMillis = PeerWatcher.getTabletSilenceMillis(bufferedBytes);
    }

    @Override
    public void onUploadProgress() {
      // The time to connect does not make a page late.
      sentMillis = context.getMonotonicMillis();
      sentWallMillis = context.runtime.scheduler().getWallClockMillis();
      recordActivity();
    }

    @Override
    public void onKeepalive() {
      lastKeepaliveMillis = context.getMonotonicMillis();
    }

    @Override
    public void onHistory(String newHistory) {
      history = newHistory;
    }

    @Override
    public void onBacklog(String headerValue) {
      backlog = Backlog.parseHeaderValue(headerValue);
    }

    @Override
    public void onDate(long epochMillis) {
      dateMillis = epochMillis;
    }

    @Override
    public void onHeaders(int newStatus, @Nullable String newRetryAfter) {
      status = newStatus;
      retryAfter = newRetryAfter;
      recordActivity();
      synchronized (context) {
        if (exchange == this) {
          if (newStatus == 200 && token != null) {
            tokenSource.isTokenRefused = false;
          }
          // A response without a history can be a proxy's.
          if (history != null && dateMillis != null) {
            context.retentionClock.recordServerTime(dateMillis);
          }
          if (history != null) {
            receivedHistory = history;
          }
          if (backlog != null) {
            handleBacklog(backlog);
          }
          observer.reportHistory(history);
        }
      }
    }

    @Override
    public void onData(ByteBuffer data) {
      recordActivity();
      try {
        if (!isMalformed) {
          consume(data);
        }
      } catch (MalformedDataException e) {
        isMalformed = true;
        runIfOpen(() -> failAsMalformed(e));
      }
    }

    @Override
    public void onEnd() {
      runIfOpen(
          () -> {
            request = null;
            cancel();
            context.nodeHealth.recordResponse(baseUrl);
            if (status == 200) {
              handleSuccess(baseUrl, body.toByteArray());
            } else {
              handleRefusal(
                  baseUrl, ResponseDecoder.decodeProblem(status, retryAfter, body.toByteArray()));
            }
          });
    }

    @Override
    public void onFailure(String detail) {
      runIfOpen(
          () -> {
            Problem problem = tokenProblem;
            if (problem != null) {
              cancel();
              handleMissingToken(baseUrl, problem);
              return;
            }
            if (status == Problem.NO_RESPONSE) {
              context.nodeHealth.recordNoResponse(baseUrl);
            }
            observer.reportHistory(null);
            retryLater(baseUrl, Problem.withoutResponse(detail), false);
          });
    }

    /**
     * Runs on the transport's thread. The wait has its own timeout, and is not the node's fault.
     */
    private String getToken() {
      isWaitingForToken = true;
      try {
        String newToken = tokenSource.getToken();
        token = newToken;
        return newToken;
      } catch (SyncException e) {
        tokenProblem = e.getProblem();
        throw e;
      } finally {
        recordActivity();
        isWaitingForToken = false;
      }
    }

    private void consume(ByteBuffer data) {
      if (status == 200 && acceptsPages) {
        consumePages(data);
      } else if (data.remaining() > Limits.MAX_FRAME_BYTES - body.size()) {
        throw new MalformedDataException(
            "response body exceeds " + Limits.MAX_FRAME_BYTES + " bytes");
      } else {
        byte[] bytes = new byte[data.remaining()];
        data.get(bytes);
        body.writeRaw(bytes);
      }
    }

    private void consumePages(ByteBuffer data) {
      long nowMillis = context.getMonotonicMillis();
      if (pageStartMillis == null) {
        pageStartMillis = nowMillis;
      }
      long elapsedMillis =
          Math.max(
              nowMillis - sentMillis,
              context.runtime.scheduler().getWallClockMillis() - sentWallMillis);
      pageReader.readMergedPages(
          data,
          page -> {
            pageStartMillis = null;
            boolean isLate = elapsedMillis > pageReader.getLeaseEndMillis();
            runIfOpen(isLate ? () -> handleLatePage(page) : () -> handlePage(page));
          });
      double fraction = Math.max(MIN_RATE_SAMPLE_FRACTION, pageReader.getReceivedFraction());
      if (pageStartMillis != null
          && nowMillis - pageStartMillis
              >= fraction * context.config.requestTimeout().toMillis() / 2) {
        pageStartMillis = null;
        runIfOpen(RequestLoop.this::handleSlowPage);
      }
    }

    private void runIfOpen(Runnable action) {
      synchronized (context) {
        if (exchange != this) {
          return;
        }
        try {
          action.run();
        } catch (MalformedDataException e) {
          failAsMalformed(e);
        } catch (StorageException e) {
          retryLater(baseUrl, Problem.ofStorageFailure(e), true);
        }
        recordActivity();
        handleStateChange();
        observer.advance();
      }
    }

    private void failAsMalformed(MalformedDataException cause) {
      retryLater(
          baseUrl,
          Problem.withoutResponse("malformed response from " + baseUrl + ": " + cause.getMessage()),
          false);
    }

    private void recordActivity() {
      lastActivityMillis = context.getMonotonicMillis();
    }

    private void checkTimeout() {
      if (isWaitingForToken) {
        recordActivity();
      }
      long timeoutMillis = getTimeoutMillis() + (status == Problem.NO_RESPONSE ? uploadMillis : 0);
      long silenceMillis = context.getMonotonicMillis() - lastActivityMillis;
      if (silenceMillis >= timeoutMillis) {
        abandonNode("request to " + baseUrl + " received nothing for " + timeoutMillis + " ms");
        return;
      }
      // A keepalive shows that the node runs, but not that the request makes progress.
      long nodeSilenceMillis =
          Math.min(silenceMillis, context.getMonotonicMillis() - lastKeepaliveMillis);
      long watchSilenceMillis =
          status == Problem.NO_RESPONSE ? headSilenceMillis : PeerWatcher.BODY_SILENCE_MILLIS;
      long watchDelayMillis = watchSilenceMillis - nodeSilenceMillis % watchSilenceMillis;
      timer =
          context.startTimer(
              Math.min(timeoutMillis - silenceMillis, watchDelayMillis), this::checkTimeout);
      if (nodeSilenceMillis >= watchSilenceMillis && !isWaitingForEvents()) {
        context.peerWatcher.watchNode(baseUrl, route.getReplicas()).thenAccept(this::finishWatch);
      }
    }

    private void finishWatch(boolean isUnreachable) {
      if (isUnreachable) {
        runIfOpen(() -> abandonNode("the cluster cannot reach " + baseUrl));
      }
    }

    private void abandonNode(String detail) {
      context.nodeHealth.recordNoResponse(baseUrl);
      context.runtime.transport().closeIdleConnections();
      onFailure(detail);
    }
  }
}
