package io.epochsync.cluster.data.maintenance;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.data.replica.PartitionLeader;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.Target;
import io.epochsync.core.directory.Directory;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.PartitionTable;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Sends the suspensions that only their own directory has, which are those from release 0.3.0 or
 * from a backup, to all partitions. Each leader searches its users once. Owned by the event loop.
 */
public final class SuspensionBackfill {
  private static final long INTERVAL_MILLIS = 2_000;
  private static final int PAGE_USER_COUNT = 256;

  private final EventLoop loop;
  private final ClusterView view;
  private final Directories directories;
  private final PartitionTable<PartitionReplica> replicas;
  private final Set<PartitionLeader> startedLeaders = new HashSet<>();

  /** {@code lastUser} is empty if the page has no user. */
  private record Page(String lastUser, List<String> unsentUsers) {}

  public SuspensionBackfill(
      EventLoop loop,
      ClusterView view,
      Directories directories,
      PartitionTable<PartitionReplica> replicas) {
    this.loop = loop;
    this.view = view;
    this.directories = directories;
    this.replicas = replicas;
  }

  public void schedule() {
    loop.schedule(
        INTERVAL_MILLIS,
        () -> {
          schedule();
          if (!view.isAwaitingRestore() && view.getFeatureLevel() >= FeatureLevel.ATOMIC_CALLS) {
            startSearches();
          }
        });
  }

  private void startSearches() {
    List<PartitionReplica> leaders =
        replicas.values().stream().filter(PartitionReplica::isLeader).toList();
    startedLeaders.retainAll(leaders.stream().map(PartitionReplica::getLeadership).toList());
    for (PartitionReplica replica : leaders) {
      PartitionLeader leader = replica.getLeadership();
      if (startedLeaders.add(leader)) {
        Futures.onComplete(
            loop, sendSuspensionsAfter(replica, ""), _ -> {}, _ -> startedLeaders.remove(leader));
      }
    }
  }

  private CompletableFuture<Void> sendSuspensionsAfter(PartitionReplica replica, String user) {
    return replica
        .loader
        .runQuery(state -> readPage(state.getDirectory(), user))
        .thenCompose(
            page ->
                page.lastUser.isEmpty()
                    ? completedFuture(null)
                    : Futures.callAll(page.unsentUsers, this::sendSuspension)
                        .thenComposeAsync(
                            _ -> sendSuspensionsAfter(replica, page.lastUser), loop::execute));
  }

  private CompletableFuture<Void> sendSuspension(String user) {
    return directories
        .runOperation(Target.ofUser(user), "", new AccessOperation.ResendSuspension())
        .thenAccept(_ -> {});
  }

  /** A directory sends a suspension to its own partition too. */
  private static Page readPage(Directory directory, String previousUser) {
    List<Directory.UserListing> users =
        directory.streamUsersAfter(previousUser).limit(PAGE_USER_COUNT).toList();
    return new Page(
        users.isEmpty() ? "" : users.getLast().user(),
        users.stream()
            .filter(listing -> listing.suspendedTeams() != null)
            .map(Directory.UserListing::user)
            .filter(user -> !directory.getSuspendedUsers().containsUser(user))
            .toList());
  }
}
