package io.epochsync.server.tls;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.server.TestConfig;
import io.epochsync.server.config.ConfigException;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TlsContextsTest {
  @Test
  void keepsThePreviousContextWhileTheKeyDoesNotMatch(@TempDir Path directory) throws Exception {
    TestConfig.createAuthority(directory).issueCertificate("other", List.of("localhost"));
    try (TlsContexts contexts = loadContexts(directory)) {
      SslContext original = contexts.getApiContext();
      Files.copy(
          directory.resolve("other.pem"),
          directory.resolve("node.pem"),
          StandardCopyOption.REPLACE_EXISTING);
      contexts.reloadIfChanged();
      assertThat(contexts.getApiContext()).isSameAs(original);
      assertThatThrownBy(() -> loadContexts(directory))
          .isInstanceOf(ConfigException.class)
          .hasMessageContaining("is not the key of");
      Files.copy(
          directory.resolve("other-key.pem"),
          directory.resolve("node-key.pem"),
          StandardCopyOption.REPLACE_EXISTING);
      contexts.reloadIfChanged();
      assertThat(contexts.getApiContext()).isNotSameAs(original);
    }
  }

  @Test
  void peersAcceptOnlyCertificatesOfTheirAuthority(
      @TempDir Path directory, @TempDir Path foreignDirectory) throws Exception {
    TestConfig.createAuthority(directory);
    TestConfig.createAuthority(foreignDirectory);
    // The foreign node trusts this cluster, so only this cluster's side can refuse.
    Files.write(
        foreignDirectory.resolve(TestAuthority.CERTIFICATE_FILE),
        Files.readAllBytes(directory.resolve(TestAuthority.CERTIFICATE_FILE)),
        StandardOpenOption.APPEND);
    try (TlsContexts own = loadContexts(directory);
        TlsContexts foreign = loadContexts(foreignDirectory)) {
      assertThat(runHandshake(own, own)).isTrue();
      assertThat(runHandshake(foreign, own)).isFalse();
      assertThat(runHandshake(own, foreign)).isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "-1, 48, true, CN=node in .* is valid only from",
    "48, -1, true, CN=intermediate in .* is valid only from",
    "48, 48, false, lacks the extended key usage clientAuth"
  })
  void refusesAnUnusableCertificate(
      int nodeHours,
      int intermediateHours,
      boolean hasClientAuth,
      String expectedMessage,
      @TempDir Path directory)
      throws Exception {
    TestConfig.createAuthority(directory);
    try (TlsContexts contexts = loadContexts(directory)) {
      SslContext original = contexts.getApiContext();

      TestChains.writeChain(directory, nodeHours, intermediateHours, hasClientAuth);
      contexts.reloadIfChanged();

      assertThat(contexts.getApiContext()).isSameAs(original);
      assertThatThrownBy(() -> loadContexts(directory))
          .hasMessageMatching(".*" + expectedMessage + ".*");
    }
  }

  @Test
  void ignoresARenewedCertificateThatPeersWouldRefuse(@TempDir Path directory) throws Exception {
    TestConfig.createAuthority(directory);
    try (TlsContexts contexts = loadContexts(directory)) {
      SslContext original = contexts.getApiContext();

      TestChains.writeChain(directory, 48, 48, true, KeyUsage.keyAgreement);
      contexts.reloadIfChanged();

      assertThat(contexts.getApiContext()).isSameAs(original);
      assertThat(runHandshake(contexts, contexts)).isTrue();
    }
  }

  @Test
  void refusesACertificateOfAnotherAuthority(@TempDir Path directory) throws Exception {
    TestConfig.createAuthority(directory);
    Files.delete(directory.resolve(TestAuthority.CERTIFICATE_FILE));
    TestAuthority.readOrCreate(directory);

    assertThatThrownBy(() -> loadContexts(directory)).hasMessageContaining("no authority in");
  }

  @Test
  void expiryIncludesIntermediates(@TempDir Path directory) throws Exception {
    TestConfig.createAuthority(directory);
    TestChains.writeChain(directory, 480, 48, true);

    try (TlsContexts contexts = loadContexts(directory)) {
      assertThat(runHandshake(contexts, contexts)).isTrue();
      assertThat(contexts.getCertificateExpiry())
          .isEqualTo(
              PemFiles.readCertificates(directory.resolve("node.pem"))
                  .getLast()
                  .getNotAfter()
                  .toInstant());
    }
  }

  private static TlsContexts loadContexts(Path directory) throws IOException {
    return new TlsContexts(
        requireNonNull(TestConfig.load(directory, Map.of("tls", TestConfig.TLS)).tls()));
  }

  private static boolean runHandshake(TlsContexts clientNode, TlsContexts serverNode) {
    return HandshakeCheck.findFailure(
            clientNode.getPeerTls().clientContext(), serverNode.getPeerTls().serverContext())
        .isEmpty();
  }
}
