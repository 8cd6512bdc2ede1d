package io.epochsync.backup;

import io.epochsync.backup.restore.RestoreTarget;
import io.epochsync.backup.writer.ExportSource;
import io.epochsync.core.command.Command;
import io.epochsync.core.directory.PatientEntry;
import io.epochsync.core.export.BackupCatalog;
import io.epochsync.core.export.ExportRecord;
import io.epochsync.core.model.Lists;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.recovery.ClusterManifest;
import io.epochsync.core.recovery.ExportCursor;
import io.epochsync.core.recovery.ExportPage;
import io.epochsync.core.recovery.ExportPlanner;
import io.epochsync.core.recovery.RestoreBatch;
import io.epochsync.core.testing.MarkerScanner;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.Operation;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/** A {@link TestCluster} as the source of a backup and as the target of a restore. */
final class InMemoryCluster implements ExportSource, RestoreTarget {
  /** Other threads use it while they hold the lock of this object. */
  final TestCluster partitions = new TestCluster();

  volatile BackupCatalog.Report report;
  volatile int batchCount;

  /** Runs before each page with its cursor, and before each batch with null. */
  volatile Interceptor interceptor = _ -> {};

  volatile Runnable manifestListener = () -> {};

  volatile Interceptor snapshotListener = _ -> {};
  volatile long clockOffsetMillis;
  volatile int lostNodeCount;
  volatile boolean isClosed;
  volatile int maxBatchBytes;

  private List<ClusterManifest.Restore> restores = List.of();
  private int restoreCount;
  private ClusterManifest.Progress progress;

  interface Interceptor {
    void intercept(ExportCursor cursor) throws IOException;
  }

  static InMemoryCluster createEmpty() {
    InMemoryCluster cluster = new InMemoryCluster();
    cluster.progress = new ClusterManifest.Progress("", 0, false);
    return cluster;
  }

  @Override
  public synchronized ClusterManifest readManifest() {
    manifestListener.run();
    return new ClusterManifest(
        TestCluster.DATA_ID,
        TestCluster.PARTITION_COUNT,
        List.of(),
        restores,
        List.of(TestCluster.NORTH, TestCluster.SOUTH),
        progress,
        lostNodeCount,
        isClosed);
  }

  @Override
  public long readClockMillis() {
    return System.currentTimeMillis() + clockOffsetMillis;
  }

  @Override
  public List<String> startSnapshot() throws IOException {
    snapshotListener.intercept(null);
    return listStartCursors();
  }

  private synchronized List<String> listStartCursors() {
    return IntStream.range(0, TestCluster.PARTITION_COUNT)
        .mapToObj(
            stream -> {
              partitions.commitCommand(stream, new Command.SetExport(true));
              return ExportCursor.startSnapshot(stream, partitions.getLeader(stream).getPartition())
                  .encode();
            })
        .toList();
  }

  @Override
  public ExportPage readPage(int stream, String text) throws IOException {
    ExportCursor cursor = ExportCursor.decode(text);
    interceptor.intercept(cursor);
    synchronized (this) {
      TestReplica replica = partitions.getLeader(stream);
      try {
        cursor.checkAgainst(replica.getPartition());
      } catch (ApiException _) {
        return null;
      }
      return new ExportPlanner(replica.getPartition(), cursor, 1, System.currentTimeMillis())
          .planPage()
          .reader()
          .apply(replica.getStore());
    }
  }

  @Override
  public synchronized boolean isHistoryLost(int stream, String cursor) {
    return !partitions
        .getLeader(stream)
        .getPartition()
        .hasInHistory(ExportCursor.decode(cursor).timeline());
  }

  @Override
  public synchronized void declareRestore(String name) {
    isClosed = true;
    restores = Lists.append(restores, new ClusterManifest.Restore(++restoreCount, name, false));
  }

  @Override
  public synchronized List<ExportRecord> readPatient(String patient) {
    TeamRef home = findEntry(patient).assignment().home();
    return ExportPlanner.planPatient(partitions.getTeam(home).findCopy(patient))
        .reader()
        .apply(partitions.getLeader(home).getStore())
        .records();
  }

  @Override
  public void reportBackups(BackupCatalog.Report newReport) {
    report = newReport;
  }

  @Override
  public synchronized ClusterManifest advanceRestore(ClusterManifest.Step step) {
    restores = List.of(new ClusterManifest.Restore(1, step.progress().source(), true));
    if (step.progress().finishedPartCount() >= progress.finishedPartCount()) {
      progress = step.progress();
    }
    return readManifest();
  }

  @Override
  public synchronized void writeBatch(RestoreBatch batch) throws IOException {
    interceptor.intercept(null);
    batchCount++;
    maxBatchBytes = Math.max(maxBatchBytes, RestoreBatch.CODEC.encode(batch).length);
    partitions.commitCommand(batch.partition(), new Command.Restore(batch.items()));
  }

  /** Returns the action that restores every partition to its current state, in a new term. */
  synchronized Runnable copyDisks() {
    long[] indexes =
        IntStream.range(0, TestCluster.PARTITION_COUNT)
            .mapToLong(
                partition ->
                    partitions.getLeader(partition).getPartition().getTimelinePosition().index())
            .toArray();
    List<ClusterManifest.Restore> copiedRestores = restores;
    return () -> {
      synchronized (this) {
        restores = copiedRestores;
        for (int partition = 0; partition < indexes.length; partition++) {
          partitions.restorePartition(partition, indexes[partition]);
        }
      }
    };
  }

  synchronized void writeRecord(String patient, String record) {
    partitions.writeRecords(
        findEntry(patient).assignment().home(),
        patient,
        Operation.create(record, MarkerScanner.createMarkedField(record)));
  }

  synchronized List<String> listRecords(String patient) {
    return partitions
        .getTeam(findEntry(patient).assignment().home())
        .findCopy(patient)
        .getImage()
        .getRecords()
        .encodeAll()
        .listRecords();
  }

  private PatientEntry findEntry(String patient) {
    return partitions
        .getLeader(partitions.getDirectoryPartition(patient))
        .getPartition()
        .getDirectory()
        .findPatient(patient);
  }
}
