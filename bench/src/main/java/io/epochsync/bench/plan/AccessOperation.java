package io.epochsync.bench.plan;

import io.epochsync.bench.workload.Workload;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One planned call of the administrator.
 *
 * @param id the index in the plan, which also orders the operations of one target
 * @param target a patient for a reassignment or purge, otherwise a tablet
 * @param team the team that a membership operation grants or revokes
 * @param teams the target's teams after the operation
 * @param slice the backlog slice, or {@link #MEASURED}
 * @param atSeconds for a measured operation, the planned time relative to the storm's start
 * @param undoneId the measured operation that this one reverses, or {@link #NO_OPERATION}
 */
public record AccessOperation(
    int id,
    Workload.AccessAction action,
    int target,
    int team,
    int[] teams,
    int slice,
    double atSeconds,
    int undoneId) {
  /** The slice of an operation in the warm-up or the storm. */
  public static final int MEASURED = -1;

  public static final int NO_OPERATION = -1;

  public boolean targetsPatient() {
    return action == Workload.AccessAction.REASSIGN || action == Workload.AccessAction.PURGE;
  }

  /** Returns one list for each target, in the order of {@code operations}. */
  public static Collection<List<AccessOperation>> groupByTarget(
      Stream<AccessOperation> operations) {
    return operations
        .collect(
            Collectors.groupingBy(
                operation -> operation.targetsPatient() ? operation.target : ~operation.target))
        .values();
  }
}
