package io.epochsync.cli.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cli.LocalCluster;
import io.epochsync.cli.LocalClusterOptions;
import io.epochsync.cli.admin.AdminRunner;
import io.epochsync.core.testing.Conditions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Loses a part of the history without declaring a restore, while a backup runs. */
@Timeout(600)
final class UndeclaredRestoreIT {
  private static final String ARCHIVE = " backups --key-file key";

  @Test
  void backupClosesTheClusterAndListsTheLostPurge(@TempDir Path directory) throws Exception {
    LocalClusterOptions options = createOptions(directory, 1);
    try (Shell shell = new Shell(directory, Map.of());
        LocalCluster cluster = LocalCluster.start(options)) {
      AdminRunner admin = new AdminRunner("--data-dir", options.directory().toString());
      String audit = startBackup(shell, admin);
      String data = cluster.getDataDirectory(0).toString();
      cluster.killNode(0);
      // As in a snapshot of a block device, the node cannot tell that its files are copies.
      shell.runScript("cp -a " + data + " copy && rm copy/created-*");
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

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void declaredLossOfANodeClosesTheClusterOnlyIfItLosesArchivedChanges(
      boolean isPurgeLost, @TempDir Path directory) throws Exception {
    LocalClusterOptions options = createOptions(directory, 3);
    try (Shell shell = new Shell(directory, Map.of());
        LocalCluster cluster = LocalCluster.start(options)) {
      AdminRunner admin = new AdminRunner("--data-dir", options.directory().toString());
      String audit = startBackup(shell, admin);
      if (isPurgeLost) {
        cluster.stopNode(0);
      }
      admin.runSuccessfully("purge patient p1");
      Conditions.waitUntil(
          "the purge is archived", () -> shell.runScript(audit).contains("patient_purged"));

      cluster.killNode(2);
      cluster.killNode(1);
      if (isPurgeLost) {
        shell.runScript("rm -r " + cluster.getDataDirectory(1));
        cluster.startNode(0);
      }
      cluster.startNode(1);
      Conditions.waitUntil(
          "node 2 is declared lost",
          () -> {
            Matcher code =
                Pattern.compile("--confirm \\w+")
                    .matcher(admin.run("node declare-lost 2").errorOutput());
            return code.find() && admin.run("node declare-lost 2 " + code.group()).exitCode() == 0;
          });
      cluster.waitUntilReady(0);
      cluster.waitUntilReady(1);
      admin.runSuccessfully("patient assign later north");

      if (isPurgeLost) {
        Conditions.waitUntil(
            "the cluster is closed", () -> admin.readJson("status").get("isClosed").asBoolean());
        assertThat(shell.runScript(audit)).contains("patient_purged").doesNotContain("later");
      } else {
        Conditions.waitUntil(
            "the backup continues", () -> shell.runScript(audit).contains("later"));
        assertThat(admin.readJson("status").get("isClosed").asBoolean()).isFalse();
      }
    }
  }

  /**
   * Creates the patient p1 and backs it up. Returns the command that lists the later audit events.
   */
  private static String startBackup(Shell shell, AdminRunner admin) throws Exception {
    admin.runSuccessfully("team create north");
    admin.runSuccessfully("patient assign p1 north");
    String run = "epochsync backup run" + ARCHIVE + " --data-dir cluster";
    shell.runScript("epochsync backup key key && " + run + " --once");
    String backupId = shell.runScript("ls backups").strip();
    shell.startCommand(run);
    return "epochsync backup audit"
        + ARCHIVE
        + " --backup "
        + backupId
        + " --since "
        + Instant.now();
  }

  private static LocalClusterOptions createOptions(Path directory, int nodeCount)
      throws IOException {
    return LocalClusterOptions.of(
            directory.resolve("cluster"),
            nodeCount,
            4,
            LocalClusterOptions.findFreeBasePort(nodeCount))
        .withJvmOptions(List.of("-Xmx512m", "-XX:TieredStopAtLevel=1"));
  }
}
