package io.epochsync.consensus.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.consensus.Member;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.log.Configuration;
import io.epochsync.consensus.log.GroupLog;
import io.epochsync.consensus.runtime.Failures;
import io.microraft.MembershipChangeMode;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The membership changes and leadership transfers of one replica. Owned by the event loop. */
final class GroupAdministration {
  /** The last entries, the candidate's vote and another vote can each wait for two syncs. */
  private static final int TRANSFER_SYNC_COUNT = 6;

  private final HostContext context;
  private final Replica replica;
  private final GroupLog log;
  private @Nullable Transfer transfer;

  private record Transfer(int node, long deadlineMillis, CompletableFuture<Void> future) {}

  GroupAdministration(HostContext context, Replica replica, GroupLog log) {
    this.context = context;
    this.replica = replica;
    this.log = log;
  }

  CompletableFuture<Void> addLearner(Leadership leadership, Member member) {
    Configuration configuration = log.getConfiguration();
    if (configuration.getMembers().stream()
        .anyMatch(other -> other.node() == member.node() && !other.equals(member))) {
      return refuse("already has a member on node " + member.node());
    }
    return changeMembership(
        leadership, member, MembershipChangeMode.ADD_LEARNER, configuration.hasMember(member));
  }

  CompletableFuture<Void> promoteLearner(Leadership leadership, Member member) {
    boolean isVoter = log.getConfiguration().voters().contains(member);
    FollowerLink link = leadership.findLink(member);
    if (!isVoter && (link == null || !link.isCaughtUp())) {
      return refuse("has no learner " + member + " that has caught up");
    }
    return changeMembership(
        leadership, member, MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER, isVoter);
  }

  CompletableFuture<Void> removeMember(Leadership leadership, Member member) {
    return changeMembership(
        leadership,
        member,
        MembershipChangeMode.REMOVE_MEMBER,
        !log.getConfiguration().hasMember(member));
  }

  CompletableFuture<Void> transferLeadership(Leadership leadership, int node) {
    if (node == log.getMember().node()) {
      return completedFuture(null);
    }
    if (transfer != null || !log.isConfigurationCommitted()) {
      return refuse("has another transfer or a membership change in progress");
    }
    return findSuccessors(leadership)
        .filter(link -> link.getMember().node() == node)
        .findFirst()
        .map(link -> startTransfer(leadership, link))
        .orElseGet(() -> refuse("has no voter on node " + node + " that has caught up"));
  }

  /** Moves the leadership to any voter that can take it and that {@code isEligible} accepts. */
  void transferToAnyVoter(Leadership leadership, Predicate<FollowerLink> isEligible) {
    if (transfer == null) {
      // Only a heartbeat response shows that the voter's own disks work and have space.
      findSuccessors(leadership)
          .filter(link -> link.getConfirmedSequence() > 0 && !link.isStoreHung())
          .filter(isEligible)
          .findFirst()
          .ifPresent(link -> startTransfer(leadership, link));
    }
  }

  /** Ends a transfer that has succeeded or timed out. */
  void checkTransfer() {
    Transfer current = transfer;
    if (current == null) {
      return;
    }
    if (replica.getLeaderNode() == current.node()) {
      transfer = null;
      current.future().complete(null);
    } else if (replica.isStopped() || context.getActiveMillis() >= current.deadlineMillis()) {
      transfer = null;
      Leadership leadership = replica.getLeadership();
      if (leadership != null) {
        leadership.setSuccessor(null);
      }
      current
          .future()
          .completeExceptionally(
              new UnavailableException(
                  "node " + current.node() + " did not take over group " + log.getGroup()));
    }
  }

  private Stream<FollowerLink> findSuccessors(Leadership leadership) {
    return leadership.getLinks().stream()
        .filter(
            link ->
                link.isCaughtUp() && log.getConfiguration().voters().contains(link.getMember()));
  }

  private CompletableFuture<Void> startTransfer(Leadership leadership, FollowerLink link) {
    CompletableFuture<Void> future = new CompletableFuture<>();
    long syncLatencyMillis =
        Math.max(
            link.getSyncLatencyMillis(),
            replica.isStalled() ? 0 : context.wal().getSyncLatencyMillis());
    long timeoutMillis =
        context.config().electionTimeoutMillis() + TRANSFER_SYNC_COUNT * syncLatencyMillis;
    transfer =
        new Transfer(link.getMember().node(), context.getActiveMillis() + timeoutMillis, future);
    leadership.setSuccessor(link);
    return future;
  }

  private CompletableFuture<Void> changeMembership(
      Leadership leadership, Member member, MembershipChangeMode mode, boolean isInEffect) {
    if (isInEffect && log.isConfigurationCommitted()) {
      return completedFuture(null);
    }
    return leadership.changeMembership(member, mode).thenAccept(_ -> {});
  }

  private CompletableFuture<Void> refuse(String reason) {
    return Failures.createUnavailable("group " + log.getGroup() + " " + reason);
  }
}
