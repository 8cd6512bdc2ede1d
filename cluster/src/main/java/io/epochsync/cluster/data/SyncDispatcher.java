package io.epochsync.cluster.data;

import io.epochsync.cluster.api.Caller;
import io.epochsync.cluster.api.RequestDeadline;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.consensus.runtime.Shard;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.partition.WriteStatus;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.PullRequest;
import io.epochsync.protocol.TeamRoute;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Passes each call of a tablet to the shard that owns its partition, on the caller's thread. A
 * wrong choice only costs time, because every shard reaches every partition by message.
 */
record SyncDispatcher(DataPlanes dataPlanes) implements SyncService {
  @Override
  public CompletableFuture<List<TeamRoute>> listTeams(Caller caller) {
    return getDirectoryService(caller.user()).listTeams(caller);
  }

  @Override
  public RequestDeadline createPushDeadline(BooleanSupplier isAbandoned) {
    return getMainService().createPushDeadline(isAbandoned);
  }

  @Override
  public CompletableFuture<List<MutationResult>> push(
      Caller caller, List<Mutation> mutations, RequestDeadline deadline) {
    return selectService(mutations).push(caller, mutations, deadline);
  }

  @Override
  public CompletableFuture<List<WriteStatus>> readWriteStatuses(
      Caller caller, List<WriteQuery> writes) {
    return getDirectoryService(caller.user()).readWriteStatuses(caller, writes);
  }

  @Override
  public CompletableFuture<List<String>> listAccessiblePatients(
      Caller caller, List<WriteQuery> writes) {
    return getDirectoryService(caller.user()).listAccessiblePatients(caller, writes);
  }

  @Override
  public <T> CompletableFuture<T> admitBulkPush(
      Caller caller,
      @Nullable String team,
      int bodyBytes,
      RequestDeadline deadline,
      Function<RequestDeadline, CompletableFuture<T>> parse) {
    return getTeamService(team).admitBulkPush(caller, team, bodyBytes, deadline, parse);
  }

  @Override
  public void pull(
      Caller caller, PullRequest request, PageEncoding encoding, ResponseChannel channel) {
    getTeamService(request.team()).pull(caller, request, encoding, channel);
  }

  private SyncService selectService(List<Mutation> mutations) {
    if (mutations.isEmpty()) {
      return getMainService();
    }
    Mutation first = mutations.getFirst();
    return first.team() == null
        ? getDirectoryService(first.patient())
        : getTeamService(first.team());
  }

  /** A team that is not cached goes to the main shard, whose cache this method reads. */
  private SyncService getTeamService(@Nullable String team) {
    TeamRef cached = team == null ? null : getMainPlane().view.findCachedTeam(team);
    return cached == null ? getMainService() : getPartitionService(cached.partition());
  }

  private SyncService getDirectoryService(String id) {
    return getPartitionService(getMainPlane().directories.getPartition(id));
  }

  private SyncService getPartitionService(int partition) {
    return dataPlanes.getShardService(getMainPlane().shard.getOwnerIndex(partition));
  }

  private SyncService getMainService() {
    return dataPlanes.getShardService(Shard.MAIN_INDEX);
  }

  private ShardDataPlane getMainPlane() {
    return dataPlanes.getPlane(Shard.MAIN_INDEX);
  }
}
