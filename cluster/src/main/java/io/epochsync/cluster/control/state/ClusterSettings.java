package io.epochsync.cluster.control.state;

import io.epochsync.cluster.runtime.ClusterNodeConfig;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What is fixed when a cluster is created.
 *
 * @param clusterId random, and never 0
 * @param founderDiskIds the data directories that took part in the creation. Only they bootstrap
 *     Raft groups, so a wiped node never does.
 */
public record ClusterSettings(
    long clusterId, int partitionCount, int replicationFactor, List<Long> founderDiskIds)
    implements StateRecord {

  static ClusterSettings readContent(ByteReader reader) {
    return new ClusterSettings(
        reader.readLong(),
        reader.readVarintAsInt(),
        reader.readVarintAsInt(),
        reader.readList(ByteReader::readLong));
  }

  /** Returns an error message if {@code config} has other values, and otherwise null. */
  public @Nullable String findMismatch(ClusterNodeConfig config) {
    return findMismatch(config.partitionCount(), config.replicationFactor());
  }

  /** As {@link #findMismatch(ClusterNodeConfig)}, for the values that another node announces. */
  public @Nullable String findMismatch(int nodePartitionCount, int nodeReplicationFactor) {
    String format = "%s is %d, but the cluster was created with %d, which cannot change";
    if (nodePartitionCount != partitionCount) {
      return String.format(
          Locale.ROOT, format, "cluster.partitions", nodePartitionCount, partitionCount);
    }
    return nodeReplicationFactor == replicationFactor
        ? null
        : String.format(
            Locale.ROOT, format, "cluster.replicas", nodeReplicationFactor, replicationFactor);
  }

  @Override
  public void writeContent(ByteWriter writer) {
    writer
        .writeLong(clusterId)
        .writeVarint(partitionCount)
        .writeVarint(replicationFactor)
        .writeList(founderDiskIds, (diskId, output) -> output.writeLong(diskId));
  }

  @Override
  public Type getType() {
    return Type.SETTINGS;
  }

  @Override
  public String getKey() {
    return "";
  }
}
