package io.epochsync.client;

import io.epochsync.client.store.LocalWrite;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operations;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Turns an edit into a mutation: chooses its key, its base, its dependencies and its routing hint.
 */
final class MutationFactory {
  private final SyncContext context;
  private final PatientReader patientReader;
  private final DependencyTracker tracker;

  MutationFactory(SyncContext context, PatientReader patientReader, DependencyTracker tracker) {
    this.context = context;
    this.patientReader = patientReader;
    this.tracker = tracker;
  }

  static long getKeyMillis(String key) {
    return UUID.fromString(key).getMostSignificantBits() >>> 16;
  }

  /** Creates the mutation for {@code edit}, whose patient has {@code overlay}. */
  Mutation createMutation(Edit edit, Overlay overlay) {
    LocalWrite lastWrite = context.store.getWrites().getLastWrite(edit.patient());
    String team = overlay.copy == null ? null : overlay.copy.getTeam();
    boolean createsPatient = false;
    if (overlay.copy == null && lastWrite != null) {
      team = lastWrite.mutation().team();
      createsPatient = inheritsCreation(overlay, lastWrite);
    }
    ViewVersion base =
        edit.baseVersion() != null
            ? edit.baseVersion()
            : createCurrentBase(edit, overlay, lastWrite);
    if (team == null && base.history != null) {
      // If a restore loses the patient, the server holds the write only for a known team.
      team = base.history.team();
    }
    if (base.admissionTeam != null) {
      // A form that was opened before the patient's first page has no history to detect a restore.
      createsPatient = true;
      team = team == null ? base.admissionTeam : team;
    }
    List<Dependency> after = tracker.computeAfter(base, edit.operations());
    if (!tracker.knowsSavesSince(base)) {
      // The edit may build on a forgotten write. A key that is never pushed makes the server hold
      // it.
      after.add(
          new Dependency(
              createKey(),
              Dependency.UNACKNOWLEDGED,
              Collections.emptyList(),
              Collections.emptyList()));
    }
    Mutation mutation =
        new Mutation(
            createKey(),
            edit.patient(),
            Operations.encode(edit.operations()),
            base.getNumber(),
            edit.newPatientTeam() != null ? edit.newPatientTeam() : team,
            !edit.overwritesOnConflict(),
            createsPatient || edit.newPatientTeam() != null,
            base.history,
            Collections.unmodifiableList(after));
    requireSizeWithinLimit(context.config.conflictRules().addPolicies(mutation));
    return mutation;
  }

  /** Returns the base of a form that is opened now, even if the patient is hidden or lost. */
  private ViewVersion createCurrentBase(
      Edit edit, Overlay overlay, @Nullable LocalWrite lastWrite) {
    long number = 0;
    Mutation.History history = null;
    if (!isEditOfNewPatient(edit)) {
      if (overlay.copy != null) {
        number = overlay.copy.getVersion();
        history = patientReader.getHistory(overlay.copy);
      } else if (lastWrite != null) {
        number = lastWrite.mutation().baseVersion();
        history = lastWrite.mutation().history();
      }
    }
    return new ViewVersion(
        edit.patient(), number, history, null, context.lastKeyMillis, overlay.getWritesByRecord());
  }

  /** Returns whether the author of {@code edit} sees a new patient, without any server data. */
  private boolean isEditOfNewPatient(Edit edit) {
    return patientReader.findNewestCopy(edit.patient()) == null
        && (edit.newPatientTeam() != null || !patientReader.listTeams(edit.patient()).isEmpty());
  }

  /**
   * Returns whether the write after {@code lastWrite} has its {@code createPatient}. If the
   * admission alone is rejected, or a restore loses it before a page has delivered the patient, the
   * later notes must still have a patient.
   */
  static boolean inheritsCreation(Overlay overlay, LocalWrite lastWrite) {
    return overlay.copy == null
        && lastWrite.mutation().createPatient()
        && (lastWrite.isQueued()
            || lastWrite.hasStatus(MutationResult.Status.REJECTED)
            || lastWrite.getAdmissionTeam() != null);
  }

  private static void requireSizeWithinLimit(Mutation mutation) {
    int byteCount = mutation.estimateBytes();
    if (byteCount > Limits.MAX_MUTATION_BYTES) {
      throw new IllegalArgumentException(
          "the edit of patient "
              + mutation.patient()
              + " has "
              + byteCount
              + " bytes, expected at most "
              + Limits.MAX_MUTATION_BYTES);
    }
  }

  /**
   * Returns a UUIDv7 whose timestamp is above all earlier ones, whatever the clock says. The server
   * can therefore tell it from the keys that it has forgotten.
   */
  private String createKey() {
    context.lastKeyMillis =
        Math.max(context.lastKeyMillis + 1, context.runtime.scheduler().getWallClockMillis());
    Random random = context.runtime.random();
    long mostSignificantBits = context.lastKeyMillis << 16 | 0x7000 | random.nextInt(0x1000);
    return new UUID(mostSignificantBits, random.nextLong() >>> 2 | Long.MIN_VALUE).toString();
  }
}
