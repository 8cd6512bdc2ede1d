package io.epochsync.cluster.control.state;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;

/** The committed feature level, at which leaders write log entries. It never decreases. */
public record FormerLevelRecord(int level) implements StateRecord {
  static FormerLevelRecord readContent(ByteReader reader) {
    return new FormerLevelRecord(reader.readVarintAsInt());
  }

  @Override
  public void writeContent(ByteWriter writer) {
    writer.writeVarint(level);
  }

  @Override
  public Type getType() {
    return Type.FORMER_LEVEL;
  }

  @Override
  public String getKey() {
    return "";
  }
}
