package io.epochsync.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.epochsync.core.recovery.ClusterManifest;
import io.epochsync.core.testing.Conditions;
import io.epochsync.protocol.Frame;
import io.epochsync.server.Node;
import io.epochsync.server.TestConfig;
import io.epochsync.server.auth.SharedSecret;
import io.epochsync.server.config.NodeConfig;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.zip.GZIPInputStream;
import org.assertj.core.api.ThrowingConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of one real node in this process, and a client that validates every response against
 * {@code openapi.yaml}. Request bodies are written with apostrophes for quotation marks.
 */
final class TestNode implements AutoCloseable {
  private static final JsonMapper MAPPER = new JsonMapper();

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<Socket> portReservations = new ArrayList<>();
  private final Map<String, Object> fileSettings = new HashMap<>(Map.of("location", "files"));
  private final SharedSecret secret;
  private final Path directory;
  private final Map<String, String> policySettings;
  private final String clientAddress;
  private final String peerAddress;
  private NodeConfig config;
  private Node node;

  TestNode(Path directory) throws Exception {
    this(directory, Map.of());
  }

  /** {@code fileSettings} override those of the section {@code files}. */
  TestNode(Path directory, Map<String, Object> fileSettings) throws Exception {
    this(directory, fileSettings, Map.of());
  }

  TestNode(Path directory, Map<String, Object> fileSettings, Map<String, String> policySettings)
      throws Exception {
    Files.createDirectories(directory.resolve("files"));
    this.fileSettings.putAll(fileSettings);
    this.policySettings = policySettings;
    clientAddress = reserveAddress();
    peerAddress = reserveAddress();
    this.directory = directory;
    startNode(Map.of());
    secret = TestConfig.getSecret(directory);
  }

  /**
   * Stops the node, runs {@code action} on its data directory, and starts it with {@code
   * clusterSettings}.
   */
  void restartNode(ThrowingConsumer<Path> action, Map<String, Object> clusterSettings)
      throws Exception {
    node.close();
    action.accept(config.dataDirectory());
    startNode(clusterSettings);
  }

  /**
   * Returns a free address, and keeps a socket bound to it that does not listen. The node can still
   * listen there, but the kernel assigns the port to no other socket while the node is stopped.
   */
  private String reserveAddress() throws IOException {
    Socket socket = new Socket();
    portReservations.add(socket);
    socket.setReuseAddress(true);
    socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    return "127.0.0.1:" + socket.getLocalPort();
  }

  private void startNode(Map<String, Object> clusterSettings) throws Exception {
    Map<String, Object> cluster = new HashMap<>(clusterSettings);
    cluster.put("seeds", List.of(peerAddress));
    config =
        TestConfig.load(
            directory,
            Map.of(
                "client",
                Map.of("listen", clientAddress),
                "peer",
                Map.of("listen", peerAddress),
                "files",
                fileSettings,
                "policy",
                policySettings,
                "cluster",
                cluster));
    node = Node.start(config, true);
    Conditions.waitUntil(
        "the node is ready", () -> sendRequest("GET /health/ready", "", null).statusCode() == 200);
  }

  static JsonNode parseJson(HttpResponse<String> response) {
    try {
      return MAPPER.readTree(response.body());
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  SharedSecret getSecret() {
    return secret;
  }

  String createDeviceToken(String user, String device) {
    return secret.createDeviceToken(user, device, Instant.now().plusSeconds(600));
  }

  String createAdminToken(String scope) {
    return createAdminToken("operator", scope);
  }

  String createAdminToken(String user, String scope) {
    return secret.createAdminToken(user, scope, Instant.now().plusSeconds(600));
  }

  /** Creates {@code team} with one member and one patient, whose chart has {@code note}. */
  void createTeam(String team, String user, String patient, String note) throws Exception {
    callAsAdmin("PUT /v1/admin/teams/" + team, "");
    callAsAdmin("PUT /v1/admin/teams/" + team + "/members/" + user, "");
    callAsAdmin(
        "POST /v1/admin/import",
        "{'patient':'%s','teams':['%s'],'records':[{'record':'chart','fields':{'note':'%s'}}]}"
            .formatted(patient, team, note));
  }

  JsonNode callAsAdmin(String methodAndPath, String body) throws Exception {
    return callSuccessfully(methodAndPath, body, createAdminToken("admin"));
  }

  JsonNode callSuccessfully(String methodAndPath, String body, String token) throws Exception {
    HttpResponse<String> response = sendRequest(methodAndPath, body, token);
    assertThat(response.statusCode()).as("%s: %s", methodAndPath, response.body()).isEqualTo(200);
    return parseJson(response);
  }

  HttpResponse<String> sendRequest(String methodAndPath, String body, @Nullable String token)
      throws Exception {
    return sendRequest(methodAndPath, body, token, Map.of());
  }

  HttpResponse<String> sendRequest(
      String methodAndPath, String body, @Nullable String token, Map<String, String> headers)
      throws Exception {
    // With both headers, a stall of the test's process does not cause a refusal.
    HttpRequest.Builder builder =
        buildRequest(methodAndPath, body, token)
            .header("Idempotency-Key", UUID.randomUUID().toString())
            .header("Request-Expires", Instant.now().plus(Conditions.TIMEOUT).toString());
    headers.forEach(builder::setHeader);
    HttpRequest request = builder.build();
    HttpResponse<String> response =
        client.send(
            request,
            head ->
                HttpResponse.BodySubscribers.mapping(
                    HttpResponse.BodySubscribers.ofByteArray(), bytes -> decodeBody(head, bytes)));
    ApiDescription.findEndpoint(request.method(), request.uri().getRawPath())
        .ifPresent(endpoint -> endpoint.validateResponse(response));
    return response;
  }

  HttpResponse<byte[]> sendBytes(String methodAndPath, byte[] body, String token) throws Exception {
    HttpRequest request =
        buildRequest(methodAndPath, "", token)
            .method(methodAndPath.split(" ")[0], HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    return client.send(request, HttpResponse.BodyHandlers.ofByteArray());
  }

  private static String decodeBody(HttpResponse.ResponseInfo response, byte[] body) {
    boolean isGzip = response.headers().firstValue("content-encoding").isPresent();
    try (InputStream input = new ByteArrayInputStream(body)) {
      return new String((isGzip ? new GZIPInputStream(input) : input).readAllBytes(), UTF_8);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  ClusterManifest readManifest() throws Exception {
    HttpRequest request =
        buildRequest("GET /v1/admin/cluster/manifest", "", createAdminToken("admin")).build();
    return ClusterManifest.CODEC.decode(
        client.send(request, HttpResponse.BodyHandlers.ofByteArray()).body());
  }

  InputStream openStream(String team, String body, String token) throws Exception {
    return openStream(team, body, token, Frame.MEDIA_TYPE);
  }

  InputStream openStream(String team, String body, String token, String mediaType)
      throws Exception {
    HttpResponse<InputStream> response =
        client.send(
            buildRequest("POST /v1/teams/" + team + "/pull", body, token)
                .header("Accept", mediaType)
                .build(),
            HttpResponse.BodyHandlers.ofInputStream());
    assertThat(response.statusCode()).isEqualTo(200);
    return response.body();
  }

  @Override
  public void close() {
    client.shutdownNow();
    node.close();
    for (Socket socket : portReservations) {
      try {
        socket.close();
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
    }
  }

  HttpRequest.Builder buildRequest(String methodAndPath, String body, @Nullable String token) {
    String[] parts = methodAndPath.split(" ");
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(config.getClientUrl() + parts[1]))
            .timeout(Conditions.TIMEOUT)
            .method(parts[0], HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
    return token == null ? request : request.header("Authorization", "Bearer " + token);
  }
}
