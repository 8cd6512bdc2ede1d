package io.epochsync.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The changes that the batches of a dry run would have made so far. The server predicts each batch
 * without them.
 */
final class ImportDryRun {
  private final Map<String, Boolean> hasRecordsByPatient = new HashMap<>();

  /**
   * Returns the server's {@code response} to {@code lines} as it would be after the earlier
   * batches. Must be called for each batch, in order.
   */
  JsonNode applyBatch(List<ImportLine> lines, JsonNode response) {
    BitSet errorLines = collectNumbers(response.path("errors").findValues("line"));
    BitSet skippedLines = collectNumbers(response.path("skipped").findValues("line"));
    BitSet filledLines = collectNumbers(response.path("filledLines"));
    ObjectNode result = Json.MAPPER.createObjectNode().set("errors", response.path("errors"));
    ArrayNode skipped = result.putArray("skipped");
    int createdCount = 0;
    int filledCount = 0;
    for (int number = 1; number <= lines.size(); number++) {
      if (errorLines.get(number)) {
        continue;
      }
      ImportLine line = lines.get(number - 1);
      Boolean hadRecords = hasRecordsByPatient.get(line.patient());
      if (skippedLines.get(number) || (hadRecords != null && (hadRecords || !line.hasRecords()))) {
        skipped
            .addObject()
            .put("line", number)
            .put("patient", line.patient())
            .put("reason", "already_exists");
        continue;
      }
      hasRecordsByPatient.put(line.patient(), line.hasRecords());
      if (hadRecords != null || filledLines.get(number)) {
        filledCount++;
      } else {
        createdCount++;
      }
    }
    return result
        .put("created", createdCount)
        .put("filled", filledCount)
        .put("existing", skipped.size());
  }

  private static BitSet collectNumbers(Iterable<JsonNode> numbers) {
    BitSet result = new BitSet();
    numbers.forEach(number -> result.set(number.asInt()));
    return result;
  }
}
