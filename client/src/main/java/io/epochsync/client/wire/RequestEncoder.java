package io.epochsync.client.wire;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.PullRequest;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Encodes the JSON bodies of a tablet's requests. Field values are already JSON text, so they are
 * copied from the binary encoding without being parsed. Stateless.
 */
public final class RequestEncoder {
  public static final String TEAMS_PATH = "/v1/teams";
  public static final String PUSH_PATH = "/v1/push";
  public static final String STATUS_PATH = "/v1/writes/status";

  private static final byte[] PUSH_START = toBytes("{\"mutations\":[");
  private static final byte[] KEY = toBytes("{\"key\":");
  private static final byte[] PATIENT = toBytes(",\"patient\":");
  private static final byte[] TEAM = toBytes(",\"team\":");
  private static final byte[] BASE_VERSION = toBytes(",\"baseVersion\":");
  private static final byte[] HOLD_ON_CONFLICT = toBytes(",\"onConflict\":\"hold\"");
  private static final byte[] OVERWRITE_ON_CONFLICT = toBytes(",\"onConflict\":\"overwrite\"");
  private static final byte[] CREATE_PATIENT = toBytes(",\"createPatient\":true");
  private static final byte[] OPERATIONS = toBytes(",\"operations\":[");
  private static final byte[] CREATE = toBytes("{\"op\":\"create\",\"record\":");
  private static final byte[] UPDATE = toBytes("{\"op\":\"update\",\"record\":");
  private static final byte[] DELETE = toBytes("{\"op\":\"delete\",\"record\":");
  private static final byte[] SET = toBytes(",\"set\":{");
  private static final byte[] UNSET = toBytes(",\"unset\":[");

  private RequestEncoder() {}

  public static String getPullPath(String team) {
    // '|' is the only character of an identifier that a URL path does not permit.
    return TEAMS_PATH + "/" + team.replace("|", "%7C") + "/pull";
  }

  public static byte[] encodePull(PullRequest request) {
    ByteWriter output =
        new ByteWriter(256).writeRaw(toBytes("{\"maxBytes\":" + request.maxBytes()));
    String cursor = request.cursor();
    if (cursor != null) {
      writeString(cursor, output.writeRaw(toBytes(",\"cursor\":")));
    }
    if (request.fromHead()) {
      output.writeRaw(toBytes(",\"from\":\"head\""));
    }
    if (request.waitSeconds() > 0) {
      output.writeRaw(toBytes(",\"waitSeconds\":" + request.waitSeconds()));
    }
    if (request.follow()) {
      output.writeRaw(toBytes(",\"follow\":true"));
    }
    return output.writeByte('}').toByteArray();
  }

  /** Encodes a status call, which has only the IDs of {@code writes}. */
  public static byte[] encodeStatusCall(List<LocalWrite> writes) {
    ByteWriter output = new ByteWriter().writeRaw(toBytes("{\"writes\":["));
    String writeSeparator = "";
    for (LocalWrite write : writes) {
      writeString(write.mutation().key(), output.writeRaw(toBytes(writeSeparator)).writeRaw(KEY));
      writeString(write.mutation().patient(), output.writeRaw(PATIENT));
      output.writeRaw(toBytes(",\"records\":["));
      String recordSeparator = "";
      for (String record : write.listRecords()) {
        writeString(record, output.writeRaw(toBytes(recordSeparator)));
        recordSeparator = ",";
      }
      output.writeByte(']').writeByte('}');
      writeSeparator = ",";
    }
    return output.writeByte(']').writeByte('}').toByteArray();
  }

  public static byte[] encodePush(List<Mutation> mutations) {
    ByteWriter output = new ByteWriter(512 * mutations.size() + 32);
    writePush(mutations, output);
    return output.toByteArray();
  }

  /** Appends the body of a push to {@code output}, which the caller can reuse. */
  public static void writePush(List<Mutation> mutations, ByteWriter output) {
    output.writeRaw(PUSH_START);
    for (int index = 0; index < mutations.size(); index++) {
      if (index > 0) {
        output.writeByte(',');
      }
      writeMutation(mutations.get(index), output);
    }
    output.writeByte(']').writeByte('}');
  }

  /** Appends {@code mutation} as one element of a push. */
  public static void writeMutation(Mutation mutation, ByteWriter output) {
    writeString(mutation.key(), output.writeRaw(KEY));
    writeString(mutation.patient(), output.writeRaw(PATIENT));
    String team = mutation.team();
    if (team != null) {
      writeString(team, output.writeRaw(TEAM));
    }
    if (mutation.baseVersion() != Mutation.NO_BASE_VERSION) {
      output.writeRaw(BASE_VERSION).writeRaw(toBytes(Long.toString(mutation.baseVersion())));
    }
    if (mutation.holdOnConflict()) {
      output.writeRaw(HOLD_ON_CONFLICT);
    } else if (mutation.baseVersion() != Mutation.NO_BASE_VERSION) {
      output.writeRaw(OVERWRITE_ON_CONFLICT);
    }
    if (mutation.createPatient()) {
      output.writeRaw(CREATE_PATIENT);
    }
    writeOperations(mutation.operations(), output.writeRaw(OPERATIONS));
    output.writeByte(']').writeByte('}');
  }

  private static void writeOperations(Operations operations, ByteWriter output) {
    byte[] bytes = operations.getBytes();
    OperationScanner scanner = operations.scan();
    for (int index = 0; scanner.nextOperation(); index++) {
      if (index > 0) {
        output.writeByte(',');
      }
      output.writeRaw(
          switch (scanner.getKind()) {
            case CREATE -> CREATE;
            case UPDATE -> UPDATE;
            case DELETE -> DELETE;
          });
      writeString(bytes, scanner.getRecordStart(), scanner.getRecordLength(), output);
      if (scanner.getKind() != Operation.Kind.DELETE) {
        writeFields(scanner, bytes, output);
      }
      output.writeByte('}');
    }
  }

  private static void writeFields(OperationScanner scanner, byte[] bytes, ByteWriter output) {
    output.writeRaw(SET);
    boolean isFirst = true;
    boolean isInUnset = false;
    while (scanner.nextField()) {
      if (scanner.isUnset() && !isInUnset) {
        isInUnset = true;
        output.writeByte('}').writeRaw(UNSET);
      } else if (!isFirst) {
        output.writeByte(',');
      }
      isFirst = false;
      writeString(bytes, scanner.getNameStart(), scanner.getNameLength(), output);
      if (scanner.isString()) {
        output
            .writeByte(':')
            .writeByte('"')
            .writeRaw(bytes, scanner.getValueStart(), scanner.getValueLength())
            .writeByte('"');
      } else if (!isInUnset) {
        output.writeByte(':').writeRaw(bytes, scanner.getValueStart(), scanner.getValueLength());
      }
    }
    output.writeByte(isInUnset ? ']' : '}');
  }

  private static void writeString(String text, ByteWriter output) {
    byte[] bytes = toBytes(text);
    writeString(bytes, 0, bytes.length, output);
  }

  private static void writeString(byte[] utf8, int start, int length, ByteWriter output) {
    boolean needsEscaping = false;
    for (int index = start; index < start + length; index++) {
      int next = utf8[index] & 0xFF;
      needsEscaping |= next < ' ' || next == '"' || next == '\\';
    }
    output.writeByte('"');
    if (needsEscaping) {
      output.writeRaw(
          JsonStringEncoder.getInstance()
              .quoteAsUTF8(new String(utf8, start, length, StandardCharsets.UTF_8)));
    } else {
      output.writeRaw(utf8, start, length);
    }
    output.writeByte('"');
  }

  private static byte[] toBytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
