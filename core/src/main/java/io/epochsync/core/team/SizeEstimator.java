package io.epochsync.core.team;

/** Estimates how large events are in a response, before they are built. */
public enum SizeEstimator {
  JSON(125, 140),
  BINARY(50, 0);

  /** Bounds the memory that a client needs to decode a page. */
  private static final int MAX_COMPRESSION_RATIO = 6;

  private final int percentOfRawBytes;
  private final int bytesPerEvent;

  SizeEstimator(int percentOfRawBytes, int bytesPerEvent) {
    this.percentOfRawBytes = percentOfRawBytes;
    this.bytesPerEvent = bytesPerEvent;
  }

  public long estimateBytes(long rawBytes, long eventCount) {
    return rawBytes * percentOfRawBytes / 100 + eventCount * bytesPerEvent;
  }

  /** Like {@link #estimateBytes}, for a block whose payload had {@code payloadBytes} when built. */
  public long estimateBuiltBytes(long rawBytes, long eventCount, long payloadBytes) {
    return this == BINARY
        ? Math.max(payloadBytes, rawBytes / MAX_COMPRESSION_RATIO)
        : estimateBytes(rawBytes, eventCount);
  }

  /** Returns the raw size of one event that takes {@code responseBytes}. */
  public long estimateRawBytes(long responseBytes) {
    return (responseBytes - bytesPerEvent) * 100 / percentOfRawBytes;
  }
}
