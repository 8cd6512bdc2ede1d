package io.epochsync.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cli.admin.AdminRunner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restarts, wipes and replaces server processes until no founder's disk is left. */
@Timeout(300)
final class NodeLifecycleIT {
  private static final List<String> PATIENTS = List.of("a", "b", "c", "d", "e", "f");

  @TempDir private Path directory;

  @Test
  void dataOutlivesEveryOriginalDisk() throws Exception {
    LocalClusterOptions options =
        LocalClusterOptions.of(directory, 3, 4, LocalClusterOptions.findFreeBasePort(4))
            .withJvmOptions(List.of("-Xmx512m"));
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
      cluster.killNode(2);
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
}
