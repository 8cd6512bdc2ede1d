package io.epochsync.core.patient;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.InMemoryStore;
import io.epochsync.protocol.ByteWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

final class StagedRowsTest {
  private static final long PAGE_ID = 5;
  private static final byte[] PAGE = {1, 2, 3};

  private final InMemoryStore store = new InMemoryStore();
  private final ChangeTracker changes = new ChangeTracker();
  private final StagedRows rows = new StagedRows(1, false);

  @Test
  void pageReaderReleasesThePiecesOnceTheyAreStored() {
    byte[] keySuffix = new ByteWriter().writeLong(PAGE_ID | Long.MIN_VALUE).toByteArray();
    PatientContent.Header header = new PatientContent.Header(9, 0, 0, 0, 0);
    rows.addChunk(
        new ContentChunk(0, 0, 1, header, List.of(new ContentRows.Piece(keySuffix, PAGE))),
        changes);
    ContentPage.RowReader reader = rows.createSnapshot().createPageReader(store);
    assertThat(reader.readRow(PAGE_ID)).isEqualTo(PAGE);

    writeCheckpoint();
    assertThat(reader.readRow(PAGE_ID)).isEqualTo(PAGE);

    rows.captureDeletion(changes.getNextCheckpoint());
    writeCheckpoint();
    assertThatThrownBy(() -> reader.readRow(PAGE_ID)).isInstanceOf(OutdatedImageException.class);
  }

  private void writeCheckpoint() {
    Checkpoint checkpoint = changes.captureCheckpoint();
    checkpoint.write(store);
    checkpoint.finish();
  }
}
