package io.epochsync.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.ClusterService;
import io.epochsync.cluster.api.ClusterStatus.NodeHealth;
import io.epochsync.cluster.api.LossAssessment;
import io.epochsync.cluster.api.LossAssessment.Risk;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LossDeclarationTest {
  private static final AdminCall CALL = AdminCall.of("operator");

  private final TestCluster cluster = TestCluster.createRunning(3, 6);

  @Test
  void serviceResumesAndLostNodeCannotReturn() {
    TestNode lost = cluster.getNode(2);
    lost.killProcess();
    LossAssessment outdated = assessLoss(Risk.NONE);
    restartNodes(cluster.getNode(1));
    assertThat(cluster.findLeader(0)).isEmpty();
    assertThat(cluster.getNode(1).getWaitReason())
        .contains("6 of 6 replicas do not serve", "nodes [2]", "declare-lost");

    assertRefusal(declareLost(outdated), "confirmation does not match");
    LossAssessment assessment = assessLoss(Risk.IF_DISK_IS_OLD);
    assertThat(assessment.groups().getFirst().restartedNodes()).containsExactly(1);
    assertThat(cluster.awaitResult(declareLost(assessment))).isTrue();
    cluster.runFor(15_000);
    cluster.assertWritable();
    assertThat(cluster.awaitResult(declareLost(assessment))).isFalse();

    restartNodes(cluster.getNode(0), cluster.getNode(1));
    cluster.assertWritable();
    assertThat(cluster.getStatus().nodes().get(2).health()).isEqualTo(NodeHealth.LOST);

    List<Throwable> haltCauses = new ArrayList<>();
    lost.getMachine().setHaltHandler(haltCauses::add);
    restartNodes(lost);
    assertThat(haltCauses.getFirst()).hasMessageContaining("node 2 was declared lost");
    assertRefusal(getService().addNodes(CALL, 2), "was declared lost");

    cluster.startNewNode(false);
    cluster.waitForStatus(status -> status.nodes().size() == 4);
    cluster.awaitResult(getService().removeNodes(CALL, 2));
    cluster.assertFullyReplicated();
  }

  /** Nodes 1 and 2 commit writes. Node 1 is wiped while node 2 is down. */
  @Test
  void assessmentWarnsOfEmptyDiskAndChangesNothing() {
    cluster.getNode(0).killProcess();
    cluster.runFor(5_000);
    cluster.getNodes().forEach(TestNode::killProcess);
    cluster.getNode(1).wipeDisk();
    restartNodes(cluster.getNode(0), cluster.getNode(1));

    assertThat(assessLoss(Risk.MAJORITY_LOST).groups())
        .allSatisfy(group -> assertThat(group.emptyNodes()).containsExactly(1));
    cluster.runFor(10_000);
    assertThat(cluster.findLeader(0)).isEmpty();
    cluster.getNode(2).startProcess(false);
    cluster.assertFullyReplicated();
  }

  @Test
  void repeatWithTheSameKeyGetsTheFirstResult() {
    cluster.getNode(2).killProcess();
    String confirmation = assessLoss(Risk.NONE).confirmation();
    AdminCall call = new AdminCall("operator", "key", 1, AdminCall.NO_EXPIRY, () -> false);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(
              cluster.awaitResult(
                  getService().declareLost(call, 2, confirmation, CompletableFuture::allOf)))
          .isTrue();
    }
  }

  @Test
  void refusesRunningNodeAndLossOfMajority() {
    assertRefusal(getService().assessLoss(2), "node 2 is running");
    cluster.getNode(2).killProcess();
    cluster.awaitResult(declareLost(assessLoss(Risk.NONE)));
    cluster.getNode(1).killProcess();
    assertRefusal(getService().assessLoss(1), "no majority without nodes [1, 2]");

    cluster.getNode(1).wipeDisk();
    restartNodes(cluster.getNode(1));
    cluster.assertWritable();
  }

  private LossAssessment assessLoss(Risk expectedRisk) {
    LossAssessment assessment = cluster.awaitResult(getService().assessLoss(2));
    assertThat(assessment.groups())
        .hasSize(7)
        .extracting(LossAssessment.Group::risk)
        .containsOnly(expectedRisk);
    return assessment;
  }

  private CompletableFuture<Boolean> declareLost(LossAssessment assessment) {
    return getService()
        .declareLost(CALL, assessment.node(), assessment.confirmation(), CompletableFuture::allOf);
  }

  private void assertRefusal(CompletableFuture<?> call, String expectedText) {
    assertThat(cluster.awaitFailure(call)).hasMessageContaining(expectedText);
  }

  private void restartNodes(TestNode... nodes) {
    for (TestNode node : nodes) {
      node.killProcess();
      node.startProcess(false);
    }
    cluster.runFor(20_000);
  }

  private ClusterService getService() {
    return cluster.getNode(0).getService();
  }
}
