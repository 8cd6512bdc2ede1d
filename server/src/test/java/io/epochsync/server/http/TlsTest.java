package io.epochsync.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.testing.Conditions;
import io.epochsync.server.TestConfig;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
  private final Path directory;
  private final TestServer server;

  TlsTest(@TempDir Path directory) throws Exception {
    this.directory = directory;
    server = new TestServer(directory, Map.of("tls", TestConfig.TLS));
  }

  @AfterEach
  void closeServer() {
    server.close();
  }

  @Test
  void presentsARenewedCertificateAndKeepsOpenConnections() throws Exception {
    try (RawConnection earlier = server.connect("tablet")) {
      var certificates = openSession(earlier).getPeerCertificates();
      TestConfig.createAuthority(directory);
      Conditions.waitUntil(
          "the new certificate is presented",
          () -> {
            try (RawConnection later = server.connect("tablet")) {
              return !Arrays.equals(openSession(later).getPeerCertificates(), certificates);
            }
          });
      assertThat(earlier.requestEcho("open").body()).isEqualTo("open");
    }
  }

  @Test
  void readsALargeFirstRequest() throws Exception {
    try (RawConnection client = server.connect("tablet")) {
      String body = "0123456".repeat(300_000);
      assertThat(client.requestEcho(body).body()).isEqualTo(body);
    }
  }

  @Test
  void sendsTheSessionTicketsAndTheFirstResponseInOneSegment() throws Exception {
    try (RawConnection client = server.connect("tablet")) {
      assertThat(openSession(client).getProtocol()).isEqualTo("TLSv1.3");
      int handshakeSegmentCount = client.countReceivedSegments();

      assertThat(client.requestEcho("text").body()).isEqualTo("text");

      assertThat(client.countReceivedSegments() - handshakeSegmentCount).isOne();
    }
  }

  @Test
  void servesTls12() throws Exception {
    try (RawConnection client = server.connect("tablet")) {
      ((SSLSocket) client.getSocket()).setEnabledProtocols(new String[] {"TLSv1.2"});
      assertThat(client.requestEcho("text").body()).isEqualTo("text");
    }
  }

  /** Nothing is read, so the client gets no ticket with which it could resume the session. */
  private static SSLSession openSession(RawConnection connection) {
    return ((SSLSocket) connection.getSocket()).getSession();
  }
}
