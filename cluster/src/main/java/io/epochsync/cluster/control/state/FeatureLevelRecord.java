package io.epochsync.cluster.control.state;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;

/** The committed feature level, at which leaders write log entries. It never decreases. */
public record FeatureLevelRecord(int level) implements StateRecord {
  static FeatureLevelRecord readContent(ByteReader reader) {
    return new FeatureLevelRecord(reader.readVarintAsInt());
  }

  @Override
  public void writeContent(ByteWriter writer) {
    writer.writeVarint(level);
  }

  @Override
  public Type getType() {
    return Type.FEATURE_LEVEL;
  }

  @Override
  public String getKey() {
    return "";
  }
}
