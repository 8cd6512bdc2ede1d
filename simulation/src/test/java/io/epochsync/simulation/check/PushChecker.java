package io.epochsync.simulation.check;

import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Conflict;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** Checks the result of one pushed mutation when its log entry first applies (I4, I5, I6). */
final class PushChecker {
  private final Checkers checkers;
  private final AccessHistory access;
  private final WriteChecker writes;
  private final WriteTrace write;
  private final Mutation mutation;
  private final PatientHistory patient;
  private final MutationResult result;
  private final List<Operation> operations;
  private final AuthorView view;
  private final Set<String> forgottenDependencies;
  private final Set<String> unappliedDependencies;
  private final Set<Conflict> conflicts;

  /**
   * {@code logged} only says which copy of the mutation the server has received, and which of the
   * dependencies' keys it has forgotten.
   */
  PushChecker(Checkers checkers, LoggedWrite logged, MutationResult result) {
    this.checkers = checkers;
    this.result = result;
    access = checkers.access();
    writes = checkers.writes();
    write = writes.getTrace(logged.mutation().key());
    write.selectAttempt(logged);
    mutation = write.mutation;
    patient = writes.getHistory(mutation.patient());
    List<String> records = WriteChecker.listRecords(logged.mutation().operations().decode());
    operations =
        mutation.operations().decode().stream()
            .filter(operation -> records.contains(operation.record()) || !isPurgeStarted(operation))
            .toList();
    view =
        new AuthorView(
            write.getSeenVersion(),
            write.resolveDependencies(writes::findVersion),
            revision -> write.hasSeenWritesOf(revision.author()));
    forgottenDependencies = findForgottenDependencies(logged);
    unappliedDependencies = findUnappliedDependencies();
    conflicts = findConflicts(view);
  }

  void checkResult() {
    if (result.reason() == Reason.HELD_WRITE_QUOTA) {
      return;
    }
    if (result.reason() == Reason.PURGED) {
      require(
          writes.mayBeFullyPurged(mutation.key()),
          "I6: a write is rejected although some of its records are not purged");

    } else if (result.reason() == Reason.WRITE_PURGED) {
      require(
          write.getReason() == Reason.DISCARDED && writes.isKeyPurged(mutation.key()),
          "I6: a write is reported as purged although its key is not");
    } else if (write.outcomes.isEmpty()) {
      checkFirstResult();
    } else if (result.reason() == Reason.KEY_EXPIRED && !write.isHeld()) {
      require(write.mayBeForgotten(writes.getMaxEntryMillis()), "I4: a key is forgotten too early");
      checkers.statistics().countEvent("repeats of forgotten keys");
      recordHold();
    } else {
      require(
          result.reason() == write.getReason()
              && (result.reason() != null
                  || (result.duplicate() && result.version() == write.version)),
          "I4: a stored key is not recognized");
      countEventIf(
          result.duplicate() && !result.purgedRecords().isEmpty(),
          "duplicates with purged records");
    }
  }

  private void checkFirstResult() {
    require(
        access.matchesPurgedRecords(
            mutation.patient(),
            WriteChecker.listRecords(operations),
            result.purgedRecords(),
            checkers.violations().scheduler().getTimeMicros()),
        "I6: a result does not name the purged records");
    if (result.status() == MutationResult.Status.APPLIED) {
      checkApplication();
      writes.recordApplication(write, operations, result.version());
    } else {
      require(isHoldJustified(), "I6: a write is held without cause");
      countEventIf(isAdmission(), "held admissions");
      listViolations()
          .forEach(
              violation ->
                  countEventIf(
                      result.reason() == Reason.RULE_VIOLATION,
                      "violations of " + violation.check()));
      countEventIf(
          result.reason() == Reason.CONFLICT
              && conflicts.stream().allMatch(conflict -> conflict.field() == null),
          "writes held for a conflict of a whole record");
      recordHold();
    }
  }

  private void checkApplication() {
    require(!write.isRejected, "I6: a write is applied after its rejection");
    require(result.purgedRecords().isEmpty(), "I5: a write is applied without its purged records");
    require(
        write.author.device().isEmpty()
            || access.hasPossibleAccess(write.author, mutation.patient(), write.firstPushTime),
        "I6: a write is applied without authority");
    require(
        !writes.isClientLibrary(write.author)
            || patient.writes.reversed().stream()
                .takeWhile(other -> other != write)
                .noneMatch(later -> later.author.equals(write.author) && !later.outcomes.isEmpty()),
        "I5: a device's writes are applied out of order");
    require(
        unappliedDependencies.isEmpty(),
        "I13: a write is applied without one that it was built on");
    require(listRecordFaults().isEmpty(), "I6: a write is applied to a deleted or missing record");
    require(listViolations().isEmpty(), "a write is applied although it violates a rule");

    require(
        !mutation.holdOnConflict() || conflicts.isEmpty(),
        "I13: a write replaces a value that its author has not seen");
    require(
        conflicts.equals(Set.copyOf(result.conflicts())), "I13: a result has the wrong conflicts");
    countApplication();
  }

  private void countApplication() {
    countEventIf(isAdmission(), "applied admissions");
    countEventIf(!view.after().isEmpty(), "applied writes with stated dependencies");
    countEventIf(!conflicts.isEmpty(), "writes that overwrite a conflict");
    countEventIf(write.hasOldKey(writes.getEntryMillis()), "applied writes with old keys");
    countEventIf(
        mutation.holdOnConflict()
            && !findConflicts(new AuthorView(write.getSeenVersion(), List.of(), _ -> false))
                .isEmpty(),
        "writes over a device's own later write");
    for (Operation operation : operations) {
      RecordModel record = getRecord(operation);
      countEventIf(
          operation.kind() == Operation.Kind.CREATE && record.hasExisted() && !record.isLive(),
          "creates after a seen delete");
      countEventIf(
          mutation.holdOnConflict()
              && mutation.baseVersion() != Mutation.NO_BASE_VERSION
              && record.repeatsUnseenValue(operation, view),
          "writes of an equal unseen value");
    }
  }

  private boolean isHoldJustified() {
    return switch (result.reason()) {
      case ACCESS_REVOKED ->
          isAdmission()
              ? !access
                  .getPeriod(mutation.team(), write.author.user())
                  .isCertainSince(write.firstPushTime)
              : !access.hasCertainAccess(write.author, mutation.patient(), write.firstPushTime);
      case DEVICE_REVOKED -> access.getLifetime(write.author).isRevokeStarted();
      case DEPENDS_ON_HELD -> !unappliedDependencies.isEmpty();
      case CONFLICT -> mutation.holdOnConflict() && !conflicts.isEmpty();
      case RECORD_DELETED, RECORD_NOT_FOUND -> listRecordFaults().contains(result.reason());
      case RECORD_PURGED ->
          !result.purgedRecords().isEmpty() && result.purgedRecords().size() < operations.size();
      case RULE_VIOLATION -> !listViolations().isEmpty();
      case KEY_EXPIRED -> !writes.isClientLibrary(write.author) && mayFollowForgottenKey();
      default -> false;
    };
  }

  /** Without its key or an acknowledged version, nothing proves that a dependency was applied. */
  private Set<String> findForgottenDependencies(LoggedWrite logged) {
    Set<String> keys = new TreeSet<>();
    for (Dependency entry : Objects.requireNonNullElse(mutation.after(), List.<Dependency>of())) {
      if (logged.hasUnappliedSource(entry.key()) && writes.findVersion(entry.key()) > 0) {
        require(
            entry.version() == Dependency.UNACKNOWLEDGED
                && writes.getTrace(entry.key()).mayBeForgotten(writes.getMaxEntryMillis()),
            "I6: an applied dependency counts as missing although it is acknowledged or recent");
        keys.add(entry.key());
      }
    }
    return keys;
  }

  private void recordHold() {
    countEventIf(!forgottenDependencies.isEmpty(), "held writes with forgotten dependencies");
    writes.recordHold(
        write, operations, result.reason(), unappliedDependencies, forgottenDependencies);
  }

  /**
   * Returns whether a key of the same device and patient, and at least as new, may be forgotten.
   */
  private boolean mayFollowForgottenKey() {
    return patient.writes.stream()
        .anyMatch(
            other ->
                other.author.equals(write.author)
                    && other.keyMillis >= write.keyMillis
                    && (other.wasForgotten() || other.mayBeForgotten(writes.getMaxEntryMillis())));
  }

  private boolean isAdmission() {
    return mutation.createPatient()
        && patient.writes.stream().allMatch(other -> other.outcomes.isEmpty());
  }

  private List<Reason> listRecordFaults() {
    return operations.stream()
        .map(operation -> getRecord(operation).findFault(operation, view))
        .filter(Objects::nonNull)
        .toList();
  }

  private List<Conflict> listViolations() {
    return operations.stream()
        .flatMap(
            operation ->
                writes
                    .getRules()
                    .findViolations(write.author, operation, getRecord(operation))
                    .keySet()
                    .stream())
        .toList();
  }

  private RecordModel getRecord(Operation operation) {
    return patient.getRecord(operation.record(), Long.MAX_VALUE);
  }

  private Set<Conflict> findConflicts(AuthorView seen) {
    return mutation.baseVersion() == Mutation.NO_BASE_VERSION
        ? Set.of()
        : patient.findConflicts(operations, seen);
  }

  private Set<String> findUnappliedDependencies() {
    Set<String> keys = new TreeSet<>(forgottenDependencies);
    view.after().stream()
        .filter(entry -> entry.version() < 0)
        .forEach(entry -> keys.add(entry.key()));
    if (write.hasSeenWritesOf(write.author)
        && mutation.holdOnConflict()
        && mutation.baseVersion() != Mutation.NO_BASE_VERSION) {
      List<String> records = new ArrayList<>(WriteChecker.listRecords(operations));
      records.removeAll(result.purgedRecords());
      patient.writes.stream()
          .filter(other -> other.isHeld() && other.author.equals(write.author))
          .filter(
              other ->
                  !Collections.disjoint(
                      records, WriteChecker.listRecords(other.committedOperations)))
          .forEach(other -> keys.add(other.mutation.key()));
    }
    return keys;
  }

  private boolean isPurgeStarted(Operation operation) {
    return access.mayBeFullyPurged(mutation.patient(), List.of(operation));
  }

  private void countEventIf(boolean condition, String name) {
    if (condition) {
      checkers.statistics().countEvent(name);
    }
  }

  private void require(boolean condition, String rule) {
    checkers.violations().require(condition, rule, write, result, operations, conflicts);
  }
}
