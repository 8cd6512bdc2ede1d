package io.epochsync.simulation.workload;

import io.epochsync.backup.writer.SegmentBuilder;
import io.epochsync.cluster.ClusterNode;
import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.ExportService;
import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.core.export.ExportRecord;
import io.epochsync.core.recovery.ClusterManifest;
import io.epochsync.core.recovery.ExportCursor;
import io.epochsync.core.recovery.ExportPage;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Limits;
import io.epochsync.simulation.check.ExportChecker;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** The calls of one process of a backup. Each is repeated on random nodes until it succeeds. */
final class ExportClient implements SegmentBuilder.Reader {
  private static final long RETRY_MILLIS = 200;
  private static final long READ_TIMEOUT_MILLIS = 15_000;

  final List<ExportRecord> snapshot = new ArrayList<>();
  final Map<Integer, List<ExportRecord>> changesByStream = new TreeMap<>();

  /** For each stream, the virtual time of the last request that got a heartbeat. */
  final Map<Integer, Long> heartbeatTimes = new TreeMap<>();

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Choices choices;
  private final Runnable afterHandler;
  private int blockedStream = -1;
  private boolean isOpen = true;

  ExportClient(SimulatedCluster cluster, Choices choices, Runnable afterHandler) {
    this.cluster = cluster;
    this.choices = choices;
    this.afterHandler = afterHandler;
    scheduler = cluster.getScheduler();
  }

  /** No handler runs afterwards. */
  void close() {
    isOpen = false;
  }

  boolean isOpen() {
    return isOpen;
  }

  /** Leaves the later requests for {@code stream} without a response. */
  void blockStream(int stream) {
    blockedStream = stream;
  }

  void startSnapshot(Consumer<List<String>> handler) {
    callNodes(
        node -> node.getExportService().startExport(AdminCall.of("backup")),
        streams ->
            handler.accept(streams.stream().map(ExportService.StreamStart::cursor).toList()));
  }

  @Override
  public void readManifest(Consumer<ClusterManifest> handler) {
    callNodes(node -> node.getClusterService().readManifest(), handler);
  }

  @Override
  public void readPage(int stream, String text, Consumer<ExportPage> handler) {
    if (stream == blockedStream) {
      return;
    }
    ExportCursor cursor = ExportCursor.decode(text);
    long requestTime = scheduler.getTimeMicros();
    Runnable read =
        () ->
            repeatRequest(
                () ->
                    requestPage(
                        (service, socket) ->
                            service.readPage(
                                cursor,
                                Limits.MIN_PAGE_BYTES,
                                0,
                                ExportService.BINARY_ENCODER,
                                socket)),
                page -> {
                  if (page != null) {
                    recordPage(stream, page, requestTime);
                  }
                  handler.accept(page);
                });
    // A slow snapshot can miss a patient that moves.
    scheduler.scheduleMillis(choices.drawLogUniform(1, 1_000), read);
  }

  @Override
  public void readPatient(String patient, Consumer<List<ExportRecord>> handler) {
    cluster.getCheckers().statistics().countEvent("patients that a snapshot has missed");
    repeatRequest(
        () ->
            requestPage(
                (service, socket) ->
                    service.readPatient(patient, ExportService.BINARY_ENCODER, socket)),
        page -> {
          List<ExportRecord> records = page == null ? List.of() : page.records();
          snapshot.addAll(records);
          handler.accept(records);
        });
  }

  private void recordPage(int stream, ExportPage page, long requestTime) {
    (page.isSnapshot() ? snapshot : changesByStream.computeIfAbsent(stream, _ -> new ArrayList<>()))
        .addAll(page.records());
    if (page.heartbeatMillis() != null) {
      heartbeatTimes.put(stream, requestTime);
    }
  }

  private <T> void callNodes(
      Function<ClusterNode, CompletableFuture<T>> call, Consumer<T> handler) {
    repeatRequest(() -> cluster.callNode(choices.selectElement(cluster.getNodes()), call), handler);
  }

  private <T> void repeatRequest(Supplier<CompletableFuture<T>> request, Consumer<T> handler) {
    if (isOpen) {
      cluster.handleResult(
          request.get(),
          result -> {
            if (isOpen) {
              handler.accept(result);
              afterHandler.run();
            }
          },
          _ -> scheduler.scheduleMillis(RETRY_MILLIS, () -> repeatRequest(request, handler)));
    }
  }

  /** The result is null for an expired cursor or a purged patient. */
  private CompletableFuture<ExportPage> requestPage(
      BiConsumer<ExportService, SimulatedSocket> request) {
    CompletableFuture<ExportPage> page = new CompletableFuture<>();
    SimulatedSocket socket =
        cluster.startExportRead(
            choices.selectElement(cluster.getNodes()),
            request,
            new SimulatedSocket.Receiver() {
              @Override
              public void onResponse(GatedResponse response) {
                page.complete(ExportChecker.decodePage(response));
              }

              @Override
              public void onRefusal(ApiException refusal) {
                // A backup would close the cluster.
                cluster
                    .getCheckers()
                    .violations()
                    .require(
                        refusal.getCode() != ErrorCode.HISTORY_CHANGED,
                        "I7: the export reports a lost history without a restore",
                        refusal);
                if (refusal.getCode() == ErrorCode.NOT_FOUND
                    || refusal.getCode() == ErrorCode.EXPORT_CURSOR_EXPIRED) {
                  page.complete(null);
                }
                page.completeExceptionally(refusal);
              }

              @Override
              public void onReset() {
                page.cancel(false);
              }
            });
    socket.setSpeed(choices.drawSpeed(0.1));
    scheduler.scheduleMillis(READ_TIMEOUT_MILLIS, socket::resetConnection);
    return page;
  }
}
