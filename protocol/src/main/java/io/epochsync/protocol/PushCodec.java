package io.epochsync.protocol;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes a binary push, and writes and reads its results. See docs/internals/binary-format.md. */
public final class PushCodec {
  /** The media type of the request and of its response. */
  public static final String MEDIA_TYPE = "application/vnd.epochsync.push";

  static final int FORMAT_VERSION = 1;
  static final int CREATE_PATIENT_FLAG = 1;

  private static final int STATUS_MASK = 3;
  private static final int DUPLICATE_FLAG = 4;

  /** The result continues with its conflicts, detail and purged records. */
  private static final int HAS_DETAILS_FLAG = 8;

  private static final MutationResult.Status[] STATUSES = MutationResult.Status.values();

  private PushCodec() {}

  public static byte[] encodePush(List<Mutation> mutations) {
    Map<String, Integer> teams = new LinkedHashMap<>();
    Map<Mutation.History, Integer> histories = new LinkedHashMap<>();
    ByteWriter elements = new ByteWriter(128 * mutations.size());
    ByteWriter element = new ByteWriter(256);
    for (Mutation mutation : mutations) {
      element.clear();
      element
          .writeVarint(
              2L * addReference(teams, mutation.team())
                  | (mutation.createPatient() ? CREATE_PATIENT_FLAG : 0))
          .writeVarint(addReference(histories, mutation.history()));
      MutationCodec.writeMutation(mutation, element);
      elements.writeVarint(element.size()).writeRaw(element);
    }
    return new ByteWriter(elements.size() + 256)
        .writeByte(FORMAT_VERSION)
        .writeStrings(teams.keySet())
        .writeList(
            histories.keySet(),
            (history, writer) -> writer.writeString(history.team()).writeString(history.cursor()))
        .writeVarint(mutations.size())
        .writeRaw(elements)
        .toByteArray();
  }

  /** Returns the response to a push whose first mutation has {@code firstKey}. */
  public static byte[] encodeResults(String firstKey, List<MutationResult> results) {
    return new ByteWriter(64 + 4 * results.size())
        .writeByte(FORMAT_VERSION)
        .writeString(firstKey)
        .writeList(results, PushCodec::writeResult)
        .toByteArray();
  }

  /** Returns the results of a push of {@code mutationCount} mutations from {@code firstKey} on. */
  public static List<MutationResult> decodeResults(
      byte[] body, String firstKey, int mutationCount) {
    ByteReader reader = new ByteReader(body);
    reader.readFormatVersion("push response", FORMAT_VERSION);
    if (!reader.readString().equals(firstKey)) {
      throw new MalformedDataException(
          "response is not for the push that starts with key " + firstKey);
    }
    List<MutationResult> results = reader.readList(PushCodec::readResult);
    if (results.size() != mutationCount) {
      throw new MalformedDataException(
          "response has " + results.size() + " results, expected " + mutationCount);
    }
    return results;
  }

  /** Returns 0 for null, and otherwise the position of {@code value} in {@code table}, from 1. */
  private static <T> int addReference(Map<T, Integer> table, @Nullable T value) {
    return value == null ? 0 : table.computeIfAbsent(value, unused -> table.size() + 1);
  }

  private static void writeResult(MutationResult result, ByteWriter writer) {
    boolean hasDetails =
        !result.conflicts().isEmpty()
            || result.detail() != null
            || !result.purgedRecords().isEmpty();
    writer.writeByte(
        result.status().ordinal()
            | (result.duplicate() ? DUPLICATE_FLAG : 0)
            | (hasDetails ? HAS_DETAILS_FLAG : 0));
    MutationResult.Reason reason = result.reason();
    if (reason == null) {
      writer.writeVarint(result.version());
    } else {
      writer.writeString(reason.getWireName());
    }
    if (hasDetails) {
      writer
          .writeList(
              result.conflicts(),
              (conflict, output) ->
                  output.writeString(conflict.record()).writeOptionalString(conflict.field()))
          .writeOptionalString(result.detail())
          .writeStrings(result.purgedRecords());
    }
  }

  private static MutationResult readResult(ByteReader reader) {
    int header = reader.readBoundedInt(2 * HAS_DETAILS_FLAG - 1);
    MutationResult.Status status = STATUSES[header & STATUS_MASK];
    boolean isApplied = status == MutationResult.Status.APPLIED;
    boolean hasDetails = (header & HAS_DETAILS_FLAG) != 0;
    return MutationResult.createFromResponse(
        status,
        isApplied ? null : reader.readString(),
        isApplied ? reader.readVarint() : 0,
        (header & DUPLICATE_FLAG) != 0,
        hasDetails
            ? reader.readList(
                input ->
                    new MutationResult.Conflict(input.readString(), input.readOptionalString()))
            : Collections.emptyList(),
        hasDetails ? reader.readOptionalString() : null,
        hasDetails ? reader.readStrings() : Collections.emptyList());
  }
}
