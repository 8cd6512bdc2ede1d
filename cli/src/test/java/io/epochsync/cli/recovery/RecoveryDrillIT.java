package io.epochsync.cli.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.epochsync.cli.LocalCluster;
import io.epochsync.cli.LocalClusterOptions;
import io.epochsync.cli.admin.AdminRunner;
import io.epochsync.client.SyncClient;
import io.epochsync.core.testing.Conditions;
import io.epochsync.core.testing.MarkerScanner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Exports and backs up a cluster to S3 while its nodes and both commands are killed. Then it
 * destroys every disk, restores onto other numbers of nodes and partitions, and reconnects the
 * tablets.
 */
@Timeout(900)
final class RecoveryDrillIT {
  private static final JsonMapper JSON = new JsonMapper();
  private static final List<String> JVM_OPTIONS = List.of("-Xmx512m", "-XX:TieredStopAtLevel=1");
  private static final String ARCHIVE = " s3://backups/drill --key-file key";
  private static final String BACKUP =
      "epochsync backup run" + ARCHIVE + " --data-dir old --retention 1s";
  private static final String EXPORT = "epochsync export changes.jsonl --data-dir old";

  @TempDir private Path directory;

  /** The records whose purges are in the backup, and those of all purges. */
  private final Set<String> archivedPurges = new HashSet<>();

  private final Set<String> purgedRecords = new HashSet<>();

  @Test
  void losesNoWriteAndServesNothingPurgedOrRevoked() throws Exception {
    int port = LocalClusterOptions.findFreeBasePort(3);
    try (S3Server s3 = new S3Server(directory.resolve("s3"));
        Shell shell = new Shell(directory, s3.getEnvironment());
        LocalCluster old =
            LocalCluster.start(
                LocalClusterOptions.of(directory.resolve("old"), 3, 8, port)
                    .withJvmOptions(JVM_OPTIONS));
        DrillLoad load = new DrillLoad(old)) {
      shell.runScript(
          "epochsync backup key key && " + EXPORT + " && cp changes.jsonl.checkpoint start");
      Process backup = runUnderFaults(shell, old, load);
      checkExport(shell, load);
      loseTheLatestChanges(shell, backup, load);
      for (int node = 0; node < 3; node++) {
        old.killNode(node);
      }
      shell.runScript("rm -r old/node-* && mkdir new && mv old/jwt-secret new");
      load.queueWrites();

      Map<String, ?> config =
          Map.of(
              "cluster", Map.of("restoreDataId", readNewestBackup(shell).get("dataId").asText()));
      try (LocalCluster restored =
          LocalCluster.start(
              LocalClusterOptions.of(directory.resolve("new"), 2, 3, port)
                  .withJvmOptions(JVM_OPTIONS)
                  .withConfigOverrides(config))) {
        AdminRunner admin =
            new AdminRunner("--data-dir", restored.getOptions().directory().toString());
        restoreCluster(shell, admin, load);
        load.syncTablets(load.tablets);
        load.syncTablets(load.getActiveTablets());
        checkRestoredData(admin, load);
      }
    }
  }

  /** Returns the backup, which is still running. */
  private Process runUnderFaults(Shell shell, LocalCluster cluster, DrillLoad load)
      throws Exception {
    Process backup = shell.startCommand(BACKUP);
    Process export = shell.startCommand(EXPORT + " --follow");
    for (int node = 0; node < 3; node++) {
      load.runRound();
      load.runRound();
      cluster.killNode(node);
      load.runRound();
      assertThat(List.of(backup, export)).allMatch(Process::isAlive);
      backup.destroyForcibly().waitFor();
      export.destroyForcibly().waitFor();
      backup = shell.startCommand(BACKUP);
      export = shell.startCommand(EXPORT + " --follow");
      cluster.restartNode(node);
      if (node == 0) {
        waitUntilArchived(shell);
        assertThat(shell.runScript("! " + BACKUP + " --once 2>&1"))
            .contains("another backup is writing to s3://backups/drill/");
      }
    }
    export.destroyForcibly().waitFor();
    load.changeAccess("patient assign p0 t1");
    load.changeAccess("purge patient p0");
    load.changeAccess("purge records p1 " + load.listRecords("p1").getFirst());
    archivedPurges.addAll(load.listRecords("p0"));
    archivedPurges.add(load.listRecords("p1").getFirst());
    load.syncTablets(load.getActiveTablets());
    return backup;
  }

  private void checkExport(Shell shell, DrillLoad load) throws Exception {
    shell.runScript(
        EXPORT + " && epochsync export later.jsonl --data-dir old --checkpoint-file start");
    Map<String, Long> versions = new HashMap<>();
    List<String> keys = new ArrayList<>();
    for (String line : Files.readAllLines(directory.resolve("changes.jsonl"))) {
      JsonNode event = JSON.readTree(line);
      if (event.get("type").asText().matches("change|record_purged")) {
        assertThat(event.get("version").asLong())
            .as(line)
            .isEqualTo(versions.merge(event.get("patient").asText(), 1L, Long::sum));
        keys.add(event.path("key").asText());
      }
    }
    assertThat(keys)
        .doesNotHaveDuplicates()
        .containsAll(
            load.writes.stream()
                .filter(write -> !write.patient().equals("p0"))
                .map(DrillLoad.Write::key)
                .filter(load.appliedKeys::contains)
                .toList())
        .hasSizeGreaterThan(DrillLoad.PATIENT_COUNT);
    assertThat(MarkerScanner.findMarkers(Files.readAllBytes(directory.resolve("later.jsonl"))))
        .as("an export of the same changes that was read after the purges")
        .contains(load.listRecords("p1").getLast())
        .doesNotContainAnyElementsOf(archivedPurges);
  }

  /** Only the tablets and the administrator's list get to know what happens here. */
  private void loseTheLatestChanges(Shell shell, Process backup, DrillLoad load) throws Exception {
    waitUntilArchived(shell);
    backup.destroyForcibly().waitFor();
    load.queueWrites();
    load.syncTablets(load.getActiveTablets());
    load.changeAccess("purge patient p2");
    load.changeAccess("purge records p3 " + load.listRecords("p3").getFirst());
    load.changeAccess("device revoke nurse0 tablet" + DrillLoad.TEAM_COUNT);
    purgedRecords.addAll(archivedPurges);
    purgedRecords.add(load.listRecords("p3").getFirst());
  }

  private void restoreCluster(Shell shell, AdminRunner admin, DrillLoad load) throws Exception {
    String restore = "epochsync restore" + ARCHIVE + " --data-dir new --json";
    shell.runScript("epochsync backup verify" + ARCHIVE);
    Process killed = shell.startCommand(restore);
    Conditions.waitUntil(
        "the restore has started", () -> admin.readJson("status").get("teamCount").asInt() > 0);
    killed.destroyForcibly().waitFor();
    Instant since =
        Instant.parse(JSON.readTree(shell.runScript(restore)).get("repeatSince").asText());
    assertThat(MarkerScanner.findMarkers(directory.resolve("new")))
        .contains(load.listRecords("p1").get(1))
        .doesNotContainAnyElementsOf(archivedPurges);
    for (DrillLoad.AccessChange change : load.accessChanges) {
      if (change.completedAt().isAfter(since)) {
        AdminRunner.Result result = admin.run(change.command());
        assertThat(result.exitCode() == 0 || result.errorOutput().contains("patient_purged"))
            .as("%s: %s", change, result)
            .isTrue();
      }
    }
    shell.runScript("epochsync backup run" + ARCHIVE + " --data-dir new --once");
    assertThat(
            JSON.readTree(shell.runScript("epochsync backup list --json" + ARCHIVE)).get("backups"))
        .as("the old backup has expired")
        .hasSize(1);
    admin.runSuccessfully("restore open");
  }

  private void checkRestoredData(AdminRunner admin, DrillLoad load) throws IOException {
    assertThat(load.tablets.getLast().listTeams()).as("the revoked tablet").isEmpty();
    List<String> heldKeys = admin.readJson("held list").findValuesAsText("key");
    for (int number = 0; number < DrillLoad.PATIENT_COUNT; number++) {
      String patient = "p" + number;
      if (number == 0 || number == 2) {
        assertThat(admin.runUnsuccessfully("patient show", patient)).contains("404");
        assertThat(load.getActiveTablets())
            .allMatch(tablet -> tablet.getPatient(patient).isEmpty());
        continue;
      }
      JsonNode chart = admin.readJson("patient show", patient);
      List<String> expected =
          load.writes.stream()
              .filter(write -> write.patient().equals(patient) && !heldKeys.contains(write.key()))
              .map(DrillLoad.Write::record)
              .filter(record -> !purgedRecords.contains(record))
              .toList();
      assertThat(chart.findValuesAsText("record"))
          .as(patient)
          .containsExactlyInAnyOrderElementsOf(expected);
      // A purged record has taken one version for its write and one for its purge.
      assertThat(chart.get("version").asInt())
          .as("version of %s", patient)
          .isEqualTo(expected.size() + (number == 1 || number == 3 ? 2 : 0));
      for (SyncClient tablet : load.getActiveTablets()) {
        tablet
            .getPatient(patient)
            .ifPresent(
                view ->
                    assertThat(view.records().keySet())
                        .containsExactlyInAnyOrderElementsOf(expected));
      }
    }
  }

  private static void waitUntilArchived(Shell shell) throws Exception {
    Instant now = Instant.now();
    Conditions.waitUntil(
        "the backup is current",
        () -> {
          String time = readNewestBackup(shell).path("archivedThrough").textValue();
          return time != null && Instant.parse(time).isAfter(now);
        });
  }

  private static JsonNode readNewestBackup(Shell shell) throws Exception {
    JsonNode backups =
        JSON.readTree(shell.runScript("epochsync backup list --json" + ARCHIVE)).get("backups");
    return backups.path(backups.size() - 1);
  }
}
