package io.epochsync.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.ClusterService;
import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.core.cursor.CursorKey;
import io.epochsync.core.model.TeamRef;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControllerTest {
  @Test
  void concurrentTeamCreationsAreBatchedAndSpreadEvenly() {
    TestCluster cluster = TestCluster.createRunning(3, 8);
    long indexBefore = getControllerIndex(cluster.getStatus());
    List<CompletableFuture<TeamRef>> creations =
        IntStream.range(0, 12_000)
            .mapToObj(index -> cluster.getNode(index % 3).getView().createTeam("team-" + index / 2))
            .toList();

    assertThat(creations.stream().map(cluster::awaitResult).distinct().count()).isEqualTo(6_000);
    cluster.runFor(2_000);
    ClusterStatus status = cluster.getStatus();
    assertThat(status.partitions()).extracting(ClusterStatus.Group::teamCount).containsOnly(750);
    assertThat(getControllerIndex(status) - indexBefore).isBetween(1L, 3L);
  }

  @Test
  void everyNodeResolvesAndListsATeamOnceItIsCreated() {
    TestCluster cluster = TestCluster.createRunning(3, 2);
    assertThat(cluster.awaitResult(cluster.getNode(2).getView().resolveTeam("south"))).isEmpty();
    TeamRef south = cluster.awaitResult(cluster.getNode(1).getView().createTeam("south"));
    assertThat(cluster.awaitResult(cluster.getNode(2).getView().resolveTeam("south")))
        .contains(south);

    TeamRef north = cluster.awaitResult(cluster.getNode(1).getView().createTeam("north"));
    assertThat(cluster.awaitResult(cluster.getService().listTeams(null, 1)))
        .isEqualTo(new AdminService.Listing<>(List.of(north), "north"));
    assertThat(cluster.awaitResult(cluster.getService().listTeams("north", 1)))
        .isEqualTo(new AdminService.Listing<>(List.of(south), null));
  }

  @Test
  void nodeRestartsAndServesFromItsCacheWhileTheControllerIsDown() {
    TestCluster cluster = TestCluster.createRunning(7, 14);
    TeamRef team = cluster.awaitResult(cluster.getNode(0).getView().createTeam("north"));
    cluster.runFor(2_000);
    List<ClusterStatus.Group> unaffected =
        cluster.getStatus().partitions().stream()
            .filter(group -> group.replicas().stream().allMatch(replica -> replica.node() > 1))
            .toList();
    TestNode node = cluster.getNode(6);
    Stream.of(cluster.getNode(0), cluster.getNode(1), node).forEach(TestNode::killProcess);
    node.startProcess(false);
    cluster.runFor(10_000);

    assertThat(unaffected)
        .isNotEmpty()
        .allSatisfy(group -> assertThat(cluster.findLeader(group.id())).isPresent());
    assertThat(cluster.awaitResult(node.getView().resolveTeam("north"))).contains(team);
    assertThat(cluster.awaitResult(node.getService().getStatus()).isCurrent()).isFalse();
    assertThat(cluster.awaitFailure(node.getView().resolveTeam("south")))
        .hasMessageContaining("the controller is unavailable");
    cluster.runFor(60_000);
    assertThat(node.isReady()).isTrue();
  }

  @Test
  void newCursorKeySignsOnlyWhenEveryNodeHasIt() {
    TestCluster cluster = TestCluster.createRunning(3, 1);
    cluster.stopNode(cluster.getNode(2));
    assertThat(cluster.awaitResult(cluster.getService().rotateCursorKey(AdminCall.of("admin"))))
        .isEqualTo(new ClusterService.KeyRotation(true, 2));
    cluster.runFor(8_000);
    assertThat(cluster.getNode(0).getView().getCursorKeys())
        .extracting(CursorKey::id)
        .containsExactly(1, 2);

    cluster.getNode(2).startProcess(false);
    cluster.runFor(8_000);
    assertThat(cluster.getNodes())
        .allSatisfy(
            node ->
                assertThat(node.getView().getCursorKeys())
                    .extracting(CursorKey::id)
                    .containsExactly(2, 1));
  }

  @ParameterizedTest(name = "{0} teams created after the rollback")
  @ValueSource(ints = {0, 1, 2})
  void nodeHaltsIfTheControllerHasLostCachedChanges(int laterTeamCount) {
    TestCluster cluster = new TestCluster(1, 1, 1, 4, 1).formCluster();
    TestNode controller = cluster.getNode(0);
    TestNode spare = cluster.startNewNode(true);
    cluster.waitUntilSettled();
    TestNode.DiskCopy oldDisk = controller.copyDisk();
    cluster.awaitResult(spare.getView().createTeam("lost"));
    cluster.stopNode(spare);
    controller.killProcess();
    controller.restoreDisk(oldDisk);
    controller.startProcess(false);
    cluster.waitUntilSettled();
    IntStream.range(0, laterTeamCount)
        .forEach(index -> cluster.awaitResult(controller.getView().createTeam("later-" + index)));

    CompletableFuture<Throwable> haltCause = new CompletableFuture<>();
    spare.getMachine().setHaltHandler(haltCause::complete);
    spare.startProcess(false);
    assertThat(cluster.awaitResult(haltCause))
        .hasMessageContaining("deleting this node's file cluster-view");

    spare.getMachine().getDisk().deleteFile("cluster-view");
    spare.startProcess(false);
    cluster.waitUntilSettled();
    assertThat(cluster.awaitResult(spare.getView().resolveTeam("lost"))).isEmpty();
  }

  @Test
  void impossibleNodeChangesAreRefused() {
    TestCluster cluster = TestCluster.createRunning(3, 1);
    ClusterService service = cluster.getService();
    assertRefusal(
        cluster.awaitFailure(service.drainNodes(AdminCall.of("admin"), 1)),
        ErrorCode.CONFLICT,
        "2 active nodes would remain");
    assertRefusal(
        cluster.awaitFailure(service.replaceNode(AdminCall.of("admin"), 1, 9)),
        ErrorCode.NOT_FOUND,
        "node 9 has never joined");
    assertRefusal(
        cluster.awaitFailure(service.assessLoss(9)),
        ErrorCode.NOT_FOUND,
        "node 9 has never joined");
    assertRefusal(
        cluster.awaitFailure(service.replaceNode(AdminCall.of("admin"), 1, 1)),
        ErrorCode.INVALID_REQUEST,
        "cannot replace itself");
    assertRefusal(
        cluster.awaitFailure(service.removeNodes(AdminCall.of("admin"), -1)),
        ErrorCode.INVALID_REQUEST,
        "must not be negative");
    assertThat(cluster.getStatus().nodes())
        .extracting(ClusterStatus.Node::mode)
        .containsOnly(ClusterStatus.NodeMode.ACTIVE);
  }

  @Test
  void repeatedOrExpiredCallDoesNotUndoALaterOne() {
    TestCluster cluster = TestCluster.createRunning(4, 1);
    ClusterService service = cluster.getService();
    AdminCall drain = new AdminCall("admin", "key", 1, AdminCall.NO_EXPIRY, () -> false);
    AdminCall otherRequest = new AdminCall("admin", "key", 2, AdminCall.NO_EXPIRY, () -> false);
    AdminCall expired = new AdminCall("admin", null, 0, 0, () -> false);
    assertThat(cluster.awaitResult(service.drainNodes(drain, 3))).isTrue();
    assertThat(cluster.awaitResult(service.addNodes(AdminCall.of("admin"), 3))).isTrue();

    assertThat(cluster.awaitResult(service.drainNodes(drain, 3))).isTrue();
    assertRefusal(
        cluster.awaitFailure(service.removeNodes(otherRequest, 3)), ErrorCode.KEY_REUSED, "key");
    assertRefusal(
        cluster.awaitFailure(service.drainNodes(expired, 3)),
        ErrorCode.UNAVAILABLE,
        "Request-Expires");
    assertThat(cluster.awaitResult(service.addNodes(AdminCall.of("admin"), 3))).isFalse();
  }

  @Test
  void callsAboveTheLimitAreRefusedUntilKeysExpireAndDropNoKey() {
    TestCluster cluster = TestCluster.createRunning(4, 1);
    ClusterService service = cluster.getService();
    cluster.awaitResult(service.drainNodes(createKeyedCall("drain"), 3));
    for (int index = 1; index < 1_024; index++) {
      cluster.awaitResult(service.addNodes(createKeyedCall("add" + index), 3));
    }

    assertThat(cluster.awaitResult(service.drainNodes(createKeyedCall("drain"), 3))).isTrue();
    assertThat(cluster.getStatus().nodes())
        .extracting(ClusterStatus.Node::mode)
        .containsOnly(ClusterStatus.NodeMode.ACTIVE);
    AdminCall excess = createKeyedCall("excess");
    assertRefusal(
        cluster.awaitFailure(service.drainNodes(excess, 3)),
        ErrorCode.OVERLOADED,
        "1024 cluster calls");
    assertRefusal(
        cluster.awaitFailure(service.openCluster(createKeyedCall("needless"))),
        ErrorCode.OVERLOADED,
        "1024 cluster calls");
    assertThat(cluster.awaitResult(service.declareRestore(createKeyedCall("restore"), "r1")))
        .isTrue();
    assertThat(cluster.awaitResult(service.openCluster(createKeyedCall("open")))).isTrue();

    cluster.runFor(16 * 60_000);
    assertThat(cluster.awaitResult(service.drainNodes(excess, 3))).isTrue();
  }

  private static AdminCall createKeyedCall(String key) {
    return new AdminCall("admin", key, 1, AdminCall.NO_EXPIRY, () -> false);
  }

  private static void assertRefusal(Throwable failure, ErrorCode code, String detail) {
    assertThat(failure)
        .hasMessageContaining(detail)
        .isInstanceOfSatisfying(
            ApiException.class, refusal -> assertThat(refusal.getCode()).isEqualTo(code));
  }

  private static long getControllerIndex(ClusterStatus status) {
    return status.controller().replicas().getFirst().appliedIndex();
  }
}
