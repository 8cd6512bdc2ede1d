package io.epochsync.server.json;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.HeldWriteService.HeldSummary;

/** Encodes the response bodies of the calls on held writes. */
public final class HeldDocuments {
  private HeldDocuments() {}

  public static ObjectNode describeWrite(HeldSummary summary) {
    return Documents.createObject()
        .put("patient", summary.patient())
        .put("key", summary.key())
        .put("user", summary.user())
        .put("device", summary.device())
        .put("reason", summary.reason().getWireName())
        .put("heldAt", Documents.formatTime(summary.heldAtMillis()));
  }

  public static byte[] encodeWrite(GatedResponse.HeldWrite heldWrite) {
    JsonOutput output =
        Documents.openObject(describeWrite(heldWrite.summary())).writeName("operations");
    EventWriter.writeOperations(output, heldWrite.operations());
    return output.writeSymbol('}').toByteArray();
  }
}
