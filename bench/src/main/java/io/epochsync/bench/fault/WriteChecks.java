package io.epochsync.bench.fault;

import io.epochsync.bench.fault.AccessModel.Interval;
import io.epochsync.bench.fault.HistoryEntry.Completion;
import io.epochsync.bench.fault.HistoryEntry.KeyedWrite;
import io.epochsync.bench.fault.HistoryEntry.Outcome;
import io.epochsync.bench.fault.HistoryEntry.PatientRead;
import io.epochsync.bench.fault.HistoryEntry.PushAttempt;
import io.epochsync.bench.fault.WriteModel.PatientLog;
import io.epochsync.bench.fault.WriteModel.Reply;
import io.epochsync.bench.fault.WriteModel.WriteTrace;
import io.epochsync.protocol.MutationResult;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** Checks the promises about the results of pushes. */
record WriteChecks(AccessModel access, WriteModel writes, Findings findings) {
  void checkHistory(History history) {
    for (WriteTrace trace : writes.getTraces()) {
      checkDurability(trace);
      checkAtMostOnce(trace);
      checkAuthority(trace);
      checkOnlySeenValues(trace);
    }
    history.streamEntries(PatientRead.class).forEach(this::checkReadDurability);
    history.streamEntries(PushAttempt.class).forEach(this::checkPushOrder);
    history.streamEntries(Completion.class).forEach(this::checkHeldWritesKept);
  }

  private void checkDurability(WriteTrace trace) {
    PatientLog log = writes.getLog(trace.write.patient());
    for (long version : trace.versions) {
      WriteTrace owner = log.writesByVersion.get(version);
      if (owner != trace) {
        findings.addViolation(Promise.DURABLE_WRITES, trace + " took the version of " + owner);
      } else if (version <= log.getAcknowledgedVersion(trace.firstStart)) {
        findings.addViolation(
            Promise.DURABLE_WRITES,
            trace + " precedes a version that was acknowledged before it was sent");
      }
    }
  }

  private void checkReadDurability(PatientRead read) {
    long expected = writes.getLog(read.patient()).getAcknowledgedVersion(read.start());
    boolean isPurged =
        read.version() == PatientRead.NOT_FOUND
            && access.mayBePurged(read.patient(), "", read.end());
    if (read.version() < expected && !isPurged) {
      findings.addViolation(
          Promise.DURABLE_WRITES,
          "read of %s at %d has version %d, expected at least %d"
              .formatted(read.patient(), read.start(), read.version(), expected));
    }
  }

  private void checkAtMostOnce(WriteTrace trace) {
    if (trace.versions.size() > 1) {
      findings.addViolation(Promise.AT_MOST_ONCE, trace.toString());
    }
    for (Reply reply : trace.replies) {
      Outcome outcome = reply.outcome();
      if (reply.start() > trace.firstAcknowledgement
          && !outcome.duplicate()
          && !outcome.equals(Outcome.UNKNOWN)
          && outcome.reason() != MutationResult.Reason.PURGED) {
        findings.addViolation(Promise.AT_MOST_ONCE, "a repeat of " + trace + " got " + reply);
      }
    }
  }

  private void checkPushOrder(PushAttempt push) {
    Map<String, Long> versions = new HashMap<>();
    for (int index = 0; index < push.writes().size(); index++) {
      KeyedWrite write = push.writes().get(index);
      Outcome outcome = push.outcomes().get(index);
      if (outcome.reason() == null && !outcome.duplicate()) {
        Long previous = versions.put(write.patient(), outcome.version());
        if (previous != null && previous > outcome.version()) {
          findings.addViolation(
              Promise.PUSH_ORDER,
              "key %s has version %d after version %d in its push"
                  .formatted(write.key(), outcome.version(), previous));
        }
      }
    }
  }

  private void checkAuthority(WriteTrace trace) {
    if (!trace.versions.isEmpty() && !mayBeApplied(trace)) {
      findings.addViolation(
          Promise.WRITE_AUTHORITY, trace + " was applied without authority: " + trace.replies);
    }
    for (Reply reply : trace.replies) {
      if (!isJustified(trace, reply)) {
        findings.addViolation(Promise.WRITE_AUTHORITY, trace + " has no cause for " + reply);
      }
    }
  }

  /** All writes to a patient set {@link KeyedWrite#KEY_FIELD}, so any two of them conflict. */
  private void checkOnlySeenValues(WriteTrace trace) {
    if (trace.base == null || trace.versions.isEmpty()) {
      return;
    }
    Long replaced =
        writes.getLog(trace.write.patient()).writesByVersion.lowerKey(trace.versions.first());
    if (replaced != null && replaced > trace.base.version()) {
      findings.addViolation(
          Promise.ONLY_SEEN_VALUES,
          "%s with base version %d replaced version %d"
              .formatted(trace, trace.base.version(), replaced));
    }
  }

  private boolean mayConflict(WriteTrace trace, long time) {
    PatientLog log = writes.getLog(trace.write.patient());
    return trace.base != null
        && Stream.concat(
                log.writesByVersion.tailMap(trace.base.version(), false).values().stream(),
                log.indeterminateWrites.stream())
            .anyMatch(other -> other.firstStart <= time);
  }

  private void checkHeldWritesKept(Completion completion) {
    for (WriteTrace trace : writes.getTraces()) {
      if (trace.wasHeld()
          && trace.decision == null
          && !access.mayBePurged(trace.write.patient(), "", HistoryEntry.NEVER)
          && !completion.heldKeys().contains(trace.write.key())) {
        findings.addViolation(Promise.HELD_WRITES_KEPT, trace + " is not in the final listing");
      }
    }
  }

  private boolean mayBeApplied(WriteTrace trace) {
    if (access.isPurged(trace.write.patient(), "", trace.firstStart)
        || (trace.firstAcknowledgement == HistoryEntry.NEVER && !trace.mayBeAppliedSilently())) {
      return false;
    }
    if (trace.wasHeld()) {
      return trace.mayBeReleased();
    }
    Interval interval = new Interval(trace.firstStart, trace.firstAcknowledgement);
    return !isPurged(trace.write, trace.firstStart)
        && !access.isRevoked(trace.device, trace.firstStart)
        && access.mayHaveAccess(trace.device.user(), trace.write.patient(), interval);
  }

  private boolean isJustified(WriteTrace trace, Reply reply) {
    MutationResult.Reason reason = reply.outcome().reason();
    if (reason == null) {
      // A release applies the operations that record purges have left in the held write.
      boolean isDecision = trace.decision != null && trace.decision.start() == reply.start();
      return (isDecision || reply.outcome().duplicate())
          ? !access.isPurged(trace.write.patient(), "", reply.start())
          : !isPurged(trace.write, reply.start());
    }
    return switch (reason) {
      case UNAVAILABLE -> true;
      // The load of one device stays far below the quotas.
      case CREATED_PATIENT_QUOTA, HELD_WRITE_QUOTA -> false;
      // Every write has an operation on the chart, which only the patient's purge removes.
      case PURGED -> access.mayBePurged(trace.write.patient(), "", reply.end());
      case RECORD_PURGED -> mayBePurged(trace.write, reply.end());
      case DEVICE_REVOKED -> access.mayBeRevoked(trace.device, reply.end());
      case ACCESS_REVOKED, FORBIDDEN ->
          access.mayLackAccess(
              trace.device.user(),
              trace.write.patient(),
              new Interval(trace.firstStart, reply.end()));
      case DISCARDED -> trace.decision != null && !trace.decision.isRelease();
      case RECORD_DELETED, RECORD_NOT_FOUND ->
          trace.write.edits().stream()
              .anyMatch(edit -> !edit.isDelete() && !edit.record().equals(KeyedWrite.CHART));
      case WRITE_PURGED -> trace.mayBePurgedByKey(reply.end());
      case DEPENDS_ON_HELD ->
          writes.listDependencies(trace).stream()
              .anyMatch(dependency -> mayBeUnapplied(dependency, trace.firstStart));
      case CONFLICT -> mayConflict(trace, reply.end());
      case KEY_EXPIRED, KEY_REUSED, INVALID, TOO_LARGE, WITHDRAWAL_REFUSED, RULE_VIOLATION -> false;
      // No fault of a minority of disks loses an acknowledged write.
      case BASE_LOST, DEPENDENCY_LOST, UNCONFIRMED_REPLAY -> false;
    };
  }

  /** A write is sent before its dependents, so it is applied first unless an attempt failed. */
  private static boolean mayBeUnapplied(WriteTrace dependency, long time) {
    return dependency.firstAcknowledgement > time
        && dependency.replies.stream().anyMatch(reply -> reply.outcome().reason() != null);
  }

  private boolean mayBePurged(KeyedWrite write, long time) {
    return write.edits().stream()
        .anyMatch(edit -> access.mayBePurged(write.patient(), edit.record(), time));
  }

  private boolean isPurged(KeyedWrite write, long time) {
    return write.edits().stream()
        .anyMatch(edit -> access.isPurged(write.patient(), edit.record(), time));
  }
}
