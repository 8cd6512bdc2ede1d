package io.epochsync.android;

import com.squareup.zstd.Zstd;
import com.squareup.zstd.ZstdDecompressor;
import io.epochsync.protocol.MalformedDataException;
import io.epochsync.protocol.ZstdDecoder;

/** Decompresses with zstd-kmp, which has native libraries for Android and for the JVM. */
public final class AndroidZstdDecoder implements ZstdDecoder {
  @Override
  public int decompressFrames(byte[] input, int offset, int length, byte[] output, int maxLength) {
    try (ZstdDecompressor decompressor = Zstd.zstdDecompressor()) {
      int end = offset + length;
      int outputLength = 0;
      for (int position = offset; position < end; position += decompressor.inputBytesProcessed) {
        // A call decompresses at most one frame, and returns 0 if that frame is complete.
        long result =
            decompressor.decompressStream(output, maxLength, outputLength, input, end, position);
        if (result != 0) {
          throw new MalformedDataException("invalid zstd frame of " + length + " bytes");
        }
        outputLength += decompressor.outputBytesProcessed;
      }
      return outputLength;
    } catch (MalformedDataException e) {
      throw e;
    } catch (Exception e) {
      throw new IllegalStateException("zstd-kmp failed: " + e, e);
    }
  }
}
