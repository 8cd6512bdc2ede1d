package io.epochsync.server.tls;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.server.TestConfig;
import io.epochsync.server.config.ConfigException;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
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
    EmbeddedChannel client = createChannel(clientNode.getPeerTls().clientContext());
    EmbeddedChannel server = createChannel(serverNode.getPeerTls().serverContext());
    while (!client.outboundMessages().isEmpty()) {
      deliverMessage(client.readOutbound(), server);
      while (!server.outboundMessages().isEmpty()) {
        deliverMessage(server.readOutbound(), client);
      }
    }
    boolean isSuccess =
        Stream.of(client, server)
            .allMatch(
                channel ->
                    channel.isOpen()
                        && channel.pipeline().get(SslHandler.class).handshakeFuture().isSuccess());
    Stream.of(client, server).forEach(EmbeddedChannel::releaseOutbound);
    return isSuccess;
  }

  private static void deliverMessage(Object message, EmbeddedChannel receiver) {
    if (receiver.isOpen()) {
      receiver.writeInbound(message);
    } else {
      ReferenceCountUtil.release(message);
    }
  }

  private static EmbeddedChannel createChannel(SslContext context) {
    return new EmbeddedChannel(
        context.newHandler(ByteBufAllocator.DEFAULT),
        new ChannelInboundHandlerAdapter() {
          @Override
          public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
            handlerContext.close();
          }
        });
  }
}
