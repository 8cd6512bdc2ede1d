package io.epochsync.cluster.control.state;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;

/**
 * The content of the file of a {@link StateCache}.
 *
 * @param isInitialFormat whether release 0.1.0 wrote the file. That release refuses to start on the
 *     current format version, so the file is rewritten before the write-ahead log is opened.
 * @param changes the output of {@link ClusterState#encodeChanges} for version 0
 */
public record CacheContent(boolean isInitialFormat, int node, long diskId, byte[] changes) {
  public static final String FILE_NAME = "cluster-view";
  private static final int INITIAL_FORMAT_VERSION = 1;
  private static final int FORMAT_VERSION = 2;

  public static CacheContent decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    boolean isInitialFormat = bytes[0] == INITIAL_FORMAT_VERSION;
    reader.readFormatVersion(FILE_NAME, getFormatVersion(isInitialFormat));
    return new CacheContent(
        isInitialFormat, reader.readVarintAsInt(), reader.readLong(), reader.readBytes());
  }

  byte[] encode() {
    return new ByteWriter()
        .writeByte(getFormatVersion(isInitialFormat))
        .writeVarint(node)
        .writeLong(diskId)
        .writeBytes(changes)
        .toByteArray();
  }

  private static int getFormatVersion(boolean isInitialFormat) {
    return isInitialFormat ? INITIAL_FORMAT_VERSION : FORMAT_VERSION;
  }
}
