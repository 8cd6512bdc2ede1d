package io.epochsync.bench.plan;

import io.epochsync.bench.workload.Workload;
import java.util.List;

/**
 * The situation of a storm or live tablet when the warm-up starts.
 *
 * @param cursorSlice the slice at whose start it takes its cursors
 * @param cursorTeams its teams at that time; none for a first-time tablet
 * @param delaySeconds the time of a storm tablet's first attempt, or a live tablet's polling phase
 */
public record TabletPlan(
    int tablet,
    Category category,
    int cursorSlice,
    int[] cursorTeams,
    List<PlannedWrite> queuedWrites,
    double delaySeconds,
    Workload.LinkProfile link) {
  /** The groups whose catch-up times are reported separately, and the live tablets. */
  public enum Category {
    OFFLINE_UP_TO_DAY,
    OFFLINE_LONGER,
    EXPIRED,
    FIRST_TIME,
    LIVE
  }
}
