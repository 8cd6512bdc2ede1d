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
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times decoding pages and applying them to SQLite, with an fsync for each transaction, on one
 * thread. It checks every patient afterwards. Round 0 runs on a cold JVM.
 * docs/reference/performance.md has the command.
 */
public final class ApplyBenchmark {
  private static final int ROUND_COUNT = 4;
  private static final int PATIENT_COUNT = 1500;
  private static final int RECORDS_PER_PATIENT = 30;

  /** The most that OkHttp returns from one read. */
  private static final int READ_BYTES = 8192;

  /** About 1 MiB on the wire, which is the default page size. */
  private static final int FULL_PAGE_CHANGE_COUNT = 30_000;

  private final SyntheticTeam team = new SyntheticTeam("p", PATIENT_COUNT, RECORDS_PER_PATIENT);
  private final OfflineClient client;
  private final TimingTable results;

  private ApplyBenchmark(OfflineClient client, TimingTable results) {
    this.client = client;
    this.results = results;
  }

  /** Takes the directory for the database, which must be on the disk to be measured. */
  public static void main(String[] arguments) throws IOException {
    TimingTable results = new TimingTable();
    for (int round = 0; round < ROUND_COUNT; round++) {
      Path file =
          Files.createTempFile(
              Path.of(arguments.length > 0 ? arguments[0] : "."), "benchmark", ".db");
      try (OfflineClient client =
          new OfflineClient(SqliteStorage.open(file), new ManualScheduler())) {
        new ApplyBenchmark(client, results).runRound();
      } finally {
        Files.delete(file);
        Files.deleteIfExists(Path.of(file + "-unsaved-removals"));
        Files.deleteIfExists(Path.of(file + "-foreign-identity"));
      }
    }
    results.printRows();
  }

  private void runRound() {
    byte[] firstSync = team.generateFirstSync();
    results.measureTask(
        "first sync, records", PATIENT_COUNT * RECORDS_PER_PATIENT, () -> applyStream(firstSync));
    measureLivePages(200, 1);
    measureLivePages(50, 100);
    measureBacklog(20_000, 100);
    measureBacklog(1000, 1000);
    measureBacklog(30_000, FULL_PAGE_CHANGE_COUNT);
    measureRemoval(30_000, 750);
    measureBacklog(500_000, 2000);
    measureBacklog(1_000_000, FULL_PAGE_CHANGE_COUNT);
    measureRemoval(0, 751);
    results.measureTask("read and check, patients", PATIENT_COUNT, this::checkPatients);
    Edit edit = Edit.of("p1", Operation.update("visit-1", Field.of("pulse", "72")));
    results.measureTask(
        "local edits",
        200,
        () -> IntStream.range(0, 200).forEach(unused -> client.queue.enqueue(edit)));
  }

  private void measureLivePages(int pageCount, int changesPerPage) {
    List<byte[]> streams =
        Stream.generate(() -> team.generateBacklog(changesPerPage, changesPerPage))
            .limit(pageCount)
            .toList();
    results.measureTask(
        pageCount + " separate pages of " + changesPerPage + " changes",
        pageCount * changesPerPage,
        () -> streams.forEach(this::applyStream));
  }

  private void measureBacklog(int changeCount, int changesPerPage) {
    byte[] stream = team.generateBacklog(changeCount, changesPerPage);
    results.measureTask(
        changeCount + " changes, " + changesPerPage + " per page",
        changeCount,
        () -> applyStream(stream));
  }

  private void measureRemoval(int changeCount, int patientIndex) {
    Page removal = Pages.createPage("lost", team.removePatient(patientIndex));
    byte[] stream = team.generateBacklog(changeCount, FULL_PAGE_CHANGE_COUNT);
    results.measureTask(
        changeCount + " changes and an erasure",
        changeCount + 1,
        () -> {
          client.applyPage("north", removal);
          applyStream(stream);
        });
  }

  private void applyStream(byte[] stream) {
    PageReader reader = new PageReader();
    for (int start = 0; start < stream.length; start += READ_BYTES) {
      reader.readMergedPages(
          ByteBuffer.wrap(stream, start, Math.min(READ_BYTES, stream.length - start)),
          page -> client.applyPage("north", page));
    }
    client.context.storage.completeErasure();
  }

  private void checkPatients() {
    team.checkPatients(patient -> client.reader.readPatient(patient).records());
  }
}
