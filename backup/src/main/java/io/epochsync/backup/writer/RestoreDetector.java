package io.epochsync.backup.writer;

import io.epochsync.backup.archive.BackupState;
import io.epochsync.core.recovery.ClusterManifest;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.Consumer;

/**
 * Closes a cluster that has lost a part of a backup's history without a declaration. The cluster
 * cannot tell such a restore from a restart, and would serve what was purged or revoked since.
 */
record RestoreDetector(ExportSource source, Consumer<String> log) {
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

  /** A declaration starts a history that no earlier backup has. A copy can precede any of those. */
  private void declareUnlessKnown(NavigableMap<String, BackupState> backups) throws IOException {
    BackupState backup = backups.lastEntry().getValue();
    ClusterManifest cluster = source.readManifest();
    long historyId = cluster.getHistoryId();
    if (cluster.dataId() != backup.dataId()
        || cluster.isAwaitingRestore()
        || (historyId != 0
            && backups.values().stream().noneMatch(state -> state.historyId() == historyId))) {
      return;
    }

    log.accept(
        "The cluster lacks changes that backup "
            + backup.id()
            + " has read, so its disks or its memory were restored without a declaration");
    source.declareRestore("detected-by-" + backup.id());
    log.accept(
        "The cluster is now closed to tablets. Repeat the access changes and purges that 'epochsync"
            + " backup audit TARGET --backup "
            + backup.id()
            + " --since TIME_OF_THE_COPY' lists and any later ones, then run 'epochsync admin"
            + " restore open'; see docs/restore-rules.md");
  }
}
