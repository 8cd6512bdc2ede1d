package io.epochsync.cluster.control;

import static io.epochsync.cluster.control.SinglePartition.callOnLoop;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.RequestDeadline;
import io.epochsync.cluster.data.fence.TestFences;
import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.AccessRequest;
import io.epochsync.core.access.Target;
import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.TeamRef;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A mirror's leader checks a writer's membership in its own state, which must be current. */
class DeposedMirrorTest {
  private final SinglePartition partition = new SinglePartition(FeatureLevel.LATEST);
  private final TestNode leader = partition.getLeader();

  @Test
  void leaseDoesNotAuthorizeAWriteAfterTheFenceOfALaterLeader() {
    TeamRef mirror = runOnLeader(() -> leader.getView().createTeam("south"));
    runOperation(Target.ofUser("nurse"), new AccessOperation.SetMembership(mirror, true, null));
    runOperation(
        Target.ofPatient("p1"),
        new AccessOperation.AssignPatient(
            List.of(new TeamRef(SinglePartition.TEAM, 0), mirror), null));
    runOnLeader(() -> leader.findPartition(0).leases.acquire());
    assertThat(isForwardedWithoutPeers()).isTrue();

    runOnLeader(() -> TestFences.requestFence(leader.findPartition(0).gate, Long.MAX_VALUE));

    assertThat(isForwardedWithoutPeers()).isFalse();
  }

  private boolean isForwardedWithoutPeers() {
    Command.Push push =
        new Command.Push(
            "south",
            new Author("nurse", "tablet"),
            new Authority.AsMember(),
            List.of(Mutation.of("key", "p1", Operations.of(Operation.create("visit")))));
    return runOnLeader(
        () ->
            CompletableFuture.completedFuture(
                leader
                    .findPartition(0)
                    .getLeadership()
                    .executePush(push, 0, RequestDeadline.createUnlimited(0), null)
                    .isDone()));
  }

  private void runOperation(Target target, AccessOperation operation) {
    Command command = new Command.Submit(target, new AccessRequest(2, "admin", operation));
    runOnLeader(() -> leader.findPartition(0).getLeadership().commands.commit(command));
    partition.cluster.runFor(3_000);
  }

  private <T> T runOnLeader(Supplier<CompletableFuture<T>> call) {
    return partition.cluster.awaitResult(callOnLoop(leader, call));
  }
}
