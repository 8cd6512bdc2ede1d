package io.epochsync.cluster.control.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochsync.cluster.control.state.StateRecord;
import io.epochsync.consensus.RaftGroup;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.protocol.ApiException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Commits changes of the {@link ClusterState} one at a time, each planned from the state that the
 * previous one left. It lasts for one term of leadership. Runs on the event loop.
 */
final class ChangeQueue {
  private static final int MAX_QUEUED_CHANGES = 4_096;

  private record Change(Supplier<List<StateRecord>> planner, CompletableFuture<Void> result) {}

  private final EventLoop loop;
  private final RaftGroup group;
  private final ControllerStateMachine stateMachine;
  private final Queue<Change> changes = new ArrayDeque<>();

  ChangeQueue(EventLoop loop, RaftGroup group, ControllerStateMachine stateMachine) {
    this.loop = loop;
    this.group = group;
    this.stateMachine = stateMachine;
  }

  /**
   * Commits the records that {@code planner} returns. If it returns none, leadership is confirmed
   * instead, so that a deposed leader never reports success. It can throw {@link ApiException}.
   */
  CompletableFuture<Void> commitChange(Supplier<List<StateRecord>> planner) {
    if (changes.size() >= MAX_QUEUED_CHANGES) {
      return Failures.createUnavailable(
          "the controller has " + MAX_QUEUED_CHANGES + " queued changes");
    }
    Change change = new Change(planner, new CompletableFuture<>());
    changes.add(change);
    if (changes.size() == 1) {
      startChange(change);
    }
    return change.result();
  }

  private void startChange(Change change) {
    Futures.continueOnLoop(
        loop,
        proposeChange(change),
        _ -> finishChange().complete(null),
        failure -> finishChange().completeExceptionally(failure));
  }

  private CompletableFuture<Void> proposeChange(Change change) {
    List<StateRecord> records;
    try {
      records = change.planner().get();
    } catch (ApiException refusal) {
      return failedFuture(refusal);
    }
    if (records.isEmpty()) {
      return group.confirmLeadership();
    }
    return group
        .propose(stateMachine.encodeEntry(stateMachine.getState().addHostsRecords(records)))
        .thenCompose(
            isApplied ->
                (Boolean) isApplied
                    ? completedFuture(null)
                    : Failures.createUnavailable("the cluster state changed during the proposal"));
  }

  /** Starts the next change, and returns the result future of the finished one. */
  private CompletableFuture<Void> finishChange() {
    Change finished = changes.remove();
    if (!changes.isEmpty()) {
      startChange(changes.element());
    }
    return finished.result();
  }
}
