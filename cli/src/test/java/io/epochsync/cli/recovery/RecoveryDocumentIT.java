package io.epochsync.cli.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cli.admin.AdminRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of docs/recovery.md unchanged, apart from the data ID and the port. */
@Timeout(600)
final class RecoveryDocumentIT {
  @Test
  void procedureRestoresThePatientsAndKeepsAPurge(@TempDir Path directory) throws Exception {
    List<String> scripts =
        Pattern.compile("(?s)```sh\n(.*?)\n```")
            .matcher(Files.readString(Path.of("../docs/recovery.md")))
            .results()
            .map(match -> match.group(1))
            .toList();
    try (Shell shell = new Shell(directory, Map.of())) {
      AdminRunner old = new AdminRunner("--data-dir", directory.resolve("old").toString());
      Process oldCluster =
          startCluster(shell, "epochsync dev --data-dir old --nodes 1 --partitions 8");
      old.runSuccessfully("team create north");
      for (String patient : List.of("p1", "p2", "p3")) {
        old.runSuccessfully("patient assign", patient, "north");
      }
      String earlierPurge = old.readJson("purge patient p3").get("purge").asText();
      shell.runScript(scripts.get(0));
      String laterPurge = old.readJson("purge patient p2").get("purge").asText();
      assertThat(old.readJson("purge show", laterPurge).get("backupsExpireAt").isTextual())
          .isTrue();
      oldCluster.destroy();
      oldCluster.waitFor();

      Matcher dataId =
          Pattern.compile("\\b[0-9a-f]{16}\\b").matcher(shell.runScript(scripts.get(1)));
      assertThat(dataId.find()).isTrue();
      startCluster(shell, scripts.get(2).replace("DATA_ID", dataId.group()));
      AdminRunner restored =
          new AdminRunner(
              "--data-dir", directory.resolve("new").toString(), "--timeout-seconds", "2");
      assertThat(restored.runUnsuccessfully("restore open")).contains("has not finished");
      assertThat(restored.runUnsuccessfully("team create south")).contains("epochsync restore");
      assertThat(shell.runScript(scripts.get(3))).contains("repeat since: ");
      for (String script : scripts.subList(4, scripts.size())) {
        shell.runScript(script);
      }

      restored = new AdminRunner("--data-dir", directory.resolve("new").toString());
      assertThat(restored.runSuccessfully("team patients north"))
          .contains("p1")
          .doesNotContain("p2", "p3");
      assertThat(restored.readJson("purge show", earlierPurge).get("status").asText())
          .isEqualTo("erased");
      assertThat(restored.runSuccessfully("audit --patient p3"))
          .contains("patient_assigned", "patient_purged");
      assertThat(restored.readJson("status").get("isClosed").asBoolean()).isFalse();
    }
  }

  private static Process startCluster(Shell shell, String command) throws IOException {
    Process cluster = shell.startCommand(command + " --base-port 0 --jvm-option=-Xmx512m");
    assertThat(cluster.inputReader(UTF_8).lines().anyMatch(line -> line.startsWith("ready")))
        .isTrue();
    return cluster;
  }
}
