import { MalformedDataError } from '../errors.js';
import { ByteWriter } from './bytes.js';
import type { ByteReader } from './bytes.js';
import type { ChangeEvent } from './events.js';
import { MAX_FRAME_BYTES } from './limits.js';
import {
  EncodedOperations,
  getKind,
  HAS_UNSET_FLAG,
  KIND_MASK,
  MAX_INT32,
  SET_COUNT_SHIFT,
} from './operations.js';
import { SymbolReader } from './symbols.js';

export const BLOCK_FORMAT_VERSION = 2;

const TYPICAL_STRUCTURE_BYTES = 32;
const TYPICAL_VALUE_BYTES = 64;
const FIELD_COUNT_SHIFT = 2;
const UNSET_TAG = 0;
const SPACE = 0x20;
const DIGIT_PLACEHOLDER = 0x30;

/** The order of the properties is part of the binary format. */
function readColumns(content: ByteReader) {
  return {
    gaps: content.readSlice(),
    operationCounts: content.readSlice(),
    headers: content.readSlice(),
    tags: content.readSlice(),
    commitTimes: content.readSlice(),
    firstVersions: content.readSlice(),
    patients: new SymbolReader(content),
    users: new SymbolReader(content),
    records: new SymbolReader(content),
    fields: new SymbolReader(content),
    words: new SymbolReader(content),
    digits: content.readSlice(),
  };
}

/** Returns whether `byte` is one of `,.:;`. */
function isPunctuation(byte: number | undefined): boolean {
  return byte === 0x2c || byte === 0x2e || byte === 0x3a || byte === 0x3b;
}

/** What the next change of a patient is predicted from. */
interface PatientHistory {
  version: number;
  userId: number;
  recordId: number;
}

/** Converts the columns of a block to lists of operations, which share their buffers. */
class OperationsReader {
  private readonly structure: ByteWriter;
  private readonly values: ByteWriter;
  private readonly setTags: number[] = [];
  private expandedByteCount = 0;

  constructor(
    private readonly columns: ReturnType<typeof readColumns>,
    changeCount: number,
  ) {
    this.structure = new ByteWriter(changeCount * TYPICAL_STRUCTURE_BYTES);
    this.values = new ByteWriter(changeCount * TYPICAL_VALUE_BYTES);
  }

  readOperations(history: PatientHistory): EncodedOperations {
    const { structure, values } = this;
    const structureStart = structure.size;
    const valuesStart = values.size;
    const operationCount = this.columns.operationCounts.readVarint(MAX_INT32);
    structure.writeVarint(operationCount);
    for (let index = 0; index < operationCount; index++) {
      this.expandOperation(history);
    }
    return new EncodedOperations(
      structure.buffer,
      structureStart,
      structure.size,
      values.buffer,
      valuesStart,
      values.size,
    );
  }

  private expandOperation(history: PatientHistory): void {
    const { structure, setTags } = this;
    const { headers, tags, records, fields } = this.columns;
    const header = headers.readVarint(MAX_INT32);
    getKind(header);
    const fieldCount = header >> FIELD_COUNT_SHIFT;
    let setCount = 0;
    for (let index = 0; index < fieldCount; index++) {
      const tag = tags.readVarint(MAX_INT32);
      if (tag !== UNSET_TAG) {
        if (setCount < index || tag >> 1 === 0) {
          throw new MalformedDataError(`set field ${index} has no words or follows an unset field`);
        }
        setTags[setCount++] = tag;
      }
    }
    const unsetFlag = setCount < fieldCount ? HAS_UNSET_FLAG : 0;
    structure.writeVarint((header & KIND_MASK) | unsetFlag | (setCount << SET_COUNT_SHIFT));
    history.recordId = records.readId(history.recordId);
    this.countExpansion(records.copyName(history.recordId, structure));
    for (let index = 0; index < fieldCount; index++) {
      if (index === setCount) {
        structure.writeVarint(fieldCount - setCount);
      }
      this.countExpansion(fields.copyName(fields.readId(), structure));
      if (index < setCount) {
        const tag = setTags[index] ?? 0;
        structure.writeVarint((this.expandValue(tag >> 1) << 1) | (tag & 1));
      }
    }
  }

  /** Appends the value that has the next `wordCount` words, and returns its length. */
  private expandValue(wordCount: number): number {
    const { values } = this;
    const { words, digits } = this.columns;
    const { bytes } = words;
    const valueStart = values.size;
    for (let index = 0; index < wordCount; index++) {
      const id = words.readId();
      const start = words.getStart(id);
      const end = words.getStart(id + 1);
      this.countExpansion(end - start);
      values.reserve(1 + end - start);
      const { buffer } = values;
      let { size } = values;
      if (index > 0 && (start === end || !isPunctuation(bytes[start]))) {
        buffer[size++] = SPACE;
      }
      for (let position = start; position < end; position++) {
        const byte = bytes[position] ?? 0;
        buffer[size++] = byte === DIGIT_PLACEHOLDER ? digits.readByte() : byte;
      }
      values.size = size;
    }
    return values.size - valueStart;
  }

  private countExpansion(byteCount: number): void {
    this.expandedByteCount += byteCount;
    if (this.expandedByteCount > MAX_FRAME_BYTES) {
      throw new MalformedDataError(
        `operations of a block expand to more than ${MAX_FRAME_BYTES} bytes`,
      );
    }
  }
}

/** Yields those of the `changeCount` changes in `content` that are at or after `fromOffset`. */
export function* readChanges(
  changeCount: number,
  content: ByteReader,
  fromOffset: number,
): Generator<ChangeEvent> {
  const columns = readColumns(content);
  const { gaps, commitTimes, firstVersions, patients, users } = columns;
  const operations = new OperationsReader(columns, changeCount);
  const histories: PatientHistory[] = [];
  for (let index = 0, offset = -1, committedAtMillis = 0; index < changeCount; index++) {
    offset += 1 + gaps.readVarint();
    committedAtMillis += commitTimes.readSignedVarint();
    const patientId = patients.readId();
    const history = (histories[patientId] ??= {
      version: firstVersions.readVarint() - 1,
      userId: 0,
      recordId: 0,
    });
    history.version += 1 + gaps.readSignedVarint();
    history.userId = users.readId(history.userId);
    const change: ChangeEvent = {
      type: 'change',
      patient: patients.decodeName(patientId),
      version: history.version,
      user: users.decodeName(history.userId),
      committedAtMillis,
      operations: operations.readOperations(history),
    };
    if (offset >= fromOffset) {
      yield change;
    }
  }
}
