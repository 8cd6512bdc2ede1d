package io.epochsync.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.Transmission;
import io.epochsync.core.testing.Conditions;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.FrameCodec;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** A transmission whose lease a test controls. */
final class TestTransmission implements Transmission {
  private final GatedResponse.Frames page;
  private final AtomicInteger checkCount = new AtomicInteger();
  private final Queue<Outcome> outcomes = new ConcurrentLinkedQueue<>();
  private volatile boolean hasLease = true;
  private volatile boolean isWritten;

  TestTransmission(List<Frame> frames, boolean isLast) {
    page =
        new GatedResponse.Frames(
            Stream.concat(frames.stream(), Stream.of(FrameCodec.encodePageEnd("cursor", !isLast)))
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
    checkCount.incrementAndGet();
    return hasLease;
  }

  @Override
  public void onWritten() {
    isWritten = true;
  }

  @Override
  public void onFinished(Outcome outcome) {
    outcomes.add(outcome);
  }

  void endLease() {
    hasLease = false;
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
    page.frames().forEach(frame -> writer.writeRaw(frame.encodeHeader()).writeRaw(frame.payload()));
    return writer.toByteArray();
  }
}
