package io.epochsync.consensus.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochsync.consensus.LevelRange;
import io.epochsync.consensus.RestoreNames;
import io.epochsync.consensus.log.Encoding;
import io.epochsync.consensus.log.MalformedRecordException;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The first frame in each direction of a connection. A discovery connection has one only from the
 * side that opens it. A later format version may only append fields, so that any two releases can
 * compare their feature levels.
 *
 * @param processId a random ID that changes when the sender restarts
 * @param fenceDigest see {@link ProcessRegistry#getDigest}
 */
record Handshake(
    Purpose purpose,
    long clusterId,
    int node,
    long processId,
    LevelRange levels,
    RestoreNames restoreNames,
    long fenceDigest) {
  static final int MAX_BYTES = 1 << 20;

  /** The levels of format version 1, which has no field for them. */
  private static final LevelRange INITIAL_LEVELS = new LevelRange(1, 1);

  /** Discovery messages carry their own levels. */
  static final Handshake DISCOVERY =
      new Handshake(Purpose.DISCOVERY, 0, 0, 0, INITIAL_LEVELS, RestoreNames.NONE, 0);

  /** Every release replies to this with its handshake, and no cluster has the ID 0. */
  static final Handshake PROBE =
      new Handshake(Purpose.MESSAGES, 0, 0, 0, INITIAL_LEVELS, RestoreNames.NONE, 0);

  private static final int MAGIC = 0x45505359;
  private static final int INITIAL_FORMAT_VERSION = 1;
  private static final int RESTORE_NAMES_FORMAT_VERSION = 3;
  private static final int FORMAT_VERSION = 4;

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
                      : new LevelRange(input.readUnsignedByte(), input.readUnsignedByte()),
                  version < RESTORE_NAMES_FORMAT_VERSION
                      ? RestoreNames.NONE
                      : readRestoreNames(input),
                  version < FORMAT_VERSION ? 0 : input.readLong());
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
            writeNames(output, Stream.ofNullable(restoreNames.configured()).toList());
            writeNames(output, restoreNames.declared());
            output.writeLong(fenceDigest);
          }
        });
  }

  Handshake withPurpose(Purpose newPurpose) {
    return new Handshake(newPurpose, clusterId, node, processId, levels, restoreNames, fenceDigest);
  }

  Handshake withState(RestoreNames names, long newFenceDigest) {
    return new Handshake(purpose, clusterId, node, processId, levels, names, newFenceDigest);
  }

  /** Returns whether the sender runs as {@code otherNode} of that cluster and history. */
  boolean isFromNode(long otherClusterId, int otherNode, RestoreNames otherNames) {
    return clusterId == otherClusterId
        && node == otherNode
        && restoreNames.isCompatibleWith(otherNames);
  }

  private static RestoreNames readRestoreNames(ByteBuf input) {
    return new RestoreNames(readNames(input).stream().findFirst().orElse(null), readNames(input));
  }

  private static List<String> readNames(ByteBuf input) {
    return Stream.generate(() -> new String(Encoding.readBytes(input), UTF_8))
        .limit(Encoding.readCount(input, Integer.BYTES))
        .toList();
  }

  private static void writeNames(ByteBuf output, List<String> names) {
    output.writeInt(names.size());
    names.forEach(name -> Encoding.writeBytes(output, name.getBytes(UTF_8)));
  }
}
