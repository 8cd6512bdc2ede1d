package io.epochsync.server.json;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsync.core.audit.AuditEvent;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.directory.Target;
import io.epochsync.core.patient.HeldWrite;
import java.util.List;

/** Describes purges and audit events, for their listings and for the export. */
public final class AuditDocuments {
  private AuditDocuments() {}

  public static ObjectNode describePurge(Purge purge) {
    boolean isErased = purge.stage() == Purge.Stage.ERASED;
    String key =
        purge.records().isEmpty() ? null : HeldWrite.findPurgedKey(purge.records().getFirst());
    ObjectNode description = Documents.createObject().put("purge", purge.id());
    if (key == null) {
      description.put("scope", purge.records().isEmpty() ? "patient" : "records");
    } else {
      description.put("scope", "write").put("key", key);
    }
    return description
        .put("patient", purge.patient())
        .putPOJO("records", key == null ? purge.records() : List.of())
        .putPOJO("missingRecords", purge.listMissingRecords())
        .put("status", isErased ? "erased" : "fenced")
        .put("actor", purge.actor())
        .put("reference", purge.reference())
        .put("fencedAt", Documents.formatTime(purge.fencedAtMillis()))
        .put("erasedAt", isErased ? Documents.formatTime(purge.erasedAtMillis()) : null);
  }

  public static ObjectNode describeEvent(AuditEvent event) {
    boolean isPatient = event.target().kind() == Target.Kind.PATIENT;
    return Documents.createObject()
        .put("at", Documents.formatTime(event.timeMillis()))
        .put("actor", event.actor())
        .put("action", event.action().getWireName())
        .put("patient", isPatient ? event.target().id() : null)
        .put("user", isPatient ? null : event.target().id())
        .putPOJO("teams", event.teams())
        .putPOJO("records", event.records())
        .put("device", event.device())
        .put("key", event.key())
        .put("purge", event.purge());
  }
}
