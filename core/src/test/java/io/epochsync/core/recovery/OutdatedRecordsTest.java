package io.epochsync.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.access.Target;
import io.epochsync.core.audit.AuditEvent;
import io.epochsync.core.export.ExportEvent;
import io.epochsync.core.export.ExportRecord;
import io.epochsync.core.model.Author;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.JournalEntry;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operations;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A page for the backups of release 0.3.0 has nothing that they cannot decode. */
final class OutdatedRecordsTest {
  private static final HeldWrite WRITE =
      new HeldWrite(
          "key", new Author("nurse", "tablet"), MutationResult.Reason.CONFLICT, 900_000, 2);

  @Test
  void endOfAReviewScopeIsOmitted() {
    ExportRecord known = createAudit(AuditEvent.ofLateNoteSetting("admin", "north", true, 1));
    ExportRecord unknown =
        createAudit(AuditEvent.ofReviewScopeRevoke("admin", Target.ofUser("reviewer"), "north", 1));

    assertThat(createPage(unknown, known).toOutdatedPage().records()).containsExactly(known);
  }

  @Test
  void heldWriteLosesItsOffset() {
    ExportPage page = createPage(createHold(WRITE.withArrival(1)));
    byte[] expected = ExportPage.CODEC.encode(createPage(createHold(WRITE)));

    assertThat(ExportPage.CODEC.encode(page)).isNotEqualTo(expected);
    assertThat(ExportPage.CODEC.encode(page.toOutdatedPage())).isEqualTo(expected);
  }

  private static ExportRecord createAudit(AuditEvent event) {
    return new ExportRecord(1, new ExportEvent.Audit(event));
  }

  private static ExportRecord createHold(HeldWrite write) {
    JournalEntry entry =
        new JournalEntry(
            JournalEntry.Kind.HELD,
            write.key(),
            1,
            0,
            JournalEntry.NO_CONFLICTS,
            Operations.EMPTY,
            write,
            1,
            0,
            "",
            null);
    return new ExportRecord(1, new ExportEvent.Entry("p1", 1, entry, List.of()));
  }

  private static ExportPage createPage(ExportRecord... records) {
    return new ExportPage(List.of(records), null, false, null);
  }
}
