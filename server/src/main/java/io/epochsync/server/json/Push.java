package io.epochsync.server.json;

import io.epochsync.core.partition.WriteStatus;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.ScratchArray;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A parsed push.
 *
 * @param entries one for each mutation of the request, in order
 * @param mutations the valid mutations, in order
 */
public record Push(List<Entry> entries, List<Mutation> mutations) {
  private static final int TYPICAL_RESULT_BYTES = 192;
  private static final ScratchArray RESPONSE = new ScratchArray();
  private static final byte[] START = JsonOutput.compileFragment("{'results':[");
  private static final byte[] KEY = JsonOutput.compileFragment("{'key':");
  private static final byte[] APPLIED =
      JsonOutput.compileFragment(",'status':'applied','version':");
  private static final byte[] DUPLICATE =
      JsonOutput.compileFragment(",'duplicate':true,'conflicts':[");
  private static final byte[] NOT_DUPLICATE =
      JsonOutput.compileFragment(",'duplicate':false,'conflicts':[");
  private static final byte[] MAY_HAVE_EXPIRED =
      JsonOutput.compileFragment(",'mayHaveExpired':true");

  /** A mutation's key and, if the parser refused the mutation, its result. */
  public record Entry(String key, @Nullable MutationResult rejection) {}

  /**
   * Returns this push with {@code mapper}'s result for each valid mutation. The limit on the names
   * of a push applies to those results.
   */
  public Push mapMutations(UnaryOperator<Mutation> mapper) {
    return PushBuilder.mapMutations(this, mapper);
  }

  /** Returns the result of each entry, given one for each element of {@link #mutations}. */
  public List<MutationResult> addRejections(List<MutationResult> results) {
    if (results.size() != mutations.size()) {
      throw new IllegalArgumentException(
          "results has " + results.size() + " elements, expected " + mutations.size());
    }
    if (results.size() == entries.size()) {
      return results;
    }
    Iterator<MutationResult> remainingResults = results.iterator();
    return entries.stream()
        .map(entry -> entry.rejection() == null ? remainingResults.next() : entry.rejection())
        .toList();
  }

  /** Returns the JSON response, given the result of each entry. */
  byte[] encodeJsonResults(List<MutationResult> results) {
    JsonOutput output = startResponse(entries.size());
    for (int index = 0; index < entries.size(); index++) {
      writeResult(output.writeSeparator(), entries.get(index).key(), results.get(index));
    }
    return output.writeSymbol(']').writeSymbol('}').toByteArray();
  }

  /** Returns a response body with one status for each of {@code keys}. */
  public static byte[] encodeStatuses(List<String> keys, List<WriteStatus> statuses) {
    return writeStatuses(keys, statuses).writeSymbol('}').toByteArray();
  }

  /** Returns the response of a status call, which adds {@code accessiblePatients}. */
  public static byte[] encodeStatuses(
      List<String> keys, List<WriteStatus> statuses, List<String> accessiblePatients) {
    JsonOutput output = writeStatuses(keys, statuses).writeName("accessiblePatients");
    output.writeSymbol('[');
    accessiblePatients.forEach(patient -> output.writeSeparator().writeString(patient));
    return output.writeSymbol(']').writeSymbol('}').toByteArray();
  }

  private static JsonOutput writeStatuses(List<String> keys, List<WriteStatus> statuses) {
    JsonOutput output = startResponse(keys.size());
    for (int index = 0; index < keys.size(); index++) {
      WriteStatus status = statuses.get(index);
      output.writeSeparator();
      if (status.result() == null) {
        output.writeRaw(KEY).writeString(keys.get(index)).writeMember("status", "unknown");
        if (status.mayHaveExpired()) {
          output.writeRaw(MAY_HAVE_EXPIRED);
        }
        closeResult(output, status.purgedRecords());
      } else {
        writeResult(
            output, keys.get(index), status.result().withPurgedRecords(status.purgedRecords()));
      }
    }
    return output.writeSymbol(']');
  }

  /** Returns one result as a JSON object. */
  public static byte[] encodeResult(String key, MutationResult result) {
    JsonOutput output = new JsonOutput(TYPICAL_RESULT_BYTES);
    writeResult(output, key, result);
    return output.toByteArray();
  }

  private static JsonOutput startResponse(int resultCount) {
    return new JsonOutput(RESPONSE.acquireWriter(resultCount * TYPICAL_RESULT_BYTES))
        .writeRaw(START);
  }

  private static void writeResult(JsonOutput output, String key, MutationResult result) {
    output.writeRaw(KEY).writeString(key);
    if (result.reason() == null) {
      output
          .writeRaw(APPLIED)
          .writeNumber(result.version())
          .writeRaw(result.duplicate() ? DUPLICATE : NOT_DUPLICATE);
      for (MutationResult.Conflict conflict : result.conflicts()) {
        output.writeSeparator().writeSymbol('{').writeMember("record", conflict.record());
        if (conflict.field() != null) {
          output.writeMember("field", conflict.field());
        }
        output.writeSymbol('}');
      }
      output.writeSymbol(']');
    } else {
      output
          .writeMember("status", result.status().getWireName())
          .writeMember("reason", result.reason().getWireName());
    }
    if (result.detail() != null) {
      output.writeMember("detail", result.detail());
    }
    closeResult(output, result.purgedRecords());
  }

  private static void closeResult(JsonOutput output, List<String> purgedRecords) {
    if (!purgedRecords.isEmpty()) {
      output.writeName("purgedRecords").writeSymbol('[');
      purgedRecords.forEach(record -> output.writeSeparator().writeString(record));
      output.writeSymbol(']');
    }
    output.writeSymbol('}');
  }
}
