package io.epochsync.cli.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cli.LocalCluster;
import io.epochsync.cli.LocalClusterOptions;
import io.epochsync.cli.admin.AdminRunner;
import io.epochsync.core.testing.Conditions;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restores a copy of the only disk without a declaration, while a backup runs. */
@Timeout(600)
final class UndeclaredRestoreIT {
  private static final String ARCHIVE = " backups --key-file key";

  @Test
  void backupClosesTheClusterAndListsTheLostPurge(@TempDir Path directory) throws Exception {
    LocalClusterOptions options =
        LocalClusterOptions.of(
                directory.resolve("cluster"), 1, 4, LocalClusterOptions.findFreeBasePort(1))
            .withJvmOptions(List.of("-Xmx512m", "-XX:TieredStopAtLevel=1"));
    try (Shell shell = new Shell(directory, Map.of());
        LocalCluster cluster = LocalCluster.start(options)) {
      AdminRunner admin = new AdminRunner("--data-dir", options.directory().toString());
      admin.runSuccessfully("team create north");
      admin.runSuccessfully("patient assign p1 north");
      String run = "epochsync backup run" + ARCHIVE + " --data-dir cluster";
      shell.runScript("epochsync backup key key && " + run + " --once");
      String backupId = shell.runScript("ls backups").strip();
      shell.startCommand(run);

      String data = cluster.getDataDirectory(0).toString();
      cluster.killNode(0);
      shell.runScript("cp -a " + data + " copy");
      String audit =
          "epochsync backup audit"
              + ARCHIVE
              + " --backup "
              + backupId
              + " --since "
              + Instant.now();
      cluster.restartNode(0);
      admin.runSuccessfully("purge patient p1");
      Conditions.waitUntil(
          "the purge is archived", () -> shell.runScript(audit).contains("patient_purged"));
      assertThat(admin.readJson("status").get("isClosed").asBoolean()).isFalse();

      cluster.killNode(0);
      shell.runScript("rm -r " + data + " && mv copy " + data);
      cluster.restartNode(0);

      Conditions.waitUntil(
          "the cluster is closed", () -> admin.readJson("status").get("isClosed").asBoolean());
      assertThat(shell.runScript(audit))
          .contains("patient_purged", "p1")
          .doesNotContain("patient_assigned");
    }
  }
}
