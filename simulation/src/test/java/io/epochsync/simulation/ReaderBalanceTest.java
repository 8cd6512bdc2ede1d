package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.Edit;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.cluster.runtime.CpuUsage;
import io.epochsync.core.model.Author;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.DirectReader;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ReaderBalanceTest {
  private static final int CHANGE_COUNT = 1_200;

  /** A build that does not end stops counting after 500 ms, so these occupy the queue for 60 s. */
  private static final int BLOCKING_READER_COUNT = 8_000;

  private final Scenario scenario = new Scenario(1);
  private final DirectReader blocker = new DirectReader(scenario.cluster, Scenario.NURSE, "south");
  private final List<DirectReader> readers = new ArrayList<>();

  @BeforeEach
  void createReadersWithBacklog() {
    scenario.importPatient("p1", "north");
    // Its home is south, so its removal from north needs no background job.
    scenario.importPatient("p2", "south");
    scenario.awaitResult(scenario.administrator.assignPatient("p2", List.of("south", "north")));
    scenario.awaitResult(
        scenario.administrator.setMembership("south", Scenario.NURSE.user(), true));
    scenario.pullEvents(blocker, scenario.leader);
    scenario.importPatient("p3", "south");
    scenario.awaitResult(scenario.pushRecord(scenario.leader, "p3", "visit"));
    for (int index = 0; index < 5; index++) {
      DirectReader reader = createReader("tablet" + index);
      scenario.pullEvents(reader, scenario.leader);
      readers.add(reader);
    }
    for (int start = 0; start < CHANGE_COUNT; start += 100) {
      scenario.awaitResult(
          scenario.cluster.pushMutations(
              scenario.leader,
              SimulatedCluster.ADMINISTRATOR,
              IntStream.range(start, start + 100).mapToObj(this::createMutation).toList()));
    }
  }

  @Test
  void waitingReadersOfOneTeamMoveToOneFollowerThatServesThem() {
    blockBuilds(scenario.leader);

    readers.stream()
        .map(reader -> scenario.startPull(reader, scenario.leader).end())
        .toList()
        .forEach(scenario::awaitResult);

    SimulatedNode follower = findRedirectionTarget(readers.getFirst());
    assertThat(follower).isNotEqualTo(scenario.leader);
    for (DirectReader reader : readers) {
      assertThat(findRedirectionTarget(reader)).isEqualTo(follower);
      assertThat(scenario.pullEvents(reader, follower)).hasSize(CHANGE_COUNT);
    }
    assertThat(countMovedReaders(scenario.leader)).isEqualTo(readers.size());
  }

  @Test
  void startedStreamEndsAfterItsRemovalsAndTheNextPullIsRedirected() {
    DirectReader reader = readers.getFirst();
    scenario.awaitResult(scenario.administrator.assignPatient("p2", List.of("south")));
    blockBuilds(scenario.leader);

    scenario.awaitResult(scenario.startPull(reader, scenario.leader).end());
    assertThat(reader.takeEvents()).singleElement().isInstanceOf(Event.RemovePatient.class);

    assertThat(scenario.pullEvents(reader, scenario.leader)).isEmpty();
    assertThat(scenario.pullEvents(reader, findRedirectionTarget(reader))).hasSize(CHANGE_COUNT);
    assertThat(countMovedReaders(scenario.leader)).isEqualTo(1);
  }

  @Test
  void readerThatReturnsFromTheFollowerIsServedByTheLeader() {
    DirectReader reader = readers.getFirst();
    blockBuilds(scenario.leader);
    assertThat(scenario.pullEvents(reader, scenario.leader)).isEmpty();

    DirectReader.Pull pull = scenario.startPull(reader, scenario.leader);
    scenario.scheduler.runFor(5_000);
    setBuildsSuspended(scenario.leader, false);
    scenario.awaitResult(pull.end());

    assertThat(reader.takeEvents()).hasSize(CHANGE_COUNT);
  }

  @Test
  void slowFollowerMovesAReaderToAReplicaThatServesIt() {
    DirectReader reader = readers.getFirst();
    blockBuilds(scenario.otherNode);

    assertThat(scenario.pullEvents(reader, scenario.otherNode)).isEmpty();
    assertThat(scenario.pullEvents(reader, findRedirectionTarget(reader))).hasSize(CHANGE_COUNT);
  }

  @Test
  void readerStaysAndGetsKeepalivesWithRemovalsIfTheFollowersAreAsBusy() {
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    for (int index = 0; index < nodes.size(); index++) {
      blockBuilds(nodes.get(index));
      if (!nodes.get(index).isLeader()) {
        scenario.startPull(readers.get(index + 1), nodes.get(index));
      }
    }
    scenario.scheduler.runFor(100);
    DirectReader reader = readers.getFirst();
    DirectReader.Pull pull = scenario.startPull(reader, scenario.leader);

    scenario.scheduler.runFor(11_000);
    assertThat(pull.socket().getDeliveredBytes()).isPositive();
    assertThat(reader.takeEvents()).isEmpty();

    scenario.awaitResult(scenario.administrator.assignPatient("p2", List.of("south")));
    scenario.scheduler.runFor(10_000);
    assertThat(reader.takeEvents()).singleElement().isInstanceOf(Event.RemovePatient.class);

    setBuildsSuspended(scenario.leader, false);
    scenario.awaitResult(pull.end());
    assertThat(reader.takeEvents()).hasSize(CHANGE_COUNT);
    assertThat(countMovedReaders(scenario.leader)).isZero();
  }

  @Test
  void revokedReaderThatWaitsLosesItsTeamWithAKeepalive() {
    blockBuilds(scenario.otherNode);
    // A node moves a reader only once, so the second pull waits.
    scenario.pullEvents(readers.getFirst(), scenario.otherNode);
    DirectReader.Pull pull = scenario.startPull(readers.getFirst(), scenario.otherNode);
    scenario.scheduler.runFor(1_000);

    scenario.awaitResult(
        scenario.administrator.setMembership("north", Scenario.NURSE.user(), false));
    scenario.scheduler.runFor(20_000);

    assertThat(pull.end()).isDone();
    assertThat(readers.getFirst().takeEvents())
        .singleElement()
        .isInstanceOf(Event.RemoveTeam.class);
  }

  @Test
  void slowNodeReturnsItsWaitingReadersAndRedirectsEachNewOneOnce() {
    scenario.cluster.getNodes().forEach(this::blockBuilds);
    scenario.cluster.getNodes().forEach(node -> scenario.overloadNode(node, 60_000));
    DirectReader.Pull waitingPull = scenario.startPull(readers.get(0), scenario.otherNode);
    scenario.scheduler.runFor(2_000);
    assertThat(waitingPull.end()).isNotDone();

    scenario.otherNode.setCpuUsage(new CpuUsage(0, 4, 0, false, 800, 0));
    scenario.scheduler.runFor(4_000);

    assertThat(waitingPull.end()).isDone();
    assertThat(findRedirectionTarget(readers.get(0))).isEqualTo(scenario.leader);
    setBuildsSuspended(scenario.otherNode, false);
    assertThat(scenario.pullEvents(readers.get(1), scenario.otherNode)).isEmpty();
    assertThat(findRedirectionTarget(readers.get(1))).isEqualTo(scenario.leader);
    assertThat(scenario.pullEvents(readers.get(1), scenario.otherNode)).hasSize(CHANGE_COUNT);
  }

  /** Fills the page queue of {@code node} with JSON pulls of another team, which never move. */
  private void blockBuilds(SimulatedNode node) {
    setBuildsSuspended(node, true);
    for (int count = 0; count < BLOCKING_READER_COUNT; count++) {
      blocker.startPull(node, Limits.DEFAULT_PAGE_BYTES, SyncService.PageEncoding.JSON, false);
    }
    scenario.scheduler.runFor(5_100);
  }

  private static void setBuildsSuspended(SimulatedNode node, boolean isSuspended) {
    node.getMachine().getLoop().setPageBuildsSuspended(isSuspended);
  }

  private SimulatedNode findRedirectionTarget(DirectReader reader) {
    assertThat(reader.getLastRefusal().getCode()).isEqualTo(ErrorCode.WRONG_NODE);
    return scenario.cluster.getNodes().stream()
        .filter(
            node -> node.getClientUrl().equals(reader.getLastRefusal().getReplicas().getFirst()))
        .findFirst()
        .orElseThrow();
  }

  private long countMovedReaders(SimulatedNode node) {
    return scenario.awaitResult(node.getProcess().collectStatistics()).movedReaderCount();
  }

  private DirectReader createReader(String device) {
    return new DirectReader(scenario.cluster, new Author(Scenario.NURSE.user(), device), "north");
  }

  private Mutation createMutation(int index) {
    return Mutation.of(
        "key" + index,
        "p1",
        Operations.of(Operation.create("record" + index, Edit.createTextField("note", "a note"))));
  }
}
