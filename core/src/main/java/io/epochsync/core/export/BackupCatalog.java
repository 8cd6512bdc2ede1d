package io.epochsync.core.export;

import static java.util.stream.Collectors.toSet;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest report of each backup target. Only partition {@link #PARTITION} has any. Owned by the
 * state thread.
 */
public final class BackupCatalog {
  public static final int PARTITION = 0;

  /** The largest difference between the clocks of the nodes and of a backup's machine. */
  public static final long MAX_CLOCK_SKEW_MILLIS = 60_000;

  private static final char ID_SEPARATOR = '\0';
  private static final RecordCodec<Report> CODEC = RecordCodec.of(Report.class);

  private final ChangeTracker changes;
  private final NavigableMap<String, Report> reportsByTarget = new TreeMap<>();

  /** One backup, which has no data that was purged before {@code startedMillis}. */
  public record Backup(long startedMillis, long expiresMillis) {}

  /**
   * The backups in one target.
   *
   * @param archivedMillis a restore has what was acknowledged before this time. Until a backup is
   *     complete, it is the start of the first one.
   */
  public record Report(String target, long archivedMillis, List<Backup> backups) {
    private Report withBackups(List<Backup> backups) {
      return new Report(target, archivedMillis, backups);
    }
  }

  public BackupCatalog(ChangeTracker changes) {
    this.changes = changes;
  }

  public void load(Store store) {
    Table.BACKUP_REPORT.loadRows(
        store, CODEC, report -> reportsByTarget.put(report.target, report));
  }

  /** Returns the reports whose targets follow {@code target}, in their order. */
  public Stream<Report> streamReportsAfter(String target) {
    return reportsByTarget.tailMap(target, false).values().stream();
  }

  /** Returns the name under which a target is reported. Two machines can have one location. */
  public static String formatTarget(String location, String targetId) {
    return location + ID_SEPARATOR + targetId;
  }

  /**
   * Returns the end of the ID of a target whose oldest backup had {@code startedMillis} when it got
   * that ID. It identifies the target's report of 0.3.0 after that backup's deletion.
   */
  public static String formatIdSuffix(long startedMillis) {
    return "@" + startedMillis;
  }

  /**
   * Returns the reports that apply {@code report} at {@code timeMillis}. One without backups
   * removes every target at its location. Any other replaces the earlier reports of its target, at
   * any location. It keeps their unexpired backups, because a copy of the target on another machine
   * can have them.
   */
  public List<Report> resolveTargets(Report report, long timeMillis) {
    String location = getLocation(report);
    if (report.backups.isEmpty()) {
      // The location of a bucket ends with a slash, and that of a directory does not.
      String cleared = removeLastSlash(location);
      return reportsByTarget.values().stream()
          .filter(other -> removeLastSlash(getLocation(other)).equals(cleared))
          .map(other -> other.withBackups(List.of()))
          .toList();
    }
    Collection<Report> siblings =
        reportsByTarget.subMap(location, location + (char) (ID_SEPARATOR + 1)).values();
    Set<Long> startTimes = report.backups.stream().map(Backup::startedMillis).collect(toSet());
    Map<String, Report> resolved = new TreeMap<>();
    List<Backup> backups = new ArrayList<>(report.backups);
    for (Report sibling : siblings) {
      // Release 0.3.0 reported no target ID. Another ID can be that of a copy's original.
      if (sibling.target.equals(report.target)
          || (sibling.target.equals(location) && isPredecessor(sibling, report, startTimes))) {
        sibling.backups.stream()
            .filter(backup -> !startTimes.contains(backup.startedMillis))
            .filter(backup -> isUnexpired(backup, timeMillis))
            .forEach(backups::add);
        resolved.put(sibling.target, sibling.withBackups(List.of()));
      }
    }
    resolved.put(report.target, report.withBackups(List.copyOf(backups)));
    for (Report other : reportsByTarget.values()) {
      // The target has moved, or a restored cluster knows it under its former path.
      if (!other.target.equals(report.target) && hasSameId(other, report)) {
        List<Backup> unexpired =
            other.backups.stream().filter(backup -> isUnexpired(backup, timeMillis)).toList();
        if (!unexpired.equals(other.backups)) {
          resolved.put(other.target, other.withBackups(unexpired));
        }
      }
    }
    return List.copyOf(resolved.values());
  }

  private static String getLocation(Report report) {
    return report.target.split(String.valueOf(ID_SEPARATOR), 2)[0];
  }

  private static String removeLastSlash(String location) {
    return location.endsWith("/") ? location.substring(0, location.length() - 1) : location;
  }

  /** Returns whether {@code earlier}, which has no ID, lists a backup that the target has had. */
  private static boolean isPredecessor(Report earlier, Report report, Set<Long> startTimes) {
    return earlier.backups.stream()
        .map(Backup::startedMillis)
        .anyMatch(
            millis ->
                startTimes.contains(millis) || report.target.endsWith(formatIdSuffix(millis)));
  }

  private static boolean hasSameId(Report first, Report second) {
    int index = first.target.indexOf(ID_SEPARATOR);
    return index >= 0 && second.target.endsWith(first.target.substring(index));
  }

  private static boolean isUnexpired(Backup backup, long timeMillis) {
    return backup.expiresMillis > timeMillis + MAX_CLOCK_SKEW_MILLIS;
  }

  /**
   * Returns whether the target's backups have changed. A report without backups removes its target.
   */
  public boolean putReport(Report report) {
    Report previous = reportsByTarget.get(report.target);
    byte[] key = Table.BACKUP_REPORT.createKey(report.target);
    if (report.backups.isEmpty()) {
      reportsByTarget.remove(report.target);
      changes.getNextCheckpoint().deleteRow(key);
    } else {
      reportsByTarget.put(report.target, report);
      changes.getNextCheckpoint().putRow(key, CODEC, report);
    }
    return !report.backups.equals(previous == null ? List.of() : previous.backups);
  }

  /** Returns how far the most recent target is behind {@code nowMillis}, or 0 if there is none. */
  public long computeLagMillis(long nowMillis) {
    return reportsByTarget.values().stream()
        .mapToLong(report -> Math.max(0, nowMillis - report.archivedMillis))
        .min()
        .orElse(0);
  }

  /** Returns when the last backup expires that can have data purged at {@code purgeMillis}. */
  public @Nullable Long findLastExpiry(long purgeMillis) {
    return reportsByTarget.values().stream()
        .flatMap(report -> report.backups.stream())
        .filter(backup -> backup.startedMillis <= purgeMillis + MAX_CLOCK_SKEW_MILLIS)
        .map(Backup::expiresMillis)
        .max(Long::compare)
        .orElse(null);
  }
}
