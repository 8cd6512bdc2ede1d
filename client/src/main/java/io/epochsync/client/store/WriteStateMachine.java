package io.epochsync.client.store;

import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.MutationResult.Status;

/**
 * The only code that changes the {@link WriteState} of a write, erases its text, or permits its
 * deletion. Its callers decide when an event has occurred. An event that a state does not expect,
 * such as a late answer, changes nothing. {@code clients/fixtures/transitions/writes.json} has the
 * whole table, which the TypeScript client shares. Stateless.
 */
public final class WriteStateMachine {
  /** Why a write is deleted. */
  public enum DeletionCause {
    /** The application no longer needs the outcome. */
    DISMISSAL,

    /** No replay needs the write. */
    EXPIRY
  }

  private WriteStateMachine() {}

  public static LocalWrite applyEvent(LocalWrite write, WriteEvent event) {
    if (event instanceof WriteEvent.RecordPurge purge) {
      LocalWrite remainder = write.excludeRecords(purge.isPurged());
      return remainder.mutation().operations().isEmpty() && !remainder.equals(write)
          ? purgeWrite(remainder)
          : remainder;
    }
    if (event instanceof WriteEvent.WritePurge) {
      return purgeWrite(write);
    }
    return switch (write.getState()) {
      case REPLACING -> applyToReplacing(write, event);
      case QUEUED ->
          event instanceof WriteEvent.PushResponse response
                  && response.result().status() != Status.RETRY
              ? write
                  .withResult(response.result())
                  .withReplay(write.replay().markAnswered(response.ownsVersion()))
              : write;
      case APPLIED, RETAINED -> applyToApplied(write, event);
      case HELD, DISCARDED -> applyToReviewed(write, event);
      case REJECTED -> write;
    };
  }

  public static boolean permitsDeletion(LocalWrite write, DeletionCause cause) {
    return switch (write.getState()) {
      case REPLACING, QUEUED -> false;
      case APPLIED, RETAINED -> cause == DeletionCause.EXPIRY;
      case HELD, DISCARDED, REJECTED -> cause == DeletionCause.DISMISSAL;
    };
  }

  private static LocalWrite applyToReplacing(LocalWrite write, WriteEvent event) {
    if (event instanceof WriteEvent.WithdrawalResponse response) {
      return write.withResult(
          response.isRefused() ? MutationResult.refused(Reason.WITHDRAWAL_REFUSED) : null);
    }
    return write;
  }

  private static LocalWrite applyToApplied(LocalWrite write, WriteEvent event) {
    if (event instanceof WriteEvent.Retention retention) {
      return write
          .markCreationObsolete()
          .withReplay(write.replay().markRetained(retention.startMillis()));
    }
    if (event instanceof WriteEvent.Reopening) {
      return write.withReplay(write.replay().markAnswered(write.replay().ownsVersion()));
    }
    return applyToStored(write, event);
  }

  /** A restore can undo a discard, so a discarded write can get any outcome too. */
  private static LocalWrite applyToReviewed(LocalWrite write, WriteEvent event) {
    if (event instanceof WriteEvent.StatusResponse response) {
      MutationResult result = response.result();
      if (result.status() == Status.RETRY || write.hasOutcome(result)) {
        return write;
      }
      // Release 0.2.0 could apply a part of a write, which must not be replayed.
      return result.status() == Status.APPLIED && write.mutation().after() == null
          ? write.withResult(result).withoutOperations()
          : write.withResult(result);
    }
    return applyToStored(write, event);
  }

  /** Handles the events of each write that has reached the server. */
  private static LocalWrite applyToStored(LocalWrite write, WriteEvent event) {
    if (event instanceof WriteEvent.Replay
        && write.isStoredOnServer()
        && !write.mutation().operations().isEmpty()) {
      return write
          .withResult(null)
          .withReplay(write.replay().markReplayed(write.isHeldOrDiscarded()));
    }
    return event instanceof WriteEvent.PatientLoss ? write.withoutOperations() : write;
  }

  private static LocalWrite purgeWrite(LocalWrite write) {
    return write.hasStatus(Status.APPLIED) || write.hasReason(Reason.PURGED)
        ? write.withoutOperations()
        : write.withoutOperations().withResult(MutationResult.refused(Reason.PURGED));
  }
}
