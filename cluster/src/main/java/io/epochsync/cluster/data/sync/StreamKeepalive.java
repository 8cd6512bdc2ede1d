package io.epochsync.cluster.data.sync;

import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.PageFrame;
import io.epochsync.cluster.data.fence.GatedTransmission;
import io.epochsync.consensus.runtime.EventLoop;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends pages without record data while a stream waits for its next page, so that the client does
 * not time out. Owned by the event loop.
 */
final class StreamKeepalive implements GatedTransmission.Sender {
  /** Half of the shortest read timeout that the API allows. */
  private static final long INTERVAL_MILLIS = 10_000;

  /** A page that follows a long silence is normally built within this time. */
  private static final long MIN_DELAY_MILLIS = 2_000;

  private final EventLoop loop;
  private final Pull pull;
  private final Supplier<@Nullable List<PageFrame>> pageSupplier;
  private EventLoop.@Nullable Timer timer;
  private long lastPageMillis;
  private boolean hasSentPage;
  private boolean isWriting;
  private boolean isOverdue;
  private @Nullable Runnable continuation;

  /** {@code pageSupplier} returns the frames of a keepalive, or null if the pull has ended. */
  StreamKeepalive(EventLoop loop, Pull pull, Supplier<@Nullable List<PageFrame>> pageSupplier) {
    this.pageSupplier = pageSupplier;
    this.loop = loop;
    this.pull = pull;
    lastPageMillis = loop.getMonotonicMillis();
  }

  /** Returns whether the response has started, with a keepalive or any other page. */
  boolean hasSentPage() {
    return hasSentPage;
  }

  void recordPage() {
    hasSentPage = true;
    isOverdue = false;
    lastPageMillis = loop.getMonotonicMillis();
    cancelTimer();
  }

  /** Sends a page after each silent interval, until {@link #tryStop}. */
  void start() {
    timer = loop.schedule(getDelayMillis(), this::sendPage);
  }

  /**
   * Withdraws the channel's page if it still waits for the node's link after a silent interval. Its
   * sender then calls {@link #sendOverduePage}. The page keeps its position in the link's queue.
   */
  void scheduleWithdrawal() {
    timer =
        loop.schedule(
            getDelayMillis(),
            () -> {
              isOverdue = true;
              pull.channel().withdraw();
            });
  }

  void sendOverduePage() {
    if (isOverdue) {
      sendPage();
    }
  }

  /**
   * Ends the keepalives, and returns whether the channel can take a page now. If not, {@code retry}
   * runs when it can, or never if the connection closes.
   */
  boolean tryStop(Runnable retry) {
    cancelTimer();
    continuation = isWriting ? retry : null;
    return !isWriting;
  }

  @Override
  public void onWritten() {
    isWriting = false;
    if (continuation != null) {
      continuation.run();
    }
  }

  @Override
  public void onWithdrawn() {
    onWritten();
  }

  private long getDelayMillis() {
    return Math.max(MIN_DELAY_MILLIS, lastPageMillis + INTERVAL_MILLIS - loop.getMonotonicMillis());
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void sendPage() {
    if (isWriting) {
      timer = pull.channel().isOpen() ? loop.schedule(INTERVAL_MILLIS, this::sendPage) : null;
      return;
    }
    List<PageFrame> frames = pageSupplier.get();
    if (frames != null) {
      isWriting = true;
      recordPage();
      start();
      new GatedTransmission(
              loop, new GatedResponse.Frames(frames, false), null, pull.channel(), this)
          .start();
    }
  }
}
