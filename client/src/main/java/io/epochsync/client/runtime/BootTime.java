package io.epochsync.client.runtime;

/**
 * A reading of a clock that counts from the start of the operating system, includes sleep, and
 * cannot be set.
 *
 * @param bootId differs after each start of the operating system, or is empty if there is none
 */
public record BootTime(String bootId, long uptimeMillis) {
  /**
   * On some systems, the uptime is derived from the wall clock and can decrease by its rounding.
   */
  private static final long MAX_DECREASE_MILLIS = 60_000;

  /** Returns false if the system has certainly restarted since {@code earlier}. */
  public boolean canFollow(BootTime earlier) {
    return bootId.equals(earlier.bootId)
        && uptimeMillis >= earlier.uptimeMillis - MAX_DECREASE_MILLIS;
  }
}
