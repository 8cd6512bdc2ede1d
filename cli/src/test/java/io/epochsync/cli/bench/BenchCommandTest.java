package io.epochsync.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochsync.bench.load.Tasks;
import io.epochsync.cli.LocalCluster;
import io.epochsync.cli.LocalClusterOptions;
import io.epochsync.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs small workloads against real server processes. */
class BenchCommandTest {
  private static final String WORKLOAD =
      """
      name: small
      team_count: 6
      tablet_count: 200
      record_count: 6000
      teams_per_tablet: [0.7, 0.3]
      teams_per_patient: [0.7, 0.3]
      duplicate_push_fraction: 0.2
      backlog: [{hours: 6, writes_per_second: 1}]
      retention_hours: 4
      reassignments_per_day: 200
      membership_revocations_per_day: 80
      purges_per_day: 3
      storm_tablet_count: 80
      storm_arrival_seconds: 3
      offline_hours: [{weight: 1, range: [1, 6]}]
      first_time_fraction: 0.1
      link_profiles:
        - {weight: 0.5}
        - {weight: 0.5, download_mbit_per_second: 20, upload_mbit_per_second: 5, round_trip_ms: 20, drop_probability: 0.4}
      warmup_seconds: 1
      duration_seconds: 4
      timeout_seconds: 120
      live_tablet_count: 30
      live_poll_seconds: 1
      live_writes_per_second: 100
      access_events:
        - {at_seconds: -1, duration_seconds: 4, action: reassign, count: 30, undo_after_seconds: 0.5}
        - {at_seconds: -1, duration_seconds: 4, action: revoke_membership, count: 15, undo_after_seconds: 0.5}
        - {at_seconds: 0, duration_seconds: 2, action: grant_membership, count: 5}
        - {at_seconds: 0, duration_seconds: 2, action: purge, count: 5}
      """;

  @TempDir private Path directory;
  private Path workloadFile;

  private record Result(int exitCode, String output) {}

  @BeforeEach
  void writeWorkload() throws IOException {
    workloadFile = Files.writeString(directory.resolve("small.yaml"), WORKLOAD);
  }

  @Test
  void runsOnItsOwnClusterWithEveryKindOfFault() {
    JsonNode report =
        runWorkload(
            "report.json",
            "--partitions=4",
            "--server-memory-gib=1",
            "--no-warm-up",
            "--set",
            "duration_seconds=12",
            "--set",
            "storm_arrival_seconds=10",
            "--set",
            """
        faults=[{at_seconds: 0, action: isolate, node_index: 0, duration_seconds: 3}, {at_seconds: 4, action: pause, node_index: 1, duration_seconds: 1},
          {at_seconds: 6, action: crash, node_index: 2, duration_seconds: 0}, {at_seconds: 11, action: restart, node_index: 2, duration_seconds: 0}]""");
    assertCompleteRun(report);
    assertThat(report.at("/retriesByCause/no_response").asLong()).isPositive();
  }

  /** All nodes are slow, because a fast majority would hide the delay. */
  @ParameterizedTest
  @CsvSource({"cpu, 80, 60", "disk, 200, 200", "network, 50, 200"})
  void slowFaultDelaysWrites(String resource, int delayMillis, int minLatencyMillis) {
    String faults =
        IntStream.range(0, 3)
            .mapToObj(
                node ->
                    "{at_seconds: -0.5, action: slow, resource: %s, delay_ms: %d, node_index: %d, duration_seconds: 4}"
                        .formatted(resource, delayMillis, node))
            .collect(Collectors.joining(",", "faults=[", "]"));

    JsonNode report =
        runWorkload(
            "report.json",
            "--partitions=4",
            "--server-memory-gib=1",
            "--no-warm-up",
            "--set",
            "duration_seconds=3",
            "--set",
            faults);

    assertCompleteRun(report);
    assertThat(report.at("/stormLatencyMillis/live_write/p99").asDouble())
        .isGreaterThan(minLatencyMillis);
  }

  @Test
  void twoGeneratorsMergeOneReportOnAGivenTlsCluster() throws IOException, InterruptedException {
    LocalClusterOptions options =
        LocalClusterOptions.of(
                directory.resolve("cluster"), 1, 4, LocalClusterOptions.findFreeBasePort(3))
            .withTls(true)
            .withJvmOptions(List.of("-Xmx512m"));
    try (LocalCluster cluster = LocalCluster.start(options)) {
      Map<Integer, JsonNode> reports = new ConcurrentHashMap<>();
      Tasks.runAll(
          List.of(0, 1),
          index ->
              reports.put(
                  index,
                  runWorkload(
                      "report-" + index + ".json",
                      "--set",
                      "live_poll_seconds=0",
                      "--set",
                      "await_erasure=true",
                      "--set",
                      "on_conflict=hold",
                      "--urls=" + cluster.getClientUrl(0),
                      "--secret-file=" + options.directory().resolve(LocalCluster.SECRET_FILE),
                      "--authority-file=" + cluster.getAuthorityFile(),
                      "--generators=127.0.0.1:"
                          + (options.basePort() + 1)
                          + ",127.0.0.1:"
                          + (options.basePort() + 2),
                      "--generator-index=" + index)));
      assertCompleteRun(reports.get(0));
      assertThat(reports.get(0).at("/writesByResult/conflict").asLong()).isPositive();
      assertThat(reports.get(0).at("/propagationMillis/change/count").asLong()).isPositive();
      assertThat(reports.get(0).at("/erasure/liveWriteMillisDuring/count").asLong()).isPositive();
      assertThat(reports.get(1).get("checked")).isEqualTo(reports.get(0).get("checked"));
    }
  }

  @Test
  void runsStormFromSavedCursorsWithoutLoadingAgain() throws IOException, InterruptedException {
    LocalClusterOptions options =
        LocalClusterOptions.of(
                directory.resolve("cluster"), 1, 4, LocalClusterOptions.findFreeBasePort(1))
            .withJvmOptions(List.of("-Xmx512m"));
    try (LocalCluster cluster = LocalCluster.start(options)) {
      String urls = "--urls=" + cluster.getClientUrl(0);
      String secretFile = "--secret-file=" + options.directory().resolve(LocalCluster.SECRET_FILE);
      String cursorFile = "--cursor-file=" + directory.resolve("cursors");
      Result loading = runCommand(Stream.of(urls, secretFile, cursorFile));
      assertThat(loading.output).contains("the cursors are saved").doesNotContain("warmUp");
      assertThat(loading.exitCode).isZero();
      cluster.restartNode(0);

      assertRefusal(
          "does not have the cursors of this workload",
          urls,
          secretFile,
          cursorFile,
          "--set",
          "seed=1");
      JsonNode report =
          runWorkload("report.json", urls, secretFile, cursorFile, "--set", "timeout_seconds=601");
      assertThat(report.get("backlogWrites").asLong()).isZero();
      assertThat(report.at("/catchUpSeconds/all/count").asLong()).isEqualTo(80);
      assertThat(report.get("deliveredChanges").asLong()).isGreaterThan(6 * 3600);
    }
  }

  @Test
  void refusesImpossibleSettingsBeforeStartingNodes() {
    assertRefusal("unknown key tablets", "--set", "tablets=5");
    assertRefusal("--server-cores is 100000", "--server-cores=100000");
    assertRefusal(
        "expected http(s)://HOST", "--urls=localhost", "--secret-file=" + createSecretFile());
    assertRefusal(
        "--set faults=[]",
        "--urls=localhost",
        "--secret-file=unused",
        "--set",
        "faults=[{action: crash}]");
    assertRefusal(
        "--urls cannot be combined", "--urls=localhost", "--secret-file=unused", "--nodes=5");
  }

  private static void assertCompleteRun(JsonNode report) {
    assertThat(report.get("violations").asLong()).isZero();
    assertThat(report.get("importedRecords").asLong()).isEqualTo(6000);
    assertThat(report.get("backlogWrites").asLong()).isEqualTo(6 * 3600);
    assertThat(report.at("/catchUpSeconds/all/count").asLong()).isEqualTo(80);
    assertThat(
            List.of(
                "catchUpP99Seconds",
                "liveWriteP99Millis",
                "revokeP99Millis",
                "serverCpuSeconds",
                "deliveredChanges",
                "wireBytes"))
        .allSatisfy(key -> assertThat(report.path(key).asDouble()).as(key).isPositive());
    assertThat(
            report.get("liveWriteTimelineMillis").findValues("count").stream()
                .mapToLong(JsonNode::asLong)
                .sum())
        .isEqualTo(report.get("liveWrites").asLong());
    assertThat(report.get("resyncsByReason").fieldNames())
        .toIterable()
        .containsExactlyInAnyOrder(
            "initial_sync", "access_gained", "membership_changed", "tombstone_horizon_passed");
  }

  private Path createSecretFile() {
    try {
      return Files.writeString(directory.resolve("secret"), "ab".repeat(32));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private void assertRefusal(String expectedMessage, String... options) {
    Result result = runCommand(Stream.of(options));
    assertThat(result.output).contains(expectedMessage);
    assertThat(result.exitCode).isEqualTo(1);
  }

  private JsonNode runWorkload(String reportName, String... options) {
    Path reportFile = directory.resolve(reportName);
    Result result =
        runCommand(Stream.concat(Stream.of("--report=" + reportFile), Stream.of(options)));
    assertThat(result.exitCode).as("%s", result.output).isZero();
    try {
      return new ObjectMapper().readTree(reportFile.toFile());
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private Result runCommand(Stream<String> options) {
    StringWriter output = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(
                Stream.concat(Stream.of("bench", workloadFile.toString()), options)
                    .toArray(String[]::new));
    return new Result(exitCode, output.toString());
  }
}
