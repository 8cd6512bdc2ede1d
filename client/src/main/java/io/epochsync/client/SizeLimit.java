package io.epochsync.client;

/** The size in bytes of a batch or a page, which halves and doubles between two bounds. */
final class SizeLimit {
  static final int INITIAL_BATCH_BYTES = 64 << 10;

  /** Keeps even the largest JSON form of a batch below the server's limit for a request. */
  private static final int MAX_BATCH_BYTES = 512 << 10;

  private final int minBytes;
  private final int maxBytes;
  private int bytes;

  SizeLimit(int minBytes, int initialBytes, int maxBytes) {
    this.minBytes = minBytes;
    this.maxBytes = maxBytes;
    bytes = initialBytes;
  }

  static SizeLimit createForBatches() {
    return new SizeLimit(1, INITIAL_BATCH_BYTES, MAX_BATCH_BYTES);
  }

  int getBytes() {
    return bytes;
  }

  /** Sets the limit to half of {@code failedBytes}, the size of the batch or page that failed. */
  void shrinkBelow(int failedBytes) {
    bytes = Math.max(minBytes, Math.min(bytes, failedBytes / 2));
  }

  void doubleLimit() {
    bytes = Math.min(maxBytes, 2 * bytes);
  }
}
