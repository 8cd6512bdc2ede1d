package io.epochsync.cluster.data;

import java.util.function.LongSupplier;

/**
 * Sizes the windows of a node's bulk work. They are small while the node has live writes, which
 * commit behind whatever is in flight. See journal/storm-scheduling.md. Owned by the event loop.
 */
public final class WriteWindows {
  private static final int SHARED_WRITE_WINDOW_BYTES = 36 << 10;

  /** Without live writes, larger batches cost less. */
  private static final int EXCLUSIVE_WRITE_WINDOW_BYTES = 768 << 10;

  /** A parsed push is twice as large as its command, and waits for up to three commits. */
  private static final int PARSED_WINDOW_FACTOR = 16;

  private static final int MAX_PARSED_WINDOW_BYTES = 6 << 20;

  /** A purge costs several commits and fences, so a batch of them would delay live writes. */
  private static final int SHARED_PURGE_WINDOW = 1;

  private static final int EXCLUSIVE_PURGE_WINDOW = 256;

  /** The creation of a patient costs three commits, however small the patient is. */
  private static final int SHARED_CREATION_WINDOW = 256;

  private static final int EXCLUSIVE_CREATION_WINDOW = 4_096;

  /** If even the fastest commit is slower, it waits for the disk or the network and not the CPU. */
  private static final long NEARBY_COMMIT_MILLIS = 8;

  private static final long COMMIT_PERIOD_MILLIS = 30_000;
  private static final long LIVE_PUSH_MEMORY_MILLIS = 2_000;
  private static final long NO_COMMIT = Long.MAX_VALUE;

  private final LongSupplier clock;
  private final DrainController drain = new DrainController();
  private long lastLivePushMillis = Long.MIN_VALUE / 2;
  private long periodStartMillis = Long.MIN_VALUE / 2;
  private long fastestCommitMillis = NO_COMMIT;
  private long previousFastestCommitMillis = NO_COMMIT;

  /** {@code clock} returns monotonic milliseconds. */
  WriteWindows(LongSupplier clock) {
    this.clock = clock;
  }

  public void recordLivePush() {
    lastLivePushMillis = clock.getAsLong();
  }

  /** Records the admission of a bulk push, while pushes of {@code queuedBytes} still wait. */
  public void recordBulkPush(long waitMillis, int bodyBytes, long queuedBytes) {
    drain.recordAdmission(clock.getAsLong(), waitMillis, bodyBytes, queuedBytes);
  }

  /** Records the commit of an entry that was proposed at {@code proposalMillis}. */
  public void recordCommit(long proposalMillis) {
    long nowMillis = clock.getAsLong();
    if (nowMillis - periodStartMillis >= COMMIT_PERIOD_MILLIS) {
      periodStartMillis = nowMillis;
      previousFastestCommitMillis = fastestCommitMillis;
      fastestCommitMillis = NO_COMMIT;
    }
    fastestCommitMillis = Math.min(fastestCommitMillis, nowMillis - proposalMillis);
  }

  /** Returns the size of the bulk commands that may wait for their commit. */
  long getWriteWindowBytes() {
    if (!hasLivePushes()) {
      return EXCLUSIVE_WRITE_WINDOW_BYTES;
    }
    long commitMillis = Math.min(fastestCommitMillis, previousFastestCommitMillis);
    long baseBytes =
        commitMillis == NO_COMMIT || commitMillis < NEARBY_COMMIT_MILLIS
            ? SHARED_WRITE_WINDOW_BYTES
            : SHARED_WRITE_WINDOW_BYTES * commitMillis / NEARBY_COMMIT_MILLIS;
    return Math.min(
        EXCLUSIVE_WRITE_WINDOW_BYTES, (long) (baseBytes * drain.getFactor(clock.getAsLong())));
  }

  /** Returns the size of the request bodies of bulk pushes that may be parsed and unanswered. */
  long getParsedWindowBytes() {
    return Math.min(MAX_PARSED_WINDOW_BYTES, PARSED_WINDOW_FACTOR * getWriteWindowBytes());
  }

  long getCreationWindow() {
    return hasLivePushes() ? SHARED_CREATION_WINDOW : EXCLUSIVE_CREATION_WINDOW;
  }

  long getPurgeWindow() {
    return hasLivePushes() ? SHARED_PURGE_WINDOW : EXCLUSIVE_PURGE_WINDOW;
  }

  private boolean hasLivePushes() {
    return clock.getAsLong() - lastLivePushMillis < LIVE_PUSH_MEMORY_MILLIS;
  }
}
