package io.epochsync.core.patient;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.model.Author;
import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each way of reading a ledger must see the purges that precede it. */
final class HomeLedgerTest {
  private static final Hashes HASHES = new Hashes(1);
  private static final PatientImage.Scope SCOPE = PatientImage.Scope.RECORDS_AND_LEDGER;

  private final PatientImage image = decodeImage(PatientImage.encodeNewPatient(Operations.EMPTY));

  HomeLedgerTest() {
    for (String record : List.of("first", "kept", "last")) {
      applyEntry(
          JournalEntry.Kind.APPLIED,
          "create-" + record,
          Operations.of(Operation.create(record, Field.of("pulse", "60"))));
    }
    holdMutation("emptied", Operation.delete("first"), Operation.delete("last"));
    holdMutation("shortened", Operation.delete("first"), Operation.delete("kept"));
    applyEntry(JournalEntry.Kind.RECORD_PURGED, "first", Operations.EMPTY);
    applyEntry(JournalEntry.Kind.RECORD_PURGED, "last", Operations.EMPTY);
  }

  @Test
  void stampsOfPurgedRecordsAreErased() {
    assertStampsErased(image);
  }

  @Test
  void outcomesKeepTheirKeysAndLoseTheirHashes() {
    assertOutcomesErased(image.getLedger());
  }

  @Test
  void encodedLedgerHasNothingOfAPurgedRecord() {
    PatientImage stored = reloadImage();
    assertStampsErased(stored);
    assertOutcomesErased(stored.getLedger());
    assertHeldWritesErased(stored.getLedger());
  }

  @Test
  void laterRestoreLowersTheEarlierRestoredVersions() {
    image.getLedger().recordRestore(7, 3);
    image.getLedger().recordRestore(8, 2);
    image.getLedger().recordRestore(9, 5);
    PatientImage stored = reloadImage();
    assertThat(stored.getLedger().getRestoredVersions()).isEqualTo(Map.of(7L, 2L, 8L, 2L, 9L, 5L));
  }

  @Test
  void heldWritesLoseTheirOperationsOnPurgedRecords() {
    assertHeldWritesErased(image.getLedger());
  }

  private void holdMutation(String key, Operation... operations) {
    HeldWrite held =
        new HeldWrite(
            key, new Author("nurse", "tablet"), MutationResult.Reason.ACCESS_REVOKED, 0, 0);
    image.apply(
        new JournalEntry(
            JournalEntry.Kind.HELD,
            PackedKey.of(key),
            image.getVersion(),
            0,
            JournalEntry.NO_CONFLICTS,
            Operations.of(operations),
            held,
            1,
            0,
            "",
            null));
  }

  private static void assertHeldWritesErased(HomeLedger ledger) {
    assertThat(ledger.findHeldMutation("shortened").operations())
        .isEqualTo(Operations.of(Operation.delete("kept")));
    assertThat(ledger.listHeldWrites()).extracting(HeldWrite::key).containsExactly("shortened");
  }

  private void applyEntry(JournalEntry.Kind kind, String key, Operations operations) {
    image.apply(JournalEntry.of(kind, key, image.getVersion() + 1, operations));
  }

  private PatientImage reloadImage() {
    ByteReader row =
        new ByteReader(image.encodeRow(0, new PageChanges(HASHES, ContentSizes.DEFAULT, 0)));
    row.readVarint();
    return decodeImage(row.readBytes());
  }

  private static PatientImage decodeImage(byte[] bytes) {
    return new PatientImage(
        new ByteReader(bytes), 0, SCOPE, HASHES, ContentSizes.DEFAULT, _ -> new byte[0]);
  }

  private static void assertStampsErased(PatientImage image) {
    assertThat(image.getRecords().readRecords(0))
        .filteredOn(record -> record.history != null)
        .extracting(record -> record.id)
        .containsExactly("kept");
  }

  private static void assertOutcomesErased(HomeLedger ledger) {
    KeyTable keys = ledger.getKeyTable();
    assertThat(Stream.concat(keys.getAppliedOutcomes().stream(), keys.getHeldOutcomes().stream()))
        .hasSize(5)
        .filteredOn(outcome -> outcome.contentHash() != 0 || outcome.recordHashes().length > 0)
        .extracting(outcome -> outcome.key().toString())
        .containsExactly("create-kept");
  }
}
