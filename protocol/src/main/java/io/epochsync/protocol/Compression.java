package io.epochsync.protocol;

import java.util.Iterator;
import java.util.ServiceLoader;
import java.util.function.IntFunction;

/**
 * Writes and reads sections: a raw length, a compressed length and zstd frames. After a compressed
 * length of 0, the raw bytes follow instead.
 */
public final class Compression {
  private static final ZstdDecoder DECODER = loadDecoder();
  private static final ScratchArray OPERATIONS = new ScratchArray();

  private Compression() {}

  public static void writeSection(ByteWriter raw, ByteWriter output) {
    writeSection(raw, new int[] {raw.size()}, /* hasColumns= */ false, output);
  }

  /**
   * Writes a section for {@link Operations#read}. Values compress better in a frame of their own.
   */
  public static void writeSection(Operations operations, ByteWriter output) {
    ByteWriter raw = OPERATIONS.acquireWriter(operations.getByteCount() + 20);
    operations.write(raw);
    int valuesStart = raw.size() - operations.getByteCount() + operations.structureLength;
    writeSection(raw, new int[] {valuesStart, raw.size()}, /* hasColumns= */ false, output);
  }

  static void writeColumnSection(ByteWriter raw, int[] frameEnds, ByteWriter output) {
    writeSection(raw, frameEnds, /* hasColumns= */ true, output);
  }

  /** Writes a zstd frame up to each of {@code frameEnds}, the last of which is the raw size. */
  private static void writeSection(
      ByteWriter raw, int[] frameEnds, boolean hasColumns, ByteWriter output) {
    JniZstd.writeFrames(raw, frameEnds, hasColumns, output.writeVarint(raw.size()));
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
    int actualLength =
        DECODER.decompressFrames(input.getArray(), input.skip(length), length, raw, rawLength);
    if (actualLength != rawLength) {
      throw new MalformedDataException(
          "section has " + actualLength + " bytes, expected " + rawLength);
    }
    return new ByteReader(raw, 0, rawLength);
  }

  private static ZstdDecoder loadDecoder() {
    Iterator<ZstdDecoder> providers =
        ServiceLoader.load(ZstdDecoder.class, ZstdDecoder.class.getClassLoader()).iterator();
    return providers.hasNext() ? providers.next() : new JniZstd();
  }
}
