package io.epochsync.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Holds README.md against the product. Its commands run unchanged, apart from the port. */
final class ReadmeIT {
  private static final Path ROOT_DIRECTORY = Path.of("..").toAbsolutePath().normalize();

  @Test
  @Timeout(value = 5, unit = TimeUnit.MINUTES)
  void quickStartPushesPullsAndRemoves(@TempDir Path directory) throws Exception {
    List<String> scripts = findAll("(?s)```sh\n(.*?)\n```");
    int port = LocalClusterOptions.findFreeBasePort(3);
    Files.createSymbolicLink(directory.resolve("bin"), ROOT_DIRECTORY.resolve("bin"));
    Process cluster = startScript("exec " + scripts.get(0) + " --base-port " + port, directory);
    try (BufferedReader clusterOutput = cluster.inputReader(StandardCharsets.UTF_8)) {
      assertThat(clusterOutput.lines().anyMatch(line -> line.startsWith("ready")))
          .as("dev prints ready")
          .isTrue();

      Process duplicate = startScript(scripts.get(0) + " --base-port 0 2>&1", directory);
      assertThat(duplicate.inputReader(StandardCharsets.UTF_8).lines())
          .anyMatch(line -> line.contains("is already running"));

      Process script = startScript(scripts.get(1).replace(":7400/", ":" + port + "/"), directory);
      List<String> lines = script.inputReader(StandardCharsets.UTF_8).lines().toList();

      assertThat(script.waitFor()).as("exit code after %s", lines).isZero();
      assertThat(lines)
          .noneMatch(line -> line.contains("\"code\":"))
          .anyMatch(line -> line.contains("\"status\":\"applied\""))
          .anyMatch(line -> line.contains("\"fields\":{\"note\":\"Wound is healing.\"}"));
      assertThat(lines.getLast())
          .contains("\"events\":" + findAll("```json\n(.*)\n```").getFirst());
    } finally {
      cluster.destroy();
      cluster.waitFor();
    }
  }

  /** Returns the first group of each match of {@code regex} in the README. */
  private static List<String> findAll(String regex) throws IOException {
    return ManualTest.findAll(regex, Files.readString(ROOT_DIRECTORY.resolve("README.md")));
  }

  private static Process startScript(String script, Path directory) throws IOException {
    return new ProcessBuilder("sh", "-ec", script)
        .directory(directory.toFile())
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }
}
