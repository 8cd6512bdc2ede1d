package io.epochsync.simulation.workload;

import io.epochsync.backup.archive.Archive;
import io.epochsync.backup.archive.BackupState;
import io.epochsync.backup.restore.RestoreTarget;
import io.epochsync.backup.restore.Restorer;
import io.epochsync.cluster.ClusterNode;
import io.epochsync.core.recovery.ClusterManifest;
import io.epochsync.core.recovery.RestoreBatch;
import io.epochsync.simulation.cluster.SimulatedCluster;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Runs the production {@link Restorer} on the simulation's thread. Each call runs the scheduler.
 */
public record SimulatedRestore(
    SimulatedCluster cluster, Administrator administrator, Choices choices)
    implements RestoreTarget {
  private static final long TIMEOUT_MILLIS = 180_000;
  private static final double KILL_PROBABILITY = 0.05;

  /** Repeats the restore after each kill. */
  public Restorer.Result restoreBackup(Archive archive, BackupState backup) throws IOException {
    while (true) {
      try {
        return new Restorer(archive, backup, this, _ -> {}, _ -> createDirectExecutor())
            .restoreBackup(Path.of(System.getProperty("java.io.tmpdir")));
      } catch (InterruptedIOException _) {
        cluster.getCheckers().statistics().countEvent("resumed restores");
      }
    }
  }

  @Override
  public ClusterManifest readManifest() throws IOException {
    return callCluster(node -> node.getClusterService().readManifest());
  }

  @Override
  public ClusterManifest advanceRestore(ClusterManifest.Step step) throws IOException {
    return callCluster(node -> node.getClusterService().advanceRestore(step));
  }

  @Override
  public void writeBatch(RestoreBatch batch) throws IOException {
    callCluster(node -> node.getExportService().writeRestoreBatch(batch));
  }

  private <T> T callCluster(Function<ClusterNode, CompletableFuture<T>> call) throws IOException {
    T result =
        cluster
            .getScheduler()
            .awaitResult(administrator.repeatCall("restore", call, _ -> {}), TIMEOUT_MILLIS);
    if (choices.drawBoolean(KILL_PROBABILITY)) {
      throw new InterruptedIOException("the restore was killed");
    }
    return result;
  }

  /** A pool that is shut down passes every task to its rejection handler. */
  private static ExecutorService createDirectExecutor() {
    ExecutorService executor =
        new ThreadPoolExecutor(
            0, 1, 0, TimeUnit.SECONDS, new SynchronousQueue<>(), (task, _) -> task.run());
    executor.shutdown();
    return executor;
  }
}
