package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.consensus.simulated.SimulatedMachine;
import io.epochsync.consensus.simulated.SimulatedNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The link between a follower and its leader is open, but bad. The times are virtual. */
final class DegradedLinkTest {
  private final Scenario scenario = new Scenario(1);
  private final SimulatedNetwork network = scenario.cluster.getNetwork();
  private final SimulatedMachine leader = scenario.leader.getMachine();
  private final SimulatedMachine follower = scenario.otherNode.getMachine();

  @BeforeEach
  void importPatient() {
    scenario.importPatient("p1", "north");
    scenario.scheduler.runFor(5_000);
  }

  @Test
  void stalledConnectionIsReplaced() {
    network.stallConnection(leader, follower);
    scenario.awaitResult(scenario.pushRecord(scenario.leader, "p1", "visit"));

    scenario.scheduler.runFor(10_000);

    ClusterStatus status =
        scenario.awaitResult(
            scenario.cluster.callNode(
                scenario.leader, node -> node.getClusterService().getStatus()));
    assertThat(status.partitions().getFirst().replicas())
        .allMatch(replica -> replica.isCaughtUp() && replica.lag() == 0);
  }

  @Test
  void callsAvoidASlowLink() {
    network.setLinkDelay(follower, leader, 400);
    scenario.scheduler.runFor(5_000);

    assertThat(measureSlowestPushMillis()).isLessThan(100);
  }

  @Test
  void callsAvoidAFlappingLink() {
    for (int outage = 0; outage < 3; outage++) {
      network.blockLink(follower, leader);
      scenario.scheduler.runFor(1_500);
      network.unblockLinks();
      scenario.scheduler.runFor(3_000);
    }
    network.blockLink(follower, leader);

    assertThat(measureSlowestPushMillis()).isLessThan(100);
  }

  private long measureSlowestPushMillis() {
    long maxMillis = 0;
    for (int index = 0; index < 5; index++) {
      long startMillis = scenario.scheduler.getTimeMillis();
      scenario.awaitResult(scenario.pushRecord(scenario.otherNode, "p1", "visit" + index));
      maxMillis = Math.max(maxMillis, scenario.scheduler.getTimeMillis() - startMillis);
      scenario.scheduler.runFor(200);
    }
    return maxMillis;
  }
}
