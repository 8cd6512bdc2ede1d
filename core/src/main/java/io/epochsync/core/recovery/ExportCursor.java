package io.epochsync.core.recovery;

import io.epochsync.core.cursor.Timeline;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.partition.Partition;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.MalformedDataException;
import io.epochsync.protocol.Tag;
import java.util.Base64;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A position in the export of one partition, which is a <em>stream</em>: first the phases of a
 * snapshot, and then the changes from {@code offset} on.
 *
 * @param auditCount the audit events that the snapshot has. Later ones are among the changes.
 * @param fingerprint that of the partition's log up to {@code timeline}; null before feature level
 *     4
 */
public record ExportCursor(
    int stream,
    Timeline.Position timeline,
    long offset,
    long auditCount,
    Phase phase,
    Key after,
    @Nullable Long fingerprint) {
  private static final int FORMAT_VERSION = 1;
  private static final RecordCodec<ExportCursor> CODEC = RecordCodec.of(ExportCursor.class);

  /** The parts of a stream. Their ordinals are part of the storage format. */
  public enum Phase {
    @Tag(0)
    PATIENTS,
    @Tag(1)
    PATIENT_ACCESS,
    @Tag(2)
    USER_ACCESS,
    @Tag(3)
    PURGES,
    @Tag(4)
    AUDIT,
    @Tag(5)
    DEVICE_STORES,
    @Tag(6)
    BACKUP_REPORTS,
    @Tag(7)
    CHANGES,
    @Tag(8)
    TEAM_SETTINGS;

    Phase getNext() {
      return switch (this) {
        case BACKUP_REPORTS -> TEAM_SETTINGS;
        case TEAM_SETTINGS -> CHANGES;
        default -> values()[ordinal() + 1];
      };
    }
  }

  /** The last item that a phase has returned. Each phase uses only some of the members. */
  public record Key(String team, String id, long timeMillis, long number) {
    static final Key FIRST = new Key("", "", 0, 0);
  }

  /**
   * Returns the start of a snapshot of {@code state}. If its export is stopped, the cursor precedes
   * the horizon, so it stays expired after a later start.
   */
  public static ExportCursor startSnapshot(int stream, Partition state) {
    return new ExportCursor(
        stream,
        state.getTimelinePosition(),
        state.getExportLog().getHead() - (state.getExportLog().isEnabled() ? 0 : 1),
        state.getAuditLog().getEntryCount(),
        Phase.PATIENTS,
        Key.FIRST,
        state.findFingerprint());
  }

  /** Throws {@link ApiException} unless {@code text} is a result of {@link #encode}. */
  public static ExportCursor decode(String text) {
    try {
      ByteReader reader = new ByteReader(Base64.getUrlDecoder().decode(text));
      reader.readFormatVersion("export cursor", FORMAT_VERSION);
      int checksum = reader.readInt();
      byte[] content = reader.readRaw(reader.getRemaining());
      if (checksum == computeChecksum(content)) {
        return CODEC.decode(content);
      }
    } catch (IllegalArgumentException | MalformedDataException e) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "cursor is not an export cursor: " + e.getMessage());
    }
    throw new ApiException(ErrorCode.INVALID_REQUEST, "cursor has an invalid checksum");
  }

  public String encode() {
    byte[] content = CODEC.encode(this);
    ByteWriter writer = new ByteWriter().writeByte(FORMAT_VERSION);
    writer.writeInt(computeChecksum(content)).writeRaw(content);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
  }

  public boolean isInSnapshot() {
    return phase != Phase.CHANGES;
  }

  /** Throws {@link ApiException} unless {@code state} can continue this cursor without a gap. */
  public void checkAgainst(Partition state) {
    if (!state.hasInHistory(timeline) || offset > state.getExportLog().getHead()) {
      throw createHistoryError();
    }
    if (offset < state.getExportLog().getHorizon()) {
      throw new ApiException(
          ErrorCode.EXPORT_CURSOR_EXPIRED,
          "the cursor of stream "
              + stream
              + " is behind the retention horizon, or the export was stopped");
    }
  }

  /**
   * Throws {@link ApiException} if resumed memory has reused the position. Otherwise returns this
   * cursor with the current position of {@code state}. It can miss.
   */
  ExportCursor advanceTimeline(Partition state) {
    if (!state.hasInHistory(timeline, fingerprint)) {
      throw createHistoryError();
    }
    return new ExportCursor(
        stream,
        state.getTimelinePosition(),
        offset,
        auditCount,
        phase,
        after,
        state.findFingerprint());
  }

  /** Returns the cursor after {@code last}, or at the next phase if that is null. */
  ExportCursor advanceSnapshot(@Nullable Key last) {
    Phase next = last == null ? phase.getNext() : phase;
    return new ExportCursor(
        stream,
        timeline,
        offset,
        auditCount,
        next,
        Objects.requireNonNullElse(last, Key.FIRST),
        fingerprint);
  }

  /** Returns the cursor at which the changes follow this snapshot. */
  public ExportCursor skipSnapshot() {
    return new ExportCursor(stream, timeline, offset, 0, Phase.CHANGES, Key.FIRST, fingerprint);
  }

  ExportCursor advanceChanges(long nextOffset) {
    return new ExportCursor(stream, timeline, nextOffset, 0, phase, after, fingerprint);
  }

  private ApiException createHistoryError() {
    return new ApiException(
        ErrorCode.HISTORY_CHANGED,
        "the cursor of stream "
            + stream
            + " is from another cluster, or from a history that a restore has lost");
  }

  private static int computeChecksum(byte[] content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    return (int) checksum.getValue();
  }
}
