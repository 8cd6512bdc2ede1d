package io.epochsync.backup.writer;

import static java.util.Objects.requireNonNull;

import io.epochsync.backup.archive.Archive;
import io.epochsync.backup.archive.BackupState;
import io.epochsync.backup.archive.DamagedBackupException;
import io.epochsync.core.export.BackupCatalog;
import io.epochsync.core.recovery.ClusterManifest;
import io.epochsync.filestore.RetainedVersionsException;
import io.epochsync.filestore.Tasks;
import io.epochsync.filestore.WriterLock;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a target current. It continues the newest complete backup while it takes the next one,
 * deletes those that have expired, and tells the cluster about both. One thread runs it, and a
 * second one keeps the report current while the first waits for a partition.
 */
public final class BackupRunner {
  private static final long STEP_MILLIS = 100;
  private static final long CLOCK_READ_INTERVAL_MILLIS = 10_000;
  private static final int MAX_REPORTED_UNUSABLE_COUNT = 1_000;
  private static final int CONCURRENT_DELETION_COUNT = 4;
  private static final long MAX_DELETION_RETRY_MILLIS = Duration.ofMinutes(10).toMillis();

  private final Archive archive;
  private final ExportSource source;
  private final Policy policy;
  private final Consumer<String> log;
  private final NavigableMap<String, BackupState> backups = new ConcurrentSkipListMap<>();
  private final NavigableMap<String, Running> writers = new TreeMap<>();

  /** The tasks of replaced backups, which can still be writing a segment. */
  private final Map<String, Future<?>> stoppedWriters = new HashMap<>();

  /**
   * The backups whose files are being deleted, cannot be read, or exist only as old versions. They
   * are still reported.
   */
  private final NavigableMap<String, BackupCatalog.Backup> unusableBackups =
      new ConcurrentSkipListMap<>();

  /** A task's result is false if the store retains old versions of the backup's files. */
  private final Map<String, Future<Boolean>> deletions = new HashMap<>();

  private final Map<String, Long> deletionRetryMillisById = new HashMap<>();
  private final ExecutorService deletionThreads =
      Executors.newFixedThreadPool(CONCURRENT_DELETION_COUNT);
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private BackupCatalog.@Nullable Report lastReport;

  /** How far this machine's clock is ahead of the cluster's, or 0. */
  private volatile long clockLeadMillis;

  private long clockReadMillis;
  private String targetName = "";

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
    try (WriterLock lock = archive.store().lockForWriting();
        threads;
        deletionThreads) {
      try {
        readClock();
        loadBackups();
        Future<?> reporter = threads.submit(this::reportContinuously);
        resumeBackups();
        while (runStep()) {
          if (reporter.isDone()) {
            Tasks.awaitResult(reporter);
          }
          Tasks.sleepMillis(STEP_MILLIS);
          lock.requireHeld();
        }
      } finally {
        threads.shutdownNow();
        deletionThreads.shutdownNow();
      }
    }
  }

  /** Purges have the cluster's time, and a clock that is ahead would also delete backups early. */
  private long readClock() throws IOException {
    if (Math.abs(System.currentTimeMillis() - clockReadMillis) >= CLOCK_READ_INTERVAL_MILLIS) {
      long clusterMillis = source.readClockMillis();
      clockReadMillis = System.currentTimeMillis();
      clockLeadMillis = Math.max(0, clockReadMillis - clusterMillis);
    }
    return getTimeMillis();
  }

  private long getTimeMillis() {
    return System.currentTimeMillis() - clockLeadMillis;
  }

  private Void reportContinuously() throws IOException {
    while (true) {
      Tasks.sleepMillis(STEP_MILLIS);
      reportBackups();
    }
  }

  private void loadBackups() throws IOException {
    IOException damage = null;
    for (String id : archive.listIds()) {
      try {
        BackupState state = archive.readState(id);
        if (state != null) {
          backups.put(id, state);
        } else if (archive.hasDeletionFile(id)) {
          deleteBackup(id);
        } else {
          archive.store().deleteFiles(id, archive.store().listFiles(id));
        }
      } catch (DamagedBackupException e) {
        log.accept("Backup " + id + " cannot be used: " + e.getMessage());
        addUnusableBackup(id);
        damage = e;
      }
    }
    // With a wrong key every backup looks damaged, and must not expire in favor of a new one.
    if (damage != null && backups.isEmpty()) {
      throw damage;
    }
    checkCluster(source.readManifest());
    // Until they expire, the versions of a backup that was deleted by mistake can be recovered.
    archive.listIdsWithOldVersions().stream()
        .filter(id -> !backups.containsKey(id))
        .forEach(this::addUnusableBackup);
    String idSuffix =
        backups.isEmpty()
            ? ""
            : BackupCatalog.formatIdSuffix(backups.firstEntry().getValue().startedMillis());
    targetName =
        BackupCatalog.formatTarget(
            archive.store().getLocation(), archive.readOrCreateTargetId(idSuffix));
  }

  private void addUnusableBackup(String id) {
    unusableBackups.put(id, describeNewBackup(Archive.parseStartMillis(id)));
  }

  private void resumeBackups() throws IOException {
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
    long nowMillis = readClock();
    boolean hasCompleted = collectStates();
    String newestComplete = findNewestComplete();
    if (newestComplete != null) {
      writers.headMap(newestComplete).forEach(this::stopWriter);
      writers.headMap(newestComplete).clear();
      if (hasExpiredBackup(newestComplete, nowMillis) && mayDeleteBackups()) {
        deleteExpiredBackups(newestComplete, nowMillis);
      }
    }
    if (hasCompleted && !policy.isContinuous) {
      collectDeletions(true);
      reportBackups();
      return false;
    }
    collectDeletions(false);
    BackupState newest = writers.isEmpty() ? null : backups.get(writers.lastKey());
    if (newest == null || (newest.isComplete() && isSnapshotDue(newest, nowMillis))) {
      startBackup();
    }
    reportBackups();
    return true;
  }

  private boolean isSnapshotDue(BackupState newest, long nowMillis) {
    return nowMillis - newest.startedMillis() >= policy.interval.toMillis()
        || isDatedAfter(newest, nowMillis);
  }

  /** Returns whether the clock that dated {@code state} was ahead of that of {@code timeMillis}. */
  private static boolean isDatedAfter(BackupState state, long timeMillis) {
    return state.startedMillis() > timeMillis + BackupCatalog.MAX_CLOCK_SKEW_MILLIS;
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
    long startedMillis = readClock();
    ClusterManifest manifest = source.readManifest();
    checkCluster(manifest);
    // The newest backup must sort last, also after a clock was set back.
    long idMillis =
        Stream.concat(backups.keySet().stream(), unusableBackups.keySet().stream())
            .mapToLong(id -> Archive.parseStartMillis(id) + 1)
            .reduce(startedMillis, Math::max);
    BackupState state =
        BackupState.start(
            Archive.createId(idMillis),
            manifest,
            startedMillis,
            describeNewBackup(startedMillis).expiresMillis(),
            cursors);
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
    new RestoreDetector(archive, source, log)
        .checkCursors(backups.headMap(state.id(), true), cursors);
  }

  private void startWriter(BackupState state) {
    BackupWriter writer = new BackupWriter(archive, source, state);
    writers.put(state.id(), new Running(writer, threads.submit(writer::run)));
  }

  private void stopWriter(String id, Running running) {
    running.writer.stop();
    stoppedWriters.put(id, running.task);
  }

  private boolean hasExpiredBackup(String newestComplete, long nowMillis) {
    return Stream.concat(
            backups.headMap(newestComplete).values().stream().map(BackupState::expiresMillis),
            unusableBackups.headMap(newestComplete).keySet().stream().map(this::getDeletionMillis))
        .anyMatch(expiresMillis -> expiresMillis <= nowMillis);
  }

  /** Returns when the next attempt to delete the unusable backup {@code id} is due. */
  private long getDeletionMillis(String id) {
    return deletionRetryMillisById.getOrDefault(
        id, requireNonNull(unusableBackups.get(id)).expiresMillis());
  }

  /**
   * After a restore from copies of disks, the operator reads the lost changes from the earlier
   * backups, until the cluster is opened.
   */
  private boolean mayDeleteBackups() throws IOException {
    ClusterManifest manifest = source.readManifest();
    boolean areNeeded =
        Boolean.TRUE.equals(manifest.isClosed()) && !manifest.restores().getLast().isLogical();
    if (areNeeded) {
      Tasks.sleepMillis(SegmentBuilder.ROUND_MILLIS);
    }
    return !areNeeded;
  }

  private synchronized void deleteExpiredBackups(String newestComplete, long nowMillis)
      throws IOException {
    // The cluster keeps a deleted backup until its last reported expiry.
    reportBackups();
    for (BackupState state : List.copyOf(backups.headMap(newestComplete).values())) {
      if (state.expiresMillis() <= nowMillis) {
        backups.remove(state.id());
        unusableBackups.put(
            state.id(), new BackupCatalog.Backup(findStartMillis(state), state.expiresMillis()));
      }
    }
    for (String id : unusableBackups.headMap(newestComplete).keySet()) {
      if (getDeletionMillis(id) <= nowMillis) {
        deletions.computeIfAbsent(id, this::startDeletion);
      }
    }
  }

  private Future<Boolean> startDeletion(String id) {
    Future<?> writer = stoppedWriters.remove(id);
    return deletionThreads.submit(
        () -> {
          if (writer != null) {
            Tasks.awaitResult(writer);
          }
          return deleteBackup(id);
        });
  }

  /** Returns false if old versions remain. That must not end the run, which takes new backups. */
  private boolean deleteBackup(String id) throws IOException {
    try {
      archive.deleteBackup(id);
      return true;
    } catch (RetainedVersionsException e) {
      log.accept("Backup " + id + " still counts for backupsExpireAt: " + e.getMessage());
      return false;
    }
  }

  private void collectDeletions(boolean mustWait) throws IOException {
    for (String id : List.copyOf(deletions.keySet())) {
      if (mustWait || requireNonNull(deletions.get(id)).isDone()) {
        if (Tasks.awaitResult(requireNonNull(deletions.remove(id)))) {
          unusableBackups.remove(id);
          deletionRetryMillisById.remove(id);
          log.accept("Backup " + id + " has expired and is deleted");
        } else {
          deletionRetryMillisById.put(
              id,
              getTimeMillis() + Math.min(policy.interval.toMillis(), MAX_DELETION_RETRY_MILLIS));
        }
      }
    }
  }

  private synchronized void reportBackups() throws IOException {
    if (backups.isEmpty()) {
      return;
    }
    String newestComplete = findNewestComplete();
    BackupCatalog.Report report =
        new BackupCatalog.Report(
            targetName,
            newestComplete == null
                ? backups.firstEntry().getValue().startedMillis()
                : requireNonNull(backups.get(newestComplete)).getArchivedMillis(),
            Stream.concat(
                    backups.values().stream().flatMap(this::describeBackup),
                    describeUnusableBackups())
                .toList());
    if (!report.equals(lastReport)) {
      source.reportBackups(report);
      lastReport = report;
    }
  }

  /** Merges the oldest ones, whose number a bucket that retains versions does not limit. */
  private Stream<BackupCatalog.Backup> describeUnusableBackups() {
    List<BackupCatalog.Backup> all = List.copyOf(unusableBackups.values());
    int mergedCount = Math.max(0, all.size() - MAX_REPORTED_UNUSABLE_COUNT);
    return Stream.concat(
        all.stream()
            .limit(mergedCount)
            .reduce(
                (first, second) ->
                    new BackupCatalog.Backup(
                        Math.min(first.startedMillis(), second.startedMillis()),
                        Math.max(first.expiresMillis(), second.expiresMillis())))
            .stream(),
        all.stream().skip(mergedCount));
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
  private Stream<BackupCatalog.Backup> describeBackup(BackupState state) {
    boolean isReplaced =
        backups.tailMap(state.id(), false).values().stream().anyMatch(BackupState::isComplete);
    long intervalMillis = Math.max(1, policy.interval.toMillis());
    long passedIntervalCount =
        Math.max(0, getTimeMillis() - state.startedMillis()) / intervalMillis;
    long replacementMillis =
        isReplaced ? 0 : state.startedMillis() + (passedIntervalCount + 2) * intervalMillis;
    long expiresMillis = Math.max(state.expiresMillis(), replacementMillis);
    // The cluster recognizes a report of release 0.3.0 by the recorded start, so that stays.
    return LongStream.of(state.startedMillis(), findStartMillis(state))
        .distinct()
        .mapToObj(startedMillis -> new BackupCatalog.Backup(startedMillis, expiresMillis));
  }

  /** A backup precedes all later ones, also if a clock that was ahead has dated it. */
  private long findStartMillis(BackupState state) {
    return backups.tailMap(state.id(), false).values().stream()
        .mapToLong(BackupState::startedMillis)
        .filter(laterMillis -> isDatedAfter(state, laterMillis))
        .min()
        .orElse(state.startedMillis());
  }
}
