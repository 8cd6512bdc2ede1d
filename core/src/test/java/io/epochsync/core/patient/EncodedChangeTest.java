package io.epochsync.core.patient;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class EncodedChangeTest {
  private static final String KEY = "01900000-0000-7abc-8def-0123456789ab";
  private static final Operations OPERATIONS =
      Operations.of(Operation.update("chart", Field.of("note", '"' + "x".repeat(300) + '"')));

  /** Before feature level 5, four more bytes followed a change. */
  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "true, 4"})
  void hasTheRecordOfItsDecodedEntry(boolean hasConflict, int trailingBytes) {
    byte[] conflicts = hasConflict ? new byte[] {1} : JournalEntry.NO_CONFLICTS;
    ByteWriter entry = new ByteWriter().writeByte(0).writeString("p1");
    EncodedChange.tryWrite(PackedKey.of(KEY), OPERATIONS, conflicts, entry);
    entry.writeRaw(new byte[trailingBytes]);
    EncodedChange change = new EncodedChange("nurse", -5, 1_000, 1_200);
    change.moveTo(entry.toByteArray(), 1, 300);
    ByteWriter actual = new ByteWriter();
    ByteWriter expected = new ByteWriter();

    int rowBytes = SegmentRecord.writeChange(7, 8, change, 9, actual);

    assertThat(change.decodeEntry())
        .usingRecursiveComparison()
        .isEqualTo(
            new JournalEntry(
                JournalEntry.Kind.APPLIED,
                PackedKey.of(KEY),
                300,
                -5,
                conflicts,
                OPERATIONS,
                null,
                1_000,
                0,
                "nurse",
                null));
    Event.Change feedChange = new Event.Change("p1", 300, "nurse", 1_200, OPERATIONS, 9);
    assertThat(rowBytes)
        .isEqualTo(SegmentRecord.writeChange(7, 8, change.decodeEntry(), feedChange, expected));
    assertThat(actual.toByteArray()).isEqualTo(expected.toByteArray());
  }

  @Test
  void keyInUpperCaseKeepsItsText() {
    ByteWriter entry = new ByteWriter();
    PackedKey key = PackedKey.of(KEY.replace('a', 'A'));

    assertThat(EncodedChange.tryWrite(key, OPERATIONS, JournalEntry.NO_CONFLICTS, entry)).isFalse();
    assertThat(entry.size()).isZero();
  }
}
