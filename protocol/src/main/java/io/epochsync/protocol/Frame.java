package io.epochsync.protocol;

import java.nio.ByteBuffer;

/**
 * One frame of the binary stream. A page is any number of frames and then a {@code PAGE_END}.
 *
 * <p>The header is the type (1 byte), {@code fromOffset} (8 bytes) and the payload length (4
 * bytes), in big-endian order. Payloads are immutable and shared between readers.
 *
 * @param fromOffset for {@code CHANGES}, the reader skips changes with a lower offset; otherwise 0
 */
public record Frame(Type type, long fromOffset, byte[] payload) {
  public static final String MEDIA_TYPE = "application/vnd.epochsync.pages.v2";

  /** The {@code Accept} header of a client that also decodes {@link Type#BUNDLE}. */
  public static final String BUNDLES_MEDIA_RANGE = MEDIA_TYPE + ";bundles=1";

  /**
   * What the clients of the releases 0.1.0 and 0.2.0 accept. It is a prefix of the current type.
   */
  public static final String OUTDATED_MEDIA_TYPE = "application/vnd.epochsync.pages";

  public static final int HEADER_BYTES = 13;

  /** The order of the constants is part of the binary format. */
  public enum Type {
    /** Removals, resyncs and {@link Event.Priority}. */
    @Tag(0)
    NOTICES,
    /** One {@link Event.State}. */
    @Tag(1)
    STATE,
    /** One {@link ChangeBlock}. */
    @Tag(2)
    CHANGES,
    /** The page's cursor and {@code hasMore}. */
    @Tag(3)
    PAGE_END,
    /** One {@link StateBundle}. */
    @Tag(4)
    BUNDLE
  }

  /** The decoded header of a frame. */
  public record Header(Type type, long fromOffset, int payloadLength) {
    public static Header read(ByteReader reader) {
      Header header =
          new Header(reader.readEnum(Type.values()), reader.readLong(), reader.readInt());
      if (header.payloadLength < 0 || header.payloadLength > Limits.MAX_FRAME_BYTES) {
        throw new MalformedDataException(
            "frame payload length " + header.payloadLength + " exceeds " + Limits.MAX_FRAME_BYTES);
      }
      return header;
    }

    public byte[] encode() {
      return ByteBuffer.allocate(HEADER_BYTES)
          .put((byte) type.ordinal())
          .putLong(fromOffset)
          .putInt(payloadLength)
          .array();
    }
  }

  public byte[] encodeHeader() {
    return new Header(type, fromOffset, payload.length).encode();
  }

  public int getByteCount() {
    return HEADER_BYTES + payload.length;
  }
}
