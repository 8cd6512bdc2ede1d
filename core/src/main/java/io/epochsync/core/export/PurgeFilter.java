package io.epochsync.core.export;

import io.epochsync.core.directory.Purge;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.Lists;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.JournalEntry;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.protocol.Operations;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Removes purged data from the records of the export. Immutable. */
public final class PurgeFilter {
  private final Hashes hashes;
  private final Set<String> purgedPatients = new HashSet<>();
  private final Map<String, Set<String>> purgedRecords = new HashMap<>();

  /** The purge {@code number} of {@code records}, or of the whole patient if there are none. */
  record Row(long number, String patient, List<String> records) {}

  PurgeFilter(Collection<Row> purges, Hashes hashes) {
    this.hashes = hashes;
    for (Row purge : purges) {
      if (purge.records.isEmpty()) {
        purgedPatients.add(purge.patient);
      } else {
        purgedRecords.computeIfAbsent(purge.patient, _ -> new HashSet<>()).addAll(purge.records);
      }
    }
  }

  /**
   * Returns {@code records} without the data of {@code purges}. Unlike an {@link ExportLog}, they
   * can have states.
   */
  public static List<ExportRecord> redactRecords(
      List<ExportRecord> records, List<Purge> purges, Hashes hashes) {
    PurgeFilter filter =
        new PurgeFilter(
            purges.stream()
                .map(purge -> new Row(purge.sequence(), purge.patient(), purge.records()))
                .toList(),
            hashes);
    return records.stream()
        .filter(
            record ->
                !(record.event() instanceof ExportEvent.State state
                    && filter.purgedPatients.contains(state.patient())))
        .map(record -> Objects.requireNonNullElse(filter.findRedaction(record), record))
        .toList();
  }

  /** Returns {@code record} without purged data, or null if it has none. */
  @Nullable ExportRecord findRedaction(ExportRecord record) {
    String subject = record.event().getSubject();
    Set<String> records = purgedRecords.get(subject);
    ExportEvent redacted =
        switch (record.event()) {
          case ExportEvent.Entry entry when purgedPatients.contains(subject) ->
              new ExportEvent.Redacted(subject, entry.sequence());
          case ExportEvent.Creation _ when purgedPatients.contains(subject) ->
              new ExportEvent.Redacted(subject, 0);
          case ExportEvent.Entry entry when records != null -> redactEntry(entry, records);
          case ExportEvent.Creation creation when records != null ->
              redactCreation(creation, records);
          case ExportEvent.State state when records != null ->
              new ExportEvent.State(
                  subject, state.assignment(), state.content().excludeRecords(records, hashes));
          default -> null;
        };
    return redacted == null ? null : new ExportRecord(record.timeMillis(), redacted);
  }

  private static @Nullable ExportEvent redactEntry(ExportEvent.Entry event, Set<String> records) {
    JournalEntry entry = event.entry();
    String writeId = HeldWrite.createPurgeId(entry.key());
    boolean isPurgedWrite = records.contains(writeId) && !entry.operations().isEmpty();
    List<String> removed =
        isPurgedWrite ? List.of(writeId) : listPurged(entry.operations(), records);
    return removed.isEmpty()
        ? null
        : new ExportEvent.Entry(
            event.patient(),
            event.sequence(),
            entry.redact(
                isPurgedWrite ? Operations.EMPTY : entry.operations().excludeRecords(records)),
            Lists.union(event.purgedRecords(), removed));
  }

  private @Nullable ExportEvent redactCreation(ExportEvent.Creation event, Set<String> records) {
    Operations creations = event.readRecords(hashes);
    List<String> removed = listPurged(creations, records);
    return removed.isEmpty()
        ? null
        : new ExportEvent.Creation(
            event.patient(),
            event.assignment(),
            PatientImage.encodeNewPatient(creations.excludeRecords(records)),
            Lists.union(event.purgedRecords(), removed));
  }

  private static List<String> listPurged(Operations operations, Set<String> records) {
    return operations.listRecords().stream().filter(records::contains).distinct().toList();
  }
}
