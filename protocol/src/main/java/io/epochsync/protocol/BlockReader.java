package io.epochsync.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Reads the changes of a block in offset order. After each {@link #nextChange}, the caller consumes
 * the operations with {@link #readChange} or {@link BlockWriter#copyChange}. Not thread-safe.
 */
final class BlockReader {
  final ByteReader headers;
  final ByteReader valueTags;
  final NameReader patients;
  final NameReader users;
  final NameReader records;
  final NameReader fields;

  private final ByteReader[] columns = new ByteReader[BlockColumn.COUNT];
  private final List<String> decodedPatients = new ArrayList<>();
  private final List<String> decodedUsers = new ArrayList<>();
  private final ByteWriter structure = new ByteWriter();
  private final ByteWriter values = new ByteWriter();
  private long[] versions = new long[16];
  private int remainingChanges;
  private int remainingNameBytes = Limits.MAX_FRAME_BYTES;
  private long offset = -1;
  private long commitMillis;
  private int patientIndex;
  private int userIndex;

  BlockReader(byte[] payload, IntFunction<byte[]> contentAllocator) {
    ByteReader reader = new ByteReader(payload);
    reader.readFormatVersion("block", ChangeBlock.FORMAT_VERSION);
    remainingChanges = reader.readBoundedInt(ChangeBlock.MAX_CHANGE_COUNT);
    ByteReader content = Compression.readSection(reader, Limits.MAX_FRAME_BYTES, contentAllocator);
    for (int index = 0; index < columns.length; index++) {
      int length = content.readCount();
      columns[index] = new ByteReader(content.getArray(), content.skip(length), length);
    }
    headers = getColumn(BlockColumn.HEADERS);
    valueTags = getColumn(BlockColumn.VALUE_TAGS);
    patients = createNameReader(BlockColumn.PATIENT_REFERENCES, BlockColumn.PATIENT_NAMES);
    users = createNameReader(BlockColumn.USER_REFERENCES, BlockColumn.USER_NAMES);
    records = createNameReader(BlockColumn.RECORD_REFERENCES, BlockColumn.RECORD_NAMES);
    fields = createNameReader(BlockColumn.FIELD_REFERENCES, BlockColumn.FIELD_NAMES);
  }

  /** Reads the next change up to its operations. Returns false at the end. */
  boolean nextChange() {
    if (remainingChanges == 0) {
      return false;
    }
    remainingChanges--;
    ByteReader gaps = getColumn(BlockColumn.GAPS);
    long previousOffset = offset;
    offset += 1 + gaps.readVarint();
    if (offset <= previousOffset) {
      throw new MalformedDataException("offset after " + previousOffset + " exceeds 63 bits");
    }
    commitMillis += getColumn(BlockColumn.COMMIT_TIMES).readSignedVarint();
    patientIndex = patients.readIndex();
    if (patientIndex < decodedPatients.size()) {
      versions[patientIndex] += 1 + gaps.readSignedVarint();
    } else {
      decodedPatients.add(patients.decodeName(patientIndex));
      if (patientIndex == versions.length) {
        versions = Arrays.copyOf(versions, 2 * patientIndex);
      }
      versions[patientIndex] = getColumn(BlockColumn.FIRST_VERSIONS).readVarint();
    }
    userIndex = users.readIndex();
    if (userIndex == decodedUsers.size()) {
      decodedUsers.add(users.decodeName(userIndex));
    }
    return true;
  }

  long getOffset() {
    return offset;
  }

  long getCommitMillis() {
    return commitMillis;
  }

  long getVersion() {
    return versions[patientIndex];
  }

  String getPatient() {
    return decodedPatients.get(patientIndex);
  }

  int getPatientIndex() {
    return patientIndex;
  }

  int getUserIndex() {
    return userIndex;
  }

  Event.Change readChange() {
    return new Event.Change(
        getPatient(),
        getVersion(),
        decodedUsers.get(userIndex),
        commitMillis,
        readOperations(),
        offset);
  }

  /** Appends the next value, whose tag is {@code tag}, to {@code output}. */
  void copyValue(int tag, ByteWriter output) {
    int length = tag >>> 1;
    ByteReader column = getColumn(BlockColumn.selectValueColumn(length));
    output.writeRaw(column.getArray(), column.skip(length), length);
  }

  private Operations readOperations() {
    structure.clear();
    values.clear();
    for (int remaining = copyHeader(structure); remaining > 0; remaining--) {
      int header = copyHeader(structure);
      OperationScanner.decodeKind(header);
      expandName(records);
      for (int setCount = header >>> Operations.SET_COUNT_SHIFT; setCount > 0; setCount--) {
        expandName(fields);
        int tag = valueTags.readVarintAsInt();
        structure.writeVarint(tag);
        int valueStart = values.size();
        copyValue(tag, values);
        if ((tag & 1) == 0) {
          OperationScanner.validateNonString(values.getArray(), valueStart, tag >>> 1);
        }
      }
      if ((header & Operations.HAS_UNSET_FLAG) != 0) {
        for (int unsetCount = copyHeader(structure); unsetCount > 0; unsetCount--) {
          expandName(fields);
        }
      }
    }
    return Operations.join(structure, values);
  }

  /** Appends the next count or header to {@code output} and returns it. */
  int copyHeader(ByteWriter output) {
    int header = headers.readVarintAsInt();
    output.writeVarint(header);
    return header;
  }

  private void expandName(NameReader names) {
    int index = names.readIndex();
    int length = names.getLength(index);
    remainingNameBytes -= length;
    if (remainingNameBytes < 0) {
      throw new MalformedDataException(
          "names of a block expand to more than " + Limits.MAX_FRAME_BYTES + " bytes");
    }
    structure.writeVarint(length).writeRaw(names.getArray(), names.getStart(index), length);
  }

  private NameReader createNameReader(BlockColumn references, BlockColumn names) {
    return new NameReader(getColumn(references), getColumn(names));
  }

  private ByteReader getColumn(BlockColumn column) {
    return columns[column.ordinal()];
  }
}
