package io.epochsync.bench.check;

import io.epochsync.bench.evidence.Evidence;
import io.epochsync.bench.evidence.FrameSummary;
import io.epochsync.bench.evidence.PullLog;
import io.epochsync.bench.evidence.SyncClaim;
import io.epochsync.bench.evidence.TeamEvidence;
import io.epochsync.bench.evidence.WriteOutcome;
import io.epochsync.bench.plan.IntList;
import io.epochsync.bench.report.Metrics;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks the recorded requests and answers of a shard's teams against a model that is built from
 * the plan and the acknowledgements. Teams are independent, so they are checked in parallel.
 */
public final class HistoryChecker {
  private final CheckContext context;
  private final AccessHistory access;
  private final Map<Integer, List<WriteOutcome>> writesByPatient;
  private final Map<Integer, List<SyncClaim>> claimsByTablet;
  private final Map<Integer, List<TeamEvidence>> evidenceByTeam;

  private HistoryChecker(CheckContext context, Evidence evidence) {
    this.context = context;
    access =
        new AccessHistory(context.plan(), evidence.accessOutcomes(), context.toleranceMicros());
    writesByPatient =
        evidence.writes().stream()
            .collect(Collectors.groupingBy(outcome -> outcome.write().patient()));
    claimsByTablet = evidence.claims().stream().collect(Collectors.groupingBy(SyncClaim::tablet));
    evidenceByTeam = evidence.teams().stream().collect(Collectors.groupingBy(TeamEvidence::team));
  }

  /** Records in the context's tally every violation in {@code evidence}, and what was delivered. */
  public static void checkEvidence(CheckContext context, Evidence evidence) {
    HistoryChecker checker = new HistoryChecker(context, evidence);
    Arrays.stream(context.plan().getOwnedTeams()).parallel().forEach(checker::checkTeam);
  }

  private void checkTeam(int index) {
    TeamModel team = new TeamModel(index, context, access, writesByPatient);
    for (TeamPatient patient : team.patients) {
      List<WriteOutcome> outcomes = writesByPatient.get(patient.patient());
      if (outcomes != null
          && context.plan().getFleet().getPatientTeams(patient.patient())[0] == index) {
        new WriteChecker(context, access, patient.patient(), patient.model(), outcomes)
            .checkWrites();
      }
    }
    Set<Integer> loggedTablets = new HashSet<>();
    for (TeamEvidence evidence : evidenceByTeam.getOrDefault(index, List.of())) {
      List<CheckedFrame> frames =
          evidence.summaries().stream().map(FrameSummary::decode).map(team::checkFrame).toList();
      context.tally().addCount(Metrics.DISTINCT_FRAMES, frames.size());
      for (PullLog.Recorded log : evidence.logs()) {
        loggedTablets.add(log.tablet());
        replayLog(team, log, frames);
      }
    }
    IntList tablets = access.getTablets(index);
    for (int position = 0; position < tablets.size(); position++) {
      int tablet = tablets.get(position);
      if (claimsByTablet.containsKey(tablet) && !loggedTablets.contains(tablet)) {
        replayLog(team, new PullLog.Recorded(tablet, PullLog.NO_CURSOR, new byte[0]), List.of());
      }
    }
    context.tally().addHistogram(Metrics.CHANGE_PROPAGATION, team.changePropagation);
  }

  private void replayLog(TeamModel team, PullLog.Recorded log, List<CheckedFrame> frames) {
    List<SyncClaim> claims = claimsByTablet.getOrDefault(log.tablet(), List.of());
    new PullReplay(
            team,
            log,
            frames,
            claims.stream()
                .filter(SyncClaim::isCatchUp)
                .mapToLong(SyncClaim::endMicros)
                .findAny()
                .orElse(0))
        .checkLog(claims);
  }
}
