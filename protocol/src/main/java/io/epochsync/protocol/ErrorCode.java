package io.epochsync.protocol;

/** The {@code code} of every problem response, with its HTTP status. */
public enum ErrorCode implements WireName {
  /** The request is malformed. Correct it. */
  INVALID_REQUEST(400),
  /** The token is missing, invalid or expired. Get a new one. */
  UNAUTHENTICATED(401),
  /** The token lacks the scope, or its user is not a member of the team. */
  FORBIDDEN(403),
  /** The path, team, patient, purge or held write does not exist. */
  NOT_FOUND(404),
  /** The patient was purged and cannot be assigned again. */
  PATIENT_PURGED(409),
  /** The target's state does not permit the call. */
  CONFLICT(409),
  /** The request arrived after its {@code Request-Expires} and had no effect. */
  REQUEST_EXPIRED(409),
  /** The {@code Idempotency-Key} belongs to another request. Use a new key. */
  KEY_REUSED(409),
  /** The request exceeds a limit. Split it. */
  TOO_LARGE(413),
  /** This node has no replica of the data. Use one of {@code replicas}. */
  WRONG_NODE(421),
  /** The outcome is unknown. Repeat the same request after {@code Retry-After}. */
  UNAVAILABLE(503),
  /** The node has no capacity for the request. Repeat it after {@code Retry-After}. */
  OVERLOADED(503),
  /** The release lacks held writes of its groups. Review them again. */
  INCOMPLETE_GROUP(409),
  /** The export no longer has the events after the cursor. Start again with a snapshot. */
  EXPORT_CURSOR_EXPIRED(409),
  /** The path exists, but only for the methods in {@code Allow}. */
  METHOD_NOT_ALLOWED(405),
  /** The body has a {@code Content-Encoding}. Send it uncompressed. */
  UNSUPPORTED_ENCODING(415),
  /** The push names a history that a restore has ended. Replay, and then push again. */
  HISTORY_CHANGED(409),
  /** A legal hold blocks the purge. Repeat it with a new key after the release of the hold. */
  LEGAL_HOLD(409),
  /** The record exists, but its author has not uploaded the chunk yet. Ask again later. */
  ATTACHMENT_PENDING(409),
  /** Other tablets catch up first. Repeat the request at this node after {@code Retry-After}. */
  QUEUED(503);

  private final int httpStatus;

  ErrorCode(int httpStatus) {
    this.httpStatus = httpStatus;
  }

  public int getHttpStatus() {
    return httpStatus;
  }
}
