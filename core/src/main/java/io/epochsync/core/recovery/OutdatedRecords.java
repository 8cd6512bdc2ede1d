package io.epochsync.core.recovery;

import io.epochsync.core.audit.AuditEvent;
import io.epochsync.core.export.ExportEvent;
import io.epochsync.core.export.ExportRecord;
import java.util.List;

/** Removes from export records what the backups of release 0.3.0 cannot decode. */
final class OutdatedRecords {
  private OutdatedRecords() {}

  static List<ExportRecord> convertRecords(List<ExportRecord> records) {
    return records.stream()
        .filter(
            record ->
                !(record.event() instanceof ExportEvent.Audit(AuditEvent event)
                    && event.action() == AuditEvent.Action.REVIEW_SCOPE_REVOKED))
        .map(OutdatedRecords::removeHeldOffset)
        .toList();
  }

  private static ExportRecord removeHeldOffset(ExportRecord record) {
    return record.event() instanceof ExportEvent.Entry entry
        ? new ExportRecord(
            record.timeMillis(),
            new ExportEvent.Entry(
                entry.patient(),
                entry.sequence(),
                entry.entry().withoutHeldOffset(),
                entry.purgedRecords()))
        : record;
  }
}
