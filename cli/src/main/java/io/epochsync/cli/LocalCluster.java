package io.epochsync.cli;

import static java.util.Objects.requireNonNull;

import io.epochsync.server.auth.SharedSecret;
import io.epochsync.server.config.ConfigLoader;
import io.epochsync.server.config.NodeConfig;
import io.epochsync.server.policy.PolicyFile;
import io.epochsync.server.tls.TestAuthority;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A cluster on loopback with one process per node. Any thread may call its methods.
 *
 * <p>The directory holds {@code jwt-secret}, {@code tls/} if TLS is on, and for each node {@code
 * node-N/} with {@code node.yaml}, {@code data/}, {@code pid} and {@code server.log}. Data in the
 * directory is reused. The nodes are killed when this JVM exits without {@link #close}.
 */
public final class LocalCluster implements AutoCloseable {
  /** The name of the file, in the cluster's directory, with the key that signs tokens. */
  public static final String SECRET_FILE = "jwt-secret";

  private static final String HOST = "127.0.0.1";
  private static final String CREATED_MARKER_FILE = "cluster-created";
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration TOKEN_VALIDITY = Duration.ofDays(1);
  private static final int POLL_MILLIS = 50;
  private static final int LOG_TAIL_LINE_COUNT = 20;

  private final LocalClusterOptions options;
  private final SharedSecret secret;
  private final HttpClient httpClient;
  private final Map<Integer, Process> processes = new ConcurrentHashMap<>();
  private final boolean isTemporary;
  private boolean isClosed;
  private @Nullable FileChannel lockFile;

  private LocalCluster(LocalClusterOptions options, boolean isTemporary) throws IOException {
    this.isTemporary = isTemporary;
    this.options = options;
    Files.createDirectories(options.directory());
    secret = SharedSecret.readOrCreate(options.directory().resolve(SECRET_FILE));
    SSLContext sslContext;
    try {
      sslContext = options.tls() ? createCertificates(options) : SSLContext.getDefault();
    } catch (GeneralSecurityException error) {
      throw new IOException("cannot create certificates in " + options.directory(), error);
    }
    httpClient =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(sslContext)
            .connectTimeout(PROBE_TIMEOUT)
            .build();
  }

  /** Starts every node, and returns when every partition accepts writes. */
  public static LocalCluster start(LocalClusterOptions options)
      throws IOException, InterruptedException {
    return startCluster(new LocalCluster(options, false));
  }

  /** Like {@link #start}, for a cluster whose directory is deleted when it stops. */
  public static LocalCluster startTemporary(LocalClusterOptions options)
      throws IOException, InterruptedException {
    return startCluster(new LocalCluster(options, true));
  }

  private static LocalCluster startCluster(LocalCluster cluster)
      throws IOException, InterruptedException {
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::close, "local-cluster-shutdown"));
    try {
      cluster.startAllNodes();
    } catch (IOException | InterruptedException | RuntimeException error) {
      cluster.close();
      throw error;
    }
    return cluster;
  }

  /**
   * Returns the {@code policy} section of a node with {@code file}, or with no policy if it is
   * null. An invalid file fails here, instead of in each node's log.
   */
  public static Map<String, String> createPolicyConfig(@Nullable Path file) {
    if (file == null) {
      return Map.of();
    }
    var _ = new PolicyFile(file);
    return Map.of("file", file.toAbsolutePath().toString());
  }

  /** Deletes as much as possible of {@code directory}, whose cluster must have stopped. */
  public static void deleteDirectory(Path directory) {
    Stream.ofNullable(directory.toFile().listFiles())
        .flatMap(Stream::of)
        .forEach(child -> deleteDirectory(child.toPath()));
    directory.toFile().delete();
  }

  public LocalClusterOptions getOptions() {
    return options;
  }

  public String getClientUrl(int node) {
    return (options.tls() ? "https://" : "http://") + HOST + ":" + (options.basePort() + node);
  }

  public List<String> getClientUrls() {
    return IntStream.range(0, options.nodeCount()).mapToObj(this::getClientUrl).toList();
  }

  public Path getNodeDirectory(int node) {
    return options.directory().resolve("node-" + node);
  }

  public Path getDataDirectory(int node) {
    return getNodeDirectory(node).resolve("data");
  }

  public Path getLogFile(int node) {
    return getNodeDirectory(node).resolve("server.log");
  }

  /** Returns the PEM certificate that clients must trust. It exists only if TLS is on. */
  public Path getAuthorityFile() {
    return options.directory().resolve("tls").resolve(TestAuthority.CERTIFICATE_FILE);
  }

  /** Returns an HTTP/1.1 client that trusts this cluster's certificates. */
  public HttpClient getHttpClient() {
    return httpClient;
  }

  public SharedSecret getSecret() {
    return secret;
  }

  public String createDeviceToken(String user, String device) {
    return secret.createDeviceToken(user, device, Instant.now().plus(TOKEN_VALIDITY));
  }

  public String createAdminToken() {
    return secret.createAdminToken("administrator", "admin", Instant.now().plus(TOKEN_VALIDITY));
  }

  /** Returns the most recently started process of {@code node}, which may have exited. */
  public Process getProcess(int node) {
    return Objects.requireNonNull(processes.get(node), () -> "node " + node + " was never started");
  }

  /**
   * Starts a stopped node, or a new one that joins the cluster if {@code node} is at least the node
   * count. Does not wait until it is ready.
   */
  public void startNode(int node) throws IOException {
    if (!Files.exists(getConfigFile(node))) {
      writeConfig(node);
    }
    startProcess(node, false);
  }

  /** Sends SIGKILL to {@code node} and waits until it has exited. */
  public void killNode(int node) throws InterruptedException {
    getProcess(node).destroyForcibly().waitFor();
  }

  /** Sends SIGTERM to {@code node} and waits until it has exited, killing it after a timeout. */
  public void stopNode(int node) throws InterruptedException {
    getProcess(node).destroy();
    awaitExit(getProcess(node), Instant.now().plus(STOP_TIMEOUT));
  }

  /** Stops {@code node} if it is running, starts it, and waits until it is ready. */
  public void restartNode(int node) throws IOException, InterruptedException {
    stopNode(node);
    startNode(node);
    waitUntilReady(node);
  }

  /** Waits until {@code node} answers {@code /health/ready}; fails if it exits or on a timeout. */
  public void waitUntilReady(int node) throws IOException, InterruptedException {
    waitUntilReady(List.of(node));
  }

  /** Stops every node that this object started. */
  @Override
  public synchronized void close() {
    isClosed = true;
    processes.values().forEach(Process::destroy);
    Instant deadline = Instant.now().plus(STOP_TIMEOUT);
    try {
      for (Process process : processes.values()) {
        awaitExit(process, deadline);
      }
    } catch (InterruptedException error) {
      processes.values().forEach(Process::destroyForcibly);
      Thread.currentThread().interrupt();
    }
    httpClient.shutdownNow();
    unlockDirectory();
    if (isTemporary) {
      deleteDirectory(options.directory());
    }
  }

  private static void awaitExit(Process process, Instant deadline) throws InterruptedException {
    if (!process.waitFor(
        Duration.between(Instant.now(), deadline).toMillis(), TimeUnit.MILLISECONDS)) {
      process.destroyForcibly().waitFor();
    }
  }

  private static SSLContext createCertificates(LocalClusterOptions options)
      throws IOException, GeneralSecurityException {
    TestAuthority authority = TestAuthority.readOrCreate(options.directory().resolve("tls"));
    authority.issueCertificate("node", List.of(HOST, "localhost"));
    return authority.createClientContext();
  }

  /** A second cluster would overwrite the configuration of the running nodes. */
  private synchronized void lockDirectory() throws IOException {
    lockFile =
        FileChannel.open(
            options.directory().resolve("lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    if (lockFile.tryLock() == null) {
      throw new IOException(
          "the cluster in "
              + options.directory()
              + " is already running; a second one needs its own --data-dir and --base-port");
    }
  }

  private void unlockDirectory() {
    try {
      if (lockFile != null) {
        lockFile.close();
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private void startAllNodes() throws IOException, InterruptedException {
    lockDirectory();
    Path markerFile = options.directory().resolve(CREATED_MARKER_FILE);
    boolean isNew = !Files.exists(markerFile);
    if (!isNew) {
      requireSameLayout();
    }
    List<Integer> nodes = IntStream.range(0, options.nodeCount()).boxed().toList();
    for (int node : nodes) {
      requireFreePort(options.basePort() + node);
      requireFreePort(options.basePort() + LocalClusterOptions.PEER_PORT_OFFSET + node);
    }
    for (int node : nodes) {
      writeConfig(node);
      startProcess(node, isNew);
    }
    waitUntilReady(nodes);
    Files.writeString(markerFile, "");
  }

  private static void requireFreePort(int port) throws IOException {
    if (!LocalClusterOptions.isPortFree(port)) {
      throw new IOException("port " + port + " is in use; choose another --base-port");
    }
  }

  private void requireSameLayout() throws IOException {
    NodeConfig.Cluster stored = ConfigLoader.load(getConfigFile(0)).cluster();
    if (stored.seeds().size() != options.nodeCount()
        || stored.partitions() != options.partitionCount()) {
      throw new IOException(
          options.directory()
              + " holds a cluster of "
              + stored.seeds().size()
              + " nodes and "
              + stored.partitions()
              + " partitions, not "
              + options.nodeCount()
              + " and "
              + options.partitionCount()
              + "; use those values or another directory");
    }
  }

  private Path getConfigFile(int node) {
    return getNodeDirectory(node).resolve("node.yaml");
  }

  private String getPeerAddress(int node) {
    return HOST + ":" + (options.basePort() + LocalClusterOptions.PEER_PORT_OFFSET + node);
  }

  /** The shutdown hook can close the cluster while another thread starts a node. */
  private void requireOpen() throws IOException {
    if (isClosed) {
      throw new IOException("the cluster in " + options.directory() + " is closed");
    }
  }

  private synchronized void writeConfig(int node) throws IOException {
    requireOpen();
    Map<String, Object> cluster = new LinkedHashMap<>();
    cluster.put(
        "seeds", IntStream.range(0, options.nodeCount()).mapToObj(this::getPeerAddress).toList());
    cluster.put("partitions", options.partitionCount());
    cluster.put("replicas", options.replicaCount());
    Map<String, Object> config = new LinkedHashMap<>();
    config.put("nodeId", node);
    config.put("dataDirectory", "data");
    config.put("pidFile", "pid");
    config.put("client", Map.of("listen", HOST + ":" + (options.basePort() + node)));
    config.put("peer", Map.of("listen", getPeerAddress(node)));
    config.put("cluster", cluster);
    config.put("auth", Map.of("secretFile", "../" + SECRET_FILE));
    config.put("files", Map.of("location", "../files"));
    Files.createDirectories(options.directory().resolve("files"));
    if (options.tls()) {
      config.put(
          "tls",
          Map.of(
              "certificateFile",
              "../tls/node.pem",
              "keyFile",
              "../tls/node-key.pem",
              "authorityFile",
              "../tls/" + TestAuthority.CERTIFICATE_FILE));
    }
    Files.createDirectories(getNodeDirectory(node));
    ConfigLoader.write(getConfigFile(node), config, options.configOverrides().apply(node));
  }

  private synchronized void startProcess(int node, boolean createsCluster) throws IOException {
    requireOpen();
    Process previous = processes.get(node);
    if (previous != null && previous.isAlive()) {
      throw new IllegalStateException(
          "node " + node + " is already running as process " + previous.pid());
    }
    List<String> command = new ArrayList<>(options.commandPrefix().apply(node));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    try (InputStream file =
        requireNonNull(LocalCluster.class.getResourceAsStream("server-jvm.options"))) {
      new String(file.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .forEach(command::add);
    }
    command.addAll(options.jvmOptions());
    command.addAll(
        List.of(
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "server",
            "--config",
            getConfigFile(node).toString()));
    if (createsCluster) {
      command.add("--create-cluster");
    }
    processes.put(
        node,
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile(node).toFile()))
            .start());
  }

  private void waitUntilReady(List<Integer> nodes) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(START_TIMEOUT);
    for (int node : nodes) {
      while (!isReady(node)) {
        for (int other : nodes) {
          if (!getProcess(other).isAlive()) {
            throw createFailure(other, "exited with code " + getProcess(other).exitValue());
          }
        }
        if (Instant.now().isAfter(deadline)) {
          throw createFailure(node, "is not ready after " + START_TIMEOUT.toSeconds() + " s");
        }
        Thread.sleep(POLL_MILLIS);
      }
    }
  }

  private boolean isReady(int node) throws InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(getClientUrl(node) + "/health/ready"))
            .timeout(PROBE_TIMEOUT)
            .build();
    try {
      return httpClient.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 200;
    } catch (IOException error) {
      return false;
    }
  }

  /** Returns an error about {@code node} that includes the end of its log. */
  public IOException createFailure(int node, String description) throws IOException {
    List<String> lines = Files.readAllLines(getLogFile(node));
    return new IOException(
        "node "
            + node
            + " "
            + description
            + "; the end of "
            + getLogFile(node)
            + " is:\n"
            + String.join(
                "\n",
                lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size())));
  }
}
