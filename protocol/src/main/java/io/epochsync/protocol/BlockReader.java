package io.epochsync.protocol;

import java.util.function.IntFunction;

/** Reads a block into {@link BlockContent}, and checks that its columns agree with each other. */
final class BlockReader {
  private BlockReader() {}

  /** Replaces {@code content} with the changes of {@code payload}. */
  static void readBlock(byte[] payload, IntFunction<byte[]> allocator, BlockContent content) {
    ByteReader reader = new ByteReader(payload);
    reader.readFormatVersion("block", ChangeBlock.FORMAT_VERSION);
    int changeCount = reader.readBoundedInt(ChangeBlock.MAX_CHANGE_COUNT);
    ByteReader columns = Compression.readSection(reader, Limits.MAX_FRAME_BYTES, allocator);
    ByteReader gaps = columns.readSlice();
    content.operationCounts.readVarints(columns.readSlice());
    content.headers.readVarints(columns.readSlice());
    content.tags.readVarints(columns.readSlice());
    ByteReader commitTimes = columns.readSlice();
    ByteReader firstVersions = columns.readSlice();
    content.patients.readColumns(columns, false);
    content.users.readColumns(columns, true);
    content.records.readColumns(columns, true);
    content.fields.readColumns(columns, false);
    content.values.readColumns(columns);
    validateCounts(content, changeCount);
    content.changeCount = 0;
    content.reserveChanges(changeCount);
    content.changeCount = changeCount;
    readScalars(gaps, commitTimes, firstVersions, content);
    resolvePredictions(content);
  }

  private static void validateCounts(BlockContent content, int changeCount) {
    SymbolSequence.requireEqual("patients", content.patients.ids.size, changeCount);
    SymbolSequence.requireEqual("users", content.users.ids.size, changeCount);
    SymbolSequence.requireEqual("operation counts", content.operationCounts.size, changeCount);
    long operationCount = content.operationCounts.sumRange(0, changeCount, 0);
    SymbolSequence.requireEqual("operation headers", content.headers.size, operationCount);
    SymbolSequence.requireEqual("records", content.records.ids.size, operationCount);
    long fieldCount =
        content.headers.sumRange(0, content.headers.size, BlockContent.FIELD_COUNT_SHIFT);
    SymbolSequence.requireEqual("value tags", content.tags.size, fieldCount);
    SymbolSequence.requireEqual("fields", content.fields.ids.size, fieldCount);
    long wordCount = content.tags.sumRange(0, content.tags.size, BlockContent.WORD_COUNT_SHIFT);
    SymbolSequence.requireEqual("words", content.values.words.ids.size, wordCount);
  }

  private static void readScalars(
      ByteReader gaps, ByteReader commitTimes, ByteReader firstVersions, BlockContent content) {
    long[] lastVersions = new long[content.patients.table.getIdLimit()];
    for (int id = 1; id < lastVersions.length; id++) {
      lastVersions[id] = firstVersions.readVarint() - 1;
    }
    int[] patients = content.patients.ids.values;
    long offset = -1;
    long commitMillis = 0;
    for (int index = 0; index < content.changeCount; index++) {
      long previousOffset = offset;
      offset += 1 + gaps.readVarint();
      if (offset <= previousOffset) {
        throw new MalformedDataException("offset after " + previousOffset + " exceeds 63 bits");
      }
      commitMillis += commitTimes.readSignedVarint();
      lastVersions[patients[index]] += 1 + gaps.readSignedVarint();
      content.offsets[index] = offset;
      content.commitTimes[index] = commitMillis;
      content.versions[index] = lastVersions[patients[index]];
    }
  }

  private static void resolvePredictions(BlockContent content) {
    int[] lastUsers = new int[content.patients.table.getIdLimit()];
    int[] lastRecords = new int[lastUsers.length];
    int[] patients = content.patients.ids.values;
    int[] operationCounts = content.operationCounts.values;
    for (int index = 0, operation = 0; index < content.changeCount; index++) {
      resolvePrediction(content.users.ids.values, index, lastUsers, patients[index]);
      for (int end = operation + operationCounts[index]; operation < end; operation++) {
        resolvePrediction(content.records.ids.values, operation, lastRecords, patients[index]);
      }
    }
  }

  private static void resolvePrediction(int[] ids, int index, int[] lastIds, int patient) {
    int predictedMask = (ids[index] - 1) >> 31;
    ids[index] = SymbolSequence.requireKnown(ids[index] | (lastIds[patient] & predictedMask));
    lastIds[patient] = ids[index];
  }
}
