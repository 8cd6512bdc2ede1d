package io.epochsync.core.recovery;

import io.epochsync.core.directory.Purge;
import io.epochsync.core.export.ExportEvent;
import io.epochsync.core.export.ExportRecord;
import io.epochsync.core.export.PurgeFilter;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.RecordCodec;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One response of the export.
 *
 * @param cursor null in the response for a single patient
 * @param isSnapshot whether {@code records} belong to the snapshot
 * @param heartbeatMillis null if more records follow. Otherwise the stream has now returned every
 *     event that was acknowledged before this time.
 * @param replicas the base URLs of the stream's nodes, leader first
 */
public record ExportPage(
    List<ExportRecord> records,
    @Nullable String cursor,
    boolean isSnapshot,
    @Nullable Long heartbeatMillis,
    List<String> replicas) {
  /** The media type of a page in {@link #CODEC}. Only the release of the server can read it. */
  public static final String MEDIA_TYPE = "application/vnd.epochsync.export.v2";

  public static final RecordCodec<ExportPage> CODEC = RecordCodec.of(ExportPage.class);

  ExportPage(
      List<ExportRecord> records,
      @Nullable String cursor,
      boolean isSnapshot,
      @Nullable Long heartbeatMillis) {
    this(records, cursor, isSnapshot, heartbeatMillis, List.of());
  }

  public ExportPage withReplicas(List<String> urls) {
    return new ExportPage(records, cursor, isSnapshot, heartbeatMillis, urls);
  }

  /** Returns this page without the data of {@code purges}, which its partition can lack. */
  public ExportPage applyPurges(List<Purge> purges, Hashes hashes) {
    return new ExportPage(
        PurgeFilter.redactRecords(records, purges, hashes),
        cursor,
        isSnapshot,
        heartbeatMillis,
        replicas);
  }

  /** Returns the patients whose values the page can have. */
  public Set<String> collectPatients() {
    return records.stream()
        .map(ExportRecord::event)
        .filter(ExportEvent::hasValues)
        .map(ExportEvent::getSubject)
        .collect(Collectors.toSet());
  }
}
