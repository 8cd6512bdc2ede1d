package io.epochsync.cluster.control.discovery;

import io.epochsync.cluster.control.state.NodeDescriptor;
import io.epochsync.cluster.control.state.StateCache;
import io.epochsync.consensus.LevelRange;
import io.epochsync.consensus.RestoreNames;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.stream.Stream;

/**
 * What each side of a discovery exchange says about itself.
 *
 * @param clusterId {@link #NO_CLUSTER} until the node has joined one
 * @param diskId see {@link StateCache#getDiskId}
 * @param partitionCount the configured value, on which the founders of a cluster must agree
 * @param replicationFactor as {@code partitionCount}
 * @param changes in a response, the cluster state that the requester lacks; otherwise empty
 * @param restoreDataId as {@code partitionCount}. Earlier releases end before it, and are refused
 *     by their levels.
 */
record Announcement(
    NodeDescriptor descriptor,
    LevelRange supportedLevels,
    long clusterId,
    long stateVersion,
    long diskId,
    int partitionCount,
    int replicationFactor,
    byte[] changes,
    long restoreDataId,
    RestoreNames restoreNames) {
  static final long NO_CLUSTER = 0;
  private static final int FORMAT_VERSION = 2;

  static Announcement decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.readFormatVersion("the discovery message", FORMAT_VERSION);
    return new Announcement(
        NodeDescriptor.read(reader),
        new LevelRange(reader.readVarintAsInt(), reader.readVarintAsInt()),
        reader.readLong(),
        reader.readVarint(),
        reader.readLong(),
        reader.readVarintAsInt(),
        reader.readVarintAsInt(),
        reader.readBytes(),
        reader.hasRemaining() ? reader.readLong() : 0,
        reader.hasRemaining()
            ? new RestoreNames(
                reader.readStrings().stream().findFirst().orElse(null), reader.readStrings())
            : RestoreNames.NONE);
  }

  boolean isMember() {
    return clusterId != NO_CLUSTER;
  }

  byte[] encode() {
    ByteWriter writer = new ByteWriter().writeByte(FORMAT_VERSION);
    descriptor.write(writer);
    return writer
        .writeVarint(supportedLevels.minimum())
        .writeVarint(supportedLevels.maximum())
        .writeLong(clusterId)
        .writeVarint(stateVersion)
        .writeLong(diskId)
        .writeVarint(partitionCount)
        .writeVarint(replicationFactor)
        .writeBytes(changes)
        .writeLong(restoreDataId)
        .writeStrings(Stream.ofNullable(restoreNames.configured()).toList())
        .writeStrings(restoreNames.declared())
        .toByteArray();
  }
}
