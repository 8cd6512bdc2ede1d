package io.epochsync.consensus.peer;

/**
 * Bounds the frames that a shard sends outside the sync cycle. Above the limit, the requests are
 * bulk work, so none is granted until a whole window has had few. Owned by the shard's loop.
 */
final class ExpediteLimit {
  static final long WINDOW_MILLIS = 500;
  static final int MAX_REQUESTS_PER_WINDOW = 75;

  private long windowIndex;
  private int requestCount;
  private int previousRequestCount;

  boolean tryAcquire(long nowMillis) {
    long index = Math.floorDiv(nowMillis, WINDOW_MILLIS);
    if (index != windowIndex) {
      previousRequestCount = index == windowIndex + 1 ? requestCount : 0;
      requestCount = 0;
      windowIndex = index;
    }
    return Math.max(++requestCount, previousRequestCount) <= MAX_REQUESTS_PER_WINDOW;
  }
}
