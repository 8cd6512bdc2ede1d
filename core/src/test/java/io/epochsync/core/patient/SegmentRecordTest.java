package io.epochsync.core.patient;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class SegmentRecordTest {
  private static final String UUID = "0194c3a1-7b2e-7c4d-9e8f-0a1b2c3d4e5f";
  private static final Operations OPERATIONS = Operations.of(Operation.create("chart"));
  private static final Event.Change CHANGE =
      new Event.Change("p1", 7, "nurse", 5_000, OPERATIONS, 90);

  static List<JournalEntry> listEntries() {
    return List.of(
        createEntry(JournalEntry.Kind.APPLIED, UUID, "nurse", 4_990),
        createEntry(JournalEntry.Kind.APPLIED, UUID, "nurse", 5_010),
        createEntry(JournalEntry.Kind.APPLIED, UUID, "", 0),
        createEntry(JournalEntry.Kind.APPLIED, UUID.toUpperCase(Locale.ROOT), "nurse", 5_000),
        createEntry(JournalEntry.Kind.RELEASED, UUID, "nurse", 5_000),
        JournalEntry.of(JournalEntry.Kind.MIRRORED, "", 7, OPERATIONS));
  }

  @ParameterizedTest
  @MethodSource("listEntries")
  void changeKeepsEveryMemberOfItsEntry(JournalEntry entry) {
    ByteWriter output = new ByteWriter();
    int rowBytes = SegmentRecord.writeChange(300, 12, entry, CHANGE, output);

    ByteReader input = new ByteReader(output.toByteArray());

    assertThat(SegmentRecord.readLink(input)).isEqualTo(300);
    assertThat(SegmentRecord.read(input))
        .usingRecursiveComparison()
        .isEqualTo(new SegmentRecord(12, "p1", entry, 90, rowBytes, 5_000));
  }

  private static JournalEntry createEntry(
      JournalEntry.Kind kind, String key, String user, long timeMillis) {
    return new JournalEntry(
        kind,
        PackedKey.of(key),
        7,
        -3,
        new byte[] {1},
        OPERATIONS,
        null,
        timeMillis,
        0,
        user,
        null);
  }
}
