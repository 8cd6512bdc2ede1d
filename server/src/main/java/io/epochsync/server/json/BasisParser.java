package io.epochsync.server.json;

import com.fasterxml.jackson.core.JsonToken;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Mutation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the members of a push that state what an author saw: its histories, and {@code after}. */
final class BasisParser {
  private static final List<String> HISTORY_MEMBERS = List.of("team", "cursor");
  private static final List<String> ENTRY_MEMBERS =
      List.of("key", "version", "fields", "deletions");

  static final FieldsLabels OVERWRITE_FIELDS = new FieldsLabels("overwriteFields");
  private static final FieldsLabels AFTER_FIELDS = new FieldsLabels("after.fields");

  private final JsonInput input;
  private @Nullable List<Mutation.History> histories;
  private boolean hasUnresolvedHistory;

  /** What faults call the parts of the member {@code name}. They are built once, not per write. */
  record FieldsLabels(String name, String eachMember, String eachField) {
    FieldsLabels(String name) {
      this(name, "each member of " + name, "each field of " + name);
    }
  }

  BasisParser(JsonInput input, @Nullable List<Mutation.History> histories) {
    this.input = input;
    this.histories = histories;
  }

  /** Returns the histories if they followed a mutation that names one, and otherwise null. */
  @Nullable List<Mutation.History> findLateHistories() {
    return hasUnresolvedHistory ? histories : null;
  }

  List<Mutation.History> readHistories() {
    List<Mutation.History> parsed = new ArrayList<>(1);
    if (!input.isAt(JsonToken.VALUE_NULL)
        && input.expectToken(JsonToken.START_ARRAY, "histories", "an array")) {
      while (input.nextElement()) {
        if (parsed.size() == Limits.MAX_MUTATIONS_PER_PUSH) {
          throw PushBuilder.createCountError("histories");
        }
        if (input.expectToken(JsonToken.START_OBJECT, "each element of histories", "an object")) {
          parsed.add(readHistoryElement());
        }
      }
    }
    histories = parsed;
    return parsed;
  }

  /** Reads a mutation's index into {@code histories}. Returns null after a fault. */
  Mutation.@Nullable History readHistory() {
    if (histories == null || histories.isEmpty()) {
      hasUnresolvedHistory = true;
      input.rejectValue("history must be an index into histories, which is absent or empty");
      return null;
    }
    return histories.get((int) input.readInteger("history", 0, histories.size() - 1));
  }

  List<Dependency> readAfter() {
    if (!input.expectToken(JsonToken.START_ARRAY, "after", "an array") || !input.nextElement()) {
      return List.of();
    }
    List<Dependency> after = new ArrayList<>(1);
    do {
      if (input.hasFault()) {
        input.skipValue();
      } else if (input.expectToken(JsonToken.START_OBJECT, "each element of after", "an object")) {
        after.add(readEntry());
      }
    } while (input.nextElement());
    return after;
  }

  private Mutation.History readHistoryElement() {
    String team = "";
    String cursor = "";
    int seenMask = 0;
    for (String name = input.nextMember(HISTORY_MEMBERS);
        name != null;
        name = input.nextMember(HISTORY_MEMBERS)) {
      seenMask = input.markMember(HISTORY_MEMBERS, seenMask, name, "an element of histories");
      switch (name) {
        case "team" -> team = input.readString(name);
        case "cursor" -> cursor = input.readString(name);
        default -> input.skipValue();
      }
    }

    return new Mutation.History(team, cursor);
  }

  private Dependency readEntry() {
    String key = "";
    long version = Dependency.UNACKNOWLEDGED;
    List<Dependency.RecordField> fields = List.of();
    List<String> deletions = List.of();
    int seenMask = 0;
    for (String name = input.nextMember(ENTRY_MEMBERS);
        name != null;
        name = input.nextMember(ENTRY_MEMBERS)) {
      seenMask = input.markMember(ENTRY_MEMBERS, seenMask, name, "an element of after");
      switch (input.isAt(JsonToken.VALUE_NULL) ? "" : name) {
        case "key" -> key = input.readString("after.key");
        case "version" -> version = input.readInteger("after.version", 1, Long.MAX_VALUE);
        case "fields" -> fields = readFields(AFTER_FIELDS);
        case "deletions" -> deletions = readRecords("after.deletions");
        default -> input.skipValue();
      }
    }
    input.countFieldBytes(Long.BYTES + key.length());
    return new Dependency(key, version, fields, deletions);
  }

  /** Reads an object that lists field names by record. */
  List<Dependency.RecordField> readFields(FieldsLabels labels) {
    List<Dependency.RecordField> fields = new ArrayList<>(1);
    if (input.expectToken(JsonToken.START_OBJECT, labels.name, "an object")) {
      for (String record = input.nextMember(List.of());
          record != null;
          record = input.nextMember(List.of())) {

        if (input.expectToken(JsonToken.START_ARRAY, labels.eachMember, "an array")) {
          while (input.nextElement()) {
            String field = input.readString(labels.eachField);

            input.countFieldBytes(Long.BYTES + field.length());
            if (!input.hasFault()) {
              fields.add(new Dependency.RecordField(record, field));
            }
          }
        }
      }
    }
    return fields;
  }

  /** Reads {@code member}, an array of record IDs. */
  List<String> readRecords(String member) {
    List<String> records = new ArrayList<>(1);
    if (input.expectToken(JsonToken.START_ARRAY, member, "an array")) {
      while (input.nextElement()) {
        String record = input.readString("each element of " + member);
        input.countFieldBytes(Long.BYTES + record.length());
        if (!input.hasFault()) {
          records.add(record);
        }
      }
    }
    return records;
  }
}
