package io.epochsync.backup.writer;

import io.epochsync.backup.archive.Archive;
import io.epochsync.backup.archive.BackupState;
import io.epochsync.core.recovery.ClusterManifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.Consumer;

/**
 * Closes a cluster that has lost a part of a backup's history without a declaration. The cluster
 * cannot tell such a restore from a restart, and would serve what was purged or revoked since.
 */
record RestoreDetector(Archive archive, ExportSource source, Consumer<String> log) {
  /**
   * Declares a restore if one of {@code cursors} is lost.
   *
   * @param backups the backup that has read up to {@code cursors}, and all earlier ones
   */
  void checkCursors(NavigableMap<String, BackupState> backups, List<String> cursors)
      throws IOException {
    for (int stream = 0; stream < cursors.size(); stream++) {
      if (source.isHistoryLost(stream, cursors.get(stream))) {
        declareUnlessKnown(backups);
        return;
      }
    }
  }

  /**
   * Returns whether one of {@code backups} has the history {@code historyId}, or follows it. A copy
   * can be from any such history, and a declaration starts a new one.
   */
  private boolean isEarlierHistory(Collection<BackupState> backups, long historyId)
      throws IOException {
    for (BackupState backup : backups) {
      if (backup.historyId() == historyId) {
        return true;
      }
      ClusterManifest manifest = archive.readFirstManifest(backup);
      if (manifest != null
          && manifest.restores().stream().anyMatch(restore -> restore.id() == historyId)) {
        return true;
      }
    }
    return historyId == 0;
  }

  private void declareUnlessKnown(NavigableMap<String, BackupState> backups) throws IOException {
    BackupState backup = backups.lastEntry().getValue();
    ClusterManifest cluster = source.readManifest();
    if (cluster.dataId() != backup.dataId() || cluster.isAwaitingRestore()) {
      return;
    }
    if (isEarlierHistory(backups.reversed().values(), cluster.getHistoryId())) {
      log.accept(
          "The cluster lacks changes that backup "
              + backup.id()
              + " has read, so its disks or its memory were restored without a declaration");
      source.declareRestore("detected-by-" + backup.id());
      log.accept("The cluster is now closed to tablets");
    } else if (!Boolean.TRUE.equals(cluster.isClosed())
        || cluster.restores().getLast().isLogical()) {
      return;
    }
    log.accept(
        "Repeat the access changes and purges that "
            + describeAuditCommands(backups)
            + " lists and any later ones, then run 'epochsync admin restore open'; see"
            + " docs/operations/restore-disks.md");
  }

  /** An incomplete backup can have later calls than the complete one, and can lack earlier ones. */
  private static String describeAuditCommands(NavigableMap<String, BackupState> backups) {
    long historyId = backups.lastEntry().getValue().historyId();
    List<String> commands = new ArrayList<>();
    for (BackupState backup : backups.reversed().values()) {
      if (backup.historyId() == historyId) {
        commands.addFirst(
            "'epochsync backup audit TARGET --backup "
                + backup.id()
                + " --since A_MINUTE_BEFORE_THE_COPY'");
        if (backup.isComplete()) {
          break;
        }
      }
    }
    return String.join(" or ", commands);
  }
}
