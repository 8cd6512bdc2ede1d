package io.epochsync.core.message;

/**
 * The end of one or more {@link EncodedMessage}s. It is charged once, for as long as any fragment
 * that no checkpoint has captured refers to it. Only {@link #bytes} may be read on a worker.
 */
final class SharedTail {
  final byte[] bytes;
  private int fragmentCount;

  SharedTail(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Counts a fragment, and returns the bytes that this adds to the charge. */
  int addFragment() {
    return fragmentCount++ == 0 ? bytes.length : 0;
  }

  /** Reverses {@link #addFragment}, and returns the bytes that this removes from the charge. */
  int removeFragment() {
    return --fragmentCount == 0 ? bytes.length : 0;
  }
}
