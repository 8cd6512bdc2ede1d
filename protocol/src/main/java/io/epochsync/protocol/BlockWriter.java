package io.epochsync.protocol;

import java.util.Arrays;

/**
 * Builds a block from changes in ascending order of offset. Each thread reuses one instance, so it
 * can build only one block at a time.
 */
final class BlockWriter {
  private static final ThreadLocal<BlockWriter> INSTANCE =
      ThreadLocal.withInitial(BlockWriter::new);
  private static final ScratchArray CONTENT = new ScratchArray();
  private static final ScratchArray PAYLOAD = new ScratchArray();

  /** Below this size, the header and the tables of a zstd frame cost more bytes than it saves. */
  private static final int MIN_COMPRESSED_BYTES = 192;

  /** Adjacent columns share a zstd frame up to this size, because each frame has a fixed cost. */
  private static final int MAX_SHARED_FRAME_BYTES = 1024;

  private final ByteWriter[] columns = new ByteWriter[BlockColumn.COUNT];
  private final NameWriter patients;
  private final NameWriter users;
  private final NameWriter records;
  private final NameWriter fields;
  private long[] versions = new long[16];
  private int patientCount;
  private int changeCount;
  private long nextOffset;
  private long previousCommitMillis;

  private BlockWriter() {
    Arrays.setAll(columns, index -> new ByteWriter());
    patients = createNameWriter(BlockColumn.PATIENT_REFERENCES, BlockColumn.PATIENT_NAMES);
    users = createNameWriter(BlockColumn.USER_REFERENCES, BlockColumn.USER_NAMES);
    records = createNameWriter(BlockColumn.RECORD_REFERENCES, BlockColumn.RECORD_NAMES);
    fields = createNameWriter(BlockColumn.FIELD_REFERENCES, BlockColumn.FIELD_NAMES);
  }

  /** Returns the calling thread's writer, with no changes. */
  static BlockWriter acquireWriter() {
    BlockWriter writer = INSTANCE.get();
    writer.clear();
    return writer;
  }

  void writeChange(Event.Change change) {
    startChange(
        change.offset(),
        change.committedAtMillis(),
        patients.writeName(change.patient()),
        change.version());
    users.writeName(change.user());
    Operations operations = change.operations();
    writeOperations(new ByteReader(operations.bytes), operations.structureLength);
  }

  /** Writes what {@code filter} keeps of {@code change}, and returns whether that differs. */
  boolean writeFilteredChange(Event.Change change, ChangeBlock.Filter filter) {
    Event.Change filtered = filter.filterChange(change);
    if (filtered != null) {
      writeChange(filtered);
    }
    return !change.equals(filtered);
  }

  /** Writes the next of the {@link ChangeRows} in {@code row} without decoding it into objects. */
  void copyRow(ByteReader row, long offset) {
    int patientIndex = writeName(row, patients);
    long version = row.readVarint();
    writeName(row, users);
    startChange(offset, row.readVarint(), patientIndex, version);
    int structureLength = row.readCount();
    row.readCount();
    writeOperations(row, structureLength);
  }

  /** Writes the current change of {@code source} without decoding it into objects. */
  void copyChange(BlockReader source) {
    startChange(
        source.getOffset(),
        source.getCommitMillis(),
        patients.copyName(source.patients, source.getPatientIndex()),
        source.getVersion());
    users.copyName(source.users, source.getUserIndex());
    ByteWriter headers = getColumn(BlockColumn.HEADERS);
    for (int remaining = source.copyHeader(headers); remaining > 0; remaining--) {
      int header = source.copyHeader(headers);
      records.copyName(source.records, source.records.readIndex());
      for (int setCount = header >>> Operations.SET_COUNT_SHIFT; setCount > 0; setCount--) {
        fields.copyName(source.fields, source.fields.readIndex());
        int tag = source.valueTags.readVarintAsInt();
        getColumn(BlockColumn.VALUE_TAGS).writeVarint(tag);
        source.copyValue(tag, getColumn(BlockColumn.selectValueColumn(tag >>> 1)));
      }
      if ((header & Operations.HAS_UNSET_FLAG) != 0) {
        for (int unsetCount = source.copyHeader(headers); unsetCount > 0; unsetCount--) {
          fields.copyName(source.fields, source.fields.readIndex());
        }
      }
    }
  }

  /** Returns the payload. Each large column gets a zstd frame, and thus an entropy table. */
  byte[] finishBlock() {
    int capacity = 0;
    for (ByteWriter column : columns) {
      capacity += column.size() + 10;
    }
    if (capacity > ScratchArray.MAX_RETAINED_BYTES) {
      INSTANCE.remove();
    }
    ByteWriter content = CONTENT.acquireWriter(capacity);
    int[] frameEnds = new int[columns.length];
    int frameCount = 0;
    int frameStart = 0;
    for (ByteWriter column : columns) {
      int pendingBytes = content.size() - frameStart;
      if (pendingBytes >= MIN_COMPRESSED_BYTES
          && pendingBytes + column.size() > MAX_SHARED_FRAME_BYTES) {
        frameStart = content.size();
        frameEnds[frameCount++] = frameStart;
      }
      content.writeVarint(column.size()).writeRaw(column);
    }
    frameEnds[frameCount++] = content.size();
    ByteWriter payload = PAYLOAD.acquireWriter(capacity);
    payload.writeByte(ChangeBlock.FORMAT_VERSION).writeVarint(changeCount);
    if (content.size() < MIN_COMPRESSED_BYTES) {
      Compression.writeUncompressedSection(content, payload);
    } else {
      Compression.writeSection(content, Arrays.copyOf(frameEnds, frameCount), payload);
    }
    return payload.toByteArray();
  }

  private void clear() {
    for (ByteWriter column : columns) {
      column.clear();
    }
    patients.clear();
    users.clear();
    records.clear();
    fields.clear();
    patientCount = 0;
    changeCount = 0;
    nextOffset = 0;
    previousCommitMillis = 0;
  }

  private void startChange(long offset, long commitMillis, int patientIndex, long version) {
    ByteWriter gaps = getColumn(BlockColumn.GAPS).writeVarint(offset - nextOffset);
    getColumn(BlockColumn.COMMIT_TIMES).writeSignedVarint(commitMillis - previousCommitMillis);
    if (patientIndex < patientCount) {
      gaps.writeSignedVarint(version - versions[patientIndex] - 1);
    } else {
      getColumn(BlockColumn.FIRST_VERSIONS).writeVarint(version);
      if (patientCount++ == versions.length) {
        versions = Arrays.copyOf(versions, 2 * versions.length);
      }
    }
    versions[patientIndex] = version;
    nextOffset = offset + 1;
    previousCommitMillis = commitMillis;
    changeCount++;
  }

  /** Consumes {@code structureLength} bytes of {@code structure} and the values that follow. */
  private void writeOperations(ByteReader structure, int structureLength) {
    int valueStart = structure.getPosition() + structureLength;
    for (int remaining = copyVarint(structure, BlockColumn.HEADERS); remaining > 0; remaining--) {
      int header = copyVarint(structure, BlockColumn.HEADERS);
      writeName(structure, records);
      for (int setCount = header >>> Operations.SET_COUNT_SHIFT; setCount > 0; setCount--) {
        writeName(structure, fields);
        int length = copyVarint(structure, BlockColumn.VALUE_TAGS) >>> 1;
        getColumn(BlockColumn.selectValueColumn(length))
            .writeRaw(structure.getArray(), valueStart, length);
        valueStart += length;
      }
      if ((header & Operations.HAS_UNSET_FLAG) != 0) {
        for (int count = copyVarint(structure, BlockColumn.HEADERS); count > 0; count--) {
          writeName(structure, fields);
        }
      }
    }
    structure.skip(valueStart - structure.getPosition());
  }

  private int copyVarint(ByteReader source, BlockColumn column) {
    int value = source.readVarintAsInt();
    getColumn(column).writeVarint(value);
    return value;
  }

  private static int writeName(ByteReader source, NameWriter names) {
    int length = source.readCount();
    return names.writeName(source.getArray(), source.skip(length), length);
  }

  private NameWriter createNameWriter(BlockColumn references, BlockColumn names) {
    return new NameWriter(getColumn(references), getColumn(names));
  }

  private ByteWriter getColumn(BlockColumn column) {
    return columns[column.ordinal()];
  }
}
