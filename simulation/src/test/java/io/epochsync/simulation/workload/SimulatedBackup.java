package io.epochsync.simulation.workload;

import io.epochsync.backup.archive.Archive;
import io.epochsync.backup.archive.BackupKey;
import io.epochsync.backup.archive.BackupState;
import io.epochsync.backup.writer.SegmentBuilder;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.core.export.ExportRecord;
import io.epochsync.simulation.check.RestoreChecker;
import io.epochsync.simulation.cluster.SimulatedCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/** Runs the production {@link SegmentBuilder} in virtual time, and a new one after an expiry. */
public final class SimulatedBackup {
  private final Archive archive =
      new Archive(new MemoryFileStore(), BackupKey.parse(BackupKey.generateText(), "key"));
  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Choices choices;
  private ExportClient client;
  private SegmentBuilder builder;

  private interface FileAction {
    void run() throws IOException;
  }

  public SimulatedBackup(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
    choices = new Choices(scheduler.createRandom());
  }

  public Archive getArchive() {
    return archive;
  }

  public void scheduleStart() {
    scheduler.scheduleMillis(choices.drawLogUniform(1, 20_000), this::restartProcess);
  }

  /** Kills the running process, and continues the backup from its files. */
  public void restartProcess() {
    String id = builder == null || builder.hasEnded() ? null : builder.getState().id();
    killProcess();
    builder = null;
    client = new ExportClient(cluster, choices, this::continueRound);
    runAction(
        () -> {
          BackupState state = id == null ? null : archive.readState(id);
          if (state == null) {
            startBackup();
          } else {
            startBuilder(state);
          }
        });
  }

  public void killProcess() {
    if (client != null) {
      client.close();
    }
  }

  /** Makes one stream lag behind the others from now on. */
  public void blockRandomStream() {
    client.blockStream(choices.random().nextInt(cluster.getShape().partitionCount()));
  }

  public boolean isComplete() {
    return builder != null && builder.getState().isComplete();
  }

  /**
   * Returns whether the backup is complete, and has read what was acknowledged before {@code time}.
   */
  public boolean isCurrentAt(long time) {
    return isComplete() && client.heartbeatTimes.values().stream().allMatch(beat -> beat > time);
  }

  /** Stops reading, and checks a restore of everything and restores of streams that end early. */
  public void checkRestores() {
    killProcess();
    RestoreChecker checker = new RestoreChecker(cluster.getCheckers(), builder.getState().dataId());
    checker.checkRestore(joinStreams(List::size), true);
    for (int count = 0; count < 5; count++) {
      checker.checkRestore(
          joinStreams(changes -> choices.random().nextInt(changes.size() + 1)), false);
    }
  }

  private List<ExportRecord> joinStreams(ToIntFunction<List<ExportRecord>> length) {
    List<ExportRecord> records = new ArrayList<>(client.snapshot);
    for (List<ExportRecord> changes : client.changesByStream.values()) {
      records.addAll(changes.subList(0, length.applyAsInt(changes)));
    }
    return records;
  }

  private void startBackup() {
    client.startSnapshot(
        cursors ->
            client.readManifest(
                manifest -> {
                  cluster.getCheckers().statistics().countEvent("backups");
                  BackupState state =
                      BackupState.start(
                          Archive.createId(cluster.getWallMillis()),
                          manifest,
                          cluster.getWallMillis(),
                          Long.MAX_VALUE,
                          cursors);
                  runAction(() -> startBuilder(state));
                }));
  }

  private void startBuilder(BackupState state) throws IOException {
    builder = new SegmentBuilder(archive, state, client, cluster::getWallMillis);
    runRound(client);
  }

  private void runRound(ExportClient process) {
    builder.startRound();
    scheduler.scheduleMillis(
        SegmentBuilder.ROUND_MILLIS,
        () -> {
          if (process.isOpen()) {
            runAction(builder::finishRound);
            if (builder.hasEnded()) {
              restartProcess();
            } else {
              runRound(process);
            }
          }
        });
  }

  private void continueRound() {
    if (builder != null) {
      runAction(builder::continueRound);
    }
  }

  private static void runAction(FileAction action) {
    try {
      action.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
