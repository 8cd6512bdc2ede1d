package io.epochsync.core.patient;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each way of reading a ledger must see the purges that precede it. */
final class HomeLedgerTest {
  private static final Hashes HASHES = new Hashes(1);
  private static final PatientImage.Scope SCOPE = PatientImage.Scope.RECORDS_AND_LEDGER;

  private final PatientImage image =
      PatientImage.decode(PatientImage.encodeNewPatient(Operations.EMPTY), SCOPE);

  HomeLedgerTest() {
    for (String record : List.of("first", "kept", "last")) {
      applyEntry(
          JournalEntry.Kind.APPLIED,
          "create-" + record,
          Operations.of(Operation.create(record, Field.of("pulse", "60"))));
    }
    applyEntry(JournalEntry.Kind.RECORD_PURGED, "first", Operations.EMPTY);
    applyEntry(JournalEntry.Kind.RECORD_PURGED, "last", Operations.EMPTY);
  }

  @Test
  void stampsOfPurgedRecordsAreErased() {
    assertStampsErased(image.getLedger());
  }

  @Test
  void outcomesKeepTheirKeysAndLoseTheirHashes() {
    assertOutcomesErased(image.getLedger());
  }

  @Test
  void encodedLedgerHasNoHashOfAPurgedRecord() {
    HomeLedger stored = PatientImage.decode(image.encodeForStorage(0), SCOPE).getLedger();
    assertStampsErased(stored);
    assertOutcomesErased(stored);
  }

  private void applyEntry(JournalEntry.Kind kind, String key, Operations operations) {
    image.apply(JournalEntry.of(kind, key, image.getVersion() + 1, operations), HASHES);
  }

  private static void assertStampsErased(HomeLedger ledger) {
    assertThat(ledger.getStamps())
        .extracting(FieldStamp::recordHash)
        .containsExactly(HASHES.hashText("kept"));
  }

  private static void assertOutcomesErased(HomeLedger ledger) {
    assertThat(ledger.getOutcomes().values())
        .hasSize(3)
        .filteredOn(outcome -> outcome.contentHash() != 0 || !outcome.recordHashes().isEmpty())
        .extracting(KeyOutcome::key)
        .containsExactly("create-kept");
  }
}
