package io.epochsync.client.wire;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.epochsync.client.store.Identity;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.PullRequest;
import java.io.UnsupportedEncodingException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the JSON bodies of a tablet's requests. Field values are already JSON text, so they are
 * copied from the binary encoding without being parsed. Stateless.
 */
public final class RequestEncoder {
  public static final String TEAMS_PATH = "/v1/teams";
  public static final String PUSH_PATH = "/v1/push";
  public static final String STATUS_PATH = "/v1/writes/status";
  public static final String PEER_PATH_PREFIX = "/health/peer?url=";

  private static final byte[] PUSH_START = toBytes("{\"mutations\":[");
  private static final byte[] KEY = toBytes("{\"key\":");
  private static final byte[] PATIENT = toBytes(",\"patient\":");
  private static final byte[] TEAM = toBytes(",\"team\":");
  private static final byte[] BASE_VERSION = toBytes(",\"baseVersion\":");
  private static final byte[] HISTORY = toBytes(",\"history\":");
  private static final byte[] HISTORIES = toBytes(",\"histories\":");
  private static final byte[] HISTORY_TEAM = toBytes("{\"team\":");
  private static final byte[] AFTER = toBytes(",\"after\":");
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

  /** Returns the path and query of a watch of the node at {@code baseUrl}. */
  @SuppressWarnings("JdkObsolete") // The overload with a Charset needs Android 13.
  public static String getPeerPath(String baseUrl) {
    try {
      return PEER_PATH_PREFIX + URLEncoder.encode(baseUrl, "UTF-8");
    } catch (UnsupportedEncodingException e) {
      throw new AssertionError(e);
    }
  }

  public static String getPullPath(String team) {
    // '|' is the only character of an identifier that a URL path does not permit.
    return TEAMS_PATH + "/" + team.replace("|", "%7C") + "/pull";
  }

  public static byte[] encodePull(PullRequest request) {
    return encodePull(request, null);
  }

  /** Encodes a pull, which names {@code owner} if it is sent without a token. */
  public static byte[] encodePull(PullRequest request, @Nullable Identity owner) {
    ByteWriter output =
        new ByteWriter(256).writeRaw(toBytes("{\"maxBytes\":" + request.maxBytes()));
    writeOptionalMember("cursor", request.cursor(), output);
    writeOptionalMember("store", request.store(), output);
    if (owner != null) {
      writeOptionalMember("user", owner.user(), output);
      writeOptionalMember("device", owner.device(), output);
    }
    if (request.isErasurePending()) {
      output.writeRaw(toBytes(",\"isErasurePending\":true"));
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
    ByteWriter output = new ByteWriter().writeRaw(toBytes("{\"writes\":"));
    writeArray(
        writes,
        output,
        write -> {
          writeString(write.mutation().key(), output.writeRaw(KEY));
          writeString(write.mutation().patient(), output.writeRaw(PATIENT));
          writeStrings(write.listRecords(), output.writeRaw(toBytes(",\"records\":")));
          output.writeByte('}');
        });
    return output.writeByte('}').toByteArray();
  }

  public static byte[] encodePush(List<Mutation> mutations) {
    ByteWriter output = new ByteWriter(512 * mutations.size() + 32);
    writePush(mutations, output);
    return output.toByteArray();
  }

  /** Appends the body of a push to {@code output}, which the caller can reuse. */
  public static void writePush(List<Mutation> mutations, ByteWriter output) {
    Map<Mutation.History, Integer> historyIndexes = new LinkedHashMap<>();
    output.writeRaw(PUSH_START);
    for (int index = 0; index < mutations.size(); index++) {
      if (index > 0) {
        output.writeByte(',');
      }
      writeMutation(mutations.get(index), historyIndexes, output);
    }
    output.writeByte(']');
    if (!historyIndexes.isEmpty()) {
      writeArray(
          historyIndexes.keySet(),
          output.writeRaw(HISTORIES),
          history -> {
            writeString(history.team(), output.writeRaw(HISTORY_TEAM));
            writeOptionalMember("cursor", history.cursor(), output);
            output.writeByte('}');
          });
    }
    output.writeByte('}');
  }

  /** Returns the size of {@code mutation} as the first element of a push. */
  public static int measureMutation(Mutation mutation) {
    ByteWriter output = new ByteWriter();
    writeMutation(mutation, new LinkedHashMap<>(), output);
    return output.size();
  }

  private static void writeMutation(
      Mutation mutation, Map<Mutation.History, Integer> historyIndexes, ByteWriter output) {
    writeString(mutation.key(), output.writeRaw(KEY));
    writeString(mutation.patient(), output.writeRaw(PATIENT));
    String team = mutation.team();
    if (team != null) {
      writeString(team, output.writeRaw(TEAM));
    }
    if (mutation.baseVersion() != Mutation.NO_BASE_VERSION) {
      output.writeRaw(BASE_VERSION).writeRaw(toBytes(Long.toString(mutation.baseVersion())));
    }
    Mutation.History history = mutation.history();
    if (history != null) {
      historyIndexes.putIfAbsent(history, historyIndexes.size());
      output.writeRaw(HISTORY).writeRaw(toBytes(String.valueOf(historyIndexes.get(history))));
    }
    List<Dependency> after = mutation.after();
    if (after != null) {
      writeArray(after, output.writeRaw(AFTER), entry -> writeDependency(entry, output));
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

  private static void writeDependency(Dependency entry, ByteWriter output) {
    writeString(entry.key(), output.writeRaw(KEY));
    if (entry.version() != Dependency.UNACKNOWLEDGED) {
      output.writeRaw(toBytes(",\"version\":" + entry.version()));
    }
    if (!entry.fields().isEmpty()) {
      Map<String, List<String>> fieldsByRecord = new LinkedHashMap<>();
      for (Dependency.RecordField field : entry.fields()) {
        fieldsByRecord
            .computeIfAbsent(field.record(), unused -> new ArrayList<>())
            .add(field.field());
      }
      String separator = ",\"fields\":{";
      for (Map.Entry<String, List<String>> fields : fieldsByRecord.entrySet()) {
        writeString(fields.getKey(), output.writeRaw(toBytes(separator)));
        writeStrings(fields.getValue(), output.writeByte(':'));
        separator = ",";
      }
      output.writeByte('}');
    }
    if (!entry.deletions().isEmpty()) {
      writeStrings(entry.deletions(), output.writeRaw(toBytes(",\"deletions\":")));
    }
    output.writeByte('}');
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

  private static void writeOptionalMember(String name, @Nullable String value, ByteWriter output) {
    if (value != null) {
      writeString(value, output.writeRaw(toBytes(",\"" + name + "\":")));
    }
  }

  private static void writeStrings(Collection<String> texts, ByteWriter output) {
    writeArray(texts, output, text -> writeString(text, output));
  }

  private static <T> void writeArray(
      Collection<T> elements, ByteWriter output, Consumer<T> elementWriter) {
    output.writeByte('[');
    boolean isFirst = true;
    for (T element : elements) {
      if (!isFirst) {
        output.writeByte(',');
      }
      isFirst = false;
      elementWriter.accept(element);
    }
    output.writeByte(']');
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
