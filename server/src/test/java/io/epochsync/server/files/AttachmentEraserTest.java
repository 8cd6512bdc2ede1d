package io.epochsync.server.files;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.AttachmentService;
import io.epochsync.cluster.api.Caller;
import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.core.directory.Purge;
import io.epochsync.filestore.FileStore;
import io.epochsync.protocol.AttachmentDescriptor;
import io.epochsync.protocol.Backlog;
import io.epochsync.server.config.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AttachmentEraserTest {
  private static final AttachmentDescriptor DESCRIPTOR =
      new AttachmentDescriptor(1, "image/png", "0".repeat(64), List.of("0".repeat(64)));

  private final Ledger ledger = new Ledger();
  private AttachmentStore store;
  private AttachmentEraser eraser;

  /** One partition, whose listing has two purges in a page. */
  private static final class Ledger implements AttachmentService {
    final List<Purge> purges = new ArrayList<>();
    String historyId = "a-0";
    long deletedCount;

    @Override
    public CompletableFuture<String> readHistoryId() {
      return completedFuture(historyId);
    }

    @Override
    public CompletableFuture<List<Backlog>> listBacklogs() {
      return completedFuture(List.of(new Backlog(0, deletedCount, purges.size())));
    }

    @Override
    public CompletableFuture<List<Purge>> listPurges(int partition, Purge after) {
      return completedFuture(
          purges.stream()
              .filter(purge -> after == null || purge.fencedAtMillis() < after.fencedAtMillis())
              .sorted(Comparator.comparingLong(Purge::fencedAtMillis).reversed())
              .limit(2)
              .toList());
    }

    @Override
    public CompletableFuture<?> recordDeletion(int partition, long purgeCount) {
      deletedCount = purgeCount;
      return completedFuture(true);
    }

    @Override
    public CompletableFuture<byte[]> readUploadDescriptor(Caller caller, Address address) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Download> prepareDownload(Caller caller, Address address) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Download> prepareReview(
        HeldWriteService.Reviewer reviewer, Address address) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Boolean> isPurged(Address address) {
      throw new UnsupportedOperationException();
    }
  }

  @BeforeEach
  void createEraser(@TempDir Path directory) throws IOException {
    store = new AttachmentStore(FileStore.openShared(directory.toString()));
    eraser = new AttachmentEraser(() -> ledger, store, Duration.ofMinutes(15));
  }

  @Test
  void deletesOnlyAfterTheDelay() throws IOException {
    addPurges(50, 40, 30, 20, 10);

    eraser.runRound();

    assertThat(listRemainingSequences()).containsExactly(4L);
    assertThat(ledger.deletedCount).isEqualTo(4);
  }

  @Test
  void recordsNoPurgeAfterOneThatIsNotDueWhenTheClockWasSetBack() throws IOException {
    addPurges(40, 5, 90, 80, 70);

    eraser.runRound();

    assertThat(listRemainingSequences()).containsExactly(1L);
    assertThat(ledger.deletedCount).isOne();
  }

  @Test
  void anotherHistoryDeletesOnlyWithAPermit() throws IOException {
    eraser.runRound();
    addPurges(20);
    ledger.historyId = "a-1";

    eraser.runRound();
    assertThat(listRemainingSequences()).containsExactly(0L);

    store.permitDeletion("a-1");
    eraser.runRound();
    assertThat(listRemainingSequences()).isEmpty();
  }

  private void addPurges(int... agesInMinutes) throws IOException {
    for (int minutes : agesInMinutes) {
      int sequence = ledger.purges.size();
      long fencedAtMillis = Instant.now().minus(Duration.ofMinutes(minutes)).toEpochMilli();
      Purge purge =
          new Purge(
              "0-" + sequence,
              sequence,
              "p" + sequence,
              List.of(),
              "actor",
              null,
              fencedAtMillis,
              List.of(),
              Purge.Stage.FENCED,
              0,
              null);
      ledger.purges.add(purge);
      store.writeChunk(getLocation(purge), 0, new byte[1]);
    }
  }

  private List<Long> listRemainingSequences() throws IOException {
    List<Long> sequences = new ArrayList<>();
    for (Purge purge : ledger.purges) {
      if (!store.listChunks(getLocation(purge)).isEmpty()) {
        sequences.add(purge.sequence());
      }
    }
    return sequences;
  }

  private static AttachmentStore.Location getLocation(Purge purge) {
    return AttachmentStore.Location.of(
        new AttachmentService.Address(purge.patient(), "photo", null), DESCRIPTOR);
  }
}
