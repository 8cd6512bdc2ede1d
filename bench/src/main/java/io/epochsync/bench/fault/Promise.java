package io.epochsync.bench.fault;

import io.epochsync.protocol.WireName;

/**
 * The promises that a history is checked against. docs/reference/guarantees.md states their limits.
 */
public enum Promise implements WireName {
  /** An acknowledged write keeps its version, and every later read and write follows it. */
  DURABLE_WRITES,
  /** A key takes at most one version, and a repeat gets that version. */
  AT_MOST_ONCE,
  /** One patient's mutations in a push are applied in list order. */
  PUSH_ORDER,
  /** A write is applied only with authority, and is refused only for a true reason. */
  WRITE_AUTHORITY,
  /** A held write stays stored until it is decided or purged. */
  HELD_WRITES_KEPT,
  /** A write is applied only after every write in its {@code after}. */
  DEPENDENCY_ORDER,
  /** A write with a base version replaces no value of a later version. */
  ONLY_SEEN_VALUES,
  /** A release applies all held dependents of its writes, with consecutive versions. */
  WHOLE_GROUPS,
  /** A discarded write stays readable, with its operations, until it is purged. */
  DISCARDED_WRITES_KEPT,
  /** A delivered change equals its write, apart from purged records. */
  EXACT_CHANGES,
  /** A state equals the result of all writes up to its version, so no field is reverted. */
  EXACT_STATES,
  /** Changes after a cursor arrive once, in version order, without gaps. */
  ORDERED_DELIVERY,
  /** A tablet that is current has every write that was acknowledged before its request. */
  COMPLETE_CATCH_UP,
  /** A tablet gets its removals before any data. */
  REMOVALS_FIRST,
  /** A pull without a token gets no record data, and names no gained patient. */
  ONLY_REMOVALS_WITHOUT_TOKEN,
  /** No response that was built after a revoke or purge was acknowledged contains its data. */
  NO_LEAKS,
  /** No page that was built earlier arrives with such data after the acknowledgement. */
  FENCE,
  /** Each resync, removal and refusal has a true reason, so none is wider than necessary. */
  TRUE_REASONS,
  /** After a sync, a client library shows every acknowledged write and no removed data. */
  CURRENT_CLIENTS,
  /** The joined export has every acknowledged write, hold and access change, without gaps. */
  COMPLETE_EXPORT,
  /** Every acknowledged purge is listed, and becomes {@code erased} once faults end. */
  COMPLETE_ERASURE,
  /** The audit trail has exactly one event for each purge, device revocation and decision. */
  COMPLETE_AUDIT,
  /** Every response is one that the API permits, and every call is answered once faults end. */
  RECOVERY
}
