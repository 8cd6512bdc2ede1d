package io.epochsync.cluster.data.fence;

import io.epochsync.cluster.ClusterView;
import io.epochsync.cluster.RpcTypes;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.directory.Directory;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.model.RecordCodec;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Asks every reachable replica whether a user is suspended. It needs no leader, so a replica's
 * answer can be outdated. Runs on the event loop.
 */
public record SuspensionPoll(
    PeerRpc rpc,
    ClusterView view,
    Directories directories,
    PartitionTable<PartitionReplica> replicas) {
  private static final long TIMEOUT_MILLIS = 1_000;
  private static final RecordCodec<String> REQUEST_CODEC = RecordCodec.of(String.class);
  private static final RecordCodec<Boolean> RESPONSE_CODEC = RecordCodec.of(Boolean.class);

  public void registerHandler() {
    rpc.registerHandler(
        RpcTypes.FIND_SUSPENSION,
        (_, request) ->
            searchReplicas(REQUEST_CODEC.decode(request)).thenApply(RESPONSE_CODEC::encode));
  }

  /** Returns whether any replica has a suspension of {@code user}. */
  CompletableFuture<Boolean> findSuspension(String user) {
    byte[] request = REQUEST_CODEC.encode(user);
    return Futures.callAll(
            view.getNodes(),
            node ->
                rpc.callAllShards(node, RpcTypes.FIND_SUSPENSION, request, TIMEOUT_MILLIS)
                    .exceptionally(_ -> List.of()))
        .thenApply(nodes -> nodes.stream().flatMap(List::stream).anyMatch(RESPONSE_CODEC::decode));
  }

  private CompletableFuture<Boolean> searchReplicas(String user) {
    return Futures.callAll(
            List.copyOf(replicas.values()),
            replica ->
                replica
                    .loader
                    .runQuery(state -> isSuspended(replica.partition, state.getDirectory(), user))
                    .exceptionally(_ -> false))
        .thenApply(answers -> answers.contains(true));
  }

  /** Only the user's own directory has a suspension from release 0.3.0 or from a backup. */
  private boolean isSuspended(int partition, Directory directory, String user) {
    return partition == directories.getPartition(user)
        ? directory.getUser(user).suspendedTeams() != null
        : directory.getSuspendedUsers().containsUser(user);
  }
}
