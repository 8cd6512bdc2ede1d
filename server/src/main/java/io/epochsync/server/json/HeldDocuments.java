package io.epochsync.server.json;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.HeldWriteService.HeldSummary;
import io.epochsync.cluster.api.HeldWriteService.KeyConflict;
import io.epochsync.cluster.api.HeldWriteService.ReleaseResult;
import io.epochsync.core.partition.HeldReview;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import java.util.LinkedHashSet;
import java.util.Set;

/** Encodes the response bodies of the calls on held writes. */
public final class HeldDocuments {
  private HeldDocuments() {}

  public static ObjectNode describeWrite(HeldSummary summary) {
    ObjectNode description =
        Documents.createObject()
            .put("patient", summary.patient())
            .put("key", summary.key())
            .put("user", summary.user())
            .put("device", summary.device())
            .put("reason", summary.reason().getWireName())
            .put("heldAt", Documents.formatTime(summary.heldAtMillis()));
    return summary.admissionTeam() == null
        ? description
        : description.put("admissionTeam", summary.admissionTeam());
  }

  /** Returns the problem of a release that changed nothing. */
  public static byte[] encodeConflicts(ReleaseResult.Conflicting refusal) {
    ObjectNode problem =
        Documents.createObject()
            .put("status", ErrorCode.CONFLICT.getHttpStatus())
            .put("code", ErrorCode.CONFLICT.getWireName())
            .put("detail", formatDetail(refusal))
            .put("version", refusal.version());
    ArrayNode conflicts = problem.putArray("conflicts");
    refusal
        .conflicts()
        .forEach(
            found -> putConflict(conflicts.addObject().put("key", found.key()), found.conflict()));
    return Documents.encode(problem);
  }

  static byte[] encodeWrite(GatedResponse.HeldWrite heldWrite) {
    HeldReview review = heldWrite.review();
    ObjectNode description =
        describeWrite(heldWrite.summary())
            .put("baseVersion", review.baseVersion())
            .put("version", review.version());
    ArrayNode conflicts = description.putArray("conflicts");
    review.conflicts().forEach(conflict -> putConflict(conflicts.addObject(), conflict));
    JsonOutput output = Documents.openObject(description);
    EventWriter.writeOperations(output.writeName("operations"), heldWrite.operations());
    EventWriter.writeRecordElements(output.writeName("current").writeSymbol('['), review.current());
    Set<String> absentRecords = listRecords(heldWrite.operations());
    absentRecords.removeAll(listRecords(review.current()));
    for (String record : absentRecords) {
      output
          .writeSeparator()
          .writeRaw(
              Documents.encode(Documents.createObject().put("record", record).putNull("fields")));
    }
    return output.writeSymbol(']').writeSymbol('}').toByteArray();
  }

  private static Set<String> listRecords(Operations operations) {
    Set<String> records = new LinkedHashSet<>();
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); ) {
      records.add(scanner.getRecord());
    }
    return records;
  }

  private static void putConflict(ObjectNode target, MutationResult.Conflict conflict) {
    target.put("record", conflict.record());
    if (conflict.field() != null) {
      target.put("field", conflict.field());
    }
  }

  private static String formatDetail(ReleaseResult.Conflicting refusal) {
    if (refusal.conflicts().isEmpty()) {
      return "an earlier attempt of this call was refused, or version is above the patient's version, "
          + refusal.version();
    }
    KeyConflict first = refusal.conflicts().getFirst();
    return "held write %s conflicts with a later change to record %s; review it, then keep the current values or overwrite them at version %s"
        .formatted(first.key(), first.conflict().record(), refusal.version());
  }
}
