package io.epochsync.server.tls;

import io.epochsync.consensus.netty.PeerTls;
import io.epochsync.server.config.ConfigException;
import io.epochsync.server.config.NodeConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The node's TLS contexts, which a thread of its own rebuilds when their files change. Open
 * connections keep their context. If the new files are invalid, the previous contexts stay in use.
 */
public final class TlsContexts implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TlsContexts.class);
  private static final int CHECK_INTERVAL_SECONDS = 2;

  private static final List<String> CIPHERS =
      List.of(
          "TLS_AES_128_GCM_SHA256",
          "TLS_AES_256_GCM_SHA384",
          "TLS_CHACHA20_POLY1305_SHA256",
          "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256",
          "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256",
          "TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384",
          "TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384");

  private final NodeConfig.Tls config;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("tls-reload").daemon().factory());
  private volatile Contexts contexts;
  private List<String> fileContents;
  private @Nullable String lastError;

  /** Kept until the next reload, because a thread may be about to use one of them. */
  private @Nullable Contexts replacedContexts;

  private record Contexts(
      SslContext api, SslContext peerServer, SslContext peerClient, Instant expiresAt) {
    Optional<String> findPeerRefusal() {
      return HandshakeCheck.findFailure(peerClient, peerServer)
          .map(
              cause ->
                  "tls: other nodes would refuse certificateFile; check its key type and key usage ("
                      + cause
                      + ")");
    }
  }

  /** Loads the files, or throws {@link ConfigException}. */
  public TlsContexts(NodeConfig.Tls config) {
    this.config = config;
    fileContents = readFiles();
    contexts = buildContexts();
    // A cluster of one node works with such a certificate.
    contexts.findPeerRefusal().ifPresent(LOGGER::error);
    var _ =
        executor.scheduleWithFixedDelay(
            this::reloadIfChanged,
            CHECK_INTERVAL_SECONDS,
            CHECK_INTERVAL_SECONDS,
            TimeUnit.SECONDS);
  }

  /** Returns the context for connections from clients. */
  public SslContext getApiContext() {
    return contexts.api();
  }

  /**
   * Returns the contexts for connections between nodes, on which both sides present a certificate.
   */
  public PeerTls getPeerTls() {
    Contexts current = contexts;
    return new PeerTls(current.peerServer(), current.peerClient());
  }

  /** Returns the earliest expiry of the chains that this node presents, and of its authority. */
  public Instant getCertificateExpiry() {
    return contexts.expiresAt();
  }

  @Override
  public void close() {
    executor.close();
    releaseContexts(replacedContexts);
    releaseContexts(contexts);
  }

  private static void releaseContexts(@Nullable Contexts unused) {
    if (unused != null) {
      Stream.of(unused.api(), unused.peerServer(), unused.peerClient())
          .forEach(ReferenceCountUtil::release);
    }
  }

  synchronized void reloadIfChanged() {
    try {
      List<String> contents = readFiles();
      if (!contents.equals(fileContents)) {
        Contexts previous = contexts;
        Contexts renewed = buildContexts();
        Optional<String> refusal = renewed.findPeerRefusal();
        if (refusal.isPresent() && previous.findPeerRefusal().isEmpty()) {
          releaseContexts(renewed);
          throw new ConfigException(refusal.get());
        }
        contexts = renewed;
        // Refused files are read again, because a certificate can become valid.
        fileContents = contents;
        lastError = null;
        LOGGER.info("reloaded the TLS certificates, which expire at {}", contexts.expiresAt());
        releaseContexts(replacedContexts);
        replacedContexts = previous;
      }
    } catch (ConfigException error) {
      if (!Objects.equals(lastError, error.getMessage())) {
        lastError = error.getMessage();
        LOGGER.error("the previous TLS certificates stay in use: {}", lastError);
      }
    }
  }

  private List<String> readFiles() {
    List<String> contents = new ArrayList<>();
    for (@Nullable Path file :
        new @Nullable Path[] {
          config.certificateFile(),
          config.keyFile(),
          config.authorityFile(),
          config.clientCertificateFile(),
          config.clientKeyFile()
        }) {
      try {
        contents.add(file == null ? "" : Files.readString(file));
      } catch (IOException error) {
        throw new ConfigException(
            "cannot read the PEM file " + file + ": " + error.getClass().getSimpleName(), error);
      }
    }
    return contents;
  }

  private Contexts buildContexts() {
    try {
      Credential peer =
          Credential.read(config.certificateFile(), config.keyFile(), "serverAuth", "clientAuth");
      Credential api =
          config.clientCertificateFile() == null
              ? peer
              : Credential.read(
                  config.clientCertificateFile(),
                  Objects.requireNonNull(config.clientKeyFile()),
                  "serverAuth");
      Instant authorityExpiry = peer.verifyAuthority(config.authorityFile());
      var authorities = PemFiles.readCertificates(config.authorityFile());
      return new Contexts(
          buildContext(
              SslContextBuilder.forServer(api.key(), api.chain()).protocols("TLSv1.3", "TLSv1.2")),
          buildContext(
              SslContextBuilder.forServer(peer.key(), peer.chain())
                  .protocols("TLSv1.3")
                  .trustManager(authorities)
                  .clientAuth(ClientAuth.REQUIRE)),
          // The authority signs only this cluster's nodes, so a peer's host name is not compared.
          buildContext(
              SslContextBuilder.forClient()
                  .keyManager(peer.key(), peer.chain())
                  .protocols("TLSv1.3")
                  .trustManager(authorities)
                  .endpointIdentificationAlgorithm(null)),
          Collections.min(List.of(peer.getExpiry(), api.getExpiry(), authorityExpiry)));
    } catch (IOException | GeneralSecurityException error) {
      throw new ConfigException("tls: " + error.getMessage(), error);
    }
  }

  private static SslContext buildContext(SslContextBuilder builder) throws IOException {
    SslContext context =
        builder
            .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL_REFCNT : SslProvider.JDK)
            .ciphers(CIPHERS)
            .option(OpenSslContextOption.USE_TASKS, false)
            // Compressing the certificate takes a tenth of a handshake.
            .option(
                OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
                OpenSslCertificateCompressionConfig.newBuilder().build())
            .build();
    if (context.sessionContext() instanceof OpenSslSessionContext sessions) {
      // Session tickets resume sessions without state on the server.
      sessions.setSessionCacheEnabled(false);
    }
    return context;
  }
}
