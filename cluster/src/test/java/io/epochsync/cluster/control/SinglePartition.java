package io.epochsync.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.Caller;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.AccessRequest;
import io.epochsync.core.access.Target;
import io.epochsync.core.command.Command;
import io.epochsync.core.model.Lists;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.store.RowBatch;
import io.epochsync.core.store.Table;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A {@link TestCluster} of three nodes with the production data plane and one partition. */
final class SinglePartition {
  static final String TEAM = "north";

  final TestCluster cluster = new TestCluster(1, 3, 1, 1, 3);
  private int writeCount;

  SinglePartition(int featureLevel) {
    for (TestNode node : cluster.getNodes()) {
      node.useProductionDataPlane();
      node.setSupportedLevels(featureLevel, featureLevel);
    }
    cluster.formCluster();
    TestNode node = getLeader();
    TeamRef team = cluster.awaitResult(callOnLoop(node, () -> node.getView().createTeam(TEAM)));
    Command assignment =
        new Command.Submit(
            Target.ofPatient("p1"),
            new AccessRequest(1, "admin", new AccessOperation.AssignPatient(List.of(team), null)));
    cluster.awaitResult(
        callOnLoop(node, () -> node.findPartition(0).getLeadership().commands.commit(assignment)));
    assertWritable();
  }

  TestNode getLeader() {
    return cluster.getNode(
        cluster
            .waitForStatus(status -> status.partitions().getFirst().leader() >= 0)
            .partitions()
            .getFirst()
            .leader());
  }

  List<TestNode> getFollowers() {
    return Lists.subtract(cluster.getNodes(), List.of(getLeader()));
  }

  @Nullable String getWaitReason(TestNode node) {
    return cluster.getStatus().partitions().getFirst().replicas().stream()
        .filter(replica -> replica.node() == node.getId())
        .findFirst()
        .orElseThrow()
        .waitingFor();
  }

  /** Pushes a mutation, whose version must count every earlier one. */
  void assertWritable() {
    String record = "record-" + ++writeCount;
    Mutation mutation = Mutation.of(record, "p1", Operations.of(Operation.create(record)));
    SyncService service = getLeader().getProductionDataPlane().getSyncService();
    MutationResult result =
        cluster
            .awaitResult(
                service.push(
                    new Caller("admin", "", true, Long.MAX_VALUE),
                    List.of(mutation),
                    service.createPushDeadline(() -> false)))
            .getFirst();
    assertThat(result.version()).as("%s", result).isEqualTo(writeCount);
  }

  /** Stops {@code node}, replaces the row at {@code key}, or deletes it for null, and starts it. */
  void replaceRow(TestNode node, byte[] key, byte @Nullable [] value) {
    editStore(
        node,
        batch -> {
          assertThat(node.openStore(0).get(key)).isNotNull();
          if (value == null) {
            batch.delete(key);
          } else {
            batch.put(key, value);
          }
        });
  }

  /** Restarts {@code node} with a feed that has lost its changes, and continues at offset 100. */
  void corruptFeed(TestNode node) {
    ByteWriter tail = new ByteWriter().writeString(TEAM).writeVarint(0).writeVarint(100);
    byte[] row = tail.writeVarint(0).writeBytes(new byte[0]).toByteArray();
    editStore(node, batch -> batch.put(Table.FEED_TAIL.createKey(TEAM), row));
  }

  private void editStore(TestNode node, Consumer<RowBatch> edit) {
    cluster.runFor(1_000); // A follower applies entries lazily.
    cluster.stopNode(node);
    RowBatch batch = new RowBatch();
    edit.accept(batch);
    node.openStore(0).write(batch);
    node.openStore(0).sync();
    startNode(node);
  }

  void startNode(TestNode node) {
    node.startProcess(false);
    cluster.runFor(10_000);
  }

  static <T> CompletableFuture<T> callOnLoop(TestNode node, Supplier<CompletableFuture<T>> call) {
    return CompletableFuture.supplyAsync(call, node.getMachine().getLoop()::execute)
        .thenCompose(result -> result);
  }
}
