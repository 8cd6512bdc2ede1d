package io.epochsync.server.json;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsync.core.audit.AuditEvent;
import io.epochsync.core.directory.LegalHold;
import io.epochsync.core.directory.PatientEntry;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.export.ExportEvent;
import io.epochsync.core.export.ExportRecord;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.Basis;
import io.epochsync.core.patient.DetachedPatient;
import io.epochsync.core.patient.HeldMutation;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.JournalEntry;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.patient.RecordSet;
import io.epochsync.core.recovery.ExportPage;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Guard;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Operations;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Encodes the pages of the change export. */
public final class ExportDocuments {
  private final JsonOutput output;
  private final Hashes hashes;

  private ExportDocuments(ByteWriter writer, Hashes hashes) {
    output = new JsonOutput(writer);
    this.hashes = hashes;
  }

  public static byte[] encodePage(ExportPage page, Hashes hashes) {
    return ByteWriter.encodeExactly(writer -> new ExportDocuments(writer, hashes).writePage(page));
  }

  private void writePage(ExportPage page) {
    output.writeSymbol('{').writeName("events").writeSymbol('[');
    page.records().stream().filter(ExportDocuments::isPublic).forEach(this::writeRecord);
    output.writeSymbol(']');
    Long heartbeatMillis = page.heartbeatMillis();
    writeMembers(
        Documents.createObject()
            .put("cursor", page.cursor())
            .putPOJO("replicas", page.replicas())
            .put("isSnapshot", page.isSnapshot())
            .put(
                "heartbeat",
                heartbeatMillis == null ? null : Documents.formatTime(heartbeatMillis)));
    output.writeSymbol('}');
  }

  /** Only a backup needs the other events. */
  private static boolean isPublic(ExportRecord record) {
    return !(record.event() instanceof ExportEvent.DeviceStore
        || record.event() instanceof ExportEvent.TeamSettings
        || record.event() instanceof ExportEvent.BackupReport);
  }

  private void writeRecord(ExportRecord record) {
    output.writeSeparator().writeSymbol('{');
    switch (record.event()) {
      case ExportEvent.Entry entry -> writeEntry(entry);
      case ExportEvent.State state -> writeState(state);
      case ExportEvent.Creation creation -> {
        startPatientEvent("created", creation.patient(), 0).writeName("version").writeNumber(0);
        EventWriter.writeRecords(output.writeName("records"), creation.readRecords(hashes));
        writePurgedRecords(creation.purgedRecords());
      }
      case ExportEvent.Redacted redacted ->
          startPatientEvent("redacted", redacted.patient(), redacted.sequence());
      case ExportEvent.PatientAccess(String patient, PatientEntry entry, _, LegalHold hold) ->
          writeObject(
              "patient_access",
              Documents.createObject()
                  .put("patient", patient)
                  .putPOJO(
                      "teams", entry.isPurged() ? List.of() : entry.assignment().getTeamNames())
                  .putPOJO(
                      "formerTeams",
                      TeamRef.listNames(
                          entry.isPurged()
                              ? entry.getCurrentAndFormerTeams()
                              : entry.formerTeams()))
                  .put("assignmentEpoch", entry.assignment().epoch())
                  .put("purge", entry.purge())
                  .set("legalHold", AuditDocuments.describeLegalHold(hold)));
      case ExportEvent.UserAccess access ->
          writeObject("user_access", AuditDocuments.describeUser(access.listing()));
      case ExportEvent.FencedPurge(Purge purge) ->
          writeObject("purge", AuditDocuments.describePurge(purge));
      case ExportEvent.Audit(AuditEvent event) ->
          writeObject("audit", AuditDocuments.describeEvent(event));
      case ExportEvent.DeviceStore _, ExportEvent.TeamSettings _, ExportEvent.BackupReport _ ->
          throw new IllegalArgumentException(record.event() + " has no JSON form");
    }
    if (!record.isFromSnapshot()) {
      output.writeName("committedAt").writeTime(record.timeMillis());
    }
    output.writeSymbol('}');
  }

  private void writeEntry(ExportEvent.Entry event) {
    JournalEntry entry = event.entry();
    boolean isPurge = entry.kind() == JournalEntry.Kind.RECORD_PURGED;
    String key = isPurge ? HeldWrite.findPurgedKey(entry.key()) : entry.key();
    String type =
        switch (entry.kind()) {
          case APPLIED, MIRRORED, RELEASED -> "change";
          case HELD -> "held";
          case DISCARDED -> "discarded";
          case RELEASE_REFUSED -> "release_refused";
          case RECORD_PURGED -> key == null ? "record_purged" : "write_purged";
        };
    startPatientEvent(type, event.patient(), event.sequence())
        .writeName("version")
        .writeNumber(entry.version())
        .writeMember(key == null ? "record" : "key", Objects.requireNonNullElse(key, entry.key()));
    if (entry.held() != null) {
      writeHeldWrite(entry.held(), entry.operations(), entry.basis());
    } else if (!entry.user().isEmpty()) {
      output.writeMember("user", entry.user());
    }
    if (type.equals("change")) {
      output.writeName("wasHeld").writeBoolean(entry.kind() == JournalEntry.Kind.RELEASED);
      EventWriter.writeOperations(output.writeName("operations"), entry.operations());
    }
    writePurgedRecords(event.purgedRecords());
  }

  private void writeState(ExportEvent.State state) {
    DetachedPatient.Draft draft =
        state.content().openDraft(PatientImage.Scope.RECORDS_AND_WRITES, hashes);
    startPatientEvent("state", state.patient(), draft.getEntryCount())
        .writeName("version")
        .writeNumber(draft.image.getVersion());
    output.writeName("records").writeSymbol('[');
    for (String after = ""; after != null; ) {
      RecordSet.Chunk chunk =
          draft.image.getRecords().encodeChunk(after, Limits.DEFAULT_PAGE_BYTES);
      EventWriter.writeRecordElements(output, chunk.records());
      after = chunk.resumeAfter();
    }
    output.writeSymbol(']');
    output.writeName("held").writeSymbol('[');
    long loadedBytes = 0;
    for (HeldMutation stored : draft.image.getLedger().getHeldMutations()) {
      HeldMutation held = draft.image.readHeldMutations(List.of(stored.write().key())).getFirst();
      loadedBytes += held.operations().getByteCount();
      if (loadedBytes > Limits.DEFAULT_PAGE_BYTES) {
        draft.image.unloadPages();
        loadedBytes = 0;
      }
      output.writeSeparator().writeSymbol('{').writeMember("key", held.write().key());
      writeHeldWrite(held.write(), held.operations(), held.basis());
      output.writeSymbol('}');
    }
    output.writeSymbol(']');
  }

  private void writeHeldWrite(HeldWrite write, Operations operations, @Nullable Basis basis) {
    output
        .writeMember("user", write.author().user())
        .writeMember("device", write.author().device())
        .writeMember("reason", write.reason().getWireName());
    EventWriter.writeOperations(output.writeName("operations"), operations);
    if (basis != null && !basis.guards().isEmpty()) {
      writeGuards(basis.guards(), Set.copyOf(operations.listRecords()));
    }
  }

  /** Leaves out the guards of purged records, which are not among {@code records}. */
  private void writeGuards(List<Guard> guards, Set<String> records) {
    output.writeName("guards").writeSymbol('[');
    for (Guard guard : guards) {
      if (records.contains(guard.record()) || guard.kind() == Guard.Kind.LIMIT) {
        output
            .writeSeparator()
            .writeSymbol('{')
            .writeMember("rule", guard.rule())
            .writeMember("check", guard.kind().getCheck())
            .writeMember("record", guard.record());
        if (guard.field() != null) {
          output.writeMember("field", guard.field());
        }
        if (guard.lockingJson() != null) {
          output.writeName("equals").writeRaw(guard.lockingJson().getBytes(StandardCharsets.UTF_8));
        }
        output.writeSymbol('}');
      }
    }
    output.writeSymbol(']');
  }

  private JsonOutput startPatientEvent(String type, String patient, long sequence) {
    return output
        .writeMember("type", type)
        .writeMember("patient", patient)
        .writeName("sequence")
        .writeNumber(sequence);
  }

  private void writePurgedRecords(List<String> purgedIds) {
    if (!purgedIds.isEmpty()) {
      List<String> records =
          purgedIds.stream().filter(id -> HeldWrite.findPurgedKey(id) == null).toList();
      writeMembers(Documents.createObject().putPOJO("purgedRecords", records));
    }
  }

  private void writeObject(String type, ObjectNode members) {
    output.writeMember("type", type);
    writeMembers(members);
  }

  private void writeMembers(ObjectNode members) {
    byte[] json = Documents.encode(members);
    output.writeSeparator().writeRaw(json, 1, json.length - 2);
  }
}
