package io.epochsync.core.team;

/** Estimates how large events are in a response, before they are built. */
public enum SizeEstimator {
  JSON(125, 140),
  BINARY(50, 0);

  private final int percentOfRawBytes;
  private final int bytesPerEvent;

  SizeEstimator(int percentOfRawBytes, int bytesPerEvent) {
    this.percentOfRawBytes = percentOfRawBytes;
    this.bytesPerEvent = bytesPerEvent;
  }

  public long estimateBytes(long rawBytes, long eventCount) {
    return rawBytes * percentOfRawBytes / 100 + eventCount * bytesPerEvent;
  }

  /** Returns the raw size of one event that takes {@code responseBytes}. */
  public long estimateRawBytes(long responseBytes) {
    return (responseBytes - bytesPerEvent) * 100 / percentOfRawBytes;
  }
}
