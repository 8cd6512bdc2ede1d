package io.epochsync.cluster.control.state;

import io.epochsync.cluster.runtime.NodeRuntime;
import io.epochsync.consensus.LevelRange;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.MalformedDataException;

/**
 * The committed feature level, at which leaders write log entries. It never decreases, and it
 * precedes every record in a format of that level.
 */
public record FeatureLevelRecord(int level) implements StateRecord {
  /** Refuses a later release's level, before a following record can be misread. */
  static FeatureLevelRecord readContent(ByteReader reader) {
    int level = reader.readVarintAsInt();
    if (level > FeatureLevel.LATEST) {
      throw new MalformedDataException(describeRefusal(level, NodeRuntime.RELEASE_LEVELS));
    }
    return new FeatureLevelRecord(level);
  }

  static String describeRefusal(int level, LevelRange supportedLevels) {
    return "the cluster has committed feature level "
        + level
        + ", but this release supports "
        + supportedLevels
        + "; start a release that supports level "
        + level;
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
