package io.epochsync.server.json;

import com.fasterxml.jackson.core.JsonToken;
import io.epochsync.cluster.api.AdminService.ImportedPatient;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Parses the JSON Lines of an import. It accepts CRLF, a byte order mark and blank lines. */
public final class ImportParser {
  /** A line that was not imported. Lines are counted from 1. */
  public record LineError(int line, String detail) {}

  /** The valid patients, the line of each, and the invalid lines. */
  public record Import(
      List<ImportedPatient> patients, List<Integer> lines, List<LineError> errors) {}

  /** A body with more invalid lines is refused whole, which bounds the size of the response. */
  static final int MAX_ERROR_COUNT = 10_000;

  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
  private static final List<String> LINE_MEMBERS = List.of("patient", "teams", "records");
  private static final List<String> RECORD_MEMBERS = List.of("record", "fields");

  private ImportParser() {}

  /** Returns the import, or throws {@link ApiException} if the whole request is refused. */
  public static Import parse(byte[] body) {
    Import result = new Import(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    int markLength = BYTE_ORDER_MARK.length;
    int start =
        body.length >= markLength
                && Arrays.equals(body, 0, markLength, BYTE_ORDER_MARK, 0, markLength)
            ? markLength
            : 0;
    for (int line = 1; start < body.length; line++) {
      int end = start;
      while (end < body.length && body[end] != '\n') {
        end++;
      }
      if (!isBlank(body, start, end)) {
        parseLine(ByteBuffer.wrap(body, start, end - start), line, result);
      }
      if (result.errors().size() > MAX_ERROR_COUNT) {
        LineError first = result.errors().getFirst();
        throw JsonInput.createInvalid(
            "body has more than "
                + MAX_ERROR_COUNT
                + " invalid lines; line "
                + first.line()
                + ": "
                + first.detail());
      }
      start = end + 1;
    }
    return result;
  }

  private static boolean isBlank(byte[] body, int start, int end) {
    int index = start;
    while (index < end && (body[index] == ' ' || body[index] == '\t' || body[index] == '\r')) {
      index++;
    }
    return index == end;
  }

  private static void parseLine(ByteBuffer text, int line, Import result) {
    try {
      result.patients().add(JsonInput.readDocument(text, "line", ImportParser::readPatient));
      result.lines().add(line);
    } catch (ApiException error) {
      result.errors().add(new LineError(line, String.valueOf(error.getMessage())));
    }
  }

  private static ImportedPatient readPatient(JsonInput input) {
    String patient = "";
    List<String> teams = null;
    List<Operation> records = List.of();
    if (input.expectToken(JsonToken.START_OBJECT, "line", "an object")) {
      int seenMask = 0;
      for (String name = input.nextMember(LINE_MEMBERS);
          name != null;
          name = input.nextMember(LINE_MEMBERS)) {
        seenMask = input.markMember(LINE_MEMBERS, seenMask, name, "line");
        switch (name) {
          case "patient" -> patient = input.readString(name);
          case "teams" -> teams = readTeams(input);
          case "records" -> records = readRecords(input);
          default -> input.skipValue();
        }
      }
    }
    input.checkIdentifier("patient", patient);
    String fault = input.takeFault();
    if (fault != null || teams == null) {
      throw JsonInput.createInvalid(fault != null ? fault : "teams is required");
    }
    return new ImportedPatient(patient, teams, Operations.encode(records));
  }

  private static List<String> readTeams(JsonInput input) {
    Set<String> teams = new LinkedHashSet<>();
    if (input.expectToken(JsonToken.START_ARRAY, "teams", "an array")) {
      while (input.nextElement()) {
        teams.add(input.readIdentifier("each element of teams"));
        if (teams.size() > Limits.MAX_TEAMS_PER_PATIENT) {
          throw JsonInput.createInvalid(
              "teams has more than " + Limits.MAX_TEAMS_PER_PATIENT + " elements");
        }
      }
    }
    return List.copyOf(teams);
  }

  private static List<Operation> readRecords(JsonInput input) {
    List<Operation> records = new ArrayList<>();
    Set<String> identifiers = new HashSet<>();
    if (input.expectToken(JsonToken.START_ARRAY, "records", "an array")) {
      while (input.nextElement()) {
        if (input.hasFault()) {
          input.skipValue();
        } else if (input.expectToken(
            JsonToken.START_OBJECT, "each element of records", "an object")) {
          Operation record = readRecord(input);
          records.add(record);
          if (!identifiers.add(record.record())) {
            input.addFault("records has the record " + record.record() + " twice");
          }
        }
      }
    }
    return records;
  }

  private static Operation readRecord(JsonInput input) {
    String record = "";
    List<Field> fields = List.of();
    int seenMask = 0;
    for (String name = input.nextMember(RECORD_MEMBERS);
        name != null;
        name = input.nextMember(RECORD_MEMBERS)) {
      seenMask = input.markMember(RECORD_MEMBERS, seenMask, name, "an element of records");
      switch (name) {
        case "record" -> record = input.readString(name);
        case "fields" -> fields = input.readFields(name);
        default -> input.skipValue();
      }
    }
    return new Operation(
        Operation.Kind.CREATE, input.checkIdentifier("record", record), fields, List.of());
  }
}
