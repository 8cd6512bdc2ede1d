package io.epochsync.cluster.spi;

import io.epochsync.cluster.control.state.HistoryLoss;
import io.epochsync.cluster.control.state.HistoryRecord;
import io.epochsync.cluster.control.state.InconsistencyRecord;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.core.cursor.CursorKey;
import io.epochsync.core.model.TeamRef;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One shard's cached copy of the controller's state. It stays usable while the controller is down.
 * All methods and futures run on the event loop; futures fail with {@link UnavailableException}.
 */
public interface ClusterView {
  int getLocalNode();

  /**
   * Returns whether none of this node's voters serves and the controller or all its peers are
   * silent, so that a request is better refused than retried.
   */
  boolean isIsolated();

  /** Returns the nodes to which this node's link is slow or flapping. */
  List<Integer> getDegradedPeers();

  /** Returns whether the controller has judged {@code node} much slower than its peers. */
  boolean isSlow(int node);

  /** Returns this node's speed, from 0 if it is slow to 1 if it is about as fast as most. */
  double getLocalSpeed();

  /** Returns whether this node needed all its cores at its latest heartbeat. */
  boolean isCpuSaturated();

  /** Returns the leader of {@code partition} if it is another node, and is not slow. */
  default OptionalInt findOtherLeader(int partition) {
    int leader = getReplicaNodes(partition).getFirst();
    return leader == getLocalNode() || isSlow(leader)
        ? OptionalInt.empty()
        : OptionalInt.of(leader);
  }

  /** Returns the seed of hashes and cursors: the cluster's ID, or that of the restored cluster. */
  long getDataId();

  /** Returns whether the cluster was created for a restore that has not finished. */
  boolean isAwaitingRestore();

  int getPartitionCount();

  /** Returns the interval at which this node reports to the controller, and gets its hints. */
  long getHeartbeatMillis();

  /** Returns the nodes that may ever have had a replica of {@code partition}. */
  List<Integer> listHosts(int partition);

  /** Returns the committed feature level, which every node supports. */
  int getFeatureLevel();

  /** Returns the declared restores, and whether the cluster is closed to tablets. */
  HistoryRecord getHistory();

  /** Returns null unless partitions are known to disagree. */
  @Nullable InconsistencyRecord findInconsistency();

  /** Closes the cluster. Completes when every reachable node refuses tablets, and never fails. */
  CompletableFuture<Void> reportLoss(HistoryLoss loss);

  /**
   * Completes when the voters of {@code partition} would detect a restore in place of files from
   * before the call.
   */
  CompletableFuture<Void> renewCloneMarkers(int partition);

  /** Returns the keys that verify cursors. The first one signs new cursors. */
  List<CursorKey> getCursorKeys();

  /**
   * Returns the nodes that hold {@code partition}, starting with its last known leader. Slow
   * followers are last.
   */
  List<Integer> getReplicaNodes(int partition);

  /** Returns whether this node can have rows of {@code partition}, which this shard must own. */
  boolean hasLocalStore(int partition);

  /** Deletes the files of a corrupt store that this node has replaced at a start. */
  CompletableFuture<Void> deleteReplacedStore();

  /** Returns the nodes whose replicas of {@code partition} vote. */
  List<Integer> getVoterNodes(int partition);

  /** Returns the nodes of the cluster in ID order, without the removed ones. */
  List<Integer> getNodes();

  /** Completes when the cache has everything that the controller committed before the call. */
  CompletableFuture<Void> synchronize();

  /**
   * Records durably that this node's disk has no data of each partition's first {@code newCounts}
   * purges. Returns false instead if it has not recorded {@code baseCounts}.
   */
  CompletableFuture<Boolean> advanceErasedCounts(List<Long> baseCounts, List<Long> newCounts);

  List<TeamRef> listCachedTeams();

  /** Returns the base URL at which clients reach {@code node}. */
  String getClientUrl(int node);

  /** Returns the team from the cache, or null. Any thread may call this method. */
  @Nullable TeamRef findCachedTeam(String team);

  /**
   * Returns the team, asking the controller if it is not cached. Empty means that it is unknown.
   */
  CompletableFuture<Optional<TeamRef>> resolveTeam(String team);

  /** Returns the team, or fails with 404. */
  default CompletableFuture<TeamRef> requireTeam(String team) {
    return resolveTeam(team)
        .thenApply(
            found ->
                found.orElseThrow(
                    () ->
                        new ApiException(ErrorCode.NOT_FOUND, "team " + team + " does not exist")));
  }

  /** Returns the team, after placing it on the least loaded partition if it is new. */
  CompletableFuture<TeamRef> createTeam(String team);
}
