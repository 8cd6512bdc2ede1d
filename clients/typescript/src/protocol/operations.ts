import { MalformedDataError } from '../errors.js';
import { ByteReader, ByteWriter, getVarintBytes } from './bytes.js';
import { JsonText } from './json-text.js';
import { decodeUtf8 } from './utf8.js';

/** The order of the elements is part of the binary format. */
export const OPERATION_KINDS = ['create', 'update', 'delete'] as const;
export const KIND_MASK = 3;
export const HAS_UNSET_FLAG = 4;
export const SET_COUNT_SHIFT = 3;
export const MAX_INT32 = 0x7fffffff;

export type OperationKind = (typeof OPERATION_KINDS)[number];

/** One operation on one record. Fields in `set` are written, then `unset` is removed. */
export interface Operation<Value = JsonText> {
  readonly op: OperationKind;
  readonly record: string;
  readonly set: ReadonlyMap<string, Value>;
  readonly unset: readonly string[];
}

/** Field values by record ID and field name. Maps keep names such as `__proto__` harmless. */
export type Records<Value = JsonText> = Map<string, Map<string, Value>>;

/** Returns the fields of `record` that a read needs, or undefined if it does not need the record. */
export type FieldSelector = (record: string) => readonly string[] | undefined;

/** A field value as a range of a shared buffer, so that a fold copies it without decoding it. */
export interface EncodedValue {
  readonly bytes: Uint8Array;
  readonly start: number;
  readonly tag: number;
}

/**
 * A list of operations in the server's binary encoding, as ranges of two shared buffers.
 *
 * The structure is a count and, for each operation, a header
 * (`kind | hasUnset << 2 | setCount << 3`), the record ID, each set field's name and value tag
 * (`length << 1 | isString`), and, if `hasUnset`, a list of names. The values are the JSON texts in
 * order, with the quotes of a string value left out.
 */
export class EncodedOperations {
  constructor(
    private readonly structure: Uint8Array,
    private readonly structureStart: number,
    private readonly structureEnd: number,
    private readonly values: Uint8Array,
    private readonly valuesStart: number,
    private readonly valuesEnd: number,
  ) {}

  /** Validates the next list of separate sections, and advances both readers past it. */
  private static scan(structure: ByteReader, values: ByteReader): EncodedOperations {
    const structureStart = structure.position;
    const valuesStart = values.position;
    for (let remaining = structure.readCount(); remaining > 0; remaining--) {
      const header = structure.readVarint(MAX_INT32);
      getKind(header);
      structure.skip(structure.readCount());
      skipFields(header, structure, values);
    }
    return new EncodedOperations(
      structure.bytes,
      structureStart,
      structure.position,
      values.bytes,
      valuesStart,
      values.position,
    );
  }

  /** Reads and validates what `write` wrote. */
  static read(reader: ByteReader): EncodedOperations {
    const structureLength = reader.readCount();
    const totalLength = reader.readCount();
    if (structureLength > totalLength) {
      throw new MalformedDataError(
        `structure of ${structureLength} bytes exceeds the total of ${totalLength}`,
      );
    }
    const start = reader.skip(totalLength);
    return EncodedOperations.scan(
      new ByteReader(reader.bytes, start, start + structureLength),
      new ByteReader(reader.bytes, start + structureLength, start + totalLength),
    );
  }

  static encode(operations: readonly Operation<EncodedValue>[]): EncodedOperations {
    const structure = new ByteWriter().writeVarint(operations.length);
    const values = new ByteWriter();
    for (const { op, record, set, unset } of operations) {
      const unsetFlag = unset.length > 0 ? HAS_UNSET_FLAG : 0;
      structure
        .writeVarint(OPERATION_KINDS.indexOf(op) | unsetFlag | (set.size << SET_COUNT_SHIFT))
        .writeString(record);
      for (const [name, { bytes, start, tag }] of set) {
        structure.writeString(name).writeVarint(tag);
        values.writeRaw(bytes, start, start + (tag >> 1));
      }
      if (unsetFlag !== 0) {
        structure.writeVarint(unset.length);
        unset.forEach((name) => structure.writeString(name));
      }
    }
    return new EncodedOperations(
      structure.toBytes(),
      0,
      structure.size,
      values.toBytes(),
      0,
      values.size,
    );
  }

  /** Returns the size of what `write` writes. */
  getByteCount(): number {
    const structureLength = this.structureEnd - this.structureStart;
    const totalLength = structureLength + this.valuesEnd - this.valuesStart;
    return getVarintBytes(structureLength) + getVarintBytes(totalLength) + totalLength;
  }

  write(writer: ByteWriter): ByteWriter {
    const structureLength = this.structureEnd - this.structureStart;
    return writer
      .writeVarint(structureLength)
      .writeVarint(structureLength + this.valuesEnd - this.valuesStart)
      .writeRaw(this.structure, this.structureStart, this.structureEnd)
      .writeRaw(this.values, this.valuesStart, this.valuesEnd);
  }

  /** With `selectFields`, the result sets only the selected fields, and lacks the other records. */
  decode(selectFields?: FieldSelector): Operation<EncodedValue>[] {
    const structure = new ByteReader(this.structure, this.structureStart, this.structureEnd);
    const values = new ByteReader(this.values, this.valuesStart, this.valuesEnd);
    const operations: Operation<EncodedValue>[] = [];
    for (let remaining = structure.readCount(); remaining > 0; remaining--) {
      const header = structure.readVarint();
      const record = structure.readString();
      const fields = selectFields?.(record);
      if (selectFields && !fields) {
        skipFields(header, structure, values);
        continue;
      }
      const set = new Map<string, EncodedValue>();
      for (let setCount = header >> SET_COUNT_SHIFT; setCount > 0; setCount--) {
        const name = structure.readString();
        const tag = structure.readVarint();
        const start = values.skip(tag >> 1);
        if (!fields || fields.includes(name)) {
          set.set(name, { bytes: this.values, start, tag });
        }
      }
      const unset = header & HAS_UNSET_FLAG ? structure.readList(() => structure.readString()) : [];
      operations.push({ op: getKind(header), record, set, unset });
    }
    return operations;
  }
}

/** Advances both readers past the fields of the operation that has `header`. */
function skipFields(header: number, structure: ByteReader, values: ByteReader): void {
  for (let setCount = header >> SET_COUNT_SHIFT; setCount > 0; setCount--) {
    structure.skip(structure.readCount());
    values.skip(structure.readVarint(MAX_INT32) >> 1);
  }
  for (let count = header & HAS_UNSET_FLAG ? structure.readCount() : 0; count > 0; count--) {
    structure.skip(structure.readCount());
  }
}

export function getKind(header: number): OperationKind {
  const kind = OPERATION_KINDS[header & KIND_MASK];
  if (kind === undefined) {
    throw new MalformedDataError(`unknown operation kind ${header & KIND_MASK}`);
  }
  return kind;
}

/** Applies `operations` to `records`. An update of a missing record does nothing. */
export function applyOperations<Value>(
  records: Records<Value>,
  operations: readonly Operation<Value>[],
): void {
  for (const { op, record, set, unset } of operations) {
    if (op === 'delete') {
      records.delete(record);
      continue;
    }
    if (op === 'create' && !records.has(record)) {
      records.set(record, new Map());
    }
    const fields = records.get(record);
    if (fields) {
      set.forEach((value, name) => fields.set(name, value));
      unset.forEach((name) => fields.delete(name));
    }
  }
}

export function decodeValues(records: Records<EncodedValue>): Records {
  const decoded: Records = new Map();
  for (const [record, values] of records) {
    const fields = new Map<string, JsonText>();
    for (const [name, { bytes, start, tag }] of values) {
      const text = decodeUtf8(bytes, start, start + (tag >> 1));
      fields.set(name, JsonText.wrapValidated(tag & 1 ? `"${text}"` : text));
    }
    decoded.set(record, fields);
  }
  return decoded;
}
