package io.epochsync.simulation.check;

import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.core.model.Author;
import io.epochsync.core.testing.PatientModel;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Status;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Checks keys (I4) and authority (I6), and holds the model of each patient. The cluster chooses the
 * version of a write; the content of every version comes only from what clients have sent.
 */
public final class WriteChecker {
  private static final class Write {
    final Author author;
    final Mutation mutation;
    final Operations effect;
    final long firstPushTime;
    final int sequence;
    long version;
    boolean isHeld;
    boolean isDiscarded;
    boolean isRejected;

    Write(Author author, Mutation mutation, long firstPushTime, int sequence) {
      this.author = author;
      this.mutation = mutation;
      effect = PatientModel.convertUpdatesToCreates(mutation.operations());
      this.firstPushTime = firstPushTime;
      this.sequence = sequence;
    }

    @Override
    public String toString() {
      return "write "
          + mutation.key()
          + " to "
          + mutation.patient()
          + " by "
          + author
          + " with version "
          + version;
    }
  }

  private static final class Patient {
    final Operations importedRecords;
    final NavigableMap<Long, Write> writesByVersion = new TreeMap<>();
    final NavigableMap<Long, Long> acknowledgedVersionsByTime =
        new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
    final Map<Author, Integer> lastSequences = new HashMap<>();

    Patient(Operations importedRecords) {
      this.importedRecords = importedRecords;
    }
  }

  private final Scheduler scheduler;
  private final Violations violations;
  private final AccessHistory access;
  private final Map<String, Write> writesByKey = new LinkedHashMap<>();
  private final Map<String, Patient> patients = new TreeMap<>();

  WriteChecker(Violations violations, AccessHistory access) {
    this.violations = violations;
    this.access = access;
    scheduler = violations.scheduler();
  }

  public void recordImport(String patient, Operations records) {
    patients.put(patient, new Patient(records));
  }

  /** Keys must be unique across patients. */
  public void recordPush(Author author, Mutation mutation) {
    writesByKey.putIfAbsent(
        mutation.key(), new Write(author, mutation, scheduler.getTimeMicros(), writesByKey.size()));
  }

  /** Checks the {@code result} that a node has answered for {@code key}. */
  public void checkResponse(String key, MutationResult result) {
    Write write = writesByKey.get(key);
    String patient = write.mutation.patient();
    switch (result.status()) {
      case APPLIED -> {
        violations.require(
            write.version == result.version(),
            "I3: the acknowledged version is not the committed one",
            write,
            result);
        var versions = patients.get(patient).acknowledgedVersionsByTime;
        versions.put(
            scheduler.getTimeMicros(), Math.max(write.version, versions.lastEntry().getValue()));
      }
      case HELD ->
          violations.require(
              write.isHeld, "I6: a write is reported as held without a commit", write);
      case REJECTED -> {
        write.isRejected = true;
        violations.require(
            result.reason() == MutationResult.Reason.PURGED
                ? access.isPurgeStarted(patient, write.mutation.operations().decode())
                : write.isDiscarded,
            "I6: a write is rejected without a purge or a discard",
            write,
            result);
      }
      case RETRY -> {}
    }
  }

  /** Returns whether the cluster has applied or held the write {@code key}. */
  public boolean isCommitted(String key) {
    Write write = writesByKey.get(key);
    return write != null && (write.version > 0 || write.isHeld);
  }

  /** Returns the writes that are held now, unless the purge of their patient has started. */
  public List<Mutation> listHeldWrites() {
    return writesByKey.values().stream()
        .filter(write -> write.isHeld && write.version == 0 && !write.isDiscarded)
        .map(write -> write.mutation)
        .filter(mutation -> !access.getLifetime(mutation.patient()).isRevokeStarted())
        .toList();
  }

  /** Returns every operation that was sent for {@code patient}, whatever its outcome. */
  public List<Operation> listOperations(String patient) {
    List<Operation> operations = new ArrayList<>(patients.get(patient).importedRecords.decode());
    writesByKey.values().stream()
        .filter(write -> write.mutation.patient().equals(patient))
        .forEach(write -> operations.addAll(write.mutation.operations().decode()));
    return operations;
  }

  /** Returns the version of {@code patient} when all of its purges are complete. */
  public long getFinalVersion(String patient) {
    return (long) patients.get(patient).writesByVersion.size()
        + access.getPurgedRecords(patient).size();
  }

  /** Returns the records of {@code patient} at {@code version}, purged ones included. */
  public Map<String, Map<String, String>> computeRecords(String patient, long version) {
    PatientModel model = new PatientModel(0);
    model.applyOperations(patients.get(patient).importedRecords);
    for (long writeVersion :
        patients.get(patient).writesByVersion.headMap(version, true).keySet()) {
      model.applyOperations(getOperations(patient, writeVersion));
    }
    return model.getRecords();
  }

  /** Returns the operations of {@code version} with updates as creates; none for a record purge. */
  Operations getOperations(String patient, long version) {
    Write write = patients.get(patient).writesByVersion.get(version);
    return write == null ? Operations.EMPTY : write.effect;
  }

  /** Returns the patients whose import has started, in ID order. */
  public List<String> listPatients() {
    return List.copyOf(patients.keySet());
  }

  public long getVersionAcknowledgedBefore(String patient, long time) {
    return patients.get(patient).acknowledgedVersionsByTime.lowerEntry(time).getValue();
  }

  /** Checks the result of a mutation, or of a release or discard, when its entry first applies. */
  void checkCommit(String key, MutationResult result, boolean isResolution) {
    Write write = writesByKey.get(key);
    if (write.version > 0) {
      violations.require(
          result.reason() == MutationResult.Reason.PURGED
              || (result.duplicate() && result.version() == write.version),
          "I4: an applied key is not recognized",
          write,
          result);
    } else if (result.status() == Status.APPLIED) {
      violations.require(
          write.isHeld == isResolution && !write.isDiscarded,
          "I4: a held key is not recognized",
          write,
          result);
      // A repeat of a held write with a purged record is rejected, but its rest can be released.
      violations.require(
          isResolution || !write.isRejected, "I6: a write is applied after its rejection", write);
      assignVersion(write, result.version());
      if (!isResolution && !write.author.device().isEmpty()) {
        checkTabletWrite(write);
      }
    } else if (result.status() == Status.HELD && !write.isHeld) {
      write.isHeld = true;
      violations.require(
          isHoldJustified(write, result.reason()),
          "I6: a write is held without cause",
          write,
          result);
    } else if (isResolution && result.reason() == MutationResult.Reason.DISCARDED) {
      write.isDiscarded = true;
    }
  }

  private void assignVersion(Write write, long version) {
    var writesByVersion = patients.get(write.mutation.patient()).writesByVersion;
    write.version = version;
    violations.require(
        writesByVersion.ceilingKey(version) == null, "I1: a version does not increase", write);
    writesByVersion.put(version, write);
    violations.require(
        version <= getFinalVersion(write.mutation.patient()), "I1: versions have a gap", write);
  }

  private void checkTabletWrite(Write write) {
    String patient = write.mutation.patient();
    violations.require(
        access.hasPossibleAccess(write.author, patient, write.firstPushTime),
        "I6: a write is applied without authority",
        write);
    violations.require(
        patients.get(patient).lastSequences.merge(write.author, write.sequence, Math::max)
            == write.sequence,
        "I5: a device's writes are applied out of order",
        write);
  }

  private boolean isHoldJustified(Write write, MutationResult.Reason reason) {
    return switch (reason) {
      case ACCESS_REVOKED ->
          !access.hasCertainAccess(write.author, write.mutation.patient(), write.firstPushTime);
      case DEVICE_REVOKED -> access.getLifetime(write.author).isRevokeStarted();
      case CONFLICT -> write.mutation.holdOnConflict();
      case RECORD_DELETED, RECORD_NOT_FOUND -> {
        Set<String> liveRecords = computeRecords(write.mutation.patient(), Long.MAX_VALUE).keySet();
        yield !write.mutation.operations().decode().stream()
            .map(Operation::record)
            .allMatch(liveRecords::contains);
      }
      default -> false;
    };
  }
}
