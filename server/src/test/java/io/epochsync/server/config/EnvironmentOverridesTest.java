package io.epochsync.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class EnvironmentOverridesTest {
  private static final String SHARED_FILE =
      """
      zone: east
      dataDirectory: data
      client: {listen: "127.0.0.1:7400"}
      cluster: {seeds: ["127.0.0.1:1"], partitions: 8}
      auth: {secretFile: secret, roles: {former: [admin]}}
      limits:
      """;

  @TempDir private Path directory;

  @Test
  void variablesReplaceAndAddValues() throws IOException {
    NodeConfig config =
        loadConfig(
            Map.of(
                "EPOCHSYNC_CONFIG_ZONE", "010",
                "EPOCHSYNC_CONFIG_DATA_DIRECTORY", "data-2",
                "EPOCHSYNC_CONFIG_CLUSTER_SEEDS", "127.0.0.1:7500, [::1]:7501",
                "EPOCHSYNC_CONFIG_CLUSTER_SPARE", "true",
                "EPOCHSYNC_CONFIG_LIMITS_MAX_CONNECTIONS", "010",
                "EPOCHSYNC_CONFIG_AUTH_ROLES", "{operators: [admin]}",
                "EPOCHSYNC_PORT", "tcp://127.0.0.1:7400"));

    assertThat(config.nodeId()).isEqualTo(2);
    assertThat(config.zone()).isEqualTo("010");
    assertThat(config.dataDirectory()).isEqualTo(directory.resolve("data-2"));
    assertThat(config.peer().listen()).hasToString("127.0.0.1:7502");
    assertThat(config.cluster().seeds())
        .map(Address::toString)
        .containsExactly("127.0.0.1:7500", "[::1]:7501");
    assertThat(config.cluster().spare()).isTrue();
    assertThat(config.cluster().partitions()).isEqualTo(8);
    assertThat(config.limits().maxConnections()).isEqualTo(10);
    assertThat(config.auth().roles()).isEqualTo(Map.of("operators", List.of("admin")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CLUSTER_SEED      | a:1        | expected one of [EPOCHSYNC_CONFIG_CLUSTER_
          NODEID            | 1          | EPOCHSYNC_CONFIG_NODE_ID
          NO_SUCH_KEY_      | 1          | unknown environment variable
          ''                | 1          | unknown environment variable
          ZONE              | ''         | is empty
          NODE_ID           | two        | nodeId is 'two', expected an integer
          NODE_ID           | -1         | nodeId is -1, expected 0 to 32767
          NODE_ID           | null       | nodeId
          CLUSTER_REPLICAS  | 2          | expected 1, 3 or 5
          CLUSTER_SPARE     | maybe      | cluster.spare
          CLUSTER_SEEDS     | a:1,,b:1   | has an empty element
          CLUSTER_SEEDS     | no-port    | no-port
          CLIENT_LISTEN     | 10.0.0.1:1 | so tls is required
          AUTH_ROLES        | {a: [      | is no YAML mapping
          AUTH_ROLES        | admin      | is no YAML mapping
          AUTH_ROLES        | null       | is no YAML mapping
          """)
  void errorNamesTheVariable(String suffix, String value, String expectedMessage) {
    String variable = "EPOCHSYNC_CONFIG_" + suffix;

    assertThatThrownBy(() -> loadConfig(Map.of(variable, value)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll(variable, expectedMessage);
  }

  private NodeConfig loadConfig(Map<String, String> variables) throws IOException {
    Map<String, String> environment = new HashMap<>();
    environment.put("EPOCHSYNC_CONFIG_NODE_ID", "2");
    environment.put("EPOCHSYNC_CONFIG_PEER_LISTEN", "127.0.0.1:7502");
    environment.putAll(variables);
    return ConfigLoader.load(
        Files.writeString(directory.resolve("node.yaml"), SHARED_FILE), environment);
  }
}
