package io.epochsync.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class AppendLogTest {
  private final InMemoryStore store = new InMemoryStore();
  private final NavigableMap<Long, byte[]> expectedRecords = new TreeMap<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private AppendLog log = new AppendLog(Table.SEGMENT::createKey);

  @ParameterizedTest
  @ValueSource(ints = {10, 400, 200_000})
  void retainedRecordsSurviveCheckpointsAndRestarts(int maxRecordBytes) {
    long firstPosition = 0;
    for (int round = 0; round < 40; round++) {
      appendRecords(random.nextInt(1, 20 + 400_000 / (maxRecordBytes + 100)), maxRecordBytes);
      if (random.nextBoolean()) {
        firstPosition =
            expectedRecords.floorKey(random.nextLong(firstPosition, log.getEndPosition()));
        expectedRecords.headMap(firstPosition).clear();
      }
      writeCheckpoint(firstPosition);
      if (random.nextInt(3) == 0) {
        assertThat(restartLog().tailMap(firstPosition).keySet())
            .isEqualTo(expectedRecords.keySet());
      }
      assertHasExpectedRecords(log.getView());
    }
  }

  @Test
  void viewOutlivesTheRecordsThatTheLogDrops() {
    appendRecords(1_000, 100);
    writeCheckpoint(0);
    AppendLog.View view = log.getView();

    writeCheckpoint(log.getEndPosition());

    assertThat(log.getMemoryBytes()).isZero();
    log.appendRecord(new ByteWriter().writeLong(-1));
    assertHasExpectedRecords(view);
    assertThat(restartLog()).isEmpty();
  }

  private void appendRecords(int count, int maxRecordBytes) {
    for (int number = 0; number < count; number++) {
      byte[] record = new byte[random.nextInt(maxRecordBytes)];
      random.nextBytes(record);
      expectedRecords.put(log.appendRecord(new ByteWriter().writeRaw(record)), record);
    }
  }

  private void writeCheckpoint(long firstPosition) {
    Checkpoint checkpoint = new Checkpoint();
    log.captureRows(checkpoint, firstPosition);
    checkpoint.write(store);
  }

  /** Returns the readers of the restored records by position. */
  private NavigableMap<Long, ByteReader> restartLog() {
    NavigableMap<Long, ByteReader> restored = new TreeMap<>();
    log = new AppendLog(Table.SEGMENT::createKey);
    store.scanPrefix(
        Table.SEGMENT.getPrefix(),
        (key, row) ->
            log.restoreRow(
                new ByteReader(key, key.length - Long.BYTES, Long.BYTES).readLong(),
                row,
                (record, position) -> restored.put(position, record)));
    return restored;
  }

  private void assertHasExpectedRecords(AppendLog.View view) {
    expectedRecords.forEach(
        (position, expected) -> {
          ByteReader record = view.readRecord(position);
          assertThat(record.readRaw(record.getRemaining())).isEqualTo(expected);
        });
  }
}
