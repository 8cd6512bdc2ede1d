package io.epochsync.backup.restore;

import static java.util.Objects.requireNonNull;

import io.epochsync.backup.archive.Archive;
import io.epochsync.backup.archive.BackupState;
import io.epochsync.backup.archive.Segment;
import io.epochsync.core.export.BackupCatalog;
import io.epochsync.core.export.ExportRecord;
import io.epochsync.core.export.RestoreItem;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.recovery.ClusterManifest;
import io.epochsync.core.recovery.RestoreBatch;
import io.epochsync.core.recovery.RestorePlanner;
import io.epochsync.filestore.Tasks;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to restore a backup. It first reads and checks every file, and groups the records
 * into parts: by patient or user, and the audit trail by its new partition. The cluster counts the
 * finished parts, so a later attempt skips them.
 */
public final class Restorer {
  private static final int PART_BYTES = 32 << 20;

  /** A part exceeds this only if one patient is large, or has many changes. */
  private static final int MAX_RETAINED_BYTES = 2 * PART_BYTES;

  private static final int HEAP_BYTES_PER_PLANNER = 8 * PART_BYTES;
  private static final int BATCH_BYTES = 1 << 20;
  private static final int MAX_TEAMS_PER_STEP = 10_000;
  private static final int MAX_PLANNER_COUNT = 8;
  private static final int MAX_RUNNING_BATCHES = 16;

  private final Archive archive;
  private final BackupState backup;
  private final RestoreTarget target;
  private final Consumer<String> log;
  private final IntFunction<ExecutorService> poolFactory;
  private final Hashes hashes;
  private final String source;
  private final int subjectPartCount;
  private final Set<TeamRef> teams = new TreeSet<>(Comparator.comparing(TeamRef::name));
  private @Nullable ClusterManifest archivedManifest;

  /**
   * What the operator must know after a restore.
   *
   * @param repeatSinceMillis the archive can lack access changes and purges from this time on; 0 if
   *     the time is unknown
   * @param lostWriteCount see {@link RestorePlanner.Plan}; it counts only this attempt's parts
   */
  public record Result(long repeatSinceMillis, long lostWriteCount) {}

  public Restorer(Archive archive, BackupState backup, RestoreTarget target, Consumer<String> log) {
    this(archive, backup, target, log, Executors::newFixedThreadPool);
  }

  /** {@code poolFactory} returns a new executor for a number of threads. */
  public Restorer(
      Archive archive,
      BackupState backup,
      RestoreTarget target,
      Consumer<String> log,
      IntFunction<ExecutorService> poolFactory) {
    this.poolFactory = poolFactory;
    this.archive = archive;
    this.backup = backup;
    this.target = target;
    this.log = log;
    hashes = new Hashes(backup.dataId());
    source = backup.id() + "-" + backup.segmentCount();
    subjectPartCount = (int) (1 + backup.rawBytes() / PART_BYTES);
  }

  /** Returns the backup {@code id}, or the newest complete one if that is null. */
  public static BackupState selectBackup(Archive archive, @Nullable String id) throws IOException {
    for (String candidate : archive.listIds().reversed()) {
      BackupState state = id == null || id.equals(candidate) ? archive.readState(candidate) : null;
      if (state != null && state.isComplete()) {
        return state;
      }
    }
    throw new IOException(
        archive.store().getLocation() + " has no complete backup" + (id == null ? "" : " " + id));
  }

  /** {@code temporaryDirectory} needs about as much space as the backup. */
  public Result restoreBackup(Path temporaryDirectory) throws IOException {
    ClusterManifest cluster = target.readManifest();
    ClusterManifest.Progress progress = checkTarget(cluster);
    long lostWriteCount = 0;
    if (!progress.isFinished()) {
      int partCount = subjectPartCount + cluster.partitionCount();
      try (SpillFile spill = new SpillFile(temporaryDirectory, partCount)) {
        log.accept("Checking the " + backup.segmentCount() + " files of backup " + backup.id());
        archive.readSegments(
            backup,
            segment ->
                spillSegment(
                    segment, spill, cluster.partitionCount(), progress.finishedPartCount()));
        lostWriteCount = writeParts(spill, startRestore(), progress.finishedPartCount(), partCount);
      }
      advanceRestore(List.of(), partCount, true);
    }
    return new Result(findRepeatSinceMillis(), lostWriteCount);
  }

  /**
   * Returns 0 if the source cluster was closed until the backup's end. Such a cluster can itself
   * lack calls of any age, so its heartbeats prove nothing.
   */
  private long findRepeatSinceMillis() throws IOException {
    // An attempt that finds the restore finished has read no segment.
    if (archivedManifest == null && isClosed(archive.readFirstManifest(backup))) {
      archive.readSegments(backup, this::recordManifest);
    }
    return isClosed(archivedManifest) ? 0 : getRepeatWindowStartMillis();
  }

  /** The operator repeats at least the calls from this time on. */
  private long getRepeatWindowStartMillis() {
    return backup.getArchivedMillis() - BackupCatalog.MAX_CLOCK_SKEW_MILLIS;
  }

  private static boolean isClosed(@Nullable ClusterManifest manifest) {
    return manifest != null && Boolean.TRUE.equals(manifest.isClosed());
  }

  private void recordManifest(Segment segment) {
    archivedManifest = segment.manifest() == null ? archivedManifest : segment.manifest();
  }

  private ClusterManifest.Progress checkTarget(ClusterManifest cluster) throws IOException {
    ClusterManifest.Progress progress = cluster.progress();
    if (progress == null || cluster.dataId() != backup.dataId()) {
      throw new IOException(
          "the cluster was not created for this backup; start its nodes with empty data directories"
              + " and cluster.restoreDataId: \""
              + ClusterManifest.formatDataId(backup.dataId())
              + "\"");
    }
    if (!progress.source().isEmpty() && !progress.source().equals(source)) {
      throw new IOException(
          "the cluster has data from "
              + progress.source()
              + " (a backup and its number of files), expected "
              + source
              + "; restore into an empty cluster");
    }
    return progress;
  }

  private void spillSegment(Segment segment, SpillFile spill, int partitionCount, int firstPart)
      throws IOException {
    recordManifest(segment);
    for (ExportRecord record : segment.records()) {
      teams.addAll(RestorePlanner.listTeams(record.event()));
      String subject = record.event().getSubject();
      String auditOwner = RestorePlanner.findAuditOwner(record.event());
      // With the directories' hash, some numbers of parts would give each part a single directory.
      int part =
          auditOwner != null
              ? subjectPartCount + hashes.getDirectoryPartition(auditOwner, partitionCount)
              : Math.floorMod(hashes.hashPair(hashes.hashText(subject), 0), subjectPartCount);
      if (part >= firstPart) {
        spill.addRecord(part, record);
      }
    }
  }

  /** Starts the new history and creates the teams. Returns the cluster's manifest after that. */
  private ClusterManifest startRestore() throws IOException {
    teams.addAll(requireNonNull(archivedManifest).teams());
    for (List<TeamRef> slice :
        teams.stream().gather(Gatherers.windowFixed(MAX_TEAMS_PER_STEP)).toList()) {
      advanceRestore(slice, 0, false);
    }
    return advanceRestore(List.of(), 0, false);
  }

  /** Returns the number of writes that are held with a lost base. */
  private long writeParts(SpillFile spill, ClusterManifest cluster, int firstPart, int partCount)
      throws IOException {
    ExecutorService planners =
        poolFactory.apply(
            Math.clamp(
                Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_PLANNER,
                1,
                Math.clamp(Runtime.getRuntime().availableProcessors(), 2, MAX_PLANNER_COUNT)));
    ExecutorService writers = poolFactory.apply(MAX_RUNNING_BATCHES);
    try {
      List<Future<Integer>> parts =
          IntStream.range(firstPart, partCount)
              .mapToObj(part -> planners.submit(() -> writePart(spill, part, cluster, writers)))
              .toList();
      long lostWriteCount = 0;
      int finishedCount = firstPart;
      for (Future<Integer> part : parts) {
        lostWriteCount += Tasks.awaitResult(part);
        advanceRestore(List.of(), ++finishedCount, false);
        log.accept("Restored " + finishedCount + " of " + partCount + " parts");
      }
      writePartitions(
          writers,
          IntStream.range(0, cluster.partitionCount()).boxed().toList(),
          _ -> List.of(new RestoreItem.End()));
      return lostWriteCount;
    } finally {
      planners.shutdownNow();
      writers.shutdownNow();
      planners.close();
      writers.close();
    }
  }

  private int writePart(SpillFile spill, int part, ClusterManifest cluster, ExecutorService writers)
      throws IOException {
    RestorePlanner planner = new RestorePlanner(cluster, getRepeatWindowStartMillis());
    spill.readPart(part, MAX_RETAINED_BYTES, planner::addRecord);
    RestorePlanner.Plan plan = planner.planItems();
    writePartitions(writers, plan.itemsByPartition().keySet(), plan.itemsByPartition()::get);
    return plan.lostWriteCount();
  }

  /** Writes the items of all {@code partitions} in parallel. */
  private void writePartitions(
      ExecutorService writers,
      Collection<Integer> partitions,
      Function<Integer, @Nullable List<RestoreItem>> items)
      throws IOException {
    List<Future<Boolean>> writes =
        partitions.stream()
            .map(
                partition ->
                    writers.submit(
                        () -> writeItems(partition, requireNonNull(items.apply(partition)))))
            .toList();
    for (Future<Boolean> write : writes) {
      Tasks.awaitResult(write);
    }
  }

  private boolean writeItems(int partition, List<RestoreItem> items) throws IOException {
    int start = 0;
    long byteCount = 0;
    for (int index = 0; index < items.size(); index++) {
      byteCount += items.get(index).countBytes();
      if (byteCount >= BATCH_BYTES || index == items.size() - 1) {
        target.writeBatch(new RestoreBatch(partition, items.subList(start, index + 1)));
        start = index + 1;
        byteCount = 0;
      }
    }
    return true;
  }

  private ClusterManifest advanceRestore(List<TeamRef> newTeams, int partCount, boolean isFinished)
      throws IOException {
    return target.advanceRestore(
        new ClusterManifest.Step(
            new ClusterManifest.Progress(source, partCount, isFinished),
            requireNonNull(archivedManifest).withTeams(newTeams)));
  }
}
