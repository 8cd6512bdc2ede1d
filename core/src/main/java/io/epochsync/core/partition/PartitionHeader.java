package io.epochsync.core.partition;

import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.store.RowBatch;
import io.epochsync.core.store.RowChunk;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.MalformedDataException;
import java.util.Arrays;

/**
 * The first row of a partition's store. It starts with the feature level of the store's format, so
 * that an older release refuses the store. Loading migrates a store to level 5. A later format
 * starts with the first entry of its level, so a node can be rolled back until then.
 *
 * @param featureLevel the highest level of the applied entries
 * @param digest see {@link OutcomeDigest}; a row of release 0.1.0 has none
 * @param lastCommandIndex the index of the last entry with commands; a row of release 0.2.0 has
 *     none
 */
public record PartitionHeader(
    int featureLevel, long appliedIndex, long lastContentId, long digest, long lastCommandIndex) {
  private static final byte[] KEY = Table.PARTITION.getPrefix();

  /**
   * Throws {@link MalformedDataException} if {@code chunk} starts a snapshot of an unknown level.
   */
  public static void checkSnapshotChunk(byte[] chunk) {
    RowChunk.visitRows(
        chunk,
        (key, value) -> {
          if (Arrays.equals(key, KEY)) {
            decode(value);
          }
        });
  }

  static PartitionHeader load(Store store) {
    byte[] row = store.get(KEY);
    return row == null ? new PartitionHeader(FeatureLevel.INITIAL, 0, 0, 0, 0) : decode(row);
  }

  void write(RowBatch batch) {
    batch.put(
        KEY,
        new ByteWriter()
            .writeByte(Math.max(FeatureLevel.ROLLING_UPGRADES, featureLevel))
            .writeVarint(appliedIndex)
            .writeVarint(lastContentId)
            .writeLong(digest)
            .writeByte(featureLevel)
            .writeVarint(lastCommandIndex)
            .toByteArray());
  }

  private static PartitionHeader decode(byte[] row) {
    ByteReader reader = new ByteReader(row);
    int formatLevel = FeatureLevel.readLevel(reader, "partition store");
    long appliedIndex = reader.readVarint();
    long lastContentId = reader.readVarint();
    long digest = reader.hasRemaining() ? reader.readLong() : 0;
    return new PartitionHeader(
        reader.hasRemaining() ? reader.readByte() : formatLevel,
        appliedIndex,
        lastContentId,
        digest,
        reader.hasRemaining() ? reader.readVarint() : appliedIndex);
  }
}
