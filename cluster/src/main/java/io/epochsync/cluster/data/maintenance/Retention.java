package io.epochsync.cluster.data.maintenance;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.CommandDeadline;
import io.epochsync.cluster.data.admission.DataPlaneConfig;
import io.epochsync.cluster.data.replica.CommandQueue;
import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.command.Command;
import io.epochsync.core.export.ExportBlocks;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.store.Store;
import io.epochsync.core.team.Team;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/** Moves tombstone horizons, on request and as changes outlive the retention period. */
public final class Retention {
  public static final PartitionCall<Request, Response> TRUNCATE =
      PartitionCall.create(
          RpcTypes.TRUNCATE_FEEDS, Request.class, Response.class, Retention::truncateFeeds);

  private static final long INTERVAL_MILLIS = 600_000;

  /** With {@code isDryRun}, the answer says whether changes would be dropped. */
  public record Request(long beforeMillis, boolean isDryRun, CommandDeadline deadline) {}

  public record Response(boolean hasDroppedChanges) {}

  /** A feed or an export log. {@code search} finds its new horizon on any thread. */
  private record Log(
      ToLongFunction<Store> search, LongSupplier horizon, LongFunction<Command> truncation) {}

  private Retention() {}

  /** Truncates the partitions that this shard leads at every interval. */
  public static void schedule(
      EventLoop loop, DataPlaneConfig config, PartitionTable<PartitionReplica> replicas) {
    loop.schedule(
        INTERVAL_MILLIS,
        () -> {
          long beforeMillis = loop.getWallMillis() - config.maintenance().retention().toMillis();
          List<PartitionReplica> leaders =
              replicas.values().stream().filter(PartitionReplica::isLeader).toList();
          Futures.onComplete(
              loop,
              Futures.callAll(
                  leaders,
                  replica ->
                      truncateFeeds(
                          replica, new Request(beforeMillis, false, CommandDeadline.NONE))),
              _ -> schedule(loop, config, replicas),
              _ -> schedule(loop, config, replicas));
        });
  }

  /** The leader turns the time into offsets, so that applying the commands reads no block. */
  private static CompletableFuture<Response> truncateFeeds(
      PartitionReplica replica, Request request) {
    CommandQueue commands = replica.getLeadership().commands;
    return replica
        .getGroup()
        .confirmLeadership()
        .thenCompose(
            _ ->
                Futures.callAll(
                    listLogs(replica.getState(), request.beforeMillis),
                    log ->
                        replica
                            .store
                            .runJob(EventLoop.Priority.BACKGROUND, log.search::applyAsLong)
                            .thenCompose(
                                offset ->
                                    offset > log.horizon.getAsLong() && !request.isDryRun
                                        ? commands
                                            .commit(log.truncation.apply(offset), request.deadline)
                                            .thenApply(_ -> true)
                                        : completedFuture(offset > log.horizon.getAsLong()))))
        .thenApply(truncated -> new Response(truncated.contains(true)));
  }

  private static List<Log> listLogs(Partition state, long beforeMillis) {
    List<Log> logs = new ArrayList<>();
    for (Team team : state.getTeams()) {
      logs.add(
          new Log(
              team.getFeed().createHorizonSearch(beforeMillis),
              team.getFeed()::getHorizon,
              offset -> new Command.Truncate(team.getName(), offset)));
    }
    ExportBlocks blocks = state.getExportLog().captureBlocks();
    logs.add(
        new Log(
            store -> blocks.findHorizon(store, beforeMillis),
            state.getExportLog()::getHorizon,
            Command.TruncateExport::new));
    return logs;
  }
}
