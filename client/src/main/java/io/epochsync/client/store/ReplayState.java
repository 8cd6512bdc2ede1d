package io.epochsync.client.store;

/**
 * What a replay after a restore needs to know of a {@link LocalWrite}.
 *
 * @param retainedAtMillis when a copy included the write, or 0. It stays set while such a write is
 *     queued again.
 * @param ownsVersion whether the write's version is certainly that of the same change in a copy
 * @param isBaseFinal whether the base can be of an earlier history than the acknowledged versions,
 *     so that a replay must not lower it
 * @param needsReview whether a reviewer may have discarded the write in a lost history
 */
public record ReplayState(
    long retainedAtMillis, boolean ownsVersion, boolean isBaseFinal, boolean needsReview) {
  public static final ReplayState INITIAL = new ReplayState(0, false, false, false);

  public ReplayState markRetained(long nowMillis) {
    return new ReplayState(Math.max(1, nowMillis), ownsVersion, isBaseFinal, needsReview);
  }

  public ReplayState markAnswered(boolean ownsNewVersion) {
    return new ReplayState(0, ownsNewVersion, isBaseFinal, false);
  }

  public ReplayState markReplayed(boolean isUnconfirmed) {
    return new ReplayState(retainedAtMillis, false, true, needsReview || isUnconfirmed);
  }
}
