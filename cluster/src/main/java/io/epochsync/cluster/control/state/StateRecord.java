package io.epochsync.cluster.control.state;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Tag;

/**
 * One immutable part of the {@link ClusterState}. A record replaces the earlier one of the same
 * {@link Type} and key, and is never deleted.
 */
public sealed interface StateRecord
    permits ClusterSettings,
        NodeRecord,
        Placement,
        TeamRecord,
        CursorKeyRing,
        FeatureLevelRecord,
        RecentCalls,
        HistoryRecord,
        OriginRecord,
        InconsistencyRecord,
        SupportedLevelsRecord,
        HostsRecord {
  /** The ordinals are part of the format, so new types go last. */
  enum Type {
    @Tag(0)
    SETTINGS,
    @Tag(1)
    NODE,
    @Tag(2)
    PLACEMENT,
    @Tag(3)
    TEAM,
    @Tag(4)
    CURSOR_KEYS,
    @Tag(5)
    FEATURE_LEVEL,
    @Tag(6)
    RECENT_CALLS,
    @Tag(7)
    HISTORY,
    @Tag(8)
    ORIGIN,
    @Tag(9)
    INCONSISTENCY,
    @Tag(10)
    SUPPORTED_LEVELS,
    @Tag(11)
    HOSTS
  }

  Type getType();

  /** Returns what distinguishes this record from the others of its type. */
  String getKey();

  void writeContent(ByteWriter writer);

  default void write(ByteWriter writer) {
    writeContent(writer.writeEnum(getType()));
  }

  static StateRecord read(ByteReader reader) {
    return switch (reader.readEnum(Type.values())) {
      case SETTINGS -> ClusterSettings.readContent(reader);
      case NODE -> NodeRecord.readContent(reader);
      case PLACEMENT -> Placement.readContent(reader);
      case RECENT_CALLS -> RecentCalls.readContent(reader);
      case ORIGIN -> OriginRecord.readContent(reader);
      case INCONSISTENCY -> InconsistencyRecord.readContent(reader);
      case HISTORY -> HistoryRecord.readContent(reader);
      case TEAM -> TeamRecord.readContent(reader);
      case CURSOR_KEYS -> CursorKeyRing.readContent(reader);
      case SUPPORTED_LEVELS -> SupportedLevelsRecord.readContent(reader);
      case HOSTS -> HostsRecord.readContent(reader);
      case FEATURE_LEVEL -> FeatureLevelRecord.readContent(reader);
    };
  }
}
