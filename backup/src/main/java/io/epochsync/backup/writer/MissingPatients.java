package io.epochsync.backup.writer;

import io.epochsync.core.export.ExportEvent;
import io.epochsync.core.export.ExportRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the patients that the directories list and a snapshot lacks, because they moved while it
 * was read. It forgets each patient that it has seen in both. Not thread-safe.
 */
final class MissingPatients {
  private final Set<String> listedPatients = new HashSet<>();
  private final Set<String> archivedPatients = new HashSet<>();

  void addRecord(ExportRecord record) {
    switch (record.event()) {
      case ExportEvent.State state when !listedPatients.remove(state.patient()) ->
          archivedPatients.add(state.patient());
      case ExportEvent.PatientAccess access
          when record.isFromSnapshot()
              && !access.entry().isPurged()
              && !archivedPatients.remove(access.patient()) ->
          listedPatients.add(access.patient());
      default -> {}
    }
  }

  List<String> listPatients() {
    return List.copyOf(listedPatients);
  }
}
