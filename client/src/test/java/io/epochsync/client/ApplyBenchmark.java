package io.epochsync.client;

import io.epochsync.client.sqlite.SqliteStorage;
import io.epochsync.client.wire.PageReader;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Page;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Times decoding pages and applying them to SQLite, with an fsync for each page, on one thread. It
 * checks every patient afterwards. Round 0 runs on a cold JVM. docs/java-client.md has the command.
 */
public final class ApplyBenchmark {
  private static final int ROUND_COUNT = 4;

  /** About 1 MiB on the wire, which is the default page size. */
  private static final int FULL_PAGE_CHANGE_COUNT = 30_000;

  private final SyntheticTeam team = new SyntheticTeam();
  private final OfflineClient client;
  private final Map<String, List<String>> results;

  private ApplyBenchmark(OfflineClient client, Map<String, List<String>> results) {
    this.client = client;
    this.results = results;
  }

  /** Takes the directory for the database, which must be on the disk to be measured. */
  public static void main(String[] arguments) throws IOException {
    Map<String, List<String>> results = new LinkedHashMap<>();
    for (int round = 0; round < ROUND_COUNT; round++) {
      Path file =
          Files.createTempFile(
              Path.of(arguments.length > 0 ? arguments[0] : "."), "benchmark", ".db");
      try (OfflineClient client =
          new OfflineClient(SqliteStorage.open(file), new ManualScheduler())) {
        new ApplyBenchmark(client, results).runRound();
      } finally {
        Files.delete(file);
      }
    }
    results.forEach(
        (name, rounds) -> System.out.printf("%-36s%s%n", name, String.join(" |", rounds)));
  }

  private void runRound() {
    byte[] firstSync = team.generateFirstSync();
    measureTask(
        "first sync, records",
        SyntheticTeam.PATIENT_COUNT * SyntheticTeam.RECORDS_PER_PATIENT,
        () -> applyStream(firstSync));
    measureBacklog(200, 1);
    measureBacklog(5000, 100);
    measureBacklog(1000, 1000);
    measureBacklog(30_000, FULL_PAGE_CHANGE_COUNT);
    measureRemoval(30_000, 750);
    measureBacklog(500_000, 2000);
    measureBacklog(1_000_000, FULL_PAGE_CHANGE_COUNT);
    measureRemoval(0, 751);
    measureTask("read and check, patients", SyntheticTeam.PATIENT_COUNT, this::checkPatients);
    Edit edit = Edit.of("p1", Operation.update("visit-1", Field.of("pulse", "72")));
    measureTask(
        "local edits",
        200,
        () -> IntStream.range(0, 200).forEach(unused -> client.queue.enqueue(edit)));
  }

  private void measureBacklog(int changeCount, int changesPerPage) {
    byte[] stream = team.generateBacklog(changeCount, changesPerPage);
    measureTask(
        changeCount + " changes, " + changesPerPage + " per page",
        changeCount,
        () -> applyStream(stream));
  }

  private void measureRemoval(int changeCount, int patientIndex) {
    Page removal = Pages.createPage("lost", team.removePatient(patientIndex));
    byte[] stream = team.generateBacklog(changeCount, FULL_PAGE_CHANGE_COUNT);
    measureTask(
        changeCount + " changes and an erasure",
        changeCount + 1,
        () -> {
          client.applyPage("north", removal);
          applyStream(stream);
        });
  }

  private void applyStream(byte[] stream) {
    PageReader reader = new PageReader();
    for (ByteBuffer input = ByteBuffer.wrap(stream); input.hasRemaining(); ) {
      client.applyPage("north", reader.readPage(input));
    }
    client.context.storage.completeErasure();
  }

  private void checkPatients() {
    team.expectedRecords.forEach(
        (patient, expected) -> {
          if (!expected.equals(client.reader.readPatient(patient).records())) {
            throw new AssertionError("patient " + patient + " differs from the model");
          }
        });
  }

  private void measureTask(String name, int itemCount, Runnable task) {
    long startNanos = System.nanoTime();
    task.run();
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    results
        .computeIfAbsent(name, unused -> new ArrayList<>())
        .add(String.format(Locale.ROOT, "%8.1f ms %,9.0f/s", seconds * 1000, itemCount / seconds));
  }
}
