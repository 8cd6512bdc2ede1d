package io.epochsync.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.bench.report.MetricsSample;
import io.epochsync.cli.LocalCluster;
import io.epochsync.cli.LocalClusterOptions;
import io.epochsync.core.testing.Conditions;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Node 0 warms up on the smallest heap. */
@Timeout(600)
final class JitWarmUpIT {
  private static final String PENDING_METRIC = "epochsync_warm_up_pending";

  @TempDir private Path directory;

  private record Generator(ProcessHandle process, Path scratchDirectory) {}

  @Test
  void completeWarmUpLeavesNoTraceInTheRealNode() throws Exception {
    try (LocalCluster cluster = startCluster(1)) {
      assertThat(fetchMetrics(cluster).sumSeries(PENDING_METRIC)).isOne();
      Generator generator = awaitGenerator(cluster);

      while (fetchMetrics(cluster).sumSeries(PENDING_METRIC) > 0) {
        Thread.sleep(1_000);
      }

      assertThat(cluster.getLogFile(0))
          .content()
          .containsPattern("the warm-up has ended after \\d+ s and [1-9]\\d{3} simulated tablets")
          .doesNotContain("Node 1", "node 1", "ERROR")
          // A slow start warns by itself, and the warm-up begins only after it.
          .doesNotContainPattern("(?s)Node 0 is ready.*WARN");
      MetricsSample metrics = fetchMetrics(cluster);
      assertThat(metrics.sumSeries("epochsync_mutations_total")).isZero();
      assertThat(metrics.sumSeries("epochsync_pull_bytes_total")).isZero();
      assertThat(metrics.sumSeries("process_files_open_files")).isBetween(1.0, 200.0);
      assertThat(fetchText(cluster, "/v1/admin/teams")).contains("\"teams\":[]");
      awaitRemoval(generator);
      Conditions.waitUntil("the private nodes' threads end", () -> !hasPrivateThread(cluster));
    }
  }

  @Test
  void noFileOrProcessOutlivesAStoppedOrKilledNode() throws Exception {
    try (LocalCluster cluster = startCluster(1)) {
      Generator ofStoppedNode = awaitGenerator(cluster);
      cluster.stopNode(0);
      assertThat(cluster.getProcess(0).exitValue()).isEqualTo(143);
      awaitRemoval(ofStoppedNode);

      cluster.startNode(0);
      Generator ofKilledNode = awaitGenerator(cluster);
      cluster.killNode(0);
      awaitRemoval(ofKilledNode);

      cluster.startNode(0);
      Generator killed = awaitGenerator(cluster);
      killed.process.destroyForcibly();
      cluster.killNode(0);
      cluster.startNode(0);
      awaitRemoval(killed);
    }
  }

  @Test
  void warmUpYieldsWhileTheNodeIsNotReadyAndEndsIfItsGeneratorFails() throws Exception {
    try (LocalCluster cluster = startCluster(3)) {
      Generator interrupted = awaitGenerator(cluster);
      cluster.killNode(1);
      cluster.killNode(2);
      awaitRemoval(interrupted);
      assertThat(fetchMetrics(cluster).sumSeries(PENDING_METRIC)).isOne();

      cluster.startNode(1);
      cluster.startNode(2);
      Generator failing = awaitGenerator(cluster);
      failing.process.destroyForcibly();
      Conditions.waitUntil(
          "the warm-up ends", () -> fetchMetrics(cluster).sumSeries(PENDING_METRIC) == 0);

      awaitRemoval(failing);
      assertThat(cluster.getLogFile(0))
          .content()
          .contains("the warm-up is interrupted", "the warm-up has failed");
      cluster.waitUntilReady(0);
    }
  }

  private LocalCluster startCluster(int nodeCount) throws IOException, InterruptedException {
    int basePort = LocalClusterOptions.findFreeBasePort(nodeCount);
    return LocalCluster.start(
        LocalClusterOptions.of(directory, nodeCount, 2, basePort)
            .withTls(true)
            // With its niceness, the warm-up gets a twelfth of the CPU time of other tests'
            // threads.
            .withJvmOptions(List.of("-Xmx384m", "-XX:JavaPriority1_To_OSPriority=0"))
            .withNodeConfigOverrides(node -> node == 0 ? Map.of("warmUp", true) : Map.of()));
  }

  /** Returns once all private nodes have files. */
  private static Generator awaitGenerator(LocalCluster cluster) throws Exception {
    Conditions.waitUntil(
        "the private nodes start",
        () ->
            findGenerator(cluster)
                .filter(
                    generator -> Files.exists(generator.scratchDirectory.resolve("0/node-2/log")))
                .isPresent());
    return findGenerator(cluster).orElseThrow();
  }

  private static Optional<Generator> findGenerator(LocalCluster cluster) {
    for (ProcessHandle child : cluster.getProcess(0).children().toList()) {
      List<String> arguments = List.of(child.info().arguments().orElse(new String[0]));
      if (arguments.contains(GeneratorMain.class.getName())) {
        return Optional.of(new Generator(child, Path.of(arguments.getLast())));
      }
    }
    return Optional.empty();
  }

  private static void awaitRemoval(Generator generator) throws Exception {
    // An orphan has no command line from its exit on, even if nothing reaps it.
    Conditions.waitUntil(
        "the generator exits", () -> generator.process.info().commandLine().isEmpty());
    Conditions.waitUntil(
        "the files are deleted", () -> Files.notExists(generator.scratchDirectory));
  }

  private static boolean hasPrivateThread(LocalCluster cluster) throws IOException {
    Path threadDirectory = Path.of("/proc/" + cluster.getProcess(0).pid() + "/task");
    try (var threads = Files.newDirectoryStream(threadDirectory)) {
      for (Path thread : threads) {
        try {
          if (Files.readString(thread.resolve("comm")).startsWith("warm-")) {
            return true;
          }
        } catch (IOException _) {
          // The thread has ended.
        }
      }
    }
    return false;
  }

  private static MetricsSample fetchMetrics(LocalCluster cluster) throws Exception {
    return MetricsSample.parse(fetchText(cluster, "/metrics"));
  }

  private static String fetchText(LocalCluster cluster, String path) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(cluster.getClientUrl(0) + path))
            .header("Authorization", "Bearer " + cluster.createAdminToken())
            .build();
    return cluster.getHttpClient().send(request, HttpResponse.BodyHandlers.ofString()).body();
  }
}
