package io.epochsync.protocol;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.util.function.IntFunction;

/** Writes and reads compressed sections: a raw length, a compressed length and one zstd frame. */
public final class Compression {
  private static final int LEVEL = 1;
  private static final ThreadLocal<ZstdCompressCtx> COMPRESSOR =
      ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(LEVEL).setChecksum(true));
  private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSOR =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  private static final ScratchArray COMPRESSED = new ScratchArray();

  private Compression() {}

  public static void writeSection(ByteWriter raw, ByteWriter output) {
    byte[] compressed = COMPRESSED.acquireArray((int) Zstd.compressBound(raw.size()));
    int length =
        COMPRESSOR
            .get()
            .compressByteArray(compressed, 0, compressed.length, raw.getArray(), 0, raw.size());
    output.writeVarint(raw.size()).writeVarint(length).writeRaw(compressed, 0, length);
  }

  /** Returns the next section's content, which must have at most {@code maxRawBytes} bytes. */
  public static byte[] readSection(ByteReader input, int maxRawBytes) {
    return readSection(input, maxRawBytes, byte[]::new).getArray();
  }

  /** Decompresses into an array from {@code allocator}, which may be longer than requested. */
  static ByteReader readSection(ByteReader input, int maxRawBytes, IntFunction<byte[]> allocator) {
    int rawLength = input.readBoundedInt(maxRawBytes);
    byte[] raw = allocator.apply(rawLength);
    int length = input.readCount();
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
