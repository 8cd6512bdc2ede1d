package io.epochsync.client;

import io.epochsync.client.wire.Problem;
import io.epochsync.protocol.ErrorCode;
import org.jspecify.annotations.Nullable;

/** The server's answer to the withdrawal of a held write. */
enum WithdrawalOutcome {
  WITHDRAWN,

  /** The device has lost the patient, so the write stays held. */
  ACCESS_LOST,

  /** A reviewer has released or copied the write, or it was purged. */
  DECIDED,

  /** The server has no such write of this user. */
  NOT_FOUND;

  /** Returns null if {@code problem} says nothing about the write, like each one of a proxy. */
  static @Nullable WithdrawalOutcome findOutcome(Problem problem) {
    if (problem.hasCode(ErrorCode.FORBIDDEN)) {
      return ACCESS_LOST;
    }
    if (problem.hasCode(ErrorCode.CONFLICT) || problem.hasCode(ErrorCode.PATIENT_PURGED)) {
      return DECIDED;
    }
    return problem.hasCode(ErrorCode.NOT_FOUND) ? NOT_FOUND : null;
  }
}
