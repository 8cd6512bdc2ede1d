package io.epochsync.simulation.check;

/**
 * One period of access, as its administrator saw it. The grant and the revoke each take effect at
 * an unknown instant between their start and their acknowledgement. Times are virtual microseconds.
 */
public final class AccessPeriod {
  static final long NEVER = Long.MAX_VALUE;

  final long grantStart;
  private final long previousRevokeEnd;
  long grantEnd = NEVER;
  long revokeStart = NEVER;
  long revokeEnd = NEVER;

  AccessPeriod(long grantStart, long previousRevokeEnd) {
    this.grantStart = grantStart;
    this.previousRevokeEnd = previousRevokeEnd;
  }

  /** Returns a period that ended before the simulation started. */
  static AccessPeriod createEnded() {
    AccessPeriod period = new AccessPeriod(-1, -1);
    period.revokeStart = -1;
    period.revokeEnd = -1;
    return period;
  }

  public boolean isRevokeStarted() {
    return revokeStart != NEVER;
  }

  boolean isRevokeAcknowledged() {
    return revokeEnd != NEVER;
  }

  /** Returns whether access has existed at every instant since {@code time}. */
  boolean isCertainSince(long time) {
    return grantEnd < time && !isRevokeStarted();
  }

  /** Returns whether access may have existed at some instant since {@code time}. */
  boolean isPossibleSince(long time) {
    return revokeEnd >= time;
  }

  /** Returns whether this or an earlier period may have ended since {@code time}. */
  boolean mayHaveEndedSince(long time) {
    return (isRevokeStarted() ? revokeEnd : previousRevokeEnd) >= time;
  }
}
