package io.epochsync.cluster.control.state;

import io.epochsync.consensus.LevelRange;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;

/**
 * The feature levels of the release that {@code node} ran last, so that a level can be committed
 * while it is down. A node has one from the time when it first supports an uncommitted level.
 */
public record SupportedLevelsRecord(int node, LevelRange levels) implements StateRecord {
  static SupportedLevelsRecord readContent(ByteReader reader) {
    return new SupportedLevelsRecord(
        reader.readVarintAsInt(),
        new LevelRange(reader.readVarintAsInt(), reader.readVarintAsInt()));
  }

  @Override
  public void writeContent(ByteWriter writer) {
    writer.writeVarint(node).writeVarint(levels.minimum()).writeVarint(levels.maximum());
  }

  @Override
  public Type getType() {
    return Type.SUPPORTED_LEVELS;
  }

  @Override
  public String getKey() {
    return Integer.toString(node);
  }
}
