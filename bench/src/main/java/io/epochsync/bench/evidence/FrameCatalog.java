package io.epochsync.bench.evidence;

import io.epochsync.protocol.Frame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The distinct frames that this process received, numbered per team. Thread-safe.
 *
 * <p>Receiving a frame costs one hash and one look-up. The first copy of each payload waits to be
 * replaced by its {@link FrameSummary}. A background thread does that whenever decoding is not
 * deferred or the waiting payloads exceed the budget; at twice the budget the receiving thread does
 * it, which bounds memory.
 */
public final class FrameCatalog implements AutoCloseable {
  private static final int IDLE_MILLIS = 20;

  private record PendingFrame(TeamFrames team, int id, Frame frame) {}

  private static final class TeamFrames {
    final Map<Long, Integer> idsByHash = new HashMap<>();
    final List<byte @Nullable []> summaries = new ArrayList<>();
  }

  private final TeamFrames[] teams;
  private final long budgetBytes;
  private final Queue<PendingFrame> pendingFrames = new ConcurrentLinkedQueue<>();
  private final AtomicLong pendingBytes = new AtomicLong();
  private final Thread decoder;
  private volatile boolean isDeferring;
  private volatile boolean isClosed;

  public FrameCatalog(int teamCount, long budgetBytes) {
    teams = Stream.generate(TeamFrames::new).limit(teamCount).toArray(TeamFrames[]::new);
    this.budgetBytes = budgetBytes;
    decoder = Thread.ofPlatform().daemon().name("bench-frame-decoder").start(this::runDecoder);
  }

  /** Sets whether decoding waits, within the budget, so that it takes no CPU from the storm. */
  public void setDeferring(boolean isDeferring) {
    this.isDeferring = isDeferring;
  }

  /** Returns the number of {@code frame} among the distinct frames of {@code team}. */
  int registerFrame(int team, Frame frame) {
    long hash = Digests.hashPayload(frame.payload()) + frame.type().ordinal();
    TeamFrames frames = teams[team];
    int id;
    synchronized (frames) {
      id = frames.summaries.size();
      Integer knownId = frames.idsByHash.putIfAbsent(hash, id);
      if (knownId != null) {
        return knownId;
      }
      frames.summaries.add(null);
    }
    pendingFrames.add(new PendingFrame(frames, id, frame));
    pendingBytes.addAndGet(frame.getByteCount());
    while (pendingBytes.get() > 2 * budgetBytes && decodeNextFrame()) {
      // The decoder thread is behind.
    }
    return id;
  }

  /** Returns the encoded summaries of the team's frames, by number. Call after {@link #close}. */
  List<byte[]> getSummaries(int team) {
    return teams[team].summaries.stream()
        .map(summary -> Objects.requireNonNull(summary, "a frame was not decoded"))
        .toList();
  }

  /** Summarizes the remaining frames and stops the thread. No frame may be registered any more. */
  @Override
  public void close() {
    isClosed = true;
    IntStream.range(0, pendingFrames.size()).parallel().forEach(_ -> decodeNextFrame());
    try {
      decoder.join();
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
    }
  }

  private void runDecoder() {
    while (!isClosed) {
      if ((isDeferring && pendingBytes.get() <= budgetBytes) || !decodeNextFrame()) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(IDLE_MILLIS));
      }
    }
  }

  private boolean decodeNextFrame() {
    PendingFrame pending = pendingFrames.poll();
    if (pending == null) {
      return false;
    }
    byte[] summary = FrameSummary.summarizeFrame(pending.frame());
    synchronized (pending.team()) {
      pending.team().summaries.set(pending.id(), summary);
    }
    pendingBytes.addAndGet(-pending.frame().getByteCount());
    return true;
  }
}
