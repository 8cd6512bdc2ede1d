package io.epochsync.bench.plan;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The slice and author of each backlog write of the patients that a shard checks. With these, the
 * checker derives the writes again. Filled by the planning thread, and read after the backlog.
 */
public final class BacklogHistory {
  private final int teamCount;

  /** The author of each batch. A batch is one team's writes in one slice. */
  private final IntList batchAuthors = new IntList();

  /** For each checked patient, the batch of each version. */
  private final @Nullable IntList[] batchesByPatient;

  BacklogHistory(Fleet fleet, List<AccessOperation> operations, Shard shard) {
    teamCount = fleet.getTeamCount();
    batchesByPatient = new IntList[fleet.getPatientCount()];
    for (int patient = 0; patient < batchesByPatient.length; patient++) {
      includePatient(patient, fleet.getPatientTeams(patient), shard);
    }
    operations.stream()
        .filter(AccessOperation::targetsPatient)
        .forEach(operation -> includePatient(operation.target(), operation.teams(), shard));
  }

  /** Returns the patient's version at the start of {@code slice}. */
  public int getVersion(int patient, int slice) {
    return getBatches(patient).countBelow(slice * teamCount);
  }

  public int getFinalVersion(int patient) {
    return getBatches(patient).size();
  }

  public int getAuthor(int patient, int version) {
    return batchAuthors.get(getBatches(patient).get(version - 1));
  }

  PlannedBacklog captureBacklog(PlannedBacklog.Patients patients, List<TabletPlan> tablets) {
    Map<Integer, int[]> history = new HashMap<>();
    for (int patient = 0; patient < batchesByPatient.length; patient++) {
      if (batchesByPatient[patient] != null) {
        history.put(patient, getBatches(patient).toArray());
      }
    }
    return new PlannedBacklog(patients, batchAuthors.toArray(), history, tablets);
  }

  void restoreBacklog(PlannedBacklog backlog) {
    Arrays.stream(backlog.batchAuthors()).forEach(batchAuthors::add);
    backlog
        .historyByPatient()
        .forEach((patient, batches) -> Arrays.stream(batches).forEach(getBatches(patient)::add));
  }

  /** Records the author of the next batch, in order of slice and then team. */
  void addBatch(int author) {
    batchAuthors.add(author);
  }

  void addWrite(int patient, int slice, int team) {
    IntList batches = batchesByPatient[patient];
    if (batches != null) {
      batches.add(slice * teamCount + team);
    }
  }

  private IntList getBatches(int patient) {
    return Objects.requireNonNull(
        batchesByPatient[patient], "the patient is in no team of this shard");
  }

  private void includePatient(int patient, int[] teams, Shard shard) {
    if (Arrays.stream(teams).anyMatch(shard::ownsKey)) {
      batchesByPatient[patient] = new IntList();
    }
  }
}
