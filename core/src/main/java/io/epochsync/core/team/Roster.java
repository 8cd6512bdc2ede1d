package io.epochsync.core.team;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientStorage;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.PagedMap;
import io.epochsync.core.store.PagedValue;
import io.epochsync.core.store.RowValue;
import io.epochsync.core.store.Table;
import io.epochsync.protocol.Mutation;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A team's patient copies, by ID and in order of admission. Lookups can miss; see {@link PagedMap}.
 */
final class Roster {
  private static final RecordCodec<AdmissionRow> ADMISSION_CODEC =
      RecordCodec.of(AdmissionRow.class);

  final PagedMap<PatientCopy.Row, PatientCopy> copies;
  final PagedMap<AdmissionRow, AdmissionValue> admissions;
  private final PatientStorage storage;
  private final CopyTable loadedCopies;

  record AdmissionRow(long epoch, String patient) {}

  /** A {@link RowValue} would take four objects for each patient instead of one. */
  static final class AdmissionValue extends PagedValue<AdmissionRow> {
    private final long epoch;
    private String patient;
    private boolean sharesPatient;

    AdmissionValue(AdmissionRow row) {
      epoch = row.epoch;
      patient = row.patient;
    }

    @Override
    public String getKey() {
      return PagedMap.formatKey(epoch);
    }

    @Override
    protected AdmissionRow captureRow(Checkpoint checkpoint) {
      return new AdmissionRow(epoch, patient);
    }

    @Override
    protected long estimateBytes() {
      return 64L + patient.length();
    }
  }

  Roster(String team, PatientStorage storage) {
    this.storage = storage;
    loadedCopies = new CopyTable(storage.hashes);
    copies =
        new PagedMap<>(
            storage.store,
            Table.PATIENT_HEADER,
            team,
            PatientCopy.ROW_CODEC,
            this::loadCopy,
            this::unloadCopy);
    admissions =
        new PagedMap<>(
            storage.store, Table.ADMISSION, team, ADMISSION_CODEC, AdmissionValue::new, _ -> {});
  }

  @Nullable PatientCopy findCopy(String patient) {
    return completeLookup(patient, loadedCopies.find(patient));
  }

  @Nullable PatientCopy[] findCopies(List<Mutation> mutations) {
    @Nullable PatientCopy[] found = loadedCopies.findAll(mutations);
    for (int index = 0; index < found.length; index++) {
      found[index] = completeLookup(mutations.get(index).patient(), found[index]);
    }
    return found;
  }

  @Nullable PatientCopy[] findLoadedCopies(long[] patientHashes, long[] contentIds) {
    @Nullable PatientCopy[] found = loadedCopies.findAll(patientHashes, contentIds);
    for (PatientCopy copy : found) {
      if (copy != null) {
        copy.markUsed();
      }
    }
    return found;
  }

  Stream<PatientCopy> streamAdmittedAfter(long epoch) {
    return admissions.streamValuesAfter(PagedMap.formatKey(epoch)).map(this::getAdmittedCopy);
  }

  Stream<PatientCopy> streamLoadedAdmissions() {
    return admissions
        .streamLoadedSuffix()
        .map(value -> loadedCopies.find(value.patient))
        .filter(Objects::nonNull);
  }

  void discardViews() {
    loadedCopies.streamCopies().forEach(PatientCopy::discardView);
  }

  void addCopy(PatientCopy copy) {
    copies.add(copy);
    loadedCopies.add(copy);
    admissions.add(
        new AdmissionValue(new AdmissionRow(copy.getAdmission().epoch(), copy.getPatient())));
  }

  void removeCopy(PatientCopy copy) {
    copies.remove(copy.getPatient());
    loadedCopies.remove(copy.getPatient());
    admissions.remove(PagedMap.formatKey(copy.getAdmission().epoch()));
  }

  private PatientCopy getAdmittedCopy(AdmissionValue admission) {
    PatientCopy copy = Objects.requireNonNull(findCopy(admission.patient));
    // A loaded admission has its own string, which is two more objects for the collector.
    if (!admission.sharesPatient) {
      admission.patient = copy.getPatient();
      admission.sharesPatient = true;
    }
    return copy;
  }

  private @Nullable PatientCopy completeLookup(String patient, @Nullable PatientCopy loaded) {
    if (loaded == null) {
      return copies.find(patient);
    }
    loaded.markUsed();
    return loaded;
  }

  private PatientCopy loadCopy(PatientCopy.Row row) {
    PatientCopy copy = new PatientCopy(storage, row);
    loadedCopies.add(copy);
    return copy;
  }

  private void unloadCopy(PatientCopy copy) {
    copy.unload();
    loadedCopies.remove(copy.getPatient());
  }
}
