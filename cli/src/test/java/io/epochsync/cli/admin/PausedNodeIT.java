package io.epochsync.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cli.LocalCluster;
import io.epochsync.cli.LocalClusterOptions;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Sends calls to a server process under SIGSTOP. */
@Timeout(120)
final class PausedNodeIT {
  private static final long PAUSE_MILLIS = 1_000;

  @Test
  void resumedNodeRefusesWhatItReceivedWhilePaused(@TempDir Path directory) throws Exception {
    var options =
        LocalClusterOptions.of(directory, 1, 1, LocalClusterOptions.findFreeBasePort(1))
            .withJvmOptions(List.of("-Xmx512m"));
    try (LocalCluster cluster = LocalCluster.start(options)) {
      AdminRunner admin = new AdminRunner("--data-dir", directory.toString());
      admin.runSuccessfully("team create north");

      try (Socket accepted = openSocket(cluster)) {
        admin.runSuccessfully("team list");
        sendSignal(cluster, "STOP");
        try (Socket queued = openSocket(cluster)) {
          sendGrant(cluster, accepted, "accepted");
          sendGrant(cluster, queued, "queued");
          Thread.sleep(PAUSE_MILLIS);
          sendSignal(cluster, "CONT");
          assertThat(List.of(readStatus(accepted), readStatus(queued)))
              .containsOnly("HTTP/1.1 503");
        }
      }

      for (String status = ""; !status.equals("HTTP/1.1 200"); ) {
        Thread.sleep(100);
        try (Socket socket = openSocket(cluster)) {
          sendGrant(cluster, socket, "later");
          status = readStatus(socket);
        }
      }
      assertThat(admin.readJson("team members north").findValuesAsText("user"))
          .containsExactly("later");
    }
  }

  @Test
  void commandLeavesNodeThatItsPeersCannotReach(@TempDir Path directory) throws Exception {
    var options =
        LocalClusterOptions.of(directory, 3, 1, LocalClusterOptions.findFreeBasePort(3))
            .withJvmOptions(List.of("-Xmx512m"));
    try (LocalCluster cluster = LocalCluster.start(options)) {
      // The first attempt's own timeout exceeds that of this test.
      AdminRunner admin =
          new AdminRunner("--data-dir", directory.toString(), "--timeout-seconds", "600");
      sendSignal(cluster, "STOP");
      admin.runSuccessfully("team create north");
      assertThat(admin.readJson("team list").findValuesAsText("team")).containsExactly("north");
      sendSignal(cluster, "CONT");
    }
  }

  private static Socket openSocket(LocalCluster cluster) throws IOException {
    URI url = URI.create(cluster.getClientUrl(0));
    return new Socket(url.getHost(), url.getPort());
  }

  private static void sendGrant(LocalCluster cluster, Socket socket, String user)
      throws IOException {
    String request =
        "PUT /v1/admin/teams/north/members/%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: 0\r\n\r\n"
            .formatted(user, cluster.createAdminToken());
    socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
  }

  private static String readStatus(Socket socket) throws IOException {
    return new String(
        socket.getInputStream().readNBytes("HTTP/1.1 200".length()), StandardCharsets.US_ASCII);
  }

  private static void sendSignal(LocalCluster cluster, String signal) throws Exception {
    String command = "kill -" + signal + " " + cluster.getProcess(0).pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }
}
