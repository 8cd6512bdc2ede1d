package io.epochsync.cli.admin;

import io.epochsync.backup.archive.Archive;
import io.epochsync.backup.archive.BackupState;
import io.epochsync.backup.restore.Restorer;
import io.epochsync.core.recovery.ClusterManifest;
import io.epochsync.server.json.Documents;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code restore} command. */
@Command(
    name = "restore",
    description = "Fill an empty cluster from a backup. Run it again to resume.")
public final class RestoreCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ArchiveOptions archiveOptions;
  @Mixin private ClusterOptions cluster;

  @Option(
      names = "--backup",
      paramLabel = "ID",
      description = "The backup to restore. Default: the newest complete one.")
  private @Nullable String backupId;

  @Option(
      names = "--temp-dir",
      defaultValue = "${sys:java.io.tmpdir}",
      paramLabel = "DIR",
      description = "Directory for an encrypted temporary file of about the backup's size.")
  private Path temporaryDirectory;

  @Option(names = "--json", description = "Print one JSON document instead of text.")
  private boolean printsJson;

  @Override
  public Integer call() throws IOException {
    Output output =
        new Output(spec.commandLine().getOut(), spec.commandLine().getErr(), printsJson);
    try (ClusterOptions options = cluster;
        Archive archive = archiveOptions.openArchive()) {
      BackupState backup = Restorer.selectBackup(archive, backupId);
      ClusterExport target = new ClusterExport(options, output, false);
      requireUnopenedCluster(target.readManifest());
      Restorer.Result result =
          new Restorer(archive, backup, target, output::printProgress)
              .restoreBackup(temporaryDirectory);
      if (result.repeatSinceMillis() == 0) {
        output.printDiagnostic(
            "Warning: backup "
                + backup.id()
                + " is of a closed cluster, which can have lost calls of any age; repeat the access"
                + " changes and purges since before that cluster's loss, or all of them");
      }
      output.printResult(
          Json.MAPPER
              .createObjectNode()
              .put("backup", backup.id())
              .put("repeatSince", Documents.formatTime(result.repeatSinceMillis()))
              .put("heldWrites", result.lostWriteCount()),
          "Restored. The cluster is closed to tablets until you have repeated the access changes and"
              + " purges since the time below, started a backup, and opened it.");
    }
    return 0;
  }

  private static void requireUnopenedCluster(ClusterManifest cluster) throws IOException {
    ClusterManifest.Progress progress = cluster.progress();
    if (progress != null && progress.isFinished() && Boolean.FALSE.equals(cluster.isClosed())) {
      throw new IOException(
          "nothing was written: the cluster has been opened since its restore, and serves tablets;"
              + " restore into an empty cluster");
    }
  }
}
