package io.epochsync.protocol;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.util.function.IntFunction;

/**
 * Writes and reads sections: a raw length, a compressed length and zstd frames. After a compressed
 * length of 0, the raw bytes follow instead.
 */
public final class Compression {
  private static final int LEVEL = 1;
  private static final ThreadLocal<ZstdCompressCtx> COMPRESSOR =
      ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(LEVEL).setChecksum(true));

  /**
   * In a block's columns, shorter matches take time and are no shorter than entropy-coded bytes.
   */
  private static final int COLUMN_MIN_MATCH = 7;

  private static final ThreadLocal<ZstdCompressCtx> COLUMN_COMPRESSOR =
      ThreadLocal.withInitial(
          () ->
              new ZstdCompressCtx()
                  .setLevel(LEVEL)
                  .setChecksum(true)
                  .setMinMatch(COLUMN_MIN_MATCH));
  private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSOR =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  private static final ScratchArray COMPRESSED = new ScratchArray();
  private static final ScratchArray OPERATIONS = new ScratchArray();

  private Compression() {}

  public static void writeSection(ByteWriter raw, ByteWriter output) {
    writeSection(raw, new int[] {raw.size()}, COMPRESSOR.get(), output);
  }

  /**
   * Writes a section for {@link Operations#read}. Values compress better in a frame of their own.
   */
  public static void writeSection(Operations operations, ByteWriter output) {
    ByteWriter raw = OPERATIONS.acquireWriter(operations.getByteCount() + 20);
    operations.write(raw);
    int valuesStart = raw.size() - operations.getByteCount() + operations.structureLength;
    writeSection(raw, new int[] {valuesStart, raw.size()}, COMPRESSOR.get(), output);
  }

  static void writeColumnSection(ByteWriter raw, int[] frameEnds, ByteWriter output) {
    writeSection(raw, frameEnds, COLUMN_COMPRESSOR.get(), output);
  }

  /** Writes a zstd frame up to each of {@code frameEnds}, the last of which is the raw size. */
  private static void writeSection(
      ByteWriter raw, int[] frameEnds, ZstdCompressCtx compressor, ByteWriter output) {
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
    output.writeVarint(raw.size()).writeVarint(length).writeRaw(compressed, 0, length);
  }

  static void writeUncompressedSection(ByteWriter raw, ByteWriter output) {
    output.writeVarint(raw.size()).writeVarint(0).writeRaw(raw);
  }

  /** Returns the next section's content, which must have at most {@code maxRawBytes} bytes. */
  public static byte[] readSection(ByteReader input, int maxRawBytes) {
    return readSection(input, maxRawBytes, byte[]::new).getArray();
  }

  /** Decompresses into an array from {@code allocator}, which may be longer than requested. */
  public static ByteReader readSection(
      ByteReader input, int maxRawBytes, IntFunction<byte[]> allocator) {
    int rawLength = input.readBoundedInt(maxRawBytes);
    int length = input.readCount();
    if (length == 0) {
      return new ByteReader(input.readRaw(rawLength));
    }
    byte[] raw = allocator.apply(rawLength);
    int actualLength;
    try {
      actualLength =
          DECOMPRESSOR
              .get()
              .decompressByteArray(raw, 0, rawLength, input.getArray(), input.skip(length), length);
    } catch (ZstdException e) {
      throw new MalformedDataException("invalid zstd frame of " + length + " bytes", e);
    }
    if (actualLength != rawLength) {
      throw new MalformedDataException(
          "section has " + actualLength + " bytes, expected " + rawLength);
    }
    return new ByteReader(raw, 0, rawLength);
  }
}
