package io.epochsync.bench.check;

import io.epochsync.bench.plan.Plan;
import io.epochsync.bench.report.Tally;

/**
 * What the checks of all teams share.
 *
 * @param toleranceMicros the largest difference between the clocks of two generator processes
 * @param stormStartMicros time 0
 * @param loadEndMicros when the live load stopped
 */
public record CheckContext(
    Plan plan, Tally tally, long toleranceMicros, long stormStartMicros, long loadEndMicros) {}
