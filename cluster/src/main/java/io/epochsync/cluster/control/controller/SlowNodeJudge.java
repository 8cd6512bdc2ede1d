package io.epochsync.cluster.control.controller;

import io.epochsync.cluster.control.state.LeaderPenalty.Verdict;
import io.epochsync.cluster.control.state.NodeReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides from a {@link NodeComparison} in each round which nodes are slow, also in a storm.
 *
 * <p>One node gets a verdict at a time, because its leaders change the load of the others, and at
 * most a third are slow. A verdict ends after a time without evidence, which each relapse doubles.
 * Durations are in planning rounds. See journal/slow-nodes.md. Runs on the event loop.
 */
final class SlowNodeJudge {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlowNodeJudge.class);

  /** Severe evidence reaches this score in 2 s, and a single stall does not. */
  private static final double VERDICT_SCORE = 4;

  /** The time until the transfers of a verdict have run, and the reports show their effect. */
  private static final int SETTLING_ROUNDS = 8;

  private static final int FIRST_RECOVERY_ROUNDS = 60;
  private static final int MAX_RECOVERY_ROUNDS = 3_600;

  private final Map<Integer, TrackedNode> nodes = new HashMap<>();
  private SortedMap<Integer, Verdict> verdicts = new TreeMap<>();
  private long round;
  private long nextVerdictRound;

  /** Returns the verdicts of the slow nodes that are up. */
  SortedMap<Integer, Verdict> getVerdicts() {
    return verdicts;
  }

  /** Returns the verdict for the answer to {@code report}. A restart of the node ends it. */
  @Nullable Verdict updateVerdict(NodeReport report) {
    TrackedNode node = nodes.get(report.descriptor().id());
    if (node == null) {
      return report.penalty().verdict();
    }
    // A node repeats its verdict in each report, until it gets another answer or restarts.
    boolean hasReportedVerdict = report.penalty().verdict() != null;
    if (node.hasReportedVerdict && !hasReportedVerdict) {
      node.verdict = null;
    }
    node.hasReportedVerdict = hasReportedVerdict;
    return node.verdict;
  }

  /** Call it once per round, with the latest reports of the active nodes that are up. */
  void judgeNodes(List<NodeReport> reports) {
    round++;
    NodeComparison comparison = new NodeComparison(reports);
    verdicts = new TreeMap<>();
    for (NodeReport report : reports) {
      TrackedNode node =
          nodes.computeIfAbsent(report.descriptor().id(), _ -> new TrackedNode(report));
      node.recordReport(report, comparison);
      if (node.verdict != null) {
        verdicts.put(report.descriptor().id(), node.verdict);
      }
    }
    for (NodeReport report : reports) {
      int nodeId = report.descriptor().id();
      TrackedNode node = nodes.get(nodeId);
      if (node != null
          && round >= nextVerdictRound
          && (node.verdict != null || verdicts.size() < Math.max(1, reports.size() / 3))) {
        Verdict verdict = node.tryConvict();
        if (verdict != null) {
          nextVerdictRound = round + SETTLING_ROUNDS;
          verdicts.put(nodeId, verdict);
          LOGGER.warn(
              "Node {} is slow, and keeps {} leaders: {}",
              nodeId,
              verdict.leaderLimit(),
              verdict.reason());
        }
      }
    }
  }

  private final class TrackedNode {
    @Nullable Verdict verdict;
    boolean hasReportedVerdict;
    private NodeReport report;
    private NodeComparison.@Nullable Evidence evidence;
    private double score;
    private long lastEvidenceRound = round;
    private long lastRecoveryRound = Long.MIN_VALUE / 2;
    private int recoveryRounds = FIRST_RECOVERY_ROUNDS;

    TrackedNode(NodeReport report) {
      this.report = report;
      verdict = report.penalty().verdict();
    }

    /** A report counts once, although a late successor leaves it the latest for several rounds. */
    @SuppressWarnings("ReferenceEquality")
    void recordReport(NodeReport latest, NodeComparison comparison) {
      if (latest == report) {
        return;
      }
      report = latest;
      evidence = comparison.findEvidence(latest);
      score = Math.clamp(score + (evidence == null ? -0.5 : evidence.weight()), 0, VERDICT_SCORE);
      if (evidence != null && score >= VERDICT_SCORE / 2) {
        lastEvidenceRound = round;
      } else if (verdict != null && round - lastEvidenceRound >= recoveryRounds) {
        LOGGER.info("Node {} is no longer slow", latest.descriptor().id());
        verdict = null;
        lastRecoveryRound = round;
      }
    }

    /**
     * Returns a new verdict, or a lower limit for a node that is slow with its remaining leaders.
     */
    @Nullable Verdict tryConvict() {
      if (evidence == null
          || score < VERDICT_SCORE
          || (verdict != null && verdict.leaderLimit() == 0)) {
        return null;
      }
      if (verdict == null) {
        recoveryRounds =
            round - lastRecoveryRound > MAX_RECOVERY_ROUNDS
                ? FIRST_RECOVERY_ROUNDS
                : Math.min(MAX_RECOVERY_ROUNDS, 2 * recoveryRounds);
      }
      int leaderCount =
          Math.min(
              report.countPartitionLeaders(),
              verdict == null ? Integer.MAX_VALUE : verdict.leaderLimit());
      verdict = new Verdict(evidence.reason(), (int) (leaderCount * evidence.keptFraction()));
      score = 0;
      return verdict;
    }
  }
}
