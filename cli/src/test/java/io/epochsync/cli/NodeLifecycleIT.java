package io.epochsync.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochsync.cli.admin.AdminRunner;
import io.epochsync.core.testing.Conditions;
import io.epochsync.server.tls.TestChains;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restarts, wipes and replaces server processes until no founder's disk is left. */
@Timeout(300)
final class NodeLifecycleIT {
  private static final List<String> PATIENTS = List.of("a", "b", "c", "d", "e", "f");
  private static final int NICENESS_FIELD_INDEX = 18;

  @TempDir private Path directory;

  @Test
  void changedClusterSettingStopsAnOldAndAnEmptyNode() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(createOptions())) {
      cluster.stopNode(2);
      Path file = cluster.getNodeDirectory(2).resolve("node.yaml");
      String original = Files.readString(file);

      Files.writeString(file, original.replace("replicas: 3", "replicas: 5"));
      assertThat(runFailingServer(file, ""))
          .contains("cluster.replicas is 5, but the cluster was created with 3");

      Files.move(cluster.getDataDirectory(2), directory.resolve("lost-disk"));
      Files.writeString(file, original.replace("partitions: 4", "partitions: 8"));
      assertThat(runFailingServer(file, ""))
          .contains("cluster.partitions is 8, but the cluster was created with 4");
    }
  }

  @Test
  void newNodeWithAWrongClusterSettingIsNotRegistered() throws Exception {
    Map<String, Object> overrides = new HashMap<>();
    AdminRunner admin = new AdminRunner("--data-dir", directory.toString());
    try (LocalCluster cluster =
        LocalCluster.start(createOptions().withNodeConfigOverrides(_ -> overrides))) {
      for (String setting : List.of("partitions", "replicas")) {
        overrides.put("cluster", Map.of(setting, 5));
        cluster.startNode(3);

        assertThat(cluster.getProcess(3).waitFor()).isOne();
        assertThat(cluster.getLogFile(3)).content().contains("cluster." + setting + " is 5, but");
        assertThat(admin.readJson("status").path("nodes")).hasSize(3);
        Files.delete(cluster.getNodeDirectory(3).resolve("node.yaml"));
      }

      overrides.clear();
      cluster.startNode(3);
      cluster.waitUntilReady(3);
      assertThat(admin.readJson("status").path("nodes")).hasSize(4);
    }
  }

  @Test
  void flushThreadHasTheNicenessOfTheCompactionThread() throws Exception {
    LocalClusterOptions options =
        LocalClusterOptions.of(directory, 1, 1, LocalClusterOptions.findFreeBasePort(1));
    try (LocalCluster cluster = LocalCluster.start(options.withJvmOptions(List.of("-Xmx512m")))) {
      long processId = cluster.getProcess(0).pid();

      assertThat(readNiceness(processId, "rocksdb:high"))
          .isEqualTo(readNiceness(processId, "compaction"));
    }
  }

  @Test
  void runningNodeRefusesAnUnusableCertificateAndDoesNotRestartWithIt() throws Exception {
    LocalClusterOptions options =
        LocalClusterOptions.of(directory, 1, 1, LocalClusterOptions.findFreeBasePort(1))
            .withJvmOptions(List.of("-Xmx512m"))
            .withTls(true);
    try (LocalCluster cluster = LocalCluster.start(options)) {
      Path tlsDirectory = directory.resolve("tls");
      Path logFile = cluster.getLogFile(0);

      TestChains.writeChain(tlsDirectory, -1, 48, true);
      Conditions.waitUntil(
          "the expired certificate is refused",
          () -> Files.readString(logFile).contains("is valid only from"));
      TestChains.writeChain(tlsDirectory, 48, 48, false);
      Conditions.waitUntil(
          "the certificate without clientAuth is refused",
          () -> Files.readString(logFile).contains("lacks the extended key usage clientAuth"));

      // The new chains name no host, so only the previous certificate permits this connection.
      new AdminRunner("--data-dir", directory.toString()).runSuccessfully("team create north");
      cluster.stopNode(0);
      assertThat(runFailingServer(cluster.getNodeDirectory(0).resolve("node.yaml"), ""))
          .contains("lacks the extended key usage clientAuth");
    }
  }

  @Test
  void statusWarnsWhenADrainLeavesTwoReplicasInOneZone() throws Exception {
    LocalClusterOptions options =
        LocalClusterOptions.of(directory, 4, 4, LocalClusterOptions.findFreeBasePort(4))
            .withJvmOptions(List.of("-Xmx512m"))
            .withNodeConfigOverrides(node -> Map.of("zone", "zone-" + node % 3));
    AdminRunner admin = new AdminRunner("--data-dir", directory.toString());
    try (LocalCluster _ = LocalCluster.start(options)) {
      assertThat(admin.readJson("status").path("warnings")).isEmpty();

      assertThat(admin.run("node drain 1 2").errorOutput()).contains("2 active nodes would remain");
      admin.runSuccessfully("node drain 1 --wait");

      assertThat(admin.run("status").errorOutput())
          .contains("4 partitions have more than one replica in zone zone-0");
    }
  }

  @Test
  void namesANoexecTemporaryDirectory() throws Exception {
    String mountPoint = Files.createDirectory(directory.resolve("noexec")).toString();
    String[] wrapper = {
      "unshare",
      "--mount",
      "sh",
      "-c",
      "mount -t tmpfs -o noexec tmpfs \"$0\" && exec \"$@\"",
      mountPoint
    };
    assumeTrue(new ProcessBuilder(wrapper).start().waitFor() == 0, "a private mount needs root");
    Path file =
        Files.writeString(
            directory.resolve("node.yaml"),
            """
    {nodeId: 0, dataDirectory: data, client: {listen: "127.0.0.1:0"}, peer: {listen: "127.0.0.1:0"},
     cluster: {seeds: ["127.0.0.1:0"]}, auth: {secretFile: missing}}
    """);

    assertThat(runFailingServer(file, "-Djava.io.tmpdir=" + mountPoint, wrapper))
        .contains("java.io.tmpdir " + mountPoint + " is mounted with noexec");
  }

  @Test
  void dataOutlivesEveryOriginalDisk() throws Exception {
    LocalClusterOptions options = createOptions();
    AdminRunner admin = new AdminRunner("--data-dir", directory.toString());
    try (LocalCluster _ = LocalCluster.start(options)) {
      for (String patient : PATIENTS) {
        admin.runSuccessfully("team create", "team-" + patient);
        admin.runSuccessfully("patient assign", patient, "team-" + patient);
      }
    }

    try (LocalCluster cluster = LocalCluster.start(options)) {
      for (int node : List.of(0, 1)) {
        cluster.killNode(node);
        Files.move(cluster.getDataDirectory(node), directory.resolve("lost-disk-" + node));
        cluster.restartNode(node);
      }
      Conditions.waitUntil("node 0 can stop", () -> admin.run("node ok-to-stop 0").exitCode() == 0);
      admin.runUnsuccessfully("node ok-to-stop 0 1");
      assertThat(admin.run("node batches").output()).containsPattern("batch 3\\W+2");
      cluster.killNode(2);
      admin.runUnsuccessfully("node ok-to-stop 0");
      Conditions.waitUntil(
          "node 0 must keep running",
          () ->
              admin
                  .run("node ok-to-stop 0")
                  .output()
                  .contains("no serving majority: 0, 1, 2, 3, controller"));
      admin.runUnsuccessfully("node ok-to-stop 1");
      cluster.startNode(3);
      cluster.waitUntilReady(3);
      admin.runSuccessfully("node replace 2 --with 3 --wait");

      assertThat(admin.readJson("status").findValuesAsText("replicaCount"))
          .containsExactly("4", "4", "0", "4");
      cluster.stopNode(1);
      for (String patient : PATIENTS) {
        assertThat(admin.readJson("team patients", "team-" + patient).findValuesAsText("patient"))
            .containsExactly(patient);
      }
    }
  }

  private LocalClusterOptions createOptions() throws IOException {
    return LocalClusterOptions.of(directory, 3, 4, LocalClusterOptions.findFreeBasePort(4))
        .withJvmOptions(List.of("-Xmx512m"));
  }

  private String runFailingServer(Path configFile, String javaOptions, String... wrapper)
      throws Exception {
    Path logFile = directory.resolve("failure.log");
    ProcessBuilder builder =
        new ProcessBuilder("../bin/epochsync", "server", "--config", configFile.toString())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile());
    builder.command().addAll(0, List.of(wrapper));
    builder.environment().put("EPOCHSYNC_JAVA_OPTS", "-Xmx512m " + javaOptions);
    Process process = builder.start();
    try {
      assertThat(process.waitFor()).isOne();
    } finally {
      process.destroyForcibly();
    }
    return Files.readString(logFile);
  }

  private static int readNiceness(long processId, String threadName) throws IOException {
    try (var threads = Files.newDirectoryStream(Path.of("/proc/" + processId + "/task"))) {
      for (Path thread : threads) {
        try {
          String status = Files.readString(thread.resolve("stat"));
          if (status.contains("(" + threadName + ")")) {
            return Integer.parseInt(status.split(" ", -1)[NICENESS_FIELD_INDEX]);
          }
        } catch (IOException _) {
          // The thread has ended.
        }
      }
    }
    throw new AssertionError("process " + processId + " has no thread " + threadName);
  }
}
