package io.epochsync.server.http;

/**
 * How much record data the kernel may accept. The kernel sends its queue also while the process is
 * frozen and the lease ends, so it gets only what it can send without the reader's help.
 *
 * @param byteCount how many bytes to write now
 * @param lowWatermarkBytes the socket must be unwritable while it has this many unsent bytes
 */
record WriteLimit(int byteCount, int lowWatermarkBytes) {
  /**
   * The bytes that are queued beyond the receive window. They make TCP probe a closed window, and
   * keep the socket unwritable until it opens, for which epoll has no other event.
   */
  static final int PROBE_BYTES = 1;

  /**
   * The end of a page, which is written only when TCP can send it. It exceeds the framing of HTTP
   * and TLS, so it includes the last byte of the content.
   */
  static final int TAIL_BYTES = 64;

  /** With this low watermark, a socket is writable exactly while it has no unsent byte. */
  private static final int EXACT_WATERMARK_BYTES = 1;

  /** Saves wake-ups on a connection that sends at least this much in a round trip. */
  static final int BULK_WATERMARK_BYTES = 64 << 10;

  /**
   * Returns the limit for a buffer whose {@code remainingBytes} follow the connection's {@code
   * writtenBytes}.
   */
  static WriteLimit compute(
      SendQueue.Flight flight, long writtenBytes, int remainingBytes, boolean hasTail) {
    long freeWindowBytes = flight.acknowledgedBytes() + flight.receiveWindowBytes() - writtenBytes;
    long congestionWindowBytes = (long) flight.congestionWindowSegments() * flight.segmentBytes();
    long freeCongestionBytes =
        congestionWindowBytes - (long) flight.segmentCount() * flight.segmentBytes();
    // If the congestion window is full, the next acknowledgement releases the tail.
    long sendableBytes = Math.max(TAIL_BYTES, freeCongestionBytes) - flight.unsentBytes();
    int bodyBytes = hasTail ? Math.max(0, remainingBytes - TAIL_BYTES) : remainingBytes;
    boolean isFast = congestionWindowBytes >= BULK_WATERMARK_BYTES;
    if (remainingBytes <= Math.min(freeWindowBytes, sendableBytes)) {
      return new WriteLimit(remainingBytes, BULK_WATERMARK_BYTES);
    }
    if (isFast && bodyBytes > 0 && bodyBytes <= freeWindowBytes) {
      return new WriteLimit(bodyBytes, BULK_WATERMARK_BYTES);
    }
    long windowBytes = Math.min(freeWindowBytes + PROBE_BYTES, congestionWindowBytes);
    return new WriteLimit(
        flight.hasUnsentBytes() ? 0 : Math.clamp(windowBytes, 0, bodyBytes), EXACT_WATERMARK_BYTES);
  }
}
