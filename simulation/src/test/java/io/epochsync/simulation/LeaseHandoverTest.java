package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.runtime.CpuUsage;
import io.epochsync.consensus.RaftReplica;
import io.epochsync.core.model.Author;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.Administrator;
import io.epochsync.simulation.workload.DirectReader;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Tests for which leases a revoke waits. The times are virtual. */
final class LeaseHandoverTest {
  private final Scenario scenario = new Scenario(1);
  private final DirectReader reader =
      new DirectReader(scenario.cluster, new Author("reader", "tablet"), "north");
  private final SimulatedNode follower = scenario.otherNode;
  private final SimulatedNode successor =
      scenario.cluster.getNodes().get((follower.getId() + 1) % 3);
  private final Administrator administrator =
      new Administrator(scenario.cluster, List.of(successor));

  @BeforeEach
  void awaitAssumedLeases() {
    scenario.importPatient("p1", "north");
    List.of("reader", "other")
        .forEach(user -> scenario.awaitResult(administrator.setMembership("north", user, true)));
    scenario.scheduler.runFor(5_000);
  }

  @Test
  void revokeDoesNotWaitForAStoppedLeader() {
    scenario.pullEvents(reader, scenario.leader);

    scenario.leader.stopProcess();
    scenario.awaitResult(scenario.leader.getProcessExit());

    assertThat(measureRevokeMillis("reader")).isLessThan(300);
  }

  @Test
  void revokeAfterATransferDoesNotWaitForALostNodeWithoutALease() {
    follower.cutPower();
    scenario.scheduler.runFor(10_000);

    transferLeadership();

    assertThat(measureRevokeMillis("reader")).isLessThan(300);
  }

  @Test
  void revokeAfterATransferWaitsForALostNodeWithALease() {
    scenario.pullEvents(reader, follower);
    long leaseMillis = scenario.scheduler.getTimeMillis();
    follower.cutPower();

    transferLeadership();
    measureRevokeMillis("reader");

    assertThat(scenario.scheduler.getTimeMillis() - leaseMillis).isGreaterThan(1_500);
  }

  @Test
  void slowFollowerDelaysOnlyOneRevoke() {
    follower.setCpuUsage(new CpuUsage(0, 4, 0, false, 800, 0));
    scenario.scheduler.runFor(5_000);
    scenario.pullEvents(reader, follower);
    assertThat(scenario.pullEvents(reader, follower)).isNotEmpty();
    scenario.cluster.getNetwork().setMachineDelay(follower.getMachine(), 300);
    assertThat(measureRevokeMillis("other")).isGreaterThan(500);
    scenario.scheduler.runFor(2_000);

    scenario.pullEvents(reader, follower);

    assertThat(reader.getLastRefusal().getCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(measureRevokeMillis("reader")).isLessThan(300);
  }

  private void transferLeadership() {

    RaftReplica replica =
        (RaftReplica) scenario.leader.listPartitionReplicas().getFirst().getGroup();
    scenario.awaitResult(
        scenario.cluster.callNode(
            scenario.leader, _ -> replica.transferLeadership(successor.getId())));
  }

  private long measureRevokeMillis(String user) {

    long startMillis = scenario.scheduler.getTimeMillis();
    scenario.awaitResult(administrator.setMembership("north", user, false));
    return scenario.scheduler.getTimeMillis() - startMillis;
  }
}
