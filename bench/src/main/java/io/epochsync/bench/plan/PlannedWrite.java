package io.epochsync.bench.plan;

/**
 * A write and the circumstances in which a tablet makes it.
 *
 * @param team the team through which {@code author} sees the patient
 * @param ageMillis how long before its push the write was made
 */
public record PlannedWrite(Write write, int author, int team, int baseVersion, long ageMillis) {}
