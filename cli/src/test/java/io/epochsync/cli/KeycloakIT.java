package io.epochsync.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jwt.SignedJWT;
import io.epochsync.cli.admin.AdminRunner;
import io.epochsync.client.ClientConfig;
import io.epochsync.client.SyncClient;
import io.epochsync.client.store.MemoryStorage;
import io.epochsync.core.testing.Conditions;
import io.epochsync.server.Node;
import io.epochsync.server.config.ConfigLoader;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs a node with the settings of {@code docs/operations/identity.md} against a real Keycloak. */
final class KeycloakIT {
  private static final Pattern SETTINGS =
      Pattern.compile("## Keycloak.*?```yaml(.*?)```", Pattern.DOTALL);

  private final Path directory;
  private final int nodePort = LocalClusterOptions.findFreeBasePort(3);
  private final int keycloakPort = nodePort + 2;
  private final String nodeUrl = "http://127.0.0.1:" + nodePort;

  KeycloakIT(@TempDir Path directory) throws IOException {
    this.directory = directory;
  }

  @Test
  @Timeout(300)
  void onlyAnAssignedRoleMakesAnAdministrator() throws Exception {
    try (Node _ = startNode()) {
      assertThat(readReadiness()).contains("503", "no signing key from auth.jwksUrl");
      try (KeycloakServer keycloak = new KeycloakServer(keycloakPort)) {
        while (!readReadiness().contains("\"ready\"")) {
          assertThat(keycloak.isAlive()).as("Keycloak runs; see its server.log").isTrue();
          Thread.sleep(200);
        }
        checkAdministrators(keycloak);
        checkTablet(keycloak.requestToken("tablet-0001", KeycloakServer.NURSE));
      }
    }
  }

  private void checkAdministrators(KeycloakServer keycloak) throws Exception {
    String tokenWithoutRole = keycloak.requestToken("epochsync-admin", KeycloakServer.NURSE);
    assertThat(SignedJWT.parse(tokenWithoutRole).getJWTClaimsSet().getStringClaim("scope"))
        .contains("admin");
    for (String token :
        List.of(tokenWithoutRole, keycloak.requestToken("tablet-0001", KeycloakServer.OPERATOR))) {
      assertThat(createRunner(token).runUnsuccessfully("team create north")).contains("HTTP 403");
    }

    AdminRunner admin =
        createRunner(keycloak.requestToken("epochsync-admin", KeycloakServer.OPERATOR));
    admin.runSuccessfully("team create north");
    admin.runSuccessfully("team grant north", KeycloakServer.NURSE);
    admin.runSuccessfully("patient assign p1 north");
    assertThat(admin.readJson("audit", "--user", KeycloakServer.NURSE).findValuesAsText("actor"))
        .containsExactly(KeycloakServer.OPERATOR);
  }

  private void checkTablet(String token) throws Exception {
    ClientConfig config =
        ClientConfig.of(List.of(nodeUrl), () -> token)
            .withUser(KeycloakServer.NURSE)
            .withTokenClaims("preferred_username", "azp");
    try (SyncClient tablet = SyncClient.open(config, new MemoryStorage())) {
      tablet.sync(Conditions.TIMEOUT).get();
      assertThat(tablet.listPatients("north")).containsExactly("p1");
    }
  }

  private Node startNode() throws IOException {
    String auth =
        SETTINGS
            .matcher(Files.readString(Path.of("../docs/operations/identity.md")))
            .results()
            .findFirst()
            .orElseThrow()
            .group(1)
            .replace("https://login.example.org", "http://127.0.0.1:" + keycloakPort);
    String content =
        """
        nodeId: 0
        dataDirectory: data
        client: {listen: "127.0.0.1:%1$d"}
        peer: {listen: "127.0.0.1:%2$d"}
        cluster: {seeds: ["127.0.0.1:%2$d"], partitions: 1, replicas: 1}
        """
            .formatted(nodePort, nodePort + 1);
    return Node.start(
        ConfigLoader.load(Files.writeString(directory.resolve("node.yaml"), content + auth)), true);
  }

  private AdminRunner createRunner(String token) throws IOException {
    Path file = Files.writeString(Files.createTempFile(directory, "token", ".jwt"), token);
    return new AdminRunner("--url", nodeUrl, "--token-file", file.toString());
  }

  private String readReadiness() throws Exception {
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client
          .send(
              HttpRequest.newBuilder(URI.create(nodeUrl + "/health/ready")).build(),
              HttpResponse.BodyHandlers.ofString())
          .body();
    }
  }
}
