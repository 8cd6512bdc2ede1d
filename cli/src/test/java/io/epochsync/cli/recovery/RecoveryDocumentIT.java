package io.epochsync.cli.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochsync.cli.admin.AdminRunner;
import io.epochsync.core.testing.Conditions;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the commands of docs/operations/recovery.md unchanged, apart from the data ID and the port.
 */
@Timeout(600)
final class RecoveryDocumentIT {
  private static final ObjectMapper JSON = new ObjectMapper();

  @Test
  void procedureRestoresThePatientsAndKeepsAPurge(@TempDir Path directory) throws Exception {
    List<String> scripts =
        Pattern.compile("(?s)```sh\n(.*?)\n```")
            .matcher(Files.readString(Path.of("../docs/operations/recovery.md")))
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
      old.runSuccessfully("team create south");
      old.runSuccessfully("patient assign p3 south");
      for (String team : List.of("north", "south")) {
        old.runSuccessfully("team grant", team, "nurse");
      }
      pullTeam(shell, "old", "north", null);
      String cursor = pullTeam(shell, "old", "south", null);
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
      assertThat(restored.runUnsuccessfully("team create east")).contains("epochsync restore");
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

      String repeatedPurge = restored.readJson("purge patient p2").get("purge").asText();
      waitForPendingTeams(restored, repeatedPurge, "north");
      waitForPendingTeams(restored, earlierPurge, "north", "south");
      pullTeam(shell, "new", "south", pullTeam(shell, "new", "south", cursor));
      waitForPendingTeams(restored, earlierPurge, "north");
    }
  }

  private static void waitForPendingTeams(AdminRunner admin, String purge, String... teams)
      throws Exception {
    Conditions.waitUntil(
        "the pending stores are those of " + List.of(teams),
        () ->
            admin
                .readJson("purge show", purge)
                .get("pendingDevices")
                .findValuesAsText("team")
                .equals(List.of(teams)));
  }

  /** Returns the next cursor. */
  private static String pullTeam(Shell shell, String dataDirectory, String team, String cursor)
      throws Exception {
    String options = " --data-dir " + dataDirectory;
    String token =
        shell.runScript("epochsync token --user nurse --device tablet" + options).strip();
    String url =
        JSON.readTree(shell.runScript("epochsync admin status --json" + options))
            .findValue("clientUrl")
            .asText();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url + "/v1/teams/" + team + "/pull"))
            .headers("Authorization", "Bearer " + token, "Content-Type", "application/json")
            .POST(
                HttpRequest.BodyPublishers.ofString(
                    JSON.createObjectNode()
                        .put("store", "store-1")
                        .put("cursor", cursor)
                        .toString()))
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      return JSON.readTree(client.send(request, HttpResponse.BodyHandlers.ofString()).body())
          .required("cursor")
          .asText();
    }
  }

  private static Process startCluster(Shell shell, String command) throws IOException {
    Process cluster = shell.startCommand(command + " --base-port 0 --jvm-option=-Xmx512m");
    assertThat(cluster.inputReader(UTF_8).lines().anyMatch(line -> line.startsWith("ready")))
        .isTrue();
    return cluster;
  }
}
