package io.epochsync.protocol;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;

/** Writes and reads compressed sections: a raw length, a compressed length and one zstd frame. */
public final class Compression {
  private static final int LEVEL = 1;
  private static final ThreadLocal<ZstdCompressCtx> COMPRESSOR =
      ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(LEVEL).setChecksum(true));
  private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSOR =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  private Compression() {}

  public static void writeSection(ByteWriter raw, ByteWriter output) {
    byte[] compressed = new byte[(int) Zstd.compressBound(raw.size())];
    int length =
        COMPRESSOR
            .get()
            .compressByteArray(compressed, 0, compressed.length, raw.getArray(), 0, raw.size());
    output.writeVarint(raw.size()).writeVarint(length).writeRaw(compressed, 0, length);
  }

  /** Returns the next section's content, which must have at most {@code maxRawBytes} bytes. */
  public static byte[] readSection(ByteReader input, int maxRawBytes) {
    byte[] raw = new byte[input.readBoundedInt(maxRawBytes)];
    int length = input.readCount();
    int actualLength;
    try {
      actualLength =
          DECOMPRESSOR
              .get()
              .decompressByteArray(
                  raw, 0, raw.length, input.getArray(), input.skip(length), length);
    } catch (ZstdException e) {
      throw new MalformedDataException("invalid zstd frame of " + length + " bytes", e);
    }
    if (actualLength != raw.length) {
      throw new MalformedDataException(
          "section has " + actualLength + " bytes, expected " + raw.length);
    }
    return raw;
  }
}
