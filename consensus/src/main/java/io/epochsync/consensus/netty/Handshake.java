package io.epochsync.consensus.netty;

import io.epochsync.consensus.log.Encoding;
import io.epochsync.consensus.log.MalformedRecordException;
import java.util.Objects;

/**
 * The first frame in each direction of a connection. A discovery connection has one only from the
 * side that opens it.
 *
 * @param processId a random ID that changes when the sender restarts
 */
record Handshake(Purpose purpose, long clusterId, int node, long processId) {
  static final int MAX_BYTES = 256;
  static final Handshake DISCOVERY = new Handshake(Purpose.DISCOVERY, 0, 0, 0);

  private static final int MAGIC = 0x45505359;
  private static final int FORMAT_VERSION = 1;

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
          if (version != FORMAT_VERSION) {
            throw new MalformedRecordException(
                "the peer uses format version " + version + ", expected " + FORMAT_VERSION);
          }
          return new Handshake(
              Encoding.readEnum(input, Purpose.values()),
              input.readLong(),
              Objects.checkIndex(input.readInt(), Integer.MAX_VALUE),
              input.readLong());
        });
  }

  byte[] encode() {
    return Encoding.encode(
        output ->
            output
                .writeInt(MAGIC)
                .writeShort(FORMAT_VERSION)
                .writeByte(purpose.ordinal())
                .writeLong(clusterId)
                .writeInt(node)
                .writeLong(processId));
  }

  Handshake withPurpose(Purpose newPurpose) {
    return new Handshake(newPurpose, clusterId, node, processId);
  }
}
