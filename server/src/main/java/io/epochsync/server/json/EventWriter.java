package io.epochsync.server.json;

import io.epochsync.protocol.Event;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.FrameCodec;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.Page;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Transcodes the frames of a page into the pieces of a JSON page. */
final class EventWriter {
  private static final int TYPICAL_EXPANSION = 8;
  private static final byte[] PAGE_START = JsonOutput.compileFragment("{'events':[");
  private static final byte[] CHANGE_PATIENT =
      JsonOutput.compileFragment("'type':'change','patient':");
  private static final byte[] VERSION = JsonOutput.compileFragment(",'version':");
  private static final byte[] USER = JsonOutput.compileFragment(",'user':");
  private static final byte[] COMMITTED_AT = JsonOutput.compileFragment(",'committedAt':");
  private static final byte[] OPERATIONS = JsonOutput.compileFragment(",'operations':");
  private static final byte[] SET = JsonOutput.compileFragment(",'set':{");
  private static final byte[] UNSET = JsonOutput.compileFragment(",'unset':[");
  private static final byte[] RECORD = JsonOutput.compileFragment("{'record':");
  private static final byte[] FIELDS = JsonOutput.compileFragment(",'fields':{");
  private static final byte[] NULL = JsonOutput.compileFragment("null");
  private static final List<byte[]> OPERATION_STARTS =
      Arrays.stream(Operation.Kind.values())
          .map(kind -> JsonOutput.compileFragment("{'op':'" + kind.getWireName() + "','record':"))
          .toList();

  private EventWriter() {}

  /** Returns the text before a page's first event. */
  static byte[] encodePageStart() {
    return PAGE_START.clone();
  }

  static int estimateBytes(Frame frame) {
    return frame.getByteCount() * TYPICAL_EXPANSION;
  }

  /** Returns the text after the last event of the page that {@code frame} ends. */
  static byte[] encodePageEnd(Frame frame) {
    Page page = FrameCodec.decodePageEnd(frame, List.of());
    JsonOutput output =
        new JsonOutput(2 * frame.getByteCount()).writeSymbol(']').writeName("cursor");
    if (page.cursor() == null) {
      output.writeRaw(NULL);
    } else {
      output.writeString(page.cursor());
    }
    return output.writeName("hasMore").writeBoolean(page.hasMore()).writeSymbol('}').toByteArray();
  }

  /** Writes the members of {@code event}, without braces. */
  static void writeEvent(JsonOutput output, Event event) {
    switch (event) {
      case Event.Change change -> {
        output
            .writeRaw(CHANGE_PATIENT)
            .writeString(change.patient())
            .writeRaw(VERSION)
            .writeNumber(change.version())
            .writeRaw(USER)
            .writeString(change.user())
            .writeRaw(COMMITTED_AT)
            .writeTime(change.committedAtMillis());
        writeOperations(output.writeRaw(OPERATIONS), change.operations());
      }
      case Event.State state -> writeState(output, state);
      case Event.RemoveTeam removal -> startRemoval(output, "team", removal.reason());
      case Event.RemovePatient removal ->
          startRemoval(output, "patient", removal.reason())
              .writeMember("patient", removal.patient());
      case Event.RemoveRecord removal ->
          startRemoval(output, "record", Event.RemoveReason.PURGED)
              .writeMember("patient", removal.patient())
              .writeMember("record", removal.record());
      case Event.Resync resync -> {
        output
            .writeMember("type", "resync")
            .writeMember("scope", resync.reason().getScope().getWireName());
        if (resync.patient() != null) {
          output.writeMember("patient", resync.patient());
        }
        output
            .writeMember("reason", resync.reason().getWireName())
            .writeMember("detail", resync.detail());
      }
      case Event.Priority priority -> {
        writeStrings(
            output.writeMember("type", "priority").writeName("current"), priority.current());
        writeStrings(output.writeName("skipped"), priority.skipped());
      }
    }
  }

  private static void writeStrings(JsonOutput output, List<String> texts) {
    output.writeSymbol('[');
    texts.forEach(text -> output.writeSeparator().writeString(text));
    output.writeSymbol(']');
  }

  private static JsonOutput startRemoval(
      JsonOutput output, String scope, Event.RemoveReason reason) {
    return output
        .writeMember("type", "remove")
        .writeMember("scope", scope)
        .writeMember("reason", reason.getWireName());
  }

  private static void writeState(JsonOutput output, Event.State state) {
    output
        .writeMember("type", "state")
        .writeMember("patient", state.patient())
        .writeRaw(VERSION)
        .writeNumber(state.version())
        .writeName("first")
        .writeBoolean(state.first())
        .writeName("last")
        .writeBoolean(state.last());
    if (state.last()) {
      output.writeName("throughVersion").writeNumber(state.throughVersion());
    }
    writeRecords(output.writeName("records"), state.records());
  }

  /** Writes create operations as an array of records with their fields. */
  static void writeRecords(JsonOutput output, Operations records) {
    writeRecordElements(output.writeSymbol('['), records);
    output.writeSymbol(']');
  }

  /** Appends {@code records} to an open array. */
  static void writeRecordElements(JsonOutput output, Operations records) {
    byte[] bytes = records.getBytes();
    for (OperationScanner scanner = records.scan(); scanner.nextOperation(); ) {
      output
          .writeSeparator()
          .writeRaw(RECORD)
          .writeString(bytes, scanner.getRecordStart(), scanner.getRecordLength())
          .writeRaw(FIELDS);
      while (scanner.nextField()) {
        writeField(output, bytes, scanner);
      }
      output.writeSymbol('}').writeSymbol('}');
    }
  }

  /** Writes the fields of the one record that {@code creation} creates, or null. */
  static void writeFields(JsonOutput output, @Nullable Operations creation) {
    if (creation == null) {
      output.writeRaw(NULL);
      return;
    }
    output.writeSymbol('{');
    OperationScanner scanner = creation.scan();
    for (scanner.nextOperation(); scanner.nextField(); ) {
      writeField(output, creation.getBytes(), scanner);
    }
    output.writeSymbol('}');
  }

  static void writeOperations(JsonOutput output, Operations operations) {
    byte[] bytes = operations.getBytes();
    output.writeSymbol('[');
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); ) {
      output
          .writeSeparator()
          .writeRaw(OPERATION_STARTS.get(scanner.getKind().ordinal()))
          .writeString(bytes, scanner.getRecordStart(), scanner.getRecordLength());
      boolean hasField = scanner.nextField();
      if (hasField && !scanner.isUnset()) {
        output.writeRaw(SET);
        for (; hasField && !scanner.isUnset(); hasField = scanner.nextField()) {
          writeField(output, bytes, scanner);
        }
        output.writeSymbol('}');
      }
      if (hasField) {
        output.writeRaw(UNSET);
        for (; hasField; hasField = scanner.nextField()) {
          writeField(output, bytes, scanner);
        }
        output.writeSymbol(']');
      }
      output.writeSymbol('}');
    }
    output.writeSymbol(']');
  }

  /** Writes the current field's name and, unless it is unset, its value. */
  private static void writeField(JsonOutput output, byte[] bytes, OperationScanner scanner) {
    output.writeSeparator().writeString(bytes, scanner.getNameStart(), scanner.getNameLength());
    if (scanner.isString()) {
      output
          .writeSymbol(':')
          .writeSymbol('"')
          .writeRaw(bytes, scanner.getValueStart(), scanner.getValueLength())
          .writeSymbol('"');
    } else if (!scanner.isUnset()) {
      output.writeSymbol(':').writeRaw(bytes, scanner.getValueStart(), scanner.getValueLength());
    }
  }
}
