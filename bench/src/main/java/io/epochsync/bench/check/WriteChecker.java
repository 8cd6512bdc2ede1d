package io.epochsync.bench.check;

import io.epochsync.bench.evidence.WriteOutcome;
import io.epochsync.bench.plan.Names;
import io.epochsync.bench.report.Metrics;
import io.epochsync.bench.report.Violation;
import io.epochsync.bench.workload.Workload;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Reason;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks the results of one patient's queued and live writes against each other and the plan. */
final class WriteChecker {
  private final CheckContext context;
  private final AccessHistory access;
  private final int patient;
  private final PatientModel model;
  private final List<WriteOutcome> outcomes;

  /** Null if the workload's writes overwrite, so that none may be held for a conflict. */
  private final @Nullable ConflictModel conflicts;

  /** For each deleted record, the first version that deletes it. */
  private final Map<Integer, Integer> deleteVersions = new HashMap<>();

  /** For each record that a write created, the version of that write. */
  private final Map<Integer, Integer> createVersions = new HashMap<>();

  WriteChecker(
      CheckContext context,
      AccessHistory access,
      int patient,
      PatientModel model,
      List<WriteOutcome> outcomes) {
    this.context = context;
    this.access = access;
    this.patient = patient;
    this.model = model;
    this.outcomes = outcomes;
    conflicts =
        context.plan().getWorkload().holdsConflicts()
            ? new ConflictModel(context.plan().getWriteFactory(), patient, model)
            : null;
  }

  void checkWrites() {
    AtomicInteger version = new AtomicInteger();
    model.visitWrites(
        (write, author) -> {
          version.incrementAndGet();
          switch (context.plan().getWriteFactory().getOperation(write)) {
            case CREATE -> createVersions.putIfAbsent(write.record(), version.get());
            case DELETE -> deleteVersions.putIfAbsent(write.record(), version.get());
            case UPDATE -> {}
          }
        });
    Map<Integer, Long> idsByVersion = new HashMap<>();
    for (List<WriteOutcome> copies :
        outcomes.stream()
            .collect(Collectors.groupingBy(outcome -> outcome.write().id()))
            .values()) {
      long firstSentMicros =
          copies.stream().mapToLong(WriteOutcome::sentMicros).min().orElseThrow();
      WriteOutcome applied =
          copies.stream()
              .filter(copy -> copy.reason() == null)
              .min(Comparator.comparingLong(WriteOutcome::answeredMicros))
              .orElse(null);
      Reason firstReason = copies.getFirst().reason();
      context
          .tally()
          .addCount(
              Metrics.WRITE_RESULTS
                  + (applied != null || firstReason == null
                      ? "applied"
                      : firstReason.getWireName()),
              1);
      for (WriteOutcome copy : copies) {
        Reason reason = copy.reason();
        if (reason != null && !isRefusalJustified(copy, reason, firstSentMicros)) {
          reportViolation(
              Violation.WRONG_RESULT,
              copy,
              "was refused with " + reason.getWireName() + " without cause");
        }
      }
      if (applied != null) {
        checkApplied(applied, firstSentMicros, version.get());
        copies.stream().filter(copy -> copy != applied).forEach(copy -> checkRepeat(applied, copy));
        if (idsByVersion.put(applied.version(), applied.write().id()) != null) {
          reportViolation(
              Violation.LOST_WRITE, applied, "has the version of another acknowledged write");
        }
      }
    }
  }

  private void checkApplied(WriteOutcome applied, long firstSentMicros, int lastKnownVersion) {
    int earlierVersion = model.getAcknowledgedVersion(firstSentMicros - context.toleranceMicros());
    if (applied.version() <= earlierVersion) {
      reportViolation(
          Violation.LOST_WRITE,
          applied,
          "was sent after version " + earlierVersion + " had been acknowledged");
    } else if (applied.version() > lastKnownVersion && !model.isUnknown(applied.version())) {
      reportViolation(
          Violation.APPLIED_TWICE,
          applied,
          "follows version " + (lastKnownVersion + 1) + ", which no write was acknowledged with");
    }
    if (applied.author() != Names.ADMINISTRATOR
        && !access.hasSharedTeam(
            patient,
            applied.author(),
            periods -> periods.isPossible(firstSentMicros, applied.answeredMicros()))) {
      reportViolation(
          Violation.WRONG_RESULT, applied, "was applied although its author had no access");
    }
    if (context.plan().getWriteFactory().getOperation(applied.write())
            == Workload.WriteOperation.UPDATE
        && deleteVersions.getOrDefault(applied.write().record(), Integer.MAX_VALUE)
            < applied.version()
        && wasCreatedBeforeDelete(applied.write().record())) {
      reportViolation(Violation.WRONG_RESULT, applied, "was applied to a deleted record");
    }
    if (conflicts != null
        && applied.version() <= lastKnownVersion
        && conflicts.replacesUnseenValue(applied)) {
      reportViolation(
          Violation.WRONG_RESULT, applied, "replaced a value that its author had not seen");
    }
  }

  private boolean wasCreatedBeforeDelete(int record) {
    return findCreateVersion(record) < deleteVersions.getOrDefault(record, 0);
  }

  private int findCreateVersion(int record) {
    return record >= 0 && record <= context.plan().getFleet().getVisitCount(patient)
        ? 0
        : createVersions.getOrDefault(record, Integer.MAX_VALUE);
  }

  private void checkRepeat(WriteOutcome applied, WriteOutcome repeat) {
    Reason reason = repeat.reason();
    if (reason == null) {
      if (repeat.version() != applied.version()
          || !(repeat.isDuplicate() || applied.isDuplicate())) {
        reportViolation(
            Violation.APPLIED_TWICE,
            repeat,
            "repeats the write with version " + applied.version() + " but is not its duplicate");
      }
    } else if (reason != Reason.PURGED
        && (reason != Reason.FORBIDDEN || repeat.sentMicros() > applied.answeredMicros())) {
      reportViolation(
          Violation.WRONG_RESULT,
          repeat,
          "got "
              + reason.getWireName()
              + ", but the same key was applied with version "
              + applied.version());
    }
  }

  private boolean isRefusalJustified(WriteOutcome outcome, Reason reason, long firstSentMicros) {
    int record = outcome.write().record();
    return switch (reason) {
      case ACCESS_REVOKED, FORBIDDEN ->
          outcome.author() != Names.ADMINISTRATOR
              && !access.hasSharedTeam(
                  patient,
                  outcome.author(),
                  periods -> periods.isCertain(firstSentMicros, outcome.answeredMicros()));
      case PURGED -> access.getPurgeTime(patient) <= outcome.answeredMicros();
      case RECORD_DELETED ->
          deleteVersions.containsKey(record) || model.isUnknown(Integer.MAX_VALUE);
      case RECORD_NOT_FOUND ->
          findCreateVersion(record)
              > model.getAcknowledgedVersion(firstSentMicros - context.toleranceMicros());
      case CONFLICT ->
          conflicts != null
              && (conflicts.mayConflict(outcome) || model.isUnknown(Integer.MAX_VALUE));
      case DEPENDS_ON_HELD ->
          (conflicts != null || outcome.write().isQueued()) && followsHeldWrite(outcome);
      default -> false;
    };
  }

  /** Returns whether the author has another held write to the record, with a cause of its own. */
  private boolean followsHeldWrite(WriteOutcome outcome) {
    return outcomes.stream()
        .filter(
            other ->
                other.author() == outcome.author()
                    && other.write().record() == outcome.write().record())
        .filter(other -> other.write().id() != outcome.write().id())
        .map(WriteOutcome::reason)
        .anyMatch(
            reason ->
                reason != null
                    && reason.getStatus() == MutationResult.Status.HELD
                    && reason != Reason.DEPENDS_ON_HELD);
  }

  private void reportViolation(Violation kind, WriteOutcome outcome, String detail) {
    context
        .tally()
        .recordViolation(
            kind,
            "the write of "
                + Names.formatUser(outcome.author())
                + " to "
                + Names.formatPatient(patient)
                + "/"
                + Names.formatRecord(outcome.write().record())
                + " (version "
                + outcome.version()
                + ") "
                + detail);
  }
}
