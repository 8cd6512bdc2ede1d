package io.epochsync.simulation.drill;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.PatientView;
import io.epochsync.client.SyncClient;
import io.epochsync.client.SyncListener;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.MemoryStorage;
import io.epochsync.core.model.Author;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.MutationResult;
import io.epochsync.simulation.workload.NoteWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A Java client, and what the drill knows about its writes. */
final class DrillTablet implements SyncListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(DrillTablet.class);

  final Author author;
  final SyncClient client;
  private final MemoryStorage storage = new MemoryStorage();
  private final LongSupplier wallClock;
  private final Map<String, Long> acknowledgementTimes = new HashMap<>();
  private final Set<String> visiblePatients = new HashSet<>();
  private final Set<String> removedPatients = new HashSet<>();

  DrillTablet(Author author, NoteWriter notes, LongSupplier wallClock) {
    this.author = author;
    this.wallClock = wallClock;
    client = notes.openClient(author, storage);
    client.addListener(this);
  }

  @Override
  public void onWriteResolved(LocalWrite write) {
    LOGGER.debug("{} resolves {}: {}", author, write.mutation().key(), write.result());
    if (write.hasStatus(MutationResult.Status.APPLIED)
        || write.hasStatus(MutationResult.Status.HELD)) {
      acknowledgementTimes.putIfAbsent(write.mutation().key(), wallClock.getAsLong());
    }
  }

  @Override
  public void onNotice(String team, Event notice) {
    LOGGER.debug("{} gets {} in {}", author, notice, team);
  }

  boolean wasAcknowledgedBefore(NoteWriter.Note note, long timeMillis) {
    return acknowledgementTimes.getOrDefault(note.key(), Long.MAX_VALUE) < timeMillis;
  }

  /** Only the loss of a patient in all of the tablet's teams may erase its writes. */
  void recordAccess(Operator operator) {
    for (String patient : operator.listPatients()) {
      if (operator.maySee(author, patient)) {
        visiblePatients.add(patient);
      } else if (visiblePatients.contains(patient)) {
        removedPatients.add(patient);
      }
    }
  }

  /** Returns whether this tablet has {@code note}, or has had no cause to erase it. */
  boolean mustHave(NoteWriter.Note note) {
    return !removedPatients.contains(note.patient())
        || storage.load().writes().stream()
            .map(LocalWrite::mutation)
            .anyMatch(write -> write.key().equals(note.key()) && !write.operations().isEmpty());
  }

  /** Fails if the tablet shows anything that was purged, or that its user may not see. */
  void checkAccess(Operator operator) {
    for (String patient : operator.listPatients()) {
      client.getPatient(patient).ifPresent(view -> checkView(view, operator));
    }
  }

  private void checkView(PatientView view, Operator operator) {
    assertThat(operator.maySee(author, view.patient()))
        .as("%s has the purged or revoked patient %s", author, view.patient())
        .isTrue();
    assertThat(view.records().keySet().stream().filter(operator::isPurged))
        .as("purged notes that %s has", author)
        .isEmpty();
  }
}
