package io.epochsync.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsync.bench.fault.HistoryRecorder;
import io.epochsync.cli.LocalCluster;
import io.epochsync.cli.LocalClusterOptions;
import io.epochsync.cli.Main;
import io.epochsync.cli.admin.AdminRunner;
import io.epochsync.core.testing.MarkerScanner;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Records and checks a history while three server processes are killed, paused and lose their
 * disks.
 */
@Timeout(600)
final class FaultHistoryIT {
  private static final int NODE_COUNT = 3;

  /** Longer than an election plus a serving lease. */
  private static final Duration FAULT_DURATION = Duration.ofSeconds(4);

  private static final Duration HEALTHY_DURATION = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  @TempDir private Path directory;
  private final List<String> faultLines = new ArrayList<>();

  @Test
  void everyPromiseHoldsUnderProcessAndDiskFaults() throws Exception {
    Path historyFile = directory.resolve("history.jsonl.gz");
    LocalClusterOptions options =
        LocalClusterOptions.of(
                directory.resolve("cluster"),
                NODE_COUNT,
                8,
                LocalClusterOptions.findFreeBasePort(NODE_COUNT))
            // The nodes have 1, 2 and 3 shards.
            .withNodeConfigOverrides(node -> Map.of("threads", Map.of("shards", 1 + node % 3)))
            .withJvmOptions(List.of("-Xmx512m", "-ea:io.epochsync...", "-XX:TieredStopAtLevel=1"));
    try (LocalCluster cluster = LocalCluster.start(options)) {
      HistoryRecorder.recordHistory(
          new HistoryRecorder.Options(
              cluster.getClientUrls(),
              null,
              12,
              Duration.ofMinutes(5),
              Duration.ofMinutes(2),
              Duration.ofSeconds(30),
              null),
          new SecretTokenIssuer(cluster.getSecret()),
          historyFile,
          () -> injectFaults(cluster));
      assertNoFileHasPurgedData(cluster);

      assertThat(
              runCommand(
                  1,
                  "history",
                  "record",
                  directory.resolve("second.gz").toString(),
                  "--urls",
                  cluster.getClientUrl(0),
                  "--secret-file",
                  options.directory().resolve(LocalCluster.SECRET_FILE).toString()))
          .contains("needs an empty cluster");
    }

    String report =
        runCommand(
            0,
            "history",
            "check",
            historyFile.toString(),
            "--faults",
            Files.write(directory.resolve("faults.txt"), faultLines).toString());
    assertThat(report)
        .contains(
            "violations: 0",
            "result duplicate",
            "result unavailable",
            "result depends_on_held",
            "review of several writes",
            "page without a token",
            "sync of java-user-0",
            "audited records_purged",
            "exported state",
            "exported change",
            "event change",
            "event remove purged",
            "event resync access_gained")
        .doesNotContain(" 0 writes applied");
    assertThat(report.lines().filter(line -> line.startsWith("fault "))).hasSize(5);
  }

  private void injectFaults(LocalCluster cluster) throws IOException, InterruptedException {
    Path oldDisk = directory.resolve("old-disk");
    startFault(cluster, "kill");
    cluster.killNode(0);
    assertThat(
            Processes.runCommand(
                "cp", "-R", cluster.getDataDirectory(0).toString(), oldDisk.toString()))
        .isTrue();
    Thread.sleep(FAULT_DURATION);
    cluster.startNode(0);

    startFault(cluster, "pause");
    Processes.sendSignal(cluster.getProcess(1), "STOP");
    Thread.sleep(FAULT_DURATION);
    Processes.sendSignal(cluster.getProcess(1), "CONT");

    startFault(cluster, "wipe");
    cluster.killNode(2);
    Files.move(cluster.getDataDirectory(2), directory.resolve("wiped-disk"));
    cluster.startNode(2);

    startFault(cluster, "rollback");
    cluster.killNode(0);
    Files.move(cluster.getDataDirectory(0), directory.resolve("replaced-disk"));
    Files.move(oldDisk, cluster.getDataDirectory(0));
    cluster.startNode(0);

    startFault(cluster, "corruption");
    cluster.killNode(1);
    Files.writeString(cluster.getDataDirectory(1).resolve("store/CURRENT"), "corrupt");
    cluster.startNode(1);
    waitUntilRecovered(cluster);
  }

  private static void assertNoFileHasPurgedData(LocalCluster cluster) throws IOException {
    List<List<String>> purgedTargets =
        createAdmin(cluster).readJson("audit").findParents("action").stream()
            .filter(event -> event.hasNonNull("purge"))
            .map(FaultHistoryIT::listMarkerParts)
            .toList();
    assertThat(purgedTargets).isNotEmpty();
    for (int node = 0; node < NODE_COUNT; node++) {
      assertThat(MarkerScanner.findMarkers(cluster.getDataDirectory(node)))
          .map(marker -> List.of(marker.split("--")))
          .anyMatch(parts -> parts.containsAll(List.of("probe-team-0", "chart")))
          .noneMatch(parts -> purgedTargets.stream().anyMatch(parts::containsAll));
    }
  }

  /** Returns the patient of a purge's audit event, and its key or record if it has one. */
  private static List<String> listMarkerParts(JsonNode event) {
    JsonNode target = event.hasNonNull("key") ? event.path("key") : event.path("records").path(0);
    return Stream.of(event.path("patient"), target)
        .filter(JsonNode::isTextual)
        .map(id -> id.asText().replace('.', '-'))
        .toList();
  }

  private static AdminRunner createAdmin(LocalCluster cluster) {
    return new AdminRunner("--data-dir", cluster.getOptions().directory().toString());
  }

  private void startFault(LocalCluster cluster, String kind)
      throws IOException, InterruptedException {
    waitUntilRecovered(cluster);
    faultLines.add(System.currentTimeMillis() + " " + kind);
  }

  /** Waits until every replica serves again, so that the next fault affects only a minority. */
  private static void waitUntilRecovered(LocalCluster cluster)
      throws IOException, InterruptedException {
    for (int node = 0; node < NODE_COUNT; node++) {
      cluster.waitUntilReady(node);
    }
    AdminRunner admin = createAdmin(cluster);
    while (!admin.readJson("status").findValues("waitingFor").stream().allMatch(JsonNode::isNull)) {
      Thread.sleep(POLL_INTERVAL);
    }
    Thread.sleep(HEALTHY_DURATION);
  }

  private static String runCommand(int expectedExitCode, String... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    int exitCode = Main.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
    assertThat(exitCode).as(output::toString).isEqualTo(expectedExitCode);
    return output.toString();
  }
}
