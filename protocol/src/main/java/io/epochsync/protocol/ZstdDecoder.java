package io.epochsync.protocol;

/**
 * Decompresses zstd frames. A platform without zstd-jni provides its implementation through {@link
 * java.util.ServiceLoader}. Thread-safe.
 */
public interface ZstdDecoder {
  /**
   * Decompresses the frames in the {@code length} bytes of {@code input} at {@code offset} to the
   * start of {@code output}, and returns their decompressed length.
   *
   * @throws MalformedDataException if a frame is invalid, or the length exceeds {@code maxLength}
   */
  int decompressFrames(byte[] input, int offset, int length, byte[] output, int maxLength);
}
