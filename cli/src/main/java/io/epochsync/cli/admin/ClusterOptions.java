package io.epochsync.cli.admin;

import io.epochsync.cli.DevCommand;
import io.epochsync.cli.LocalCluster;
import io.epochsync.cli.TextFiles;
import io.epochsync.client.runtime.TrustStores;
import io.epochsync.server.auth.SharedSecret;
import io.epochsync.server.config.ConfigLoader;
import io.epochsync.server.config.NodeConfig;
import io.epochsync.server.tls.TestAuthority;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The options that say which cluster a command calls, and the client that they create. */
final class ClusterOptions implements AutoCloseable {
  private static final String TOKEN_VARIABLE = "EPOCHSYNC_TOKEN";

  @Option(
      names = "--url",
      scope = ScopeType.INHERIT,
      paramLabel = "URLS",
      description = "Base URLs of nodes, separated by commas. Default: $EPOCHSYNC_URL.")
  private @Nullable String urls;

  @Option(
      names = "--token-file",
      scope = ScopeType.INHERIT,
      paramLabel = "FILE",
      description = "File with an administrator's token. Default: the value of $EPOCHSYNC_TOKEN.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--authority-file",
      scope = ScopeType.INHERIT,
      paramLabel = "FILE",
      description = "PEM certificates to trust instead of the system's.")
  private @Nullable Path authorityFile;

  @Option(
      names = "--data-dir",
      scope = ScopeType.INHERIT,
      paramLabel = "DIR",
      description =
          "Use the development cluster in DIR, which needs no URL or token. Default without a URL: "
              + DevCommand.DEFAULT_DIRECTORY
              + ".")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--timeout-seconds",
      scope = ScopeType.INHERIT,
      paramLabel = "N",
      defaultValue = "60",
      description = "Time limit of each request, including its retries.")
  private int timeoutSeconds;

  private @Nullable HttpClient httpClient;

  /** The JVM delays its exit by 300 ms for the selector thread of an open HTTP client. */
  @Override
  public void close() {
    if (httpClient != null) {
      httpClient.shutdownNow();
    }
  }

  boolean hasTokenFile() {
    return tokenFile != null;
  }

  AdminClient createClient(Output output) throws IOException {
    if (timeoutSeconds < 1) {
      throw new IllegalArgumentException(
          "--timeout-seconds is " + timeoutSeconds + ", expected at least 1");
    }
    if (dataDirectory != null && urls != null) {
      throw new IllegalArgumentException("specify either --url or --data-dir");
    }
    String urlList = urls != null || dataDirectory != null ? urls : System.getenv("EPOCHSYNC_URL");
    if (urlList == null) {
      return createDevelopmentClient(
          dataDirectory != null ? dataDirectory : Path.of(DevCommand.DEFAULT_DIRECTORY), output);
    }
    return new AdminClient(
        createHttpClient(authorityFile),
        Stream.of(urlList.split(",")).map(String::strip).toList(),
        this::readToken,
        Duration.ofSeconds(timeoutSeconds),
        output);
  }

  private AdminClient createDevelopmentClient(Path directory, Output output) throws IOException {
    List<String> baseUrls = new ArrayList<>();
    Path authority = directory.resolve("tls").resolve(TestAuthority.CERTIFICATE_FILE);
    boolean usesTls = false;
    for (int node = 0; Files.exists(directory.resolve("node-" + node + "/node.yaml")); node++) {
      NodeConfig config = ConfigLoader.load(directory.resolve("node-" + node + "/node.yaml"));
      usesTls = config.tls() != null;
      baseUrls.add(config.getClientUrl());
    }
    if (baseUrls.isEmpty()) {
      throw new IllegalArgumentException(
          directory + " holds no development cluster; specify --url or --data-dir");
    }
    AdminClient.TokenSource token =
        () ->
            tokenFile != null
                ? readToken()
                : SharedSecret.read(directory.resolve(LocalCluster.SECRET_FILE))
                    .createAdminToken(
                        "administrator", "admin", Instant.now().plus(Duration.ofDays(1)));
    return new AdminClient(
        createHttpClient(usesTls ? authority : null),
        baseUrls,
        token,
        Duration.ofSeconds(timeoutSeconds),
        output);
  }

  private String readToken() throws IOException {
    String text = tokenFile != null ? TextFiles.readText(tokenFile) : System.getenv(TOKEN_VARIABLE);
    if (text == null) {
      throw new IllegalArgumentException("no token: specify --token-file or set " + TOKEN_VARIABLE);
    }
    if (!text.strip().matches("[\\w-]+\\.[\\w-]+\\.[\\w-]+")) {
      throw new IllegalArgumentException(
          (tokenFile != null ? tokenFile : TOKEN_VARIABLE) + " does not contain a JSON Web Token");
    }
    return text.strip();
  }

  private HttpClient createHttpClient(@Nullable Path authority) throws IOException {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(5));
    if (authority != null) {
      try {
        builder.sslContext(TrustStores.createSslContext(new AuthorityFileTrustManager(authority)));
      } catch (GeneralSecurityException e) {
        throw new IOException(authority + " has no usable certificate: " + e.getMessage(), e);
      }
    }
    httpClient = builder.build();
    return httpClient;
  }
}
