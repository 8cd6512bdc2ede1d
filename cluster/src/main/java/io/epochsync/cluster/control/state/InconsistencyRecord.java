package io.epochsync.cluster.control.state;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;

/**
 * Marks a cluster in which one partition has lost entries that another depends on. It stays closed,
 * and serves only reports and the export, from which a new cluster can be restored.
 *
 * @param evidence names the two partitions and their sequences
 */
public record InconsistencyRecord(String evidence) implements StateRecord {
  static InconsistencyRecord readContent(ByteReader reader) {
    return new InconsistencyRecord(reader.readString());
  }

  public String describeRefusal() {
    return "the cluster is closed permanently, because "
        + evidence
        + "; restore a backup into a new cluster";
  }

  @Override
  public Type getType() {
    return Type.INCONSISTENCY;
  }

  @Override
  public String getKey() {
    return "";
  }

  @Override
  public void writeContent(ByteWriter writer) {
    writer.writeString(evidence);
  }
}
