package io.epochsync.backup.writer;

import io.epochsync.core.export.BackupCatalog;
import io.epochsync.core.export.ExportRecord;
import io.epochsync.core.recovery.ClusterManifest;
import io.epochsync.core.recovery.ExportPage;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster that is backed up. Each method waits for as long as the cluster is unavailable, so a
 * failure is permanent. Thread-safe.
 */
public interface ExportSource {
  ClusterManifest readManifest() throws IOException;

  /** Returns the time by a node's clock, rounded up to a second. */
  long readClockMillis() throws IOException;

  /** Returns the first cursor of each stream. */
  List<String> startSnapshot() throws IOException;

  /** Returns the page after {@code cursor}, or null if the cursor has expired. */
  @Nullable ExportPage readPage(int stream, String cursor) throws IOException;

  /** Returns whether {@code cursor} is from a history that the cluster does not have. */
  boolean isHistoryLost(int stream, String cursor) throws IOException;

  /** Declares a restore from copies of disks, which closes the cluster to tablets. */
  void declareRestore(String name) throws IOException;

  /** Returns the state of {@code patient}, or nothing if it was purged. */
  List<ExportRecord> readPatient(String patient) throws IOException;

  void reportBackups(BackupCatalog.Report report) throws IOException;
}
