package io.epochsync.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsync.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Runs {@code epochsync admin} inside the test's process, with fixed connection options. */
public final class AdminRunner {
  /** The exit code and the output of one command. */
  public record Result(int exitCode, String output, String errorOutput) {}

  private final List<String> connectionOptions;

  public AdminRunner(String... connectionOptions) {
    this.connectionOptions = List.of(connectionOptions);
  }

  /** Runs the words of {@code command} followed by {@code extraArguments}. */
  public Result run(String command, Object... extraArguments) {
    List<String> arguments = new ArrayList<>(List.of(("admin " + command).split(" ")));
    Stream.of(extraArguments).map(Object::toString).forEach(arguments::add);
    arguments.addAll(connectionOptions);
    StringWriter output = new StringWriter();
    StringWriter errorOutput = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errorOutput))
            .execute(arguments.toArray(String[]::new));
    return new Result(exitCode, output.toString(), errorOutput.toString());
  }

  /** Requires exit code 0 and returns standard output. */
  public String runSuccessfully(String command, Object... extraArguments) {
    Result result = run(command, extraArguments);
    assertThat(result.exitCode()).as("%s: %s", command, result).isZero();
    return result.output();
  }

  /** Requires exit code 1 and returns standard error. */
  public String runUnsuccessfully(String command, Object... extraArguments) {
    Result result = run(command, extraArguments);
    assertThat(result.exitCode()).as("%s: %s", command, result).isOne();
    assertThat(result.errorOutput()).doesNotContain("\tat ");
    return result.errorOutput();
  }

  public JsonNode readJson(String command, Object... extraArguments) throws IOException {
    return Json.MAPPER.readTree(runSuccessfully(command + " --json", extraArguments));
  }
}
