import { MalformedDataError } from '../errors.js';
import { ByteReader, ByteWriter } from './bytes.js';
import type { ChangeEvent } from './events.js';
import { MAX_FRAME_BYTES } from './limits.js';
import {
  EncodedOperations,
  getKind,
  HAS_UNSET_FLAG,
  MAX_INT32,
  SET_COUNT_SHIFT,
} from './operations.js';

const MAX_SHORT_VALUE_BYTES = 32;
const TYPICAL_STRUCTURE_BYTES = 32;

/** A sequence of names. The reference 0 is the next unread name, and others are an index plus 1. */
class NameReader<Name> {
  private readonly table: Name[] = [];

  constructor(
    private readonly references: ByteReader,
    private readonly readNewName: () => Name,
  ) {}

  readName(): Name {
    const reference =
      this.references.readVarint(this.table.length) || this.table.push(this.readNewName());
    return this.table[reference - 1] as Name;
  }
}

interface ByteRange {
  readonly bytes: Uint8Array;
  readonly start: number;
  readonly end: number;
}

function skipString(reader: ByteReader): ByteRange {
  return { bytes: reader.bytes, start: reader.skip(reader.readCount()), end: reader.position };
}

/** The order of the properties is part of the binary format. */
function readColumns(content: ByteReader) {
  const readColumn = () =>
    new ByteReader(content.bytes, content.skip(content.readCount()), content.position);
  return {
    gaps: readColumn(),
    commitTimes: readColumn(),
    firstVersions: readColumn(),
    headers: readColumn(),
    valueTags: readColumn(),
    patientReferences: readColumn(),
    userReferences: readColumn(),
    recordReferences: readColumn(),
    fieldReferences: readColumn(),
    patientNames: readColumn(),
    userNames: readColumn(),
    recordNames: readColumn(),
    fieldNames: readColumn(),
    shortValues: readColumn(),
    longValues: readColumn(),
  };
}

/** Converts the columns of a block to lists of operations, which share their buffers. */
class OperationsReader {
  private readonly records: NameReader<ByteRange>;
  private readonly fields: NameReader<ByteRange>;
  private readonly structure: ByteWriter;
  private readonly mergedValues = new ByteWriter();
  private nameByteCount = 0;

  constructor(
    private readonly columns: ReturnType<typeof readColumns>,
    changeCount: number,
  ) {
    this.structure = new ByteWriter(changeCount * TYPICAL_STRUCTURE_BYTES);
    const { recordReferences, recordNames, fieldReferences, fieldNames } = columns;
    this.records = new NameReader(recordReferences, () => skipString(recordNames));
    this.fields = new NameReader(fieldReferences, () => skipString(fieldNames));
  }

  readOperations(): EncodedOperations {
    const { structure } = this;
    const { valueTags, shortValues, longValues } = this.columns;
    const structureStart = structure.size;
    const tagsStart = valueTags.position;
    let shortByteCount = 0;
    let byteCount = 0;
    for (let remaining = this.copyHeader(); remaining > 0; remaining--) {
      const header = this.copyHeader();
      getKind(header);
      this.expandName(this.records);
      for (let setCount = header >> SET_COUNT_SHIFT; setCount > 0; setCount--) {
        this.expandName(this.fields);
        const tag = valueTags.readVarint(MAX_INT32);
        structure.writeVarint(tag);
        byteCount += tag >> 1;
        shortByteCount += tag >> 1 <= MAX_SHORT_VALUE_BYTES ? tag >> 1 : 0;
      }
      for (let count = header & HAS_UNSET_FLAG ? this.copyHeader() : 0; count > 0; count--) {
        this.expandName(this.fields);
      }
    }
    // Values that are all in one column are adjacent there, and need no copy.
    let values = shortByteCount === 0 ? longValues : shortValues;
    if (shortByteCount > 0 && shortByteCount < byteCount) {
      values = this.mergeValues(new ByteReader(valueTags.bytes, tagsStart, valueTags.position));
    }
    return new EncodedOperations(
      structure.buffer,
      structureStart,
      structure.size,
      values.bytes,
      values.skip(byteCount),
      values.position,
    );
  }

  private copyHeader(): number {
    const header = this.columns.headers.readVarint(MAX_INT32);
    this.structure.writeVarint(header);
    return header;
  }

  private mergeValues(tags: ByteReader): ByteReader {
    const { mergedValues, columns } = this;
    const start = mergedValues.size;
    while (tags.hasRemaining()) {
      const length = tags.readVarint() >> 1;
      const column = length <= MAX_SHORT_VALUE_BYTES ? columns.shortValues : columns.longValues;
      mergedValues.writeRaw(column.bytes, column.skip(length), column.position);
    }
    return new ByteReader(mergedValues.buffer, start, mergedValues.size);
  }

  private expandName(names: NameReader<ByteRange>): void {
    const { bytes, start, end } = names.readName();
    this.nameByteCount += end - start;
    if (this.nameByteCount > MAX_FRAME_BYTES) {
      throw new MalformedDataError(`names of a block expand to more than ${MAX_FRAME_BYTES} bytes`);
    }
    this.structure.writeVarint(end - start).writeRaw(bytes, start, end);
  }
}

/** Returns those of the `changeCount` changes in `content` that are at or after `fromOffset`. */
export function readChanges(
  changeCount: number,
  content: ByteReader,
  fromOffset: number,
): ChangeEvent[] {
  const columns = readColumns(content);
  const operations = new OperationsReader(columns, changeCount);
  const users = new NameReader(columns.userReferences, () => columns.userNames.readString());
  const patients = new NameReader(columns.patientReferences, () => ({
    id: columns.patientNames.readString(),
    version: columns.firstVersions.readVarint(),
    changeCount: 0,
  }));
  const changes: ChangeEvent[] = [];
  for (let index = 0, offset = -1, committedAtMillis = 0; index < changeCount; index++) {
    offset += 1 + columns.gaps.readVarint();
    committedAtMillis += columns.commitTimes.readSignedVarint();
    const patient = patients.readName();
    if (patient.changeCount++ > 0) {
      patient.version += 1 + columns.gaps.readSignedVarint();
    }
    const change: ChangeEvent = {
      type: 'change',
      patient: patient.id,
      version: patient.version,
      user: users.readName(),
      committedAtMillis,
      operations: operations.readOperations(),
    };
    if (offset >= fromOffset) {
      changes.push(change);
    }
  }
  return changes;
}
