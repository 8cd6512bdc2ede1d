package io.epochsync.cluster.data.fence;

import io.epochsync.cluster.ClusterView;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.cluster.control.state.HistoryRecord;
import io.epochsync.cluster.data.admin.DeviceLookup;
import io.epochsync.cluster.data.replica.PartitionLeader;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.data.routing.PartitionCall;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.command.Command;
import io.epochsync.core.directory.Target;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Applies suspensions to administrators and reviewers, whose tokens need no membership.
 *
 * <p>A gate sends to such a user only while its {@link AdministratorCache} has the user. After the
 * directory has committed a suspension, every partition commits {@link Command.FenceSuspensions},
 * which invalidates that entry, and awaits its fence. A later entry needs a later directory lookup,
 * which finds the suspension. Owned by the event loop.
 */
public final class SuspensionFence {
  private final EventLoop loop;
  private final ClusterView view;
  private final PartitionRouter router;
  private final Directories directories;
  private final PartitionTable<PartitionReplica> replicas;
  private final Set<String> nextUsers = new LinkedHashSet<>();
  private CompletableFuture<Void> nextRound = new CompletableFuture<>();
  private boolean isRoundRunning;
  private @Nullable HistoryRecord cachedHistory;

  public SuspensionFence(
      EventLoop loop,
      ClusterView view,
      PartitionRouter router,
      Directories directories,
      PartitionTable<PartitionReplica> replicas) {
    this.loop = loop;
    this.view = view;
    this.router = router;
    this.directories = directories;
    this.replicas = replicas;
  }

  /** Fails if {@code user} is suspended. Needs no message if an open gate has cached the user. */
  public CompletableFuture<Void> authorizeUser(String user) {
    if (!view.getHistory().equals(cachedHistory)) {
      // A restore writes suspensions without a fence.
      cachedHistory = view.getHistory();
      replicas.values().forEach(replica -> replica.gate.invalidateAdministrators());
    }
    List<SendGate> gates =
        replicas.values().stream()
            .filter(PartitionReplica::isServing)
            .map(replica -> replica.gate)
            .toList();
    return gates.stream().anyMatch(gate -> gate.administrators.isAuthorized(user) && gate.isOpen())
        ? CompletableFuture.allOf()
        : lookUpUser(user, gates);
  }

  /**
   * Lets the gate of {@code replica} send to {@code channel}, or fails if its user is suspended.
   */
  public CompletableFuture<Void> authorizeReader(
      PartitionReplica replica, ResponseChannel channel) {
    String user = channel.findAdministrator();
    return user == null || replica.gate.administrators.isAuthorized(user)
        ? CompletableFuture.allOf()
        : lookUpUser(user, List.of(replica.gate));
  }

  /**
   * Completes when no node can send record data to {@code user}, whose suspension is committed.
   * Concurrent suspensions share one round over the partitions.
   */
  public CompletableFuture<Void> awaitFence(String user) {
    CompletableFuture<Void> round = nextRound;
    nextUsers.add(user);
    startRound();
    return round;
  }

  private CompletableFuture<Void> lookUpUser(String user, List<SendGate> gates) {
    List<AdministratorCache.Entry> entries =
        gates.stream().map(gate -> gate.administrators.getOrCreateEntry(user)).toList();
    return router
        .callLeader(directories.getPartition(user), DeviceLookup.READ_USER, Target.ofUser(user))
        .thenAccept(
            listing -> {
              if (listing.suspendedTeams() != null) {
                throw new ApiException(ErrorCode.FORBIDDEN, "user " + user + " is suspended");
              }
              entries.forEach(entry -> entry.isAuthorized = true);
            });
  }

  private void startRound() {
    if (isRoundRunning || nextUsers.isEmpty()) {
      return;
    }
    Command command = new Command.FenceSuspensions(List.copyOf(nextUsers));
    CompletableFuture<Void> round = nextRound;
    nextUsers.clear();
    nextRound = new CompletableFuture<>();
    isRoundRunning = true;
    Futures.forwardResult(
        loop,
        Futures.callAll(router.listPartitions(), partition -> fencePartition(partition, command))
            .whenComplete(
                (_, _) -> {
                  isRoundRunning = false;
                  loop.execute(this::startRound);
                })
            .thenAccept(_ -> {}),
        round);
  }

  /** A late copy of {@code command} only makes a read start again, so it needs no deadline. */
  private CompletableFuture<PartitionCall.Empty> fencePartition(int partition, Command command) {
    return router
        .callLeader(partition, PartitionLeader.EXECUTE, command)
        .thenCompose(
            _ -> router.callLeader(partition, LeaseGrantor.AWAIT_FENCE, PartitionCall.EMPTY));
  }
}
