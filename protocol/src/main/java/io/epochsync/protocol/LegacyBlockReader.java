package io.epochsync.protocol;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Decodes the blocks of format version 1, which the releases 0.1.0 and 0.2.0 stored. */
final class LegacyBlockReader {
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_SHORT_VALUE_BYTES = 32;

  private final ByteReader gaps;
  private final ByteReader commitTimes;
  private final ByteReader firstVersions;
  private final ByteReader headers;
  private final ByteReader valueTags;
  private final NameReader patients;
  private final NameReader users;
  private final NameReader records;
  private final NameReader fields;
  private final ByteReader shortValues;
  private final ByteReader longValues;
  private final ByteWriter structure = new ByteWriter();
  private final ByteWriter values = new ByteWriter();
  private int remainingNameBytes = Limits.MAX_FRAME_BYTES;

  /** The reference 0 is the next unread name, and any other is the index of a name plus 1. */
  private record NameReader(ByteReader references, ByteReader names, List<byte[]> table) {
    byte[] readName() {
      int reference = references.readBoundedInt(table.size());
      if (reference == 0) {
        table.add(names.readBytes());
      }
      return table.get((reference == 0 ? table.size() : reference) - 1);
    }

    String readString() {
      return new String(readName(), StandardCharsets.UTF_8);
    }
  }

  private LegacyBlockReader(ByteReader columns) {
    gaps = columns.readSlice();
    commitTimes = columns.readSlice();
    firstVersions = columns.readSlice();
    headers = columns.readSlice();
    valueTags = columns.readSlice();
    ByteReader patientReferences = columns.readSlice();
    ByteReader userReferences = columns.readSlice();
    ByteReader recordReferences = columns.readSlice();
    ByteReader fieldReferences = columns.readSlice();
    patients = new NameReader(patientReferences, columns.readSlice(), new ArrayList<>());
    users = new NameReader(userReferences, columns.readSlice(), new ArrayList<>());
    records = new NameReader(recordReferences, columns.readSlice(), new ArrayList<>());
    fields = new NameReader(fieldReferences, columns.readSlice(), new ArrayList<>());
    shortValues = columns.readSlice();
    longValues = columns.readSlice();
  }

  static boolean canRead(byte[] payload) {
    return payload.length > 0 && payload[0] == FORMAT_VERSION;
  }

  /** Returns the changes of {@code payload} at or after {@code fromOffset}. */
  static List<Event.Change> decodeBlock(byte[] payload, long fromOffset) {
    ByteReader reader = new ByteReader(payload);
    reader.readFormatVersion("block", FORMAT_VERSION);
    int changeCount = reader.readBoundedInt(ChangeBlock.MAX_CHANGE_COUNT);
    return new LegacyBlockReader(
            Compression.readSection(reader, Limits.MAX_FRAME_BYTES, byte[]::new))
        .readChanges(changeCount, fromOffset);
  }

  private List<Event.Change> readChanges(int changeCount, long fromOffset) {
    List<Event.Change> changes = new ArrayList<>();
    Map<String, Long> versions = new HashMap<>();
    long offset = -1;
    long commitMillis = 0;
    for (int index = 0; index < changeCount; index++) {
      long previousOffset = offset;
      offset += 1 + gaps.readVarint();
      if (offset <= previousOffset) {
        throw new MalformedDataException("offset after " + previousOffset + " exceeds 63 bits");
      }
      commitMillis += commitTimes.readSignedVarint();
      String patient = patients.readString();
      Long previous = versions.get(patient);
      long version =
          previous == null ? firstVersions.readVarint() : previous + 1 + gaps.readSignedVarint();
      versions.put(patient, version);
      Event.Change change =
          new Event.Change(
              patient, version, users.readString(), commitMillis, readOperations(), offset);
      if (offset >= fromOffset) {
        changes.add(change);
      }
    }
    return changes;
  }

  private Operations readOperations() {
    structure.clear();
    values.clear();
    for (int remaining = copyVarint(headers); remaining > 0; remaining--) {
      int header = copyVarint(headers);
      OperationScanner.decodeKind(header);
      expandName(records);
      for (int setCount = header >>> Operations.SET_COUNT_SHIFT; setCount > 0; setCount--) {
        expandName(fields);
        copyValue(copyVarint(valueTags));
      }
      if ((header & Operations.HAS_UNSET_FLAG) != 0) {
        for (int unsetCount = copyVarint(headers); unsetCount > 0; unsetCount--) {
          expandName(fields);
        }
      }
    }
    return Operations.join(structure, values);
  }

  private void copyValue(int tag) {
    int length = tag >>> 1;
    ByteReader column = length <= MAX_SHORT_VALUE_BYTES ? shortValues : longValues;
    int start = column.skip(length);
    if ((tag & 1) == 0) {
      OperationScanner.validateNonString(column.getArray(), start, length);
    }
    values.writeRaw(column.getArray(), start, length);
  }

  private int copyVarint(ByteReader column) {
    int value = column.readVarintAsInt();
    structure.writeVarint(value);
    return value;
  }

  private void expandName(NameReader names) {
    byte[] name = names.readName();
    BlockCursor.requireExpansionLimit(name.length, remainingNameBytes);
    remainingNameBytes -= name.length;
    structure.writeBytes(name);
  }
}
