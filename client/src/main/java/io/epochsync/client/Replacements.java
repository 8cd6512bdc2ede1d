package io.epochsync.client;

import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.StorageException;
import io.epochsync.client.store.WriteEvent;
import io.epochsync.client.store.WriteState;
import io.epochsync.client.wire.Problem;
import io.epochsync.protocol.MutationResult.Reason;
import java.util.Collections;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Ends the state {@link WriteState#REPLACING}. The call that has stored such a write sends its
 * withdrawal first, and a {@link TeamUploader} repeats it.
 */
final class Replacements {
  private final SyncContext context;
  private final WriteQueue writeQueue;
  private final Set<Long> sequencesWithCall = new HashSet<>();

  Replacements(SyncContext context, WriteQueue writeQueue) {
    this.context = context;
    this.writeQueue = writeQueue;
  }

  void recordCallStart(LocalWrite replacement) {
    sequencesWithCall.add(replacement.sequence());
  }

  void recordCallEnd(LocalWrite replacement) {
    sequencesWithCall.remove(replacement.sequence());
  }

  boolean hasOpenCall(LocalWrite replacement) {
    return sequencesWithCall.contains(replacement.sequence());
  }

  /**
   * Stores the result of a call's withdrawal. Throws {@code failure} only if it rejects {@code
   * replacement}, because the caller would save the edit a second time.
   */
  void storeCallResult(LocalWrite replacement, @Nullable SyncException failure) {
    Problem problem = failure == null ? null : failure.getProblem();
    WithdrawalOutcome outcome =
        failure == null
            ? WithdrawalOutcome.WITHDRAWN
            : problem == null ? null : WithdrawalOutcome.findOutcome(problem);
    try {
      if (outcome != null) {
        storeOutcome(replacement.sequence(), outcome);
      } else if (problem != null) {
        context.notifyListeners(listener -> listener.onProblem(problem));
      }
    } catch (StorageException e) {
      context.reportStorageFailure(e);
    }
    LocalWrite write = context.store.getWrites().getWrite(replacement.sequence());
    if (failure != null && write != null && write.hasReason(Reason.WITHDRAWAL_REFUSED)) {
      throw failure;
    }
  }

  /** Returns false if the withdrawal must be repeated, after the replay of the replaced write. */
  boolean storeOutcome(long sequence, WithdrawalOutcome outcome) {
    writeQueue.history.startReplayIfDue();
    LocalWrite write = context.store.getWrites().getWrite(sequence);
    if (write == null || write.getState() != WriteState.REPLACING) {
      return true;
    }
    LocalWrite replaced = findReplacedWrite(write);
    if (outcome == WithdrawalOutcome.NOT_FOUND
        && replaced != null
        && replaced.replay().needsReview()) {
      return false;
    }
    boolean isRefused =
        outcome == WithdrawalOutcome.DECIDED || outcome == WithdrawalOutcome.NOT_FOUND;
    context.store.runUpdate(
        () -> {
          writeQueue.replaceWrite(
              write, write.applyEvent(new WriteEvent.WithdrawalResponse(isRefused)));
          if (outcome == WithdrawalOutcome.WITHDRAWN && replaced != null) {
            writeQueue.dismissWrite(replaced);
          }
        });
    context.notifyPatientsChanged(Collections.singleton(write.mutation().patient()));
    return true;
  }

  private @Nullable LocalWrite findReplacedWrite(LocalWrite replacement) {
    return context.store.getWrites().listWrites(replacement.mutation().patient()).stream()
        .filter(write -> Objects.equals(write.mutation().key(), replacement.replacedKey()))
        .findFirst()
        .orElse(null);
  }
}
