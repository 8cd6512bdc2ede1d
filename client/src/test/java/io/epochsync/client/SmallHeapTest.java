package io.epochsync.client;

import static io.epochsync.client.Pages.createChange;
import static io.epochsync.client.Pages.createPage;
import static io.epochsync.client.Pages.createState;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.sqlite.FaultyDriver;
import io.epochsync.protocol.Operation;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a client in a process whose heap is smaller than the stored segments of one patient. */
final class SmallHeapTest {
  private static final int PHOTO_COUNT = 80;
  private static final int PHOTO_BYTES = 256 << 10;
  private static final int ROUND_COUNT = 9;

  @Test
  void compactsAndReadsPatientWhoseValuesAreReplaced(@TempDir Path directory)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx80m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                SmallHeapTest.class.getName(),
                directory.resolve("db").toString())
            .redirectErrorStream(true)
            .start();

    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  public static void main(String[] arguments) {
    try (OfflineClient client =
        new OfflineClient(
            FaultyDriver.openStorage(Path.of(arguments[0]), () -> false), new ManualScheduler())) {
      // With few patients, a batch would compact the large one early.
      for (int index = 0; index < 10; index++) {
        client.applyPage("north", createPage("c", createState("p" + index, 1)));
      }
      for (int index = 0; index < ROUND_COUNT * PHOTO_COUNT; index++) {
        Operation photo =
            Operation.create(
                "photo-" + index % PHOTO_COUNT,
                Edit.createTextField("image", "x".repeat(PHOTO_BYTES)));
        client.applyPage("north", createPage("c", createChange("p1", index + 2, photo)));
      }
      assertThat(client.reader.readPatient("p1").records()).hasSize(PHOTO_COUNT);
    }
  }
}
