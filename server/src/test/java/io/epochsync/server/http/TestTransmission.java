package io.epochsync.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.PageFrame;
import io.epochsync.cluster.api.Transmission;
import io.epochsync.core.testing.Conditions;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.FrameCodec;
import io.netty.util.internal.ThreadExecutorMap;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** A transmission whose lease a test controls. */
final class TestTransmission implements Transmission {
  private final GatedResponse.Frames page;
  private final AtomicInteger checkCount = new AtomicInteger();
  private final Queue<Outcome> outcomes = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Executor> ioThread = new CompletableFuture<>();
  private volatile boolean hasLease = true;
  private volatile long leaseMillis = Conditions.TIMEOUT.toMillis();
  private volatile long reportedLeaseMillis;
  private volatile Runnable leaseCheckAction = () -> {};
  private volatile boolean isWritten;

  TestTransmission(List<Frame> frames, boolean isLast) {
    page =
        new GatedResponse.Frames(
            Stream.concat(frames.stream(), Stream.of(FrameCodec.encodePageEnd("cursor", !isLast)))
                .map(PageFrame::of)
                .toList(),
            isLast);
  }

  /** Returns a page with one frame of {@code byteCount} random bytes. */
  static TestTransmission createPage(int byteCount, boolean isLast) {
    byte[] payload = new byte[byteCount];
    new Random(byteCount).nextBytes(payload);
    return new TestTransmission(List.of(new Frame(Frame.Type.CHANGES, 0, payload)), isLast);
  }

  @Override
  public GatedResponse getResponse() {
    return page;
  }

  @Override
  public boolean mayWrite() {
    ioThread.complete(ThreadExecutorMap.currentExecutor());
    checkCount.incrementAndGet();
    leaseCheckAction.run();
    return hasLease;
  }

  /** The lease is renewed at every call, until it ends. */
  @Override
  public long getRemainingLeaseMillis() {
    long remainingMillis = hasLease ? leaseMillis : 0;
    reportedLeaseMillis = remainingMillis;
    return remainingMillis;
  }

  @Override
  public void onWritten() {
    isWritten = true;
  }

  @Override
  public void onFinished(Outcome outcome) {
    outcomes.add(outcome);
  }

  void setLeaseMillis(long millis) {
    leaseMillis = millis;
  }

  /** Sets the duration of the lease, and waits until the channel has read it. */
  void shortenLease(long millis) throws Exception {
    leaseMillis = millis;
    Conditions.waitUntil("the channel reads the lease", () -> reportedLeaseMillis == millis);
  }

  /** Makes the I/O thread run {@code action} at the end of each lease check. */
  void setLeaseCheckAction(Runnable action) {
    leaseCheckAction = action;
  }

  void endLease() {
    hasLease = false;
  }

  /** Returns the result of {@code action}, during which the connection's I/O thread is blocked. */
  <T> T callWhileFrozen(Callable<T> action) throws Exception {
    CompletableFuture<Boolean> frozen = new CompletableFuture<>();
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    ioThread
        .join()
        .execute(
            () -> {
              frozen.complete(true);
              resumed.join();
            });
    frozen.join();
    try {
      return action.call();
    } finally {
      resumed.complete(true);
    }
  }

  boolean isWritten() {
    return isWritten;
  }

  int getCheckCount() {
    return checkCount.get();
  }

  List<Outcome> getOutcomes() {
    return List.copyOf(outcomes);
  }

  void awaitOutcome(Outcome expected) throws Exception {
    Conditions.waitUntil("the transmission finishes", () -> !outcomes.isEmpty());
    assertThat(outcomes).containsExactly(expected);
  }

  byte[] encodeFrames() {
    ByteWriter writer = new ByteWriter();
    page.frames()
        .forEach(
            frame -> writer.writeRaw(frame.encodeHeader()).writeRaw(frame.payload().toArray()));
    return writer.toByteArray();
  }
}
