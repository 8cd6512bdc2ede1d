package io.epochsync.backup.archive;

import io.epochsync.core.export.ExportRecord;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.recovery.ClusterManifest;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One file of a backup.
 *
 * @param state includes this segment
 * @param manifest null if it has not changed
 */
public record Segment(
    BackupState state, @Nullable ClusterManifest manifest, List<ExportRecord> records) {
  /** The level of the records' format. A release that lacks it refuses the segment. */
  private static final int FEATURE_LEVEL = FeatureLevel.ROLLING_UPGRADES;

  /** {@code records} is a sequence of encoded {@link ExportRecord}s. */
  static ByteWriter encode(
      BackupState state, @Nullable ClusterManifest manifest, ByteWriter records) {
    return new ByteWriter(records.size() + 4096)
        .writeByte(FEATURE_LEVEL)
        .writeBytes(BackupState.CODEC.encode(state))
        .writeBytes(manifest == null ? new byte[0] : ClusterManifest.CODEC.encode(manifest))
        .writeRaw(records);
  }

  static Segment decode(byte[] content) {
    ByteReader reader = new ByteReader(content);
    FeatureLevel.readLevel(reader, "the segment");
    BackupState state = BackupState.CODEC.decode(reader.readBytes());
    byte[] manifest = reader.readBytes();
    return new Segment(
        state,
        manifest.length == 0 ? null : ClusterManifest.CODEC.decode(manifest),
        decodeRecords(reader));
  }

  /** Decodes the rest of {@code reader}. */
  public static List<ExportRecord> decodeRecords(ByteReader reader) {
    List<ExportRecord> records = new ArrayList<>();
    while (reader.hasRemaining()) {
      records.add(ExportRecord.CODEC.read(reader));
    }
    return records;
  }
}
