package io.epochsync.bench.fault;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsync.bench.fault.HistoryEntry.AuditEvent;
import io.epochsync.bench.fault.HistoryEntry.DeviceRevocation;
import io.epochsync.bench.fault.HistoryEntry.FinalListings;
import io.epochsync.bench.fault.HistoryEntry.HeldDecision;
import io.epochsync.bench.fault.HistoryEntry.Purge;
import io.epochsync.bench.fault.HistoryEntry.WritePurge;
import io.epochsync.protocol.MutationResult;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Compares the final audit trail and statuses of purges with the administrators' calls. */
record AuditChecks(WriteModel writes, Findings findings) {
  static final String PATIENT_PURGED = "patient_purged";
  static final String RECORDS_PURGED = "records_purged";
  static final String WRITE_PURGED = "discarded_write_purged";
  static final String DEVICE_REVOKED = "device_revoked";
  static final String RELEASED = "held_write_released";
  static final String DISCARDED = "held_write_discarded";

  private static final Set<String> PURGE_ACTIONS =
      Set.of(PATIENT_PURGED, RECORDS_PURGED, WRITE_PURGED);
  private static final Set<String> OTHER_ACTIONS = Set.of(DEVICE_REVOKED, RELEASED, DISCARDED);

  static AuditEvent parseEvent(JsonNode event) {
    String action = event.path("action").asText();
    return action.equals(DEVICE_REVOKED)
        ? new AuditEvent(action, event.path("user").asText(), event.path("device").asText())
        : new AuditEvent(
            action,
            event.path("patient").asText(),
            event.path("key").asText(event.path("records").path(0).asText()));
  }

  void checkHistory(History history) {
    Map<AuditEvent, Boolean> acknowledgements = listCalls(history);
    history
        .streamEntries(FinalListings.class)
        .forEach(listings -> checkListings(listings, acknowledgements));
  }

  private void checkListings(FinalListings listings, Map<AuditEvent, Boolean> acknowledgements) {
    Set<AuditEvent> listed = new HashSet<>();
    for (AuditEvent event : listings.auditEvents()) {
      if ((PURGE_ACTIONS.contains(event.action()) || OTHER_ACTIONS.contains(event.action()))
          && (!listed.add(event) || !acknowledgements.containsKey(event))) {
        findings.addViolation(Promise.COMPLETE_AUDIT, event + " is repeated or has no call");
      }
    }
    acknowledgements.forEach(
        (event, isAcknowledged) -> {
          if (isAcknowledged && !listed.contains(event)) {
            findings.addViolation(Promise.COMPLETE_AUDIT, "the audit trail lacks " + event);
          } else if (isAcknowledged
              && PURGE_ACTIONS.contains(event.action())
              && !listings.erasedPurges().contains(event)) {
            findings.addViolation(Promise.COMPLETE_ERASURE, event + " is not listed as erased");
          }
        });
  }

  /** Returns the event of each call, and whether such a call was acknowledged. */
  private Map<AuditEvent, Boolean> listCalls(History history) {
    Map<AuditEvent, Boolean> acknowledgements = new HashMap<>();
    for (HistoryEntry entry : history.getEntries()) {
      switch (entry) {
        case Purge call ->
            acknowledgements.merge(
                new AuditEvent(
                    call.record().isEmpty() ? PATIENT_PURGED : RECORDS_PURGED,
                    call.patient(),
                    call.record()),
                call.end() != HistoryEntry.NEVER,
                Boolean::logicalOr);
        case WritePurge call ->
            acknowledgements.merge(
                createWriteEvent(WRITE_PURGED, call.key()),
                call.end() != HistoryEntry.NEVER,
                Boolean::logicalOr);
        case DeviceRevocation call ->
            acknowledgements.merge(
                new AuditEvent(DEVICE_REVOKED, call.device().user(), call.device().id()),
                call.end() != HistoryEntry.NEVER,
                Boolean::logicalOr);
        case HeldDecision call ->
            acknowledgements.merge(
                createWriteEvent(call.isRelease() ? RELEASED : DISCARDED, call.key()),
                call.outcome().reason()
                    == (call.isRelease() ? null : MutationResult.Reason.DISCARDED),
                Boolean::logicalOr);
        default -> {}
      }
    }
    return acknowledgements;
  }

  private AuditEvent createWriteEvent(String action, String key) {
    return new AuditEvent(action, writes.getTrace(key).write.patient(), key);
  }
}
