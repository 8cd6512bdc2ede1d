package io.epochsync.cluster.data.export;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.api.ExportService;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.cluster.control.state.OriginRecord;
import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.replica.PartitionLeader;
import io.epochsync.cluster.data.routing.AdminRouter;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.command.Command;
import io.epochsync.core.export.BackupCatalog;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.Lists;
import io.epochsync.core.recovery.ExportCursor;
import io.epochsync.core.recovery.RestoreBatch;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Starts, stops and serves the export, and passes reports and restored items to their partitions.
 */
public final class NodeExportService implements ExportService {
  public static final PartitionCall<PartitionCall.Empty, ExportCursor> START_SNAPSHOT =
      PartitionCall.create(
          RpcTypes.START_SNAPSHOT,
          PartitionCall.Empty.class,
          ExportCursor.class,
          (replica, _) ->
              replica
                  .getGroup()
                  .confirmLeadership()
                  .thenApply(
                      _ -> ExportCursor.startSnapshot(replica.partition, replica.getState())));

  public static final PartitionCall<PartitionCall.Empty, Command.SetExport> READ_SETTING =
      PartitionCall.createQuery(
          RpcTypes.READ_EXPORT_SETTING,
          PartitionCall.Empty.class,
          Command.SetExport.class,
          (state, _) -> new Command.SetExport(state.getExportLog().isEnabled()));

  /** Each start and stop commits here first, which orders them. */
  private static final int ORDERING_PARTITION = 0;

  private final EventLoop loop;
  private final ClusterView view;
  private final Hashes hashes;
  private final PartitionRouter router;
  private final AdminRouter adminRouter;
  private final ExportRead.Factory exportReads;
  private final IntFunction<ExportRead.Factory> ownerExports;

  public NodeExportService(
      EventLoop loop,
      ClusterView view,
      PartitionRouter router,
      AdminRouter adminRouter,
      ExportRead.Factory exportReads,
      IntFunction<ExportRead.Factory> ownerExports) {
    this.loop = loop;
    this.view = view;
    hashes = new Hashes(view.getDataId());
    this.router = router;
    this.adminRouter = adminRouter;
    this.exportReads = exportReads;
    this.ownerExports = ownerExports;
  }

  @Override
  public CompletableFuture<List<StreamStart>> startExport(AdminCall call) {
    // No snapshot starts before every partition records, so no state precedes a missing event.
    return ApiCalls.runOnLoop(
        loop,
        () ->
            commitEverywhere(call, new Command.SetExport(true))
                .thenCompose(_ -> router.callAllLeaders(START_SNAPSHOT, PartitionCall.EMPTY))
                .thenApply(cursors -> cursors.stream().map(this::describeStart).toList()));
  }

  @Override
  public CompletableFuture<Void> stopExport(AdminCall call) {
    return ApiCalls.runOnLoop(loop, () -> commitEverywhere(call, new Command.SetExport(false)));
  }

  @Override
  public void readPage(
      ExportCursor cursor,
      int maxBytes,
      long waitMillis,
      PageEncoder encoder,
      ResponseChannel channel) {
    ownerExports
        .apply(cursor.stream())
        .createRead(encoder, channel)
        .startPage(cursor, maxBytes, waitMillis);
  }

  @Override
  public void readPatient(String patient, PageEncoder encoder, ResponseChannel channel) {
    exportReads.createRead(encoder, channel).startPatient(patient);
  }

  @Override
  public CompletableFuture<Void> reportBackups(AdminCall call, BackupCatalog.Report report) {
    return ApiCalls.runOnLoop(
        loop,
        () ->
            adminRouter
                .executeOnce(
                    call, hashes, BackupCatalog.PARTITION, new Command.ReportBackups(report))
                .thenAccept(_ -> {}));
  }

  @Override
  public CompletableFuture<Void> writeRestoreBatch(RestoreBatch batch) {
    return ApiCalls.runOnLoop(
        loop,
        () -> {
          if (!view.isAwaitingRestore()) {
            throw new ApiException(ErrorCode.CONFLICT, "the cluster does not await a restore");
          }
          if (batch.partition() >= view.getPartitionCount()) {
            throw new ApiException(
                ErrorCode.INVALID_REQUEST, "partition " + batch.partition() + " does not exist");
          }
          return router
              .callLeader(
                  batch.partition(), PartitionLeader.EXECUTE, new Command.Restore(batch.items()))
              .thenAccept(_ -> {});
        });
  }

  private StreamStart describeStart(ExportCursor cursor) {
    return new StreamStart(cursor.encode(), router.getReplicaUrls(cursor.stream()));
  }

  /** The repeat of an unfinished call ends without effect if a later call has reversed it. */
  private CompletableFuture<Void> commitEverywhere(AdminCall call, Command.SetExport setting) {
    if (view.isAwaitingRestore()) {
      throw OriginRecord.createUnfinishedError();
    }
    return adminRouter
        .executeOnce(call, hashes, ORDERING_PARTITION, setting)
        .thenCompose(_ -> readSetting())
        .thenCompose(
            current ->
                current.equals(setting)
                    ? Futures.callAll(
                            listOtherPartitions(),
                            partition -> adminRouter.executeOnce(call, hashes, partition, setting))
                        .thenCompose(_ -> repairSetting(call, setting))
                    : completedFuture(null));
  }

  /** The commits of {@code written} can have overtaken those of a later call. */
  private CompletableFuture<Void> repairSetting(AdminCall call, Command.SetExport written) {
    return readSetting()
        .thenCompose(
            current ->
                current.equals(written)
                    ? completedFuture(null)
                    : Futures.callAll(
                            listOtherPartitions(),
                            partition -> adminRouter.executeCommand(call, partition, current))
                        .thenCompose(_ -> repairSetting(call, current)));
  }

  private CompletableFuture<Command.SetExport> readSetting() {
    return router.callLeader(ORDERING_PARTITION, READ_SETTING, PartitionCall.EMPTY);
  }

  private List<Integer> listOtherPartitions() {
    return Lists.subtract(router.listPartitions(), List.of(ORDERING_PARTITION));
  }
}
