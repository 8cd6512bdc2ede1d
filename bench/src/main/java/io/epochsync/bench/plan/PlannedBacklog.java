package io.epochsync.bench.plan;

import java.util.List;
import java.util.Map;

/**
 * What the backlog's writes have left in one shard's {@link Plan}. Deriving it takes a step for
 * every write of every shard.
 *
 * @param historyByPatient the batch of each version, for the patients that the shard checks
 */
@SuppressWarnings("ArrayRecordComponent")
public record PlannedBacklog(
    Patients patients,
    int[] batchAuthors,
    Map<Integer, int[]> historyByPatient,
    List<TabletPlan> tablets) {

  /**
   * The first two arrays are indexed by patient.
   *
   * @param visitedPatients for each team, the patients of its visits in progress
   */
  public record Patients(
      int[] versions,
      int[] highestVisits,
      Map<Integer, int[]> deletedVisitsByPatient,
      int[] visitedPatients) {}
}
