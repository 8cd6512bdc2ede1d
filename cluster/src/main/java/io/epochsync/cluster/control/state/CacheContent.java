package io.epochsync.cluster.control.state;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The content of the file of a {@link StateCache}.
 *
 * @param formatVersion earlier releases refuse to start on the current one, so their file is
 *     rewritten before the write-ahead log is opened
 * @param changes the output of {@link ClusterState#encodeChanges} for version 0
 * @param restoreName the last {@code cluster.restoreName} of the node
 */
public record CacheContent(
    int formatVersion, int node, long diskId, byte[] changes, @Nullable String restoreName) {
  public static final String FILE_NAME = "cluster-view";
  static final int FORMAT_VERSION = 4;

  public static CacheContent decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.readFormatVersion(FILE_NAME, Math.clamp(bytes[0], 1, FORMAT_VERSION));
    return new CacheContent(
        bytes[0],
        reader.readVarintAsInt(),
        reader.readLong(),
        reader.readBytes(),
        reader.hasRemaining() ? reader.readOptionalString() : null);
  }

  public boolean isFromEarlierRelease() {
    return formatVersion < FORMAT_VERSION;
  }

  /**
   * A name that has been declared outlasts its setting, so that copies stay apart from their
   * originals.
   */
  public @Nullable String selectRestoreName(
      @Nullable String configuredName, HistoryRecord history) {
    return configuredName == null && restoreName != null && history.hasRestore(restoreName)
        ? restoreName
        : configuredName;
  }

  byte[] encode() {
    return new ByteWriter()
        .writeByte(formatVersion)
        .writeVarint(node)
        .writeLong(diskId)
        .writeBytes(changes)
        .writeOptionalString(restoreName)
        .toByteArray();
  }
}
