package io.epochsync.client;

import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.PatientCopy;
import io.epochsync.client.wire.RequestEncoder;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operations;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Turns an edit into a mutation: chooses its key, its base version and its routing hint. */
final class MutationFactory {
  private final SyncContext context;
  private final PatientReader patientReader;
  private long lastKeyMillis;

  MutationFactory(SyncContext context, PatientReader patientReader) {
    this.context = context;
    this.patientReader = patientReader;
    lastKeyMillis = context.store.getMetadata().lastKeyMillis();
    // A store of release 0.1.0 has keys but no metadata.
    for (LocalWrite write : context.store.getWrites().listWrites()) {
      lastKeyMillis = Math.max(lastKeyMillis, getKeyMillis(write.mutation().key()));
    }
  }

  static long getKeyMillis(String key) {
    return UUID.fromString(key).getMostSignificantBits() >>> 16;
  }

  Mutation createMutation(Edit edit) {
    PatientCopy copy = findBaseCopy(edit.patient());
    List<LocalWrite> earlierWrites = context.store.getWrites().listWrites(edit.patient());
    String team = copy == null ? null : copy.getTeam();
    long baseVersion = copy == null ? 0 : copy.getVersion();
    boolean createsPatient = false;
    if (copy == null && !earlierWrites.isEmpty()) {
      LocalWrite last = earlierWrites.get(earlierWrites.size() - 1);
      team = last.mutation().team();
      baseVersion = Math.max(0, last.mutation().baseVersion());
      // If the admission alone is rejected, the later notes must still have a patient.
      createsPatient =
          last.mutation().createPatient()
              && (last.isQueued() || last.hasStatus(MutationResult.Status.REJECTED));
    }
    if (edit.baseVersion() != Mutation.NO_BASE_VERSION) {
      baseVersion = edit.baseVersion();
    } else if (isEditOfNewPatient(edit)) {
      baseVersion = 0;
    }
    Mutation mutation =
        new Mutation(
            createKey(),
            edit.patient(),
            Operations.encode(edit.operations()),
            limitBaseVersion(baseVersion, edit, earlierWrites),
            edit.newPatientTeam() != null ? edit.newPatientTeam() : team,
            !edit.overwritesOnConflict(),
            createsPatient || edit.newPatientTeam() != null);
    requireSizeWithinLimit(mutation);
    return mutation;
  }

  /** Returns whether the author of {@code edit} sees a new patient, without any server data. */
  private boolean isEditOfNewPatient(Edit edit) {
    return patientReader.findNewestCopy(edit.patient()) == null
        && (edit.newPatientTeam() != null || patientReader.isCreationVisible(edit.patient()));
  }

  /** Falls back to a hidden copy, because an edit can be saved after its team has expired. */
  private @Nullable PatientCopy findBaseCopy(String patient) {
    PatientCopy newest = patientReader.findNewestCopy(patient);
    return newest != null
        ? newest
        : context.store.getCopies(patient).stream()
            .max(Comparator.comparingLong(PatientCopy::getVersion))
            .orElse(null);
  }

  /**
   * A queued write covers, in the view, what others wrote to its fields after its base version. The
   * author of an edit to those fields has not seen these values, so the edit gets that version too.
   */
  private static long limitBaseVersion(long baseVersion, Edit edit, List<LocalWrite> writes) {
    WriteSet writeSet = new WriteSet(edit);
    long limitedVersion = baseVersion;
    for (LocalWrite write : writes) {
      long earlierVersion = Math.max(0, write.mutation().baseVersion());
      if (write.isQueued()
          && earlierVersion < limitedVersion
          && writeSet.overlaps(write.mutation().operations())) {
        limitedVersion = earlierVersion;
      }
    }
    return limitedVersion;
  }

  private static void requireSizeWithinLimit(Mutation mutation) {
    ByteWriter json = new ByteWriter();
    RequestEncoder.writeMutation(mutation, json);
    if (json.size() > Limits.MAX_MUTATION_BYTES) {
      throw new IllegalArgumentException(
          "the edit of patient "
              + mutation.patient()
              + " has "
              + json.size()
              + " bytes, expected at most "
              + Limits.MAX_MUTATION_BYTES);
    }
  }

  /**
   * Returns a UUIDv7 whose timestamp is above all earlier ones, whatever the clock says. The server
   * can therefore tell it from the keys that it has forgotten.
   */
  private String createKey() {
    lastKeyMillis = Math.max(lastKeyMillis + 1, context.runtime.scheduler().getWallClockMillis());
    Random random = context.runtime.random();
    long mostSignificantBits = lastKeyMillis << 16 | 0x7000 | random.nextInt(0x1000);
    return new UUID(mostSignificantBits, random.nextLong() >>> 2 | Long.MIN_VALUE).toString();
  }
}
