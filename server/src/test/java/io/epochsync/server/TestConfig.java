package io.epochsync.server;

import io.epochsync.server.auth.SharedSecret;
import io.epochsync.server.config.ConfigLoader;
import io.epochsync.server.config.NodeConfig;
import io.epochsync.server.tls.TestAuthority;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Writes and loads the {@code node.yaml} of a single node on loopback. */
public final class TestConfig {
  /** The {@code tls} section for the certificates that {@link #createAuthority} issues. */
  public static final Map<String, String> TLS =
      Map.of(
          "certificateFile",
          "node.pem",
          "keyFile",
          "node-key.pem",
          "authorityFile",
          TestAuthority.CERTIFICATE_FILE);

  private TestConfig() {}

  public static NodeConfig load(Path directory, Map<String, ?> overrides) throws IOException {
    getSecret(directory);
    Path file = directory.resolve("node.yaml");
    ConfigLoader.write(
        file,
        Map.of(
            "nodeId",
            0,
            "dataDirectory",
            "data",
            "client",
            Map.of("listen", "127.0.0.1:0"),
            "peer",
            Map.of("listen", "127.0.0.1:0"),
            "cluster",
            Map.of("seeds", List.of("127.0.0.1:0"), "partitions", 2, "replicas", 1),
            "auth",
            Map.of("secretFile", "jwt-secret")),
        overrides);
    return ConfigLoader.load(file);
  }

  public static SharedSecret getSecret(Path directory) throws IOException {
    return SharedSecret.readOrCreate(directory.resolve("jwt-secret"));
  }

  public static TestAuthority createAuthority(Path directory) throws Exception {
    TestAuthority authority = TestAuthority.readOrCreate(directory);
    authority.issueCertificate("node", List.of("127.0.0.1"));
    return authority;
  }
}
