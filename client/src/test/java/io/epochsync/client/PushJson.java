package io.epochsync.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.PushReader;
import java.io.IOException;
import java.util.List;

/** Converts between binary pushes and the JSON in which tests state them and their results. */
public final class PushJson {
  private static final JsonMapper JSON = new JsonMapper();
  private static final List<String> STATUSES = List.of("applied", "held", "rejected", "retry");

  private PushJson() {}

  /** Returns the JSON text of the push that equals the binary {@code body}. */
  public static String formatPush(byte[] body) {
    PushReader reader = new PushReader(body);
    ObjectNode push = JSON.createObjectNode();
    ArrayNode mutations = push.putArray("mutations");
    while (reader.nextMutation()) {
      addMutation(reader.readMutation(), reader.getHistories(), mutations.addObject());
    }
    for (Mutation.History history : reader.getHistories()) {
      push.withArray("histories")
          .addObject()
          .put("team", history.team())
          .put("cursor", history.cursor());
    }
    return push.toString();
  }

  /** Returns the binary response to {@code body} with the {@code results} of {@code json}. */
  static byte[] encodeResults(byte[] body, byte[] json) {
    PushReader reader = new PushReader(body);
    ByteWriter writer =
        new ByteWriter().writeByte(1).writeString(reader.nextMutation() ? reader.peekKey() : "");
    try {
      return writer
          .writeList(listElements(JSON.readTree(json), "results"), PushJson::writeResult)
          .toByteArray();
    } catch (IOException e) {
      return json;
    }
  }

  private static void addMutation(
      Mutation mutation, List<Mutation.History> histories, ObjectNode node) {
    node.put("key", mutation.key()).put("patient", mutation.patient());
    if (mutation.team() != null) {
      node.put("team", mutation.team());
    }
    if (mutation.baseVersion() != Mutation.NO_BASE_VERSION) {
      node.put("baseVersion", mutation.baseVersion());
    }
    if (mutation.history() != null) {
      node.put("history", histories.indexOf(mutation.history()));
    }
    if (mutation.after() != null) {
      ArrayNode after = node.putArray("after");
      mutation.after().forEach(entry -> addDependency(entry, after.addObject()));
    }
    node.put("onConflict", mutation.holdOnConflict() ? "hold" : "overwrite");
    addFields("overwriteFields", mutation.policies().overwriteFields(), node);
    mutation
        .policies()
        .wholeRecords()
        .forEach(record -> node.withArrayProperty("wholeRecords").add(record));
    if (mutation.needsReview()) {
      node.put("needsReview", true);
    }
    if (mutation.createPatient()) {
      node.put("createPatient", true);
    }
    ArrayNode operations = node.putArray("operations");
    mutation
        .operations()
        .decode()
        .forEach(operation -> addOperation(operation, operations.addObject()));
  }

  private static void addDependency(Dependency entry, ObjectNode node) {
    node.put("key", entry.key());
    if (entry.version() != Dependency.UNACKNOWLEDGED) {
      node.put("version", entry.version());
    }
    addFields("fields", entry.fields(), node);
    entry.deletions().forEach(record -> node.withArrayProperty("deletions").add(record));
  }

  private static void addFields(
      String member, List<Dependency.RecordField> names, ObjectNode node) {
    names.forEach(
        name -> node.withObjectProperty(member).withArrayProperty(name.record()).add(name.field()));
  }

  private static void addOperation(Operation operation, ObjectNode node) {
    node.put("op", operation.kind().getWireName()).put("record", operation.record());
    if (operation.kind() != Operation.Kind.DELETE) {
      ObjectNode set = node.putObject("set");
      operation
          .set()
          .forEach(field -> set.putRawValue(field.name(), new RawValue(field.getJsonText())));
    }
    operation.unset().forEach(name -> node.withArrayProperty("unset").add(name));
  }

  private static void writeResult(JsonNode result, ByteWriter writer) {
    int status = STATUSES.indexOf(result.path("status").asText());
    writer.writeByte(status | (result.path("duplicate").asBoolean() ? 4 : 0) | 8);
    if (status == 0) {
      writer.writeVarint(result.path("version").asLong());
    } else {
      writer.writeString(result.path("reason").asText());
    }
    writer
        .writeList(
            listElements(result, "conflicts"),
            (conflict, output) ->
                output
                    .writeString(conflict.path("record").asText())
                    .writeString(conflict.path("field").asText()))
        .writeString(result.path("detail").asText())
        .writeList(
            listElements(result, "purgedRecords"),
            (record, output) -> output.writeString(record.asText()));
  }

  private static List<JsonNode> listElements(JsonNode parent, String name) {
    return parent.path(name).valueStream().toList();
  }
}
