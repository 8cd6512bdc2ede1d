package io.epochsync.consensus.netty;

import io.epochsync.consensus.LevelRange;
import io.epochsync.consensus.log.Encoding;
import io.epochsync.consensus.log.MalformedRecordException;
import java.util.Objects;

/**
 * The first frame in each direction of a connection. A discovery connection has one only from the
 * side that opens it. A later format version may only append fields, so that any two releases can
 * compare their feature levels.
 *
 * @param processId a random ID that changes when the sender restarts
 */
record Handshake(Purpose purpose, long clusterId, int node, long processId, LevelRange levels) {
  static final int MAX_BYTES = 256;

  /** The levels of format version 1, which has no field for them. */
  private static final LevelRange INITIAL_LEVELS = new LevelRange(1, 1);

  /** Discovery messages carry their own levels. */
  static final Handshake DISCOVERY = new Handshake(Purpose.DISCOVERY, 0, 0, 0, INITIAL_LEVELS);

  /** Every release replies to this with its handshake, and no cluster has the ID 0. */
  static final Handshake PROBE = new Handshake(Purpose.MESSAGES, 0, 0, 0, INITIAL_LEVELS);

  private static final int MAGIC = 0x45505359;
  private static final int INITIAL_FORMAT_VERSION = 1;
  private static final int FORMAT_VERSION = 2;

  /** What a connection carries. The ordinals are part of the wire format. */
  enum Purpose {
    MESSAGES,
    BULK,
    DISCOVERY
  }

  static Handshake decode(byte[] frame) {
    return Encoding.decode(
        frame,
        input -> {
          if (input.readInt() != MAGIC) {
            throw new MalformedRecordException("the peer is not an epochsync node");
          }
          int version = input.readUnsignedShort();
          Handshake handshake =
              new Handshake(
                  Encoding.readEnum(input, Purpose.values()),
                  input.readLong(),
                  Objects.checkIndex(input.readInt(), Integer.MAX_VALUE),
                  input.readLong(),
                  version == INITIAL_FORMAT_VERSION
                      ? INITIAL_LEVELS
                      : new LevelRange(input.readUnsignedByte(), input.readUnsignedByte()));
          if (version > FORMAT_VERSION) {
            input.skipBytes(input.readableBytes());
          }
          return handshake;
        });
  }

  byte[] encode() {
    boolean isInitial = levels.equals(INITIAL_LEVELS);
    return Encoding.encode(
        output -> {
          output
              .writeInt(MAGIC)
              .writeShort(isInitial ? INITIAL_FORMAT_VERSION : FORMAT_VERSION)
              .writeByte(purpose.ordinal())
              .writeLong(clusterId)
              .writeInt(node)
              .writeLong(processId);
          if (!isInitial) {
            output.writeByte(levels.minimum()).writeByte(levels.maximum());
          }
        });
  }

  Handshake withPurpose(Purpose newPurpose) {
    return new Handshake(newPurpose, clusterId, node, processId, levels);
  }
}
