package io.epochsync.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.cluster.data.admission.DataPlaneConfig;
import io.epochsync.cluster.runtime.ControlConfig;
import io.epochsync.cluster.runtime.MemoryGrant;
import io.epochsync.cluster.runtime.MemoryPool;
import io.epochsync.server.TestConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigLoaderTest {
  @Test
  void resolvesPathsAgainstTheFileAndAppliesDefaults(@TempDir Path directory) throws IOException {
    NodeConfig config =
        TestConfig.load(directory, Map.of("cluster", Map.of("transferMegabytesPerSecond", 7)));
    assertThat(config.dataDirectory()).isEqualTo(directory.resolve("data"));
    assertThat(config.cors().allowedOrigins()).isEmpty();
    assertThat(config.limits().getQuotas()).isEqualTo(DataPlaneConfig.Quotas.DEFAULT);

    MemoryPool memory = config.limits().createMemoryPool(400 << 20, 16L << 30);
    assertThat(config.toClusterConfig(memory).control()).isEqualTo(ControlConfig.DEFAULT);
    assertThat(config.toClusterConfig(memory).consensus().snapshotBytesPerSecond())
        .isEqualTo(7 << 20);
  }

  @ParameterizedTest
  @CsvSource({"0, 6144, 4608", "0, 10240, 2048", "0, 12288, 1536", "5000, 12288, 5000"})
  void cacheFitsBesideTheHeapUnlessItIsConfigured(
      int cacheMegabytes, long heapMegabytes, long expectedMegabytes, @TempDir Path directory)
      throws IOException {
    MemoryPool memory =
        TestConfig.load(directory, Map.of("limits", Map.of("cacheMegabytes", cacheMegabytes)))
            .limits()
            .createMemoryPool(heapMegabytes << 20, 16L << 30);

    assertThat(memory.getGrantedBytes(MemoryGrant.CACHE)).isEqualTo(expectedMegabytes << 20);
  }

  @Test
  void warmUpIsOffByDefaultOnlyOnLoopback(@TempDir Path directory) throws IOException {
    Map<String, ?> peer = Map.of("listen", "192.0.2.1:7500");

    assertThat(TestConfig.load(directory, Map.of()).isWarmUpEnabled()).isFalse();
    assertThat(TestConfig.load(directory, Map.of("warmUp", true)).isWarmUpEnabled()).isTrue();
    assertThat(
            TestConfig.load(directory, Map.of("peer", peer, "tls", TestConfig.TLS))
                .isWarmUpEnabled())
        .isTrue();
    assertThat(
            TestConfig.load(directory, Map.of("peer", peer, "tls", TestConfig.TLS, "warmUp", false))
                .isWarmUpEnabled())
        .isFalse();
  }

  @Test
  void refusesAHeapThatIsTooSmall(@TempDir Path directory) throws IOException {
    NodeConfig.Limits limits =
        TestConfig.load(directory, Map.of("limits", Map.of("inFlightRequestMegabytes", 64)))
            .limits();

    assertThatThrownBy(() -> limits.createMemoryPool(256 << 20, 16L << 30))
        .hasMessageStartingWith("the maximum heap size is 256 MiB, expected at least 384 MiB");
    assertThatThrownBy(() -> limits.createMemoryPool(400 << 20, 16L << 30))
        .hasMessageContaining("exceed the memory pool by 33 MiB");
    assertThat(limits.createMemoryPool(1 << 30, 16L << 30).getGrantedBytes(MemoryGrant.REQUESTS))
        .isEqualTo(64 << 20);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      client | listen | 192.0.2.1:7400 | tls is required
      peer | listen | 192.0.2.1:7500 | tls is required
      client | listen | 0.0.0.0:7400 | client.advertisedUrl is required
      client | listen | localhost | expected HOST:PORT
      cluster | replicas | 2 | cluster.replicas is 2
      cluster | partitions | many | cluster.partitions
      limits | maxConection | 5 | unknown key limits.maxConection
      limits | readTimeoutSeconds | 0 | limits.readTimeoutSeconds is 0
      limits | readTimeoutSeconds | 30s | limits.readTimeoutSeconds is '30s', expected an integer without a unit
      auth | jwksUrl | file:///keys.json | exactly one of auth.secretFile and auth.jwksUrl
      tls | certificateFile | node.pem | tls.keyFile is required
      """)
  void namesTheInvalidKey(
      String section, String key, String value, String expectedMessage, @TempDir Path directory) {
    assertThatThrownBy(() -> TestConfig.load(directory, Map.of(section, Map.of(key, value))))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      nodeId: 0 | nodeId: 010 | nodeId is 010, expected a decimal integer
      partitions: 2 | partitions: 064 | cluster.partitions is 064
      auth:\\s+secretFile.* | auth: {jwksUrl: "file:///keys.json", issuer: a} | auth.roleClaim is required
      """)
  void namesTheInvalidLine(
      String pattern, String replacement, String expectedMessage, @TempDir Path directory)
      throws IOException {
    TestConfig.load(directory, Map.of());
    Path file = directory.resolve("node.yaml");
    Files.writeString(file, Files.readString(file).replaceFirst(pattern, replacement));

    assertThatThrownBy(() -> ConfigLoader.load(file)).hasMessageContaining(expectedMessage);
  }
}
