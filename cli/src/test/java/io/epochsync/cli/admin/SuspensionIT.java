package io.epochsync.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cli.LocalCluster;
import io.epochsync.cli.LocalClusterOptions;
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
  private static final List<String> USERS =
      IntStream.range(0, 12).mapToObj(index -> "manager-" + index).toList();

  @Test
  void statusNeedsNoDirectoryButCursorKeysDo(@TempDir Path directory) throws Exception {
    var options =
        LocalClusterOptions.of(directory, 2, 2, LocalClusterOptions.findFreeBasePort(2))
            .withReplicaCount(1)
            .withJvmOptions(List.of("-Xmx512m"));
    try (LocalCluster cluster = LocalCluster.start(options)) {
      AdminRunner admin = new AdminRunner("--data-dir", directory.toString());
      USERS.forEach(user -> admin.runSuccessfully("user suspend", user));
      cluster.killNode(1);

      assertThat(readStatuses(cluster, "teams")).containsOnly(403, 503);
      assertThat(readStatuses(cluster, "cluster")).contains(200).doesNotContain(503);
      assertThat(readStatuses(cluster, "cluster/manifest")).containsOnly(403, 503);
    }
  }

  /** Returns the HTTP status that node 0 gives each user for {@code path}. */
  private static List<Integer> readStatuses(LocalCluster cluster, String path) {
    URI uri = URI.create(cluster.getClientUrl(0) + "/v1/admin/" + path);
    Instant expiry = Instant.now().plusSeconds(600);
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      var responses =
          USERS.stream()
              .map(user -> "Bearer " + cluster.getSecret().createAdminToken(user, "admin", expiry))
              .map(header -> HttpRequest.newBuilder(uri).header("Authorization", header).build())
              .map(request -> client.sendAsync(request, HttpResponse.BodyHandlers.discarding()))
              .toList();
      return responses.stream().map(response -> response.join().statusCode()).toList();
    }
  }
}
