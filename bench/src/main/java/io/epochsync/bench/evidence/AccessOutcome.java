package io.epochsync.bench.evidence;

/**
 * When a measured access operation was sent and acknowledged.
 *
 * @param acknowledgedMicros {@link #NEVER} if the operation timed out
 */
public record AccessOutcome(int operationId, long sentMicros, long acknowledgedMicros) {
  /** A time after the run that can still be added to without overflow. */
  public static final long NEVER = Long.MAX_VALUE / 2;
}
