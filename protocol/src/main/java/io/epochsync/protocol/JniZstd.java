package io.epochsync.protocol;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;

/** All calls of zstd-jni. A client with another {@link ZstdDecoder} never loads this class. */
final class JniZstd implements ZstdDecoder {
  private static final int LEVEL = 1;

  /**
   * In a block's columns, shorter matches take time and are no shorter than entropy-coded bytes.
   */
  private static final int COLUMN_MIN_MATCH = 7;

  private static final ThreadResources<ZstdCompressCtx> COMPRESSOR =
      new ThreadResources<>(JniZstd::createCompressor, ZstdCompressCtx::close);
  private static final ThreadResources<ZstdCompressCtx> COLUMN_COMPRESSOR =
      new ThreadResources<>(
          () -> createCompressor().setMinMatch(COLUMN_MIN_MATCH), ZstdCompressCtx::close);
  private static final ThreadResources<ZstdDecompressCtx> DECOMPRESSOR =
      new ThreadResources<>(ZstdDecompressCtx::new, ZstdDecompressCtx::close);
  private static final ScratchArray COMPRESSED = new ScratchArray();

  /** Writes the compressed length, and a zstd frame up to each of {@code frameEnds}. */
  static void writeFrames(ByteWriter raw, int[] frameEnds, boolean hasColumns, ByteWriter output) {
    ZstdCompressCtx compressor = (hasColumns ? COLUMN_COMPRESSOR : COMPRESSOR).getResource();
    long bound = Zstd.compressBound(raw.size()) + frameEnds.length * Zstd.compressBound(0);
    byte[] compressed = COMPRESSED.acquireArray((int) bound);
    int length = 0;
    int start = 0;
    for (int end : frameEnds) {
      length +=
          compressor.compressByteArray(
              compressed, length, compressed.length - length, raw.getArray(), start, end - start);
      start = end;
    }
    output.writeVarint(length).writeRaw(compressed, 0, length);
  }

  @Override
  public int decompressFrames(byte[] input, int offset, int length, byte[] output, int maxLength) {
    try {
      return DECOMPRESSOR
          .getResource()
          .decompressByteArray(output, 0, maxLength, input, offset, length);
    } catch (ZstdException e) {
      throw new MalformedDataException("invalid zstd frame of " + length + " bytes", e);
    }
  }

  private static ZstdCompressCtx createCompressor() {
    return new ZstdCompressCtx().setLevel(LEVEL).setChecksum(true);
  }
}
