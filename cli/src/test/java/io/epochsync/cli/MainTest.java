package io.epochsync.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.server.auth.Authenticator;
import io.epochsync.server.auth.Permission;
import io.epochsync.server.auth.Principal;
import io.epochsync.server.auth.SharedSecret;
import io.epochsync.server.config.NodeConfig;
import io.epochsync.server.tls.TestAuthority;
import io.epochsync.server.tls.TlsContexts;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that start no cluster. */
class MainTest {
  @Test
  void policyIsCheckedWithoutAClusterAndBeforeOneStarts(@TempDir Path directory)
      throws IOException {
    assertThat(runCommand(0, "policy check", Path.of("../workloads/policies/fifty-rules.yaml")))
        .contains("valid: version 1 in mode enforce, with 50 rules");
    Path file = Files.writeString(directory.resolve("policy.yaml"), "version: 0\nrules: {}\n");
    assertThat(runCommand(1, "policy check", file))
        .startsWith(file + ":1: version is 0")
        .contains(file + ":2: rules is {}")
        .hasLineCount(2);
    assertThat(runCommand(1, "dev --policy", file)).contains(file + ":1: version is 0");
    assertThat(runCommand(1, "policy check", directory)).contains("Is a directory");
  }

  @Test
  void tokenIsAcceptedByTheClustersSecret(@TempDir Path directory) throws IOException {
    Path secretFile = directory.resolve(LocalCluster.SECRET_FILE);
    assertThat(runCommand(1, "token --admin --data-dir", directory))
        .contains("cannot read the secret file")
        .hasLineCount(1);
    SharedSecret.readOrCreate(secretFile);
    try (Authenticator authenticator =
        new Authenticator(
            new NodeConfig.Auth(
                secretFile,
                null,
                null,
                List.of("epochsync"),
                List.of(),
                "sub",
                "device",
                "scope",
                null,
                Map.of(),
                1,
                1))) {
      Principal tablet =
          authenticator.authenticate(
              "Bearer "
                  + runCommand(
                      0,
                      "token --user nurse --device tablet --roles nurse,aide --data-dir",
                      directory));
      assertThat(tablet.permissions()).containsExactly(Permission.DEVICE);
      assertThat(tablet.roles().requireNames()).containsExactlyInAnyOrder("nurse", "aide");
      Principal reader =
          authenticator.authenticate(
              "Bearer " + runCommand(0, "token --admin --scope admin:read --data-dir", directory));
      assertThat(reader.permissions()).containsExactly(Permission.READ);
    }
    assertThat(runCommand(0, "token --admin --scope admin:raed --data-dir", directory))
        .contains("scope 'admin:raed' permits nothing");
    assertThat(runCommand(2, "token --user nurse --data-dir", directory))
        .contains("either --user and --device");
  }

  @Test
  void certificatesLoadAndLaterOnesShareTheAuthority(@TempDir Path directory) throws IOException {
    Path authorityFile = directory.resolve(TestAuthority.CERTIFICATE_FILE);
    runCommand(0, "certificates sync-a,10.0.0.10 --output-dir", directory);
    String authority = Files.readString(authorityFile);
    runCommand(0, "certificates sync-b --output-dir", directory);
    assertThat(authorityFile).hasContent(authority);
    try (TlsContexts contexts =
        new TlsContexts(
            new NodeConfig.Tls(
                directory.resolve("sync-b.pem"),
                directory.resolve("sync-b-key.pem"),
                authorityFile,
                null,
                null))) {
      assertThat(contexts.getCertificateExpiry()).isInTheFuture();
    }
    assertThat(runCommand(2, "certificates ../sync-c --output-dir", directory))
        .contains("expected host names");
  }

  @Test
  void serverExplainsAnInvalidConfigurationInOneLine(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("node.yaml"), "zone: east\n");
    assertThat(runCommand(1, "server --config", file))
        .contains("nodeId is required")
        .hasLineCount(1);
  }

  private static String runCommand(int expectedExitCode, String arguments, Path lastArgument) {
    StringWriter output = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(
                Stream.concat(Stream.of(arguments.split(" ")), Stream.of(lastArgument.toString()))
                    .toArray(String[]::new));
    assertThat(exitCode).as(output.toString()).isEqualTo(expectedExitCode);
    return output.toString();
  }
}
