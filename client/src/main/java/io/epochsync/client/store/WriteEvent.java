package io.epochsync.client.store;

import io.epochsync.protocol.MutationResult;
import java.util.function.Predicate;

/** An input of the {@link WriteStateMachine}. */
public sealed interface WriteEvent {
  /**
   * The server has answered the withdrawal of the write that this one replaces.
   *
   * @param isRefused whether that write is no longer held, and was not discarded either
   */
  record WithdrawalResponse(boolean isRefused) implements WriteEvent {}

  /** A push has returned {@code result}. See {@link ReplayState#ownsVersion}. */
  record PushResponse(MutationResult result, boolean ownsVersion) implements WriteEvent {}

  /** A status call has returned {@code result}. */
  record StatusResponse(MutationResult result) implements WriteEvent {}

  /** No view needs the write any more. Its retention starts at {@code startMillis}. */
  record Retention(long startMillis) implements WriteEvent {}

  /** The patient's copies have become older than the write. */
  record Reopening() implements WriteEvent {}

  /** A restore may have lost the write. */
  record Replay() implements WriteEvent {}

  /** The records that {@code isPurged} accepts are purged. */
  record RecordPurge(Predicate<String> isPurged) implements WriteEvent {}

  /** The write or its patient is purged. */
  record WritePurge() implements WriteEvent {}

  /** The device may no longer see the patient. */
  record PatientLoss() implements WriteEvent {}
}
