package io.epochsync.server.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsync.core.access.Target;
import io.epochsync.core.audit.AuditEvent;
import io.epochsync.core.directory.Directory;
import io.epochsync.core.directory.LegalHold;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.HeldWrite;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Describes users, purges, legal holds and audit events, for reports and for the export. */
public final class AuditDocuments {
  private AuditDocuments() {}

  public static ObjectNode describePurge(Purge purge) {
    boolean isErased = purge.stage() == Purge.Stage.ERASED;
    String key = HeldWrite.findPurgedKey(purge.records());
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
    Target target = event.target();
    return Documents.createObject()
        .put("at", Documents.formatTime(event.timeMillis()))
        .put("actor", event.actor())
        .put("action", event.action().getWireName())
        .put("patient", target.kind() == Target.Kind.PATIENT ? target.id() : null)
        .put("user", target.kind() == Target.Kind.USER ? target.id() : null)
        .putPOJO("teams", event.teams())
        .putPOJO("records", event.records())
        .put("device", event.device())
        .put("key", event.key())
        .put("purge", event.purge());
  }

  public static ObjectNode describeUser(Directory.UserListing user) {
    return Documents.createObject()
        .put("user", user.user())
        .putPOJO("teams", TeamRef.listNames(user.entry().teams()))
        .putPOJO("formerTeams", TeamRef.listNames(user.entry().formerTeams()))
        .put("isSuspended", user.suspendedTeams() != null)
        .putPOJO(
            "suspendedTeams",
            TeamRef.listNames(Objects.requireNonNullElse(user.suspendedTeams(), List.of())))
        .putPOJO("revokedDevices", user.entry().revokedDevices());
  }

  public static JsonNode describeLegalHold(@Nullable LegalHold hold) {
    return hold == null
        ? NullNode.getInstance()
        : Documents.createObject()
            .put("actor", hold.actor())
            .put("placedAt", Documents.formatTime(hold.placedAtMillis()))
            .put("reference", hold.reference());
  }
}
