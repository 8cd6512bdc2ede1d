package io.epochsync.cluster.data.export;

import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.directory.PatientEntry;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.patient.Assignment;
import io.epochsync.core.patient.Handoff;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The newest copy of {@code patient} in a cluster whose partitions disagree, which {@code team}
 * has. No move finishes there, and the home in the directory's {@code assignment} can lack its
 * copy.
 */
public record SurvivingCopy(String patient, TeamRef team, Assignment assignment) {
  public static final PartitionCall<Query, Response> DESCRIBE_COPY =
      PartitionCall.createQuery(
          RpcTypes.DESCRIBE_SURVIVING_COPY,
          Query.class,
          Response.class,
          (state, query) -> new Response(listCandidates(state, query)));

  record Query(String patient, int partition) {}

  record Response(List<Candidate> candidates) {}

  /**
   * @param hasLedger false for a mirror, which lacks the keys and the held writes
   * @param entryCount also counts the held and discarded writes, which take no version
   */
  record Candidate(TeamRef team, long version, boolean hasLedger, long entryCount) {}

  /**
   * Asks every partition, because the directory can have lost the assignment too. Fails with 409 if
   * no team has a copy.
   */
  static CompletableFuture<SurvivingCopy> searchTeams(
      Directories directories, PartitionRouter router, String patient) {
    return directories
        .readPatients(List.of(patient))
        .thenCompose(
            entries -> {
              PatientEntry entry = entries.get(patient);
              if (entry == null || entry.isPurged()) {
                throw Directories.createUnknownPatientError(patient);
              }
              return Futures.callAll(
                      router.listPartitions(),
                      partition ->
                          router.callLeader(
                              partition, DESCRIBE_COPY, new Query(patient, partition)))
                  .thenApply(
                      responses ->
                          new SurvivingCopy(
                              patient, selectTeam(patient, responses), entry.assignment()));
            });
  }

  /** Returns the copy, or null if it has moved. It can miss. */
  @Nullable PatientCopy findCopy(Partition state) {
    return findCopy(state, team.name(), patient);
  }

  /** A former home keeps its evicted copy until the handoff has ended. */
  private static @Nullable PatientCopy findCopy(Partition state, String team, String patient) {
    PatientCopy copy = state.findCopy(team, patient);
    for (Handoff handoff : state.getOutgoingHandoffs().listHandoffs()) {
      Handoff.Plan plan = handoff.getPlan();
      if (copy == null && plan.home().equals(team) && plan.patient().equals(patient)) {
        copy = state.getOutgoingHandoffs().findSourceCopy(plan.id());
      }
    }
    return copy;
  }

  private static List<Candidate> listCandidates(Partition state, Query query) {
    List<Candidate> candidates = new ArrayList<>();
    for (Team team : state.getTeams()) {
      PatientCopy copy = findCopy(state, team.getName(), query.patient);
      if (copy != null) {
        candidates.add(
            new Candidate(
                new TeamRef(team.getName(), query.partition),
                copy.getVersion(),
                copy.getRole() != PatientCopy.Role.MIRROR,
                copy.getEntryCount()));
      }
    }
    return candidates;
  }

  private static TeamRef selectTeam(String patient, List<Response> responses) {
    return responses.stream()
        .flatMap(response -> response.candidates.stream())
        .max(
            Comparator.comparingLong(Candidate::version)
                .thenComparing(Candidate::hasLedger)
                .thenComparingLong(Candidate::entryCount))
        .map(Candidate::team)
        .orElseThrow(
            () ->
                new ApiException(
                    ErrorCode.HISTORY_CHANGED,
                    "patient "
                        + patient
                        + " has no copy, because a partition has lost its arrival"));
  }
}
