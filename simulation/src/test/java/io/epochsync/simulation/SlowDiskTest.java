package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.DirectReader;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks whose syncs are slow but complete, while one patient is written ten times a second. */
final class SlowDiskTest {
  private final Scenario scenario =
      new Scenario(new ClusterShape(4, 1, 3, 1 << 20, 1L << 30, Long.MAX_VALUE, 15_000));
  private final List<SimulatedNode> replicas = scenario.listNodesOfNorth();
  private final SimulatedNode leader = replicas.getFirst();
  private final SimulatedNode follower = replicas.getLast();

  SlowDiskTest() {
    scenario.importPatient("p1", "north");
    scheduleWrite(0);
  }

  @Test
  void followerThatAppliesTooLateRefusesPullsAndReleasesTheirMemory() {
    setSyncDelay(follower, 1_400);
    scenario.scheduler.runFor(5_000);
    DirectReader reader = createReader();

    assertThat(scenario.pullEvents(reader, follower)).isEmpty();

    assertThat(reader.getLastRefusal().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    scenario.scheduler.runFor(1_000);
    assertThat(follower.getPageMemoryBytes()).isZero();
    setSyncDelay(follower, 0);
    scenario.scheduler.runFor(3_000);
    assertThat(scenario.pullEvents(reader, follower)).isNotEmpty();
  }

  /** Such a leader would grant every lease too late, so no replica would serve. */
  @Test
  void leaderThatAppliesTooLateHandsOver() {
    setSyncDelay(leader, 1_500);

    scenario.scheduler.runFor(10_000);

    assertThat(scenario.pullEvents(createReader(), follower)).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1_200, 2_500})
  void deadNodeIsReplacedOnSlowDisks(int delayMillis) {
    scenario.cluster.getNodes().forEach(node -> setSyncDelay(node, delayMillis));
    leader.killProcess();

    scenario.scheduler.runFor(180_000);

    assertThat(readStatus().nodes().get(leader.getId()).replicaCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1_200, 2_500})
  void leaderIsDrainedOnSlowDisks(int delayMillis) {
    scenario.cluster.getNodes().forEach(node -> setSyncDelay(node, delayMillis));
    scenario.awaitResult(
        scenario.administrator.repeatCall(
            "drain",
            process ->
                process.getClusterService().drainNodes(AdminCall.of("operator"), leader.getId()),
            _ -> {}));

    scenario.scheduler.runFor(180_000);

    assertThat(readStatus().nodes().get(leader.getId()).replicaCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1_200, 2_500})
  void accessChangesCompleteOnSlowDisks(int delayMillis) {
    scenario.cluster.getNodes().forEach(node -> setSyncDelay(node, delayMillis));

    scenario.awaitResult(scenario.administrator.createTeam("east"));
    scenario.awaitResult(scenario.administrator.assignPatient("p1", List.of("east")));
    scenario.awaitResult(scenario.administrator.setMembership("east", "nurse", true));

    DirectReader reader = new DirectReader(scenario.cluster, Scenario.NURSE, "east");
    assertThat(scenario.pullEvents(reader, leader)).isNotEmpty();
  }

  private void scheduleWrite(int index) {
    scenario.scheduler.scheduleMillis(
        100,
        () -> {
          scenario.pushRecord(follower, "p1", "visit" + index);
          scheduleWrite(index + 1);
        });
  }

  private DirectReader createReader() {
    return new DirectReader(scenario.cluster, Scenario.NURSE, "north");
  }

  private ClusterStatus readStatus() {
    return scenario.awaitResult(follower.getProcess().getClusterService().getStatus());
  }

  private static void setSyncDelay(SimulatedNode node, long delayMillis) {
    node.getMachine().getLoop().setSyncDelayMillis(delayMillis);
  }
}
