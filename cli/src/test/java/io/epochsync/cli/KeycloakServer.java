package io.epochsync.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** A Keycloak process on loopback, with the realm of {@code deploy} and two accounts. */
final class KeycloakServer implements AutoCloseable {
  static final String NURSE = "o'brien+rn@example.org";
  static final String OPERATOR = "operator";

  private static final JsonMapper MAPPER = new JsonMapper();
  private static final Path HOME = Path.of(System.getProperty("keycloak.home"));

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final String password = UUID.randomUUID().toString();
  private final int port;
  private final Process process;

  /** Returns before Keycloak listens. */
  KeycloakServer(int port) throws IOException {
    this.port = port;
    Path importDirectory = Files.createDirectories(HOME.resolve("data/import"));
    MAPPER.writeValue(importDirectory.resolve("agency-realm.json").toFile(), createRealm());
    ProcessBuilder builder =
        new ProcessBuilder(
                "sh",
                HOME.resolve("bin/kc.sh").toString(),
                "start-dev",
                "--db=dev-mem",
                "--import-realm",
                "--http-host=127.0.0.1",
                "--http-port=" + port)
            .redirectErrorStream(true)
            .redirectOutput(HOME.resolve("server.log").toFile());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("JAVA_OPTS", "-Xmx768m -XX:+UseSerialGC -XX:TieredStopAtLevel=1");
    process = builder.start();
  }

  /** Signs {@code user} in, and asks for the optional scope {@code admin}. */
  String requestToken(String clientId, String user) throws Exception {
    String form =
        "grant_type=password&scope=admin&client_id=%s&client_secret=%s&username=%s&password=%s"
            .formatted(
                clientId, password, URLEncoder.encode(user, StandardCharsets.UTF_8), password);
    HttpResponse<String> response =
        client.send(
            HttpRequest.newBuilder(
                    URI.create(
                        "http://127.0.0.1:"
                            + port
                            + "/realms/agency/protocol/openid-connect/token"))
                .header("Content-Type", "application/x-www-form-urlencoded")
                .POST(HttpRequest.BodyPublishers.ofString(form))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return MAPPER.readTree(response.body()).get("access_token").asText();
  }

  boolean isAlive() {
    return process.isAlive();
  }

  @Override
  public void close() {
    client.close();
    process.descendants().forEach(ProcessHandle::destroyForcibly);
    process.destroyForcibly().onExit().join();
  }

  /** Adds the accounts, sign-in without a browser, and a client scope that anyone can request. */
  private ObjectNode createRealm() throws IOException {
    ObjectNode realm =
        (ObjectNode) MAPPER.readTree(Path.of("../deploy/keycloak-realm.json").toFile());
    realm
        .withArray("clientScopes")
        .addObject()
        .put("name", "admin")
        .put("protocol", "openid-connect");
    for (JsonNode element : realm.get("clients")) {
      ((ObjectNode) element)
          .put("directAccessGrantsEnabled", true)
          .put("secret", password)
          .putArray("optionalClientScopes")
          .add("admin");
    }
    addUser(realm, NURSE);
    addUser(realm, OPERATOR).putObject("clientRoles").putArray("epochsync-admin").add("admin");
    return realm;
  }

  private ObjectNode addUser(ObjectNode realm, String name) {
    ObjectNode user =
        realm
            .withArray("users")
            .addObject()
            .put("username", name)
            .put("enabled", true)
            .put("firstName", "Test")
            .put("lastName", "Account")
            .put("email", UUID.randomUUID() + "@example.org");
    user.putArray("credentials").addObject().put("type", "password").put("value", password);
    return user;
  }
}
