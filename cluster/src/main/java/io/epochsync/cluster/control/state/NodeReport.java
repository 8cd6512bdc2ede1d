package io.epochsync.cluster.control.state;

import io.epochsync.cluster.runtime.BulkActivity;
import io.epochsync.consensus.LevelRange;
import io.epochsync.consensus.RaftHost;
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
    BulkActivity bulkActivity,
    long durableVersion,
    NodePressure pressure,
    NodeSpeed speed,
    NodeFaults faults,
    List<ReplicaReport> replicas) {
  public static NodeReport read(ByteReader reader) {
    return new NodeReport(
        NodeDescriptor.read(reader),
        new LevelRange(reader.readVarintAsInt(), reader.readVarintAsInt()),
        reader.readString(),
        reader.readBoolean(),
        BulkActivity.values()[reader.readBoundedInt(BulkActivity.values().length - 1)],
        reader.readVarint(),
        NodePressure.CODEC.decode(reader.readBytes()),
        NodeSpeed.CODEC.decode(reader.readBytes()),
        NodeFaults.CODEC.decode(reader.readBytes()),
        reader.readList(ReplicaReport::read));
  }

  public void write(ByteWriter writer) {
    descriptor.write(writer);
    writer
        .writeVarint(supportedLevels.minimum())
        .writeVarint(supportedLevels.maximum())
        .writeString(release)
        .writeBoolean(isStopping)
        .writeVarint(bulkActivity.ordinal())
        .writeVarint(durableVersion);
    writer.writeBytes(NodePressure.CODEC.encode(pressure));
    writer.writeBytes(NodeSpeed.CODEC.encode(speed));
    writer.writeBytes(NodeFaults.CODEC.encode(faults));
    writer.writeList(replicas, ReplicaReport::write);
  }

  public boolean hasBulkLoad() {
    return bulkActivity != BulkActivity.NONE;
  }

  public int countPartitionLeaders() {
    return (int)
        replicas.stream()
            .filter(
                replica ->
                    replica.leadership() != null && replica.group() != RaftHost.CONTROLLER_GROUP)
            .count();
  }
}
