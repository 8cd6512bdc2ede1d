package io.epochsync.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

final class SeedRunnerTest {
  @Test
  void seedThatNeverEndsFailsTheRun() {
    CompletableFuture<Simulator.Result> result = new CompletableFuture<>();

    String output = runFailingSeed((_, _) -> result.join(), "7", "--timeout", "0");
    result.cancel(false);

    assertThat(output).startsWith("seed 7 failed").contains("no result after 0 s");
  }

  @Test
  void endlessRecursionIsReportedWithItsSeed() {
    String output =
        runFailingSeed(
            (_, _) -> {
              throw new StackOverflowError();
            },
            "7");

    assertThat(output).startsWith("seed 7 failed: java.lang.StackOverflowError");
  }

  private static String runFailingSeed(SeedRunner.Program program, String... arguments) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    SeedRunner runner = new SeedRunner(program, new PrintStream(output, true, UTF_8));
    assertThat(new CommandLine(runner).execute(arguments)).isEqualTo(1);
    assertThat(output.toString(UTF_8)).contains("0 seeds passed, 1 failed");
    return output.toString(UTF_8);
  }
}
