package io.epochsync.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsync.cli.LocalCluster;
import io.epochsync.cli.LocalClusterOptions;
import io.epochsync.core.model.Hashes;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Sends the calls of suspended administrators while some directory partitions are down. */
@Timeout(180)
final class SuspensionIT {
  @Test
  void statusNeedsNoDirectoryButCursorKeysDo(@TempDir Path directory) throws Exception {
    var options =
        LocalClusterOptions.of(directory, 2, 2, LocalClusterOptions.findFreeBasePort(2))
            .withReplicaCount(1)
            .withJvmOptions(List.of("-Xmx512m"));
    try (LocalCluster cluster = LocalCluster.start(options)) {
      AdminRunner admin = new AdminRunner("--data-dir", directory.toString());
      JsonNode status = admin.readJson("status");
      String availableUser = findUserOnNode(status, "manager-", 0);
      String unavailableUser = findUserOnNode(status, "manager-", 1);
      String operator = findUserOnNode(status, "operator-", 1);
      admin.runSuccessfully("user suspend", availableUser);
      admin.runSuccessfully("user suspend", unavailableUser);
      admin.runSuccessfully("user suspend", operator);
      admin.runSuccessfully("user resume", operator);
      // Its messages follow those of the resumption, which no call awaits.
      admin.runSuccessfully("user suspend", unavailableUser);
      cluster.killNode(1);

      for (String path : List.of("teams", "cluster/manifest")) {
        assertStatus(cluster, availableUser, path, 403);
        assertStatus(cluster, operator, path, 503);
      }
      assertStatus(cluster, unavailableUser, "teams", 503);
      assertStatus(cluster, unavailableUser, "cluster", 403);
      assertStatus(cluster, operator, "cluster", 200);
    }
  }

  /** Returns a user whose directory partition has its only replica on {@code node}. */
  private static String findUserOnNode(JsonNode status, String prefix, int node) {
    Hashes hashes = new Hashes(Long.parseUnsignedLong(status.get("clusterId").asText(), 16));
    List<JsonNode> nodes = status.get("partitions").findValues("node");
    return IntStream.range(0, 100)
        .mapToObj(index -> prefix + index)
        .filter(user -> nodes.get(hashes.getDirectoryPartition(user, nodes.size())).asInt() == node)
        .findFirst()
        .orElseThrow(() -> new AssertionError("node " + node + " has no partition in " + status));
  }

  private static void assertStatus(LocalCluster cluster, String user, String path, int expected)
      throws Exception {
    String token =
        cluster.getSecret().createAdminToken(user, "admin", Instant.now().plusSeconds(600));
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(cluster.getClientUrl(0) + "/v1/admin/" + path))
            .header("Authorization", "Bearer " + token)
            .build();
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
      assertThat(response.statusCode()).as("%s: %s", path, response.body()).isEqualTo(expected);
    }
  }
}
