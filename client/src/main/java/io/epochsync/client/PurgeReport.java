package io.epochsync.client;

import io.epochsync.client.store.LocalStore;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.WriteEvent;
import io.epochsync.client.wire.WriteStatus;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Reason;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a push result or a status reports as purged of the write {@code key}. It covers the write's
 * operations and its attachments, which can outlive the operations and the write.
 *
 * @param records the purged records, unless {@code isWholeWrite}
 * @param isPurgedByKey whether only this write is purged. A copy of it can need its attachments, so
 *     they stay until the server refuses them.
 */
record PurgeReport(
    String patient, String key, boolean isWholeWrite, boolean isPurgedByKey, List<String> records) {
  static PurgeReport of(LocalWrite write, MutationResult result) {
    return of(write, result, result.purgedRecords());
  }

  static PurgeReport of(LocalWrite write, WriteStatus status) {
    return of(write, status.result(), status.purgedRecords());
  }

  /**
   * The reason {@code PURGED} without any record stands for the whole patient. For a request that
   * names no record, it stands for all records of the write, which {@code records} may lack.
   */
  static PurgeReport of(
      String patient,
      String key,
      boolean namesRecords,
      @Nullable MutationResult result,
      List<String> records) {
    Reason reason = result == null ? null : result.reason();
    boolean isWholeWrite =
        reason == Reason.WRITE_PURGED
            || (reason == Reason.PURGED && (records.isEmpty() || !namesRecords));
    return new PurgeReport(patient, key, isWholeWrite, reason == Reason.WRITE_PURGED, records);
  }

  private static PurgeReport of(
      LocalWrite write, @Nullable MutationResult result, List<String> records) {
    boolean namesRecords = !write.mutation().operations().isEmpty();
    return of(write.mutation().patient(), write.mutation().key(), namesRecords, result, records);
  }

  boolean coversRecord(String record) {
    return isWholeWrite || records.contains(record);
  }

  /** Returns the report for the attachment of {@code record} alone. */
  PurgeReport selectRecord(String record) {
    return new PurgeReport(patient, key, false, false, Collections.singletonList(record));
  }

  LocalWrite excludeOperations(LocalWrite write) {
    return write.applyEvent(
        isWholeWrite ? new WriteEvent.WritePurge() : new WriteEvent.RecordPurge(records::contains));
  }

  /** Runs inside a transaction. */
  void removeUploads(LocalStore store) {
    if (!isPurgedByKey && (isWholeWrite || !records.isEmpty())) {
      store
          .getFiles()
          .removeUploads(upload -> upload.key().equals(key) && coversRecord(upload.record()));
    }
  }

  /** Hides the operations and the attachments, after the storage has refused their deletion. */
  void hideData(UnsavedRemovals removals) {
    (isWholeWrite ? Collections.singletonList(UnsavedRemovals.ALL_RECORDS) : records)
        .forEach(record -> removals.addPurgedWrite(patient, key, record));
    if (isWholeWrite && !isPurgedByKey) {
      removals.addPurgedWrite(patient, key, UnsavedRemovals.ALL_UPLOADS);
    }
  }
}
