package io.epochsync.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class LauncherIT {
  @Test
  @Timeout(120)
  void loadsOnlyTheJarsOfItsArchive(@TempDir Path directory) throws Exception {
    Path scriptDirectory = Files.createDirectory(directory.resolve("bin"));
    for (String name : List.of("epochsync", "find-java.sh")) {
      Files.copy(
          Path.of("../bin", name),
          scriptDirectory.resolve(name),
          StandardCopyOption.COPY_ATTRIBUTES);
    }
    Path libraryDirectory = Files.createDirectory(directory.resolve("lib"));
    for (String name : List.of("current.jar", "earlier.jar")) {
      Files.createFile(libraryDirectory.resolve(name));
    }
    Files.writeString(libraryDirectory.resolve("jars.txt"), "./current.jar\n");
    ProcessBuilder launcher =
        new ProcessBuilder(scriptDirectory.resolve("epochsync").toString())
            .redirectErrorStream(true);
    launcher.environment().put("EPOCHSYNC_JAVA_OPTS", "-XshowSettings:properties");

    String output = new String(launcher.start().getInputStream().readAllBytes(), UTF_8);

    assertThat(output).contains("lib/current.jar").doesNotContain("earlier.jar");
  }
}
