package io.epochsync.bench.evidence;

import io.epochsync.bench.plan.AccessOperation;
import io.epochsync.bench.plan.Plan;
import io.epochsync.bench.plan.Shard;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Collects this process's evidence during the measured phases. Thread-safe. */
public final class EvidenceRecorder {
  private final Plan plan;
  private final FrameCatalog catalog;
  private final Queue<AccessOutcome> accessOutcomes = new ConcurrentLinkedQueue<>();
  private final Queue<SyncClaim> claims = new ConcurrentLinkedQueue<>();
  private final Queue<WriteOutcome> writes = new ConcurrentLinkedQueue<>();
  private final Map<Integer, Queue<PullLog>> logsByTeam = new ConcurrentHashMap<>();

  /** The teams that the plan ever reassigns a patient to. */
  private final Map<Integer, Set<Integer>> laterTeamsByPatient = new HashMap<>();

  public EvidenceRecorder(Plan plan, FrameCatalog catalog) {
    this.plan = plan;
    this.catalog = catalog;
    for (AccessOperation operation : plan.getOperations()) {
      if (operation.targetsPatient()) {
        Arrays.stream(operation.teams())
            .forEach(
                laterTeamsByPatient.computeIfAbsent(operation.target(), patient -> new HashSet<>())
                    ::add);
      }
    }
  }

  public PullLog createPullLog(int tablet, int team, int cursorSlice) {
    PullLog log = new PullLog(catalog, tablet, team, cursorSlice);
    logsByTeam.computeIfAbsent(team, key -> new ConcurrentLinkedQueue<>()).add(log);
    return log;
  }

  public void recordAccess(AccessOutcome outcome) {
    accessOutcomes.add(outcome);
  }

  public void recordClaim(SyncClaim claim) {
    claims.add(claim);
  }

  public void recordWrite(WriteOutcome outcome) {
    writes.add(outcome);
  }

  /** Returns what {@code destination} needs to check its teams. The catalog must be closed. */
  public Evidence selectEvidence(Shard destination) {
    List<TeamEvidence> teams =
        logsByTeam.entrySet().stream()
            .filter(entry -> destination.ownsKey(entry.getKey()))
            .map(
                entry ->
                    new TeamEvidence(
                        entry.getKey(),
                        catalog.getSummaries(entry.getKey()),
                        entry.getValue().stream().map(PullLog::toRecorded).toList()))
            .toList();
    return new Evidence(
        List.copyOf(accessOutcomes),
        List.copyOf(claims),
        writes.stream()
            .filter(outcome -> isCheckedBy(outcome.write().patient(), destination))
            .toList(),
        teams);
  }

  private boolean isCheckedBy(int patient, Shard shard) {
    for (int team : plan.getFleet().getPatientTeams(patient)) {
      if (shard.ownsKey(team)) {
        return true;
      }
    }
    Set<Integer> laterTeams = laterTeamsByPatient.get(patient);
    return laterTeams != null && laterTeams.stream().anyMatch(shard::ownsKey);
  }
}
