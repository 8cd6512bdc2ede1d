package io.epochsync.simulation.workload;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.ExportService;
import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.core.export.ExportEvent;
import io.epochsync.core.export.ExportRecord;
import io.epochsync.core.recovery.ExportCursor;
import io.epochsync.core.recovery.ExportPage;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Limits;
import io.epochsync.simulation.check.ExportChecker;
import io.epochsync.simulation.check.RestoreChecker;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedSocket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/**
 * Archives the export as a backup does: from random nodes, and from a new snapshot after an expiry.
 */
public final class BackupReader {
  private static final long RETRY_MILLIS = 200;
  private static final long READ_TIMEOUT_MILLIS = 15_000;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Administrator administrator;
  private final Choices choices;
  private Backup backup = new Backup();

  private static final class Backup {
    final List<ExportRecord> snapshot = new ArrayList<>();
    final List<List<ExportRecord>> changesByStream = new ArrayList<>();

    /** For each stream, the virtual time of the last request that got a heartbeat. */
    final Map<Integer, Long> heartbeatTimes = new HashMap<>();

    int remainingSnapshotReadCount = Integer.MAX_VALUE;
    long snapshotEndTime = Long.MAX_VALUE;
  }

  public BackupReader(SimulatedCluster cluster, Administrator administrator) {
    this.cluster = cluster;
    this.administrator = administrator;
    scheduler = cluster.getScheduler();
    choices = new Choices(scheduler.createRandom());
  }

  public void scheduleStart() {
    scheduler.scheduleMillis(choices.drawLogUniform(1, 20_000), this::startBackup);
  }

  /** Returns whether the backup is complete, and has what was acknowledged before {@code time}. */
  public boolean isCurrentAt(long time) {
    long requiredTime = Math.max(time, backup.snapshotEndTime);
    return backup.snapshotEndTime != Long.MAX_VALUE
        && backup.heartbeatTimes.values().stream().filter(beat -> beat > requiredTime).count()
            == backup.changesByStream.size();
  }

  /** Stops reading, and checks a restore of everything and restores of streams that end early. */
  public void checkRestores() {
    Backup finished = backup;
    backup = new Backup();
    RestoreChecker checker = new RestoreChecker(cluster.getCheckers(), readDataId());
    checker.checkRestore(joinStreams(finished, List::size), true);
    for (int count = 0; count < 5; count++) {
      checker.checkRestore(
          joinStreams(finished, changes -> choices.random().nextInt(changes.size() + 1)), false);
    }
  }

  private long readDataId() {
    return scheduler
        .awaitResult(
            administrator.repeatCall(
                "manifest", node -> node.getClusterService().readManifest(), _ -> {}),
            READ_TIMEOUT_MILLIS)
        .dataId();
  }

  private static List<ExportRecord> joinStreams(
      Backup source, ToIntFunction<List<ExportRecord>> length) {
    List<ExportRecord> records = new ArrayList<>(source.snapshot);
    source.changesByStream.forEach(
        changes -> records.addAll(changes.subList(0, length.applyAsInt(changes))));
    return records;
  }

  private void startBackup() {
    Backup started = new Backup();
    backup = started;
    cluster.handleResult(
        cluster.callNode(
            choices.selectElement(cluster.getNodes()),
            node -> node.getExportService().startExport(AdminCall.of("backup"))),
        streams -> {
          cluster.getCheckers().statistics().countEvent("backups");
          started.remainingSnapshotReadCount = streams.size();
          streams.forEach(_ -> started.changesByStream.add(new ArrayList<>()));
          streams.forEach(stream -> readStream(started, ExportCursor.decode(stream.cursor())));
        },
        _ -> scheduler.scheduleMillis(RETRY_MILLIS, this::startBackup));
  }

  private void readStream(Backup target, ExportCursor cursor) {
    long requestTime = scheduler.getTimeMicros();
    readPage(
        target,
        (service, socket) ->
            service.readPage(
                cursor, Limits.MIN_PAGE_BYTES, 0, ExportService.BINARY_ENCODER, socket),
        page -> {
          ExportCursor next = ExportCursor.decode(page.cursor());
          (page.isSnapshot() ? target.snapshot : target.changesByStream.get(cursor.stream()))
              .addAll(page.records());
          if (page.heartbeatMillis() != null) {
            target.heartbeatTimes.put(cursor.stream(), requestTime);
          }
          if (cursor.isInSnapshot()
              && !next.isInSnapshot()
              && --target.remainingSnapshotReadCount == 0) {
            readMissingPatients(target, listMissingPatients(target.snapshot).iterator());
          }
          scheduler.scheduleMillis(
              choices.drawLogUniform(1, 1_000), () -> readStream(target, next));
        });
  }

  private void readMissingPatients(Backup target, Iterator<String> patients) {
    if (!patients.hasNext()) {
      target.snapshotEndTime = scheduler.getTimeMicros();
      return;
    }
    String patient = patients.next();
    cluster.getCheckers().statistics().countEvent("patients that a snapshot has missed");
    readPage(
        target,
        (service, socket) -> service.readPatient(patient, ExportService.BINARY_ENCODER, socket),
        page -> {
          target.snapshot.addAll(page.records());
          readMissingPatients(target, patients);
        });
  }

  private static Set<String> listMissingPatients(List<ExportRecord> snapshot) {
    Set<String> patients = new TreeSet<>();
    for (ExportRecord record : snapshot) {
      if (record.event() instanceof ExportEvent.PatientAccess access) {
        patients.add(access.patient());
      }
    }
    snapshot.stream()
        .map(ExportRecord::event)
        .filter(ExportEvent::hasValues)
        .map(ExportEvent::getSubject)
        .forEach(patients::remove);
    return patients;
  }

  /**
   * Repeats {@code request} until it gets a page, unless another backup has replaced {@code
   * target}.
   */
  private void readPage(
      Backup target,
      BiConsumer<ExportService, SimulatedSocket> request,
      Consumer<ExportPage> handler) {
    if (target != backup) {
      return;
    }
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
                if (refusal.getCode() == ErrorCode.NOT_FOUND) {
                  page.complete(new ExportPage(List.of(), null, true, null, List.of()));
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
    cluster.handleResult(
        page,
        handler,
        failure -> {
          if (target == backup
              && failure instanceof ApiException refusal
              && refusal.getCode() == ErrorCode.EXPORT_CURSOR_EXPIRED) {
            startBackup();
          } else {
            scheduler.scheduleMillis(RETRY_MILLIS, () -> readPage(target, request, handler));
          }
        });
  }
}
