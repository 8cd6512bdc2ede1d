package io.epochsync.cluster.control.state;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.List;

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
