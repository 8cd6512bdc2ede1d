package io.epochsync.cluster.data.sync;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.cursor.Timeline;
import io.epochsync.core.cursor.VersionSearch;
import io.epochsync.core.team.Feed;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a team's leader knows of a history that a restore from older disks has lost. */
public final class RestoreQueries {
  public static final PartitionCall<CursorQuery, CursorResponse> FIND_DIVERGENCES =
      PartitionCall.createQuery(
          RpcTypes.FIND_DIVERGENCES,
          CursorQuery.class,
          CursorResponse.class,
          (state, query) ->
              new CursorResponse(
                  query.cursors.stream()
                      .map(cursor -> new Verdict(state.findDivergence(query.team, cursor)))
                      .toList()));

  public static final PartitionCall<VersionQuery, VersionResponse> FIND_RESTORED_VERSIONS =
      PartitionCall.create(
          RpcTypes.FIND_RESTORED_VERSIONS,
          VersionQuery.class,
          VersionResponse.class,
          RestoreQueries::findVersions);

  record CursorQuery(String team, List<Cursor> cursors) {}

  /** One verdict for each cursor of the query. */
  record CursorResponse(List<Verdict> verdicts) {}

  /** {@code divergence} is null unless the cursor's history is lost. */
  record Verdict(Timeline.@Nullable TeamPosition divergence) {}

  record VersionQuery(String team, Timeline.TeamPosition divergence, List<String> patients) {}

  /** The version of each patient of the query at the divergence, or 0 if it is unknown. */
  record VersionResponse(List<Long> versions) {}

  private RestoreQueries() {}

  private static CompletableFuture<VersionResponse> findVersions(
      PartitionReplica replica, VersionQuery query) {
    return replica
        .getGroup()
        .confirmLeadership()
        .thenCompose(
            _ ->
                replica.loader.runQuery(
                    state ->
                        new VersionSearch(
                            requireNonNull(state.findTeam(query.team)),
                            query.divergence,
                            query.patients)))
        .thenCompose(search -> finishSearch(replica, search))
        .thenApply(
            search ->
                new VersionResponse(query.patients.stream().map(search::getVersion).toList()));
  }

  private static CompletableFuture<VersionSearch> finishSearch(
      PartitionReplica replica, VersionSearch search) {
    Feed.Range range = search.selectNextRange();
    if (range == null) {
      return completedFuture(search);
    }
    return replica
        .store
        .runJob(EventLoop.Priority.READ, store -> Optional.ofNullable(range.reader().apply(store)))
        .thenCompose(
            changes -> {
              search.addChanges(range, changes.orElse(null));
              return finishSearch(replica, search);
            });
  }
}
