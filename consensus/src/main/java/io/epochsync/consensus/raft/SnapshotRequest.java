package io.epochsync.consensus.raft;

import io.epochsync.consensus.Member;
import io.epochsync.consensus.log.Configuration;
import io.epochsync.consensus.log.Encoding;
import io.epochsync.consensus.log.LogPosition;

/**
 * One step of a snapshot transfer. Repeating a step has no further effect.
 *
 * @param sequence 0 offers the snapshot. A later step carries a chunk, and an empty chunk asks for
 *     the installation.
 * @param configuration the configuration in effect at {@code position}
 */
record SnapshotRequest(
    int group,
    Member target,
    long transferId,
    int sequence,
    LogPosition position,
    Configuration configuration,
    byte[] chunk) {
  static final int RPC_TYPE = 1;

  /** The response. The ordinals are part of the wire format. */
  enum Outcome {
    CONTINUE,
    /** The receiver's log now has the snapshot's position. */
    COMPLETE,
    REFUSED;

    static Outcome decode(byte[] bytes) {
      return Encoding.decode(bytes, input -> Encoding.readEnum(input, values()));
    }

    byte[] encode() {
      return new byte[] {(byte) ordinal()};
    }
  }

  static SnapshotRequest decode(byte[] bytes) {
    return Encoding.decode(
        bytes,
        input ->
            new SnapshotRequest(
                input.readUnsignedShort(),
                Encoding.readMember(input),
                input.readLong(),
                input.readInt(),
                LogPosition.read(input),
                Configuration.read(input),
                Encoding.readBytes(input)));
  }

  byte[] encode() {
    return Encoding.encode(
        output -> {
          Encoding.writeMember(output.writeShort(group), target);
          position.write(output.writeLong(transferId).writeInt(sequence));
          configuration.write(output);
          Encoding.writeBytes(output, chunk);
        });
  }

  SnapshotRequest createNext(byte[] nextChunk) {
    return new SnapshotRequest(
        group, target, transferId, sequence + 1, position, configuration, nextChunk);
  }
}
