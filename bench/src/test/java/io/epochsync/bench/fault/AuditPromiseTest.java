package io.epochsync.bench.fault;

import static io.epochsync.bench.fault.ScriptedHistory.DEVICE;
import static io.epochsync.bench.fault.ScriptedHistory.PATIENT;

import io.epochsync.bench.fault.HistoryEntry.AuditEvent;
import io.epochsync.bench.fault.HistoryEntry.FinalListings;
import io.epochsync.bench.fault.HistoryEntry.Purge;
import io.epochsync.protocol.MutationResult.Reason;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The promises about the audit trail and the end of an erasure. */
final class AuditPromiseTest extends ScriptedHistoryTest {
  private static final AuditEvent PURGE =
      new AuditEvent(AuditChecks.RECORDS_PURGED, PATIENT, VISIT.record());
  private static final AuditEvent REVOCATION =
      new AuditEvent(AuditChecks.DEVICE_REVOKED, DEVICE.user(), DEVICE.id());

  @Test
  void acceptsOneEventForEachCallAndNoneForAnUnacknowledgedCall() {
    addRemoval(Removal.RECORD_PURGE);
    addRemoval(Removal.DEVICE_REVOCATION);
    script.addCall((start, _) -> new Purge(start, HistoryEntry.NEVER, PATIENT, ""));
    addListings(Set.of(PURGE), PURGE, REVOCATION);
    assertViolations();
  }

  @Test
  void findsAPurgeThatIsNotErased() {
    addRemoval(Removal.RECORD_PURGE);
    addListings(Set.of(), PURGE);
    assertViolations(Promise.COMPLETE_ERASURE);
  }

  @Test
  void findsADecisionWithoutAnEvent() {
    addHeldPush(SECOND, Reason.RECORD_DELETED);
    script.addDiscard(SECOND);
    addListings(Set.of(), new AuditEvent(AuditChecks.DISCARDED, PATIENT, SECOND.key()));
    assertViolations();
    addListings(Set.of());
    assertViolations(Promise.COMPLETE_AUDIT);
  }

  @Test
  void findsARepeatedEvent() {
    addRemoval(Removal.DEVICE_REVOCATION);
    addListings(Set.of(), REVOCATION, REVOCATION);
    assertViolations(Promise.COMPLETE_AUDIT);
  }

  @Test
  void findsAnEventWithoutACall() {
    addListings(Set.of(), REVOCATION);
    assertViolations(Promise.COMPLETE_AUDIT);
  }

  private void addListings(Set<AuditEvent> erasedPurges, AuditEvent... events) {
    script.addCall((_, _) -> new FinalListings(List.of(events), erasedPurges));
  }
}
