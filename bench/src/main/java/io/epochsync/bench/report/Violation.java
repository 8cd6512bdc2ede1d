package io.epochsync.bench.report;

import io.epochsync.protocol.WireName;

/** The ways in which a run fails. */
public enum Violation implements WireName {
  /** A change or a patient that the tablet may see did not arrive. */
  SKIPPED,
  /** A patient's versions arrived out of commit order. */
  REORDERED,
  /** A change arrived twice, or although it precedes the cursor. */
  DELIVERED_TWICE,
  /** A response contained data that was revoked or purged before its request. */
  LEAKED,
  /** A current tablet kept a patient or a team that it may no longer see. */
  NOT_REMOVED,
  /** A delivered change differs from the write that was acknowledged with its version. */
  WRONG_CHANGE,
  /** A delivered state differs from the model, for example by a reverted field. */
  WRONG_STATE,
  /** A resync or a removal names a false reason. */
  FALSE_REASON,
  /** Two acknowledged writes have the same version, so one of them was lost. */
  LOST_WRITE,
  /** One key took two versions, or a version belongs to no acknowledged write. */
  APPLIED_TWICE,
  /** A write was refused without cause, or applied without authority. */
  WRONG_RESULT,
  /** A response was malformed, or was an error that the request cannot have caused. */
  INVALID_RESPONSE,
  /** A request had no final answer within {@code timeout_seconds}. */
  TIMEOUT
}
