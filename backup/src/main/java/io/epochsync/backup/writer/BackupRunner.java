package io.epochsync.backup.writer;

import static java.util.Objects.requireNonNull;

import io.epochsync.backup.archive.Archive;
import io.epochsync.backup.archive.BackupState;
import io.epochsync.backup.archive.DamagedBackupException;
import io.epochsync.backup.archive.Tasks;
import io.epochsync.core.export.BackupCatalog;
import io.epochsync.core.recovery.ClusterManifest;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a target current. It continues the newest complete backup while it takes the next one,
 * deletes those that have expired, and tells the cluster about both. One thread runs it.
 */
public final class BackupRunner {
  private static final long STEP_MILLIS = 100;

  private final Archive archive;
  private final ExportSource source;
  private final Policy policy;
  private final Consumer<String> log;
  private final NavigableMap<String, BackupState> backups = new TreeMap<>();
  private final NavigableMap<String, Running> writers = new TreeMap<>();

  /** The backups whose files are being deleted, or cannot be read. They are still reported. */
  private final Map<String, BackupCatalog.Backup> unusableBackups = new TreeMap<>();

  private final Map<String, Future<?>> deletions = new HashMap<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private BackupCatalog.@Nullable Report lastReport;

  /**
   * When backups start and expire.
   *
   * @param interval the time between the starts of two snapshots
   * @param retention the time from the start of a backup until it is deleted, unless it is the
   *     newest complete one
   * @param isContinuous false to return once a new or resumed backup is complete
   */
  public record Policy(Duration interval, Duration retention, boolean isContinuous) {}

  private record Running(BackupWriter writer, Future<List<String>> task) {}

  public BackupRunner(Archive archive, ExportSource source, Policy policy, Consumer<String> log) {
    this.archive = archive;
    this.source = source;
    this.policy = policy;
    this.log = log;
  }

  /** Runs until the thread is interrupted, a failure is permanent, or the policy ends it. */
  public void run() throws IOException {
    try (threads) {
      try {
        resumeBackups();
        while (runStep()) {
          Tasks.sleepMillis(STEP_MILLIS);
        }
      } finally {
        threads.shutdownNow();
      }
    }
  }

  private void resumeBackups() throws IOException {
    IOException damage = null;
    for (String id : archive.listIds()) {
      try {
        BackupState state = archive.readState(id);
        if (state == null) {
          archive.deleteBackup(id);
        } else {
          backups.put(id, state);
        }
      } catch (DamagedBackupException e) {
        log.accept("Backup " + id + " cannot be used: " + e.getMessage());
        long startedMillis = Archive.parseStartMillis(id);
        unusableBackups.put(id, describeNewBackup(startedMillis));
        damage = e;
      }
    }
    // With a wrong key every backup looks damaged, and must not expire in favor of a new one.
    if (damage != null && backups.isEmpty()) {
      throw damage;
    }
    checkCluster(source.readManifest());
    String newestComplete = findNewestComplete();
    for (BackupState state : backups.values()) {
      if (state.isComplete()
          ? policy.isContinuous && state.id().equals(newestComplete)
          : state.id().equals(backups.lastKey())) {
        log.accept("Resuming backup " + state.id());
        startWriter(state);
      } else if (state.id().equals(newestComplete)) {
        checkHistory(state, state.streams().stream().map(BackupState.Position::cursor).toList());
      }
    }
  }

  /** Returns false once the policy ends the run. */
  private boolean runStep() throws IOException {
    boolean hasCompleted = collectStates();
    String newestComplete = findNewestComplete();
    if (newestComplete != null) {
      writers.headMap(newestComplete).values().forEach(running -> running.task.cancel(true));
      writers.headMap(newestComplete).clear();
      deleteExpiredBackups(newestComplete);
    }
    if (hasCompleted && !policy.isContinuous) {
      collectDeletions(true);
      reportBackups();
      return false;
    }
    collectDeletions(false);
    BackupState newest = writers.isEmpty() ? null : backups.get(writers.lastKey());
    if (newest == null
        || (newest.isComplete()
            && System.currentTimeMillis() - newest.startedMillis() >= policy.interval.toMillis())) {
      startBackup();
    }
    reportBackups();
    return true;
  }

  /** Returns whether a backup has become complete. */
  private boolean collectStates() throws IOException {
    boolean hasCompleted = false;
    for (Running running : List.copyOf(writers.values())) {
      boolean hasEnded = running.task.isDone();
      BackupState state = running.writer.getState();
      if (!requireNonNull(backups.put(state.id(), state)).isComplete() && state.isComplete()) {
        log.accept("Backup " + state.id() + " is complete");
        hasCompleted = true;
      }
      if (hasEnded) {
        checkHistory(state, Tasks.awaitResult(running.task));
        log.accept(
            "Backup " + state.id() + " has ended, because the cluster cannot continue its export");
        writers.remove(state.id());
      }
    }
    return hasCompleted;
  }

  private void startBackup() throws IOException {
    List<String> cursors = source.startSnapshot();
    ClusterManifest manifest = source.readManifest();
    checkCluster(manifest);
    // The newest backup must sort last, also after a clock was set back.
    long startedMillis =
        Math.max(
            System.currentTimeMillis(),
            backups.isEmpty() ? 0 : backups.lastEntry().getValue().startedMillis() + 1);
    BackupState state =
        BackupState.start(
            manifest, startedMillis, describeNewBackup(startedMillis).expiresMillis(), cursors);
    backups.put(state.id(), state);
    // The cluster must know the backup before that has any data.
    reportBackups();
    log.accept("Starting backup " + state.id());
    startWriter(state);
  }

  private void checkCluster(ClusterManifest manifest) throws IOException {
    for (BackupState state : backups.values()) {
      if (state.dataId() != manifest.dataId()) {
        throw new IOException(
            archive.store().getLocation()
                + " has backups of the cluster with data ID "
                + ClusterManifest.formatDataId(state.dataId())
                + ", and this cluster has "
                + ClusterManifest.formatDataId(manifest.dataId())
                + "; use another target");
      }
    }
  }

  private void checkHistory(BackupState state, List<String> cursors) throws IOException {
    new RestoreDetector(source, log).checkCursors(backups.headMap(state.id(), true), cursors);
  }

  private void startWriter(BackupState state) {
    BackupWriter writer = new BackupWriter(archive, source, state);
    writers.put(state.id(), new Running(writer, threads.submit(writer::run)));
  }

  private void deleteExpiredBackups(String newestComplete) {
    long nowMillis = System.currentTimeMillis();
    for (BackupState state : List.copyOf(backups.headMap(newestComplete).values())) {
      if (state.expiresMillis() <= nowMillis) {
        backups.remove(state.id());
        unusableBackups.put(state.id(), describeBackup(state));
      }
    }
    unusableBackups.forEach(
        (id, backup) -> {
          if (backup.expiresMillis() <= nowMillis && id.compareTo(newestComplete) < 0) {
            deletions.computeIfAbsent(id, this::startDeletion);
          }
        });
  }

  private Future<?> startDeletion(String id) {
    return threads.submit(
        () -> {
          archive.deleteBackup(id);
          return true;
        });
  }

  private void collectDeletions(boolean mustWait) throws IOException {
    for (String id : List.copyOf(deletions.keySet())) {
      if (mustWait || requireNonNull(deletions.get(id)).isDone()) {
        Tasks.awaitResult(requireNonNull(deletions.remove(id)));
        unusableBackups.remove(id);
        log.accept("Backup " + id + " has expired and is deleted");
      }
    }
  }

  private void reportBackups() throws IOException {
    String newestComplete = findNewestComplete();
    BackupCatalog.Report report =
        new BackupCatalog.Report(
            archive.store().getLocation(),
            newestComplete == null
                ? backups.firstEntry().getValue().startedMillis()
                : requireNonNull(backups.get(newestComplete)).getArchivedMillis(),
            Stream.concat(
                    backups.values().stream().map(this::describeBackup),
                    unusableBackups.values().stream())
                .toList());
    if (!report.equals(lastReport)) {
      source.reportBackups(report);
      lastReport = report;
    }
  }

  private @Nullable String findNewestComplete() {
    return backups.sequencedValues().reversed().stream()
        .filter(BackupState::isComplete)
        .map(BackupState::id)
        .findFirst()
        .orElse(null);
  }

  private BackupCatalog.Backup describeNewBackup(long startedMillis) {
    return new BackupCatalog.Backup(startedMillis, startedMillis + policy.retention.toMillis());
  }

  /**
   * A backup stays until a later one is complete. The expiry allows the next snapshot a whole
   * interval, and moves before it is reached.
   */
  private BackupCatalog.Backup describeBackup(BackupState state) {
    boolean isReplaced =
        backups.tailMap(state.id(), false).values().stream().anyMatch(BackupState::isComplete);
    long intervalMillis = Math.max(1, policy.interval.toMillis());
    long passedIntervalCount =
        Math.max(0, System.currentTimeMillis() - state.startedMillis()) / intervalMillis;
    long replacementMillis =
        isReplaced ? 0 : state.startedMillis() + (passedIntervalCount + 2) * intervalMillis;
    return new BackupCatalog.Backup(
        state.startedMillis(), Math.max(state.expiresMillis(), replacementMillis));
  }
}
