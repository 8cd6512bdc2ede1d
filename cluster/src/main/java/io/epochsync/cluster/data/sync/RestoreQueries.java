package io.epochsync.cluster.data.sync;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.RpcTypes;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.PartitionCall;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.partition.Timeline;
import io.epochsync.core.team.Feed;
import io.epochsync.core.team.VersionSearch;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a team's leader knows of a history that a restore from older disks has lost. */
public final class RestoreQueries {
  public static final PartitionCall<CursorQuery, CursorAnswer> FIND_DIVERGENCES =
      PartitionCall.createQuery(
          RpcTypes.FIND_DIVERGENCES,
          CursorQuery.class,
          CursorAnswer.class,
          (state, query) ->
              new CursorAnswer(
                  query.cursors.stream()
                      .map(cursor -> new Verdict(state.findDivergence(query.team, cursor)))
                      .toList()));

  public static final PartitionCall<VersionQuery, VersionAnswer> FIND_RESTORED_VERSIONS =
      PartitionCall.create(
          RpcTypes.FIND_RESTORED_VERSIONS,
          VersionQuery.class,
          VersionAnswer.class,
          RestoreQueries::findVersions);

  record CursorQuery(String team, List<Cursor> cursors) {}

  /** One verdict for each cursor of the query. */
  record CursorAnswer(List<Verdict> verdicts) {}

  /** {@code divergence} is null unless the cursor's history is lost. */
  record Verdict(Timeline.@Nullable TeamPosition divergence) {}

  record VersionQuery(String team, Timeline.TeamPosition divergence, List<String> patients) {}

  /** The version of each patient of the query at the divergence, or 0 if it is unknown. */
  record VersionAnswer(List<Long> versions) {}

  private RestoreQueries() {}

  private static CompletableFuture<VersionAnswer> findVersions(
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
            search -> new VersionAnswer(query.patients.stream().map(search::getVersion).toList()));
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
