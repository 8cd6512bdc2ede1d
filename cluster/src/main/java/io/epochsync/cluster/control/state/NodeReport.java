package io.epochsync.cluster.control.state;

import io.epochsync.consensus.LevelRange;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.List;

/**
 * The content of a heartbeat. The controller's leader keeps the latest one of each node in memory.
 *
 * @param durableVersion the version of the {@link ClusterState} on the node's disk
 */
public record NodeReport(
    NodeDescriptor descriptor,
    LevelRange supportedLevels,
    String release,
    boolean isStopping,
    long durableVersion,
    List<ReplicaReport> replicas) {
  public static NodeReport read(ByteReader reader) {
    return new NodeReport(
        NodeDescriptor.read(reader),
        new LevelRange(reader.readVarintAsInt(), reader.readVarintAsInt()),
        reader.readString(),
        reader.readBoolean(),
        reader.readVarint(),
        reader.readList(ReplicaReport::read));
  }

  public void write(ByteWriter writer) {
    descriptor.write(writer);
    writer
        .writeVarint(supportedLevels.minimum())
        .writeVarint(supportedLevels.maximum())
        .writeString(release)
        .writeBoolean(isStopping)
        .writeVarint(durableVersion)
        .writeList(replicas, ReplicaReport::write);
  }
}
