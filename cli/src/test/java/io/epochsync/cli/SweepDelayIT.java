package io.epochsync.cli;

import io.epochsync.cli.admin.AdminRunner;
import io.epochsync.core.testing.Conditions;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
final class SweepDelayIT {
  @Test
  void purgeIsErasedWithoutARequestAfterTheConfiguredDelay(@TempDir Path directory)
      throws Exception {
    LocalClusterOptions options =
        LocalClusterOptions.of(directory, 1, 2, LocalClusterOptions.findFreeBasePort(1))
            .withConfigOverrides(Map.of("cluster", Map.of("sweepDelayMinutes", 0)))
            .withJvmOptions(List.of("-Xmx512m"));
    try (LocalCluster cluster = LocalCluster.start(options)) {
      AdminRunner admin = new AdminRunner("--data-dir", directory.toString());
      admin.runSuccessfully("team create north");
      admin.runSuccessfully("patient assign p1 north");
      admin.runSuccessfully("purge patient p1");
      // A new leader checks for due purges at once, and then every minute.
      cluster.restartNode(0);

      Conditions.waitUntil(
          "the purge is erased",
          () -> admin.readJson("purge list").findValuesAsText("status").equals(List.of("erased")));
    }
  }
}
