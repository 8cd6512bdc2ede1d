package io.epochsync.bench.evidence;

/**
 * A tablet's claim that it was current at {@code endMicros}, which the checker verifies.
 *
 * @param startMicros a time before it listed its teams
 * @param pushedMicros a time after the final answer to its last queued write
 * @param isCatchUp whether this is a storm tablet's timed catch-up
 */
public record SyncClaim(
    int tablet, long startMicros, long pushedMicros, long endMicros, boolean isCatchUp) {}
