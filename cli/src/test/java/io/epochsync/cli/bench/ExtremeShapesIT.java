package io.epochsync.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.bench.extreme.Shape;
import io.epochsync.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(600)
final class ExtremeShapesIT {
  private static final List<String> SLOW_SHAPES =
      List.of("patient_teams", "patient_bytes", "held_count", "held_bytes", "purges");

  @Test
  void smallConfigurationGetsTheDocumentedAnswers() {
    StringWriter output = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .execute(
                "extreme",
                "--factor=0.1",
                "--partitions=2",
                "--max-write-millis=0",
                "--skip=" + String.join(",", SLOW_SHAPES));
    System.out.print(output);

    assertThat(exitCode).as(output.toString()).isZero();
    assertThat(output.toString().lines().filter(line -> line.endsWith(" ok")))
        .hasSize(Shape.values().length - SLOW_SHAPES.size());
    assertThat(output.toString().lines().filter(line -> line.endsWith(" bounded"))).hasSize(3);
  }
}
