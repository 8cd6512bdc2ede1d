package io.epochsync.cluster.control.replica;

import io.epochsync.cluster.control.state.Placement;
import io.epochsync.consensus.Member;
import io.epochsync.consensus.RaftReplica;
import io.epochsync.consensus.ReplicaStatus;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The next change that brings a group's Raft configuration to its {@link Placement}. A member is
 * promoted before another is removed, so a move never lowers the number of copies.
 */
record MembershipStep(Action action, Member member) {
  enum Action {
    ADD_LEARNER,
    PROMOTE,
    REMOVE,
    TRANSFER_LEADERSHIP
  }

  /** Returns the step that the leader with {@code status} can take now, if any. */
  static Optional<MembershipStep> findNext(ReplicaStatus status, Placement placement) {
    List<Member> members =
        Stream.concat(status.learners().stream(), status.voters().stream()).toList();
    if (!status.isConfigurationCommitted() || members.stream().anyMatch(placement::isOlderThan)) {
      return Optional.empty();
    }
    List<Member> targets = placement.getTargetMembers();
    Optional<Member> surplus =
        members.stream().filter(member -> !targets.contains(member)).findFirst();
    if (surplus.isPresent()) {
      // The newest voter is the leader's replacement, so handing over to it keeps the leader
      // counts.
      return surplus.get().equals(status.member())
          ? targets.reversed().stream()
              .filter(target -> status.voters().contains(target) && isCaughtUp(status, target))
              .findFirst()
              .map(target -> new MembershipStep(Action.TRANSFER_LEADERSHIP, target))
          : Optional.of(new MembershipStep(Action.REMOVE, surplus.get()));
    }
    Member joining = placement.joining();
    if (joining == null || status.voters().contains(joining)) {
      return Optional.empty();
    }
    if (!members.contains(joining)) {
      return Optional.of(new MembershipStep(Action.ADD_LEARNER, joining));
    }
    return isCaughtUp(status, joining)
        ? Optional.of(new MembershipStep(Action.PROMOTE, joining))
        : Optional.empty();
  }

  /** Returns whether the committed configuration in {@code status} equals {@code placement}. */
  static boolean hasReached(ReplicaStatus status, Placement placement) {
    List<Member> targets = placement.getTargetMembers();
    return status.isConfigurationCommitted()
        && status.learners().isEmpty()
        && status.voters().size() == targets.size()
        && status.voters().containsAll(targets);
  }

  static boolean isCaughtUp(ReplicaStatus status, Member member) {
    ReplicaStatus.Progress progress = status.followers().get(member);
    return progress != null && progress.isCaughtUp();
  }

  CompletableFuture<Void> applyTo(RaftReplica leader) {
    return switch (action) {
      case ADD_LEARNER -> leader.addLearner(member);
      case PROMOTE -> leader.promoteLearner(member);
      case REMOVE -> leader.removeMember(member);
      case TRANSFER_LEADERSHIP -> leader.transferLeadership(member.node());
    };
  }
}
