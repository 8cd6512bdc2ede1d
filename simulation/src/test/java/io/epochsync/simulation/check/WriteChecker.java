package io.epochsync.simulation.check;

import io.epochsync.cluster.api.SyncService;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.core.model.Author;
import io.epochsync.core.partition.WriteStatus;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Holds the history of each key and patient, and checks responses against it (I1, I3, I6). */
public final class WriteChecker {
  private final Set<String> purgedKeys = new HashSet<>();
  private final Scheduler scheduler;
  private final Violations violations;
  private final AccessHistory access;
  private final RuleModel rules = new RuleModel();
  private final Map<String, WriteTrace> writesByKey = new HashMap<>();
  private final Map<String, PatientHistory> patients = new TreeMap<>();
  private final Set<Author> clientLibraries = new HashSet<>();
  private int heldCount;
  private long entryMillis;
  private long maxEntryMillis;

  WriteChecker(Violations violations, AccessHistory access) {
    this.violations = violations;
    this.access = access;
    scheduler = violations.scheduler();
  }

  public static List<String> listRecords(List<Operation> operations) {
    return operations.stream().map(Operation::record).toList();
  }

  /** Requires that the writes of {@code author} keep their order, and never expire unsent. */
  public void recordClientLibrary(Author author) {
    clientLibraries.add(author);
  }

  public void recordImport(String patient, Operations records) {
    if (patients.putIfAbsent(patient, new PatientHistory(records)) != null) {
      getHistory(patient).laterImport = records.decode();
    }
  }

  public RuleModel getRules() {
    return rules;
  }

  /** Keys must be unique across patients. */
  public void recordPush(Author author, Mutation mutation) {
    WriteTrace write = writesByKey.get(mutation.key());
    if (write == null) {
      write = new WriteTrace(author, mutation, scheduler.getTimeMicros());
      writesByKey.put(mutation.key(), write);
      getHistory(mutation.patient()).writes.add(write);
    } else if (mutation.operations().getByteCount() > write.mutation.operations().getByteCount()) {
      write.mutation = mutation;
    } else if (mutation.baseVersion() != write.mutation.baseVersion()) {
      write.rebasedAttempts.add(mutation);
    }
  }

  /**
   * Checks the {@code result} that a node has answered for {@code key}, to a request that started
   * at {@code requestTime}. A null result is the status {@code unknown}.
   */
  public void checkResponse(String key, MutationResult result, long requestTime) {
    WriteTrace write = writesByKey.get(key);
    if (write == null) {
      violations.require(
          result == null
              || result.status() == MutationResult.Status.RETRY
              || result.reason() == Reason.PURGED,
          "I3: a key that was never pushed has an outcome",
          key,
          result);
    } else if (result == null) {
      violations.require(
          write.wasForgotten()
              || write.mayBeForgotten(maxEntryMillis)
              || mayBeFullyPurged(key)
              || write.outcomes.stream().allMatch(outcome -> outcome.responseTime >= requestTime),
          "I3: an answered key has the status unknown",
          write);
    } else if (result.reason() == Reason.PURGED) {
      write.isRejected = true;
      violations.require(
          mayBeFullyPurged(key),
          "I6: a write is rejected although some of its records are not purged",
          write,
          result);
    } else if (result.status() != MutationResult.Status.RETRY) {
      checkStoredOutcome(write, result, requestTime);
    }
  }

  /** Checks the answer to a push, or a status call, that started at {@code requestTime}. */
  public void checkStatus(SyncService.WriteQuery query, WriteStatus status, long requestTime) {
    MutationResult result = status.result();
    checkResponse(query.key(), result, requestTime);
    if (result != null && result.reason() == Reason.PURGED && status.purgedRecords().isEmpty()) {
      violations.require(
          access.getLifetime(query.patient()).isRevokeStarted(),
          "I6: a live patient is reported as purged",
          query);
    } else if (result == null
        ? writesByKey.containsKey(query.key())
        : result.status() != MutationResult.Status.RETRY) {
      violations.require(
          access.matchesPurgedRecords(
              query.patient(), query.streamRecords().toList(), status.purgedRecords(), requestTime),
          "I6: a response does not name the purged records",
          query,
          status);
    }
  }

  /** Records that {@code version} of {@code patient} was acknowledged now. */
  public void recordAcknowledgement(String patient, long version) {
    var versions = getHistory(patient).acknowledgedVersionsByTime;
    versions.put(scheduler.getTimeMicros(), Math.max(version, versions.lastEntry().getValue()));
  }

  /** Returns the mutation {@code key} if the cluster has applied or held it, and otherwise null. */
  public Mutation findCommitted(String key) {
    WriteTrace write = writesByKey.get(key);
    return write == null || write.outcomes.isEmpty() ? null : write.mutation;
  }

  /** Records that a purge of the discarded write {@code key} has started. */
  public void recordKeyPurge(String key) {
    purgedKeys.add(key);
  }

  boolean isKeyPurged(String key) {
    return purgedKeys.contains(key);
  }

  /** Returns whether the purges that have started leave nothing of the write {@code key}. */
  public boolean mayBeFullyPurged(String key) {
    WriteTrace write = getTrace(key);
    return access.mayBeFullyPurged(write.mutation.patient(), write.listStoredOperations());
  }

  /** Returns why the committed write {@code key} is held or discarded, or null if it is applied. */
  public Reason getReason(String key) {
    return getTrace(key).getReason();
  }

  /**
   * Returns the writes that are held now, by patient and then in order of arrival, except those of
   * which a started purge leaves nothing.
   */
  public List<Mutation> listHeldWrites() {
    return patients.values().stream()
        .flatMap(
            patient ->
                patient.writes.stream()
                    .filter(WriteTrace::isHeld)
                    .sorted(Comparator.comparingInt(write -> write.arrivalIndex)))
        .filter(write -> !mayBeFullyPurged(write.mutation.key()))
        .map(write -> write.mutation)
        .toList();
  }

  /** Returns the held writes that are connected to the held write {@code key} by dependencies. */
  public List<String> listGroup(String key) {
    Set<String> group = new LinkedHashSet<>(List.of(key));
    List<WriteTrace> held =
        getHistory(getTrace(key).mutation.patient()).writes.stream()
            .filter(WriteTrace::isHeld)
            .toList();
    for (int previousSize = 0; previousSize < group.size(); ) {
      previousSize = group.size();
      for (WriteTrace write : held) {
        List<String> linked = new ArrayList<>(List.of(write.mutation.key()));
        write.unappliedDependencies.stream().filter(this::isHeld).forEach(linked::add);
        if (!Collections.disjoint(group, linked)) {
          group.addAll(linked);
        }
      }
    }
    return List.copyOf(group);
  }

  /**
   * Returns whether the held write {@code key} itself has a cause to be copied, if no purge adds
   * one.
   */
  public boolean needsCopy(String key) {
    WriteTrace write = getTrace(key);
    return write.getReason() == Reason.KEY_EXPIRED
        || write.unappliedDependencies.stream()
            .anyMatch(other -> !isHeld(other) && findDependencyVersion(write, other) < 0);
  }

  /** As {@link #findVersion}, but -1 if {@code key} was forgotten when {@code write} was held. */
  long findDependencyVersion(WriteTrace write, String key) {
    return write.forgottenDependencies.contains(key) ? -1 : findVersion(key);
  }

  /** Returns the version of {@code key} if it is applied now, and otherwise -1. */
  public long findVersion(String key) {
    WriteTrace write = getTrace(key);
    return write != null && write.isApplied() ? write.version : -1;
  }

  boolean isHeld(String key) {
    return getTrace(key) != null && getTrace(key).isHeld();
  }

  /** Returns every operation that was sent for {@code patient}, whatever its outcome. */
  public List<Operation> listOperations(String patient) {
    List<Operation> operations = new ArrayList<>(getHistory(patient).getOperations(0).decode());
    operations.addAll(getHistory(patient).laterImport);
    getHistory(patient)
        .writes
        .forEach(write -> operations.addAll(write.mutation.operations().decode()));
    return operations;
  }

  /** Returns the version of the last write to {@code patient} that has been applied. */
  public long getLastWriteVersion(String patient) {
    return getHistory(patient).getLastWriteVersion();
  }

  /** Returns the version of {@code patient} when all of its purges are complete. */
  public long getFinalVersion(String patient) {
    return getHistory(patient).getAppliedWriteCount() + access.getPurgedRecords(patient).size();
  }

  /** Returns the records of {@code patient} at {@code version}, purged ones included. */
  public Map<String, Map<String, String>> computeRecords(String patient, long version) {
    return getHistory(patient).computeRecords(version);
  }

  /** Returns the patients whose import or admission has started, in ID order. */
  public List<String> listPatients() {
    return List.copyOf(patients.keySet());
  }

  public long getVersionAcknowledgedBefore(String patient, long time) {
    return getHistory(patient).acknowledgedVersionsByTime.lowerEntry(time).getValue();
  }

  WriteTrace getTrace(String key) {
    return writesByKey.get(key);
  }

  PatientHistory getHistory(String patient) {
    return patients.get(patient);
  }

  boolean isClientLibrary(Author author) {
    return clientLibraries.contains(author);
  }

  /** Takes the wall time of the command whose results are recorded next. */
  void setCommandTime(long timeMillis) {
    entryMillis = timeMillis;
    maxEntryMillis = Math.max(maxEntryMillis, timeMillis);
  }

  long getEntryMillis() {
    return entryMillis;
  }

  long getMaxEntryMillis() {
    return maxEntryMillis;
  }

  void recordHold(
      WriteTrace write,
      List<Operation> operations,
      Reason reason,
      Set<String> unappliedDependencies,
      Set<String> forgottenDependencies) {
    write.forgottenDependencies = forgottenDependencies;
    write.unappliedDependencies = unappliedDependencies;
    write.outcomes.add(new WriteTrace.Outcome(reason, entryMillis));
    write.committedOperations = operations;
    write.heldAtVersion = getLastWriteVersion(write.mutation.patient());
    write.arrivalIndex = heldCount++;
  }

  void recordDiscard(WriteTrace write) {
    write.outcomes.add(new WriteTrace.Outcome(Reason.DISCARDED, entryMillis));
  }

  void recordApplication(WriteTrace write, List<Operation> operations, long version) {
    violations.require(write.version == 0, "I4: a key is applied twice", write, version);
    boolean isRelease = !write.outcomes.isEmpty();
    if (!isRelease) {
      write.committedOperations = operations;
    }
    write.outcomes.add(new WriteTrace.Outcome(null, entryMillis));
    write.version = version;
    recordVersion(
        write.mutation.patient(),
        version,
        isRelease ? new Author(write.author.user(), "") : write.author,
        operations);
  }

  void recordVersion(String patient, long version, Author author, List<Operation> operations) {
    violations.require(
        version > getLastWriteVersion(patient),
        "I1: a version does not increase",
        patient,
        version);
    getHistory(patient).addVersion(version, author, operations);
    violations.require(
        version <= getFinalVersion(patient), "I1: versions have a gap", patient, version);
  }

  private void checkStoredOutcome(WriteTrace write, MutationResult result, long requestTime) {
    if (result.reason() == null) {
      violations.require(
          write.version == result.version(),
          "I3: the acknowledged version is not the committed one",
          write,
          result);
      recordAcknowledgement(write.mutation.patient(), write.version);
    }
    WriteTrace.Outcome answered = null;
    for (WriteTrace.Outcome outcome : write.outcomes.reversed()) {
      answered = outcome.reason == result.reason() ? outcome : answered;
      if (outcome.responseTime < requestTime) {
        break;
      }
    }
    if (violations.require(
        answered != null, "I6: a response has an uncommitted or outdated outcome", write, result)) {
      answered.responseTime = Math.min(answered.responseTime, scheduler.getTimeMicros());
    }
  }
}
