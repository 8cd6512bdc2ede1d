package io.epochsync.cli.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs shell scripts in one directory, with {@code epochsync} in their {@code PATH}. */
public final class Shell implements AutoCloseable {
  private static final Path BIN_DIRECTORY = Path.of("../bin").toAbsolutePath().normalize();

  private final Path directory;
  private final Map<String, String> environment;
  private final List<Process> processes = new ArrayList<>();

  public Shell(Path directory, Map<String, String> environment) {
    this.directory = directory;
    this.environment = environment;
  }

  /** Requires exit code 0 and returns standard output. */
  public String runScript(String script) throws IOException, InterruptedException {
    Process process = startScript(script);
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("exit code of %s after %s", script, output).isZero();
    return output;
  }

  /** Starts one command, which the returned process is, so that a kill reaches it. */
  Process startCommand(String command) throws IOException {
    return startScript("exec " + command);
  }

  @Override
  public void close() {
    processes.forEach(Process::destroy);
    processes.forEach(process -> process.onExit().join());
  }

  private Process startScript(String script) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder("sh", "-ec", script)
            .directory(directory.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
    builder.environment().putAll(environment);
    builder.environment().merge("PATH", BIN_DIRECTORY.toString(), (path, bin) -> bin + ":" + path);
    builder.environment().put("EPOCHSYNC_JAVA_OPTS", "-Xmx512m -XX:TieredStopAtLevel=1");
    processes.add(builder.start());
    return processes.getLast();
  }
}
