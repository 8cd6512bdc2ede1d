package io.epochsync.client.store;

import org.jspecify.annotations.Nullable;

/**
 * Why a {@link LocalWrite} can have text whose purge no page will name, or can be lost.
 *
 * @param resyncTeam the team whose unfinished resync can still deliver the write's patient, or null
 * @param stateCount how many states or changes have not matched the write since its last status
 *     call. A count shows whether a further one has arrived during a call.
 */
public record PurgeCheck(@Nullable String resyncTeam, long stateCount) {
  public static final PurgeCheck NONE = new PurgeCheck(null, 0);
}
