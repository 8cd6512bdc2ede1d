import { MalformedDataError } from '../errors.js';
import { ByteReader, ByteWriter } from './bytes.js';
import { selectPolicies } from './conflict-rules.js';
import type { ConflictRules } from './conflict-rules.js';
import type { Dependency, History } from './form.js';
import type { JsonText } from './json-text.js';
import { MAX_MUTATION_BYTES } from './limits.js';
import type { Mutation, MutationResult } from './mutation.js';
import { EncodedOperations } from './operations.js';
import type { EncodedValue, Operation } from './operations.js';
import { encodeUtf8 } from './utf8.js';

/** The media type of a binary push and of its response. See docs/internals/binary-format.md. */
export const PUSH_MEDIA_TYPE = 'application/vnd.epochsync.push';

/** The order of the elements is part of the binary format. */
export const RESULT_STATUSES = ['applied', 'held', 'rejected', 'retry'] as const;

const FORMAT_VERSION = 1;
const HOLD_ON_CONFLICT_FLAG = 1;
const HAS_AFTER_FLAG = 2;
const HAS_POLICIES_FLAG = 8;
const NEEDS_REVIEW_FLAG = 16;
const STATUS_MASK = 3;
const DUPLICATE_FLAG = 4;
const HAS_DETAILS_FLAG = 8;
/** The server counts this much for each name in `after`, besides its length. */
const NAME_OVERHEAD_BYTES = 8;

/** Builds the body of a push from a prefix of the mutations that it has encoded. */
export class PushEncoder {
  private readonly teams = new Map<string, number>();
  private readonly histories = new Map<string, number>();
  private readonly elements: { bytes: Uint8Array; team: number; history: number }[] = [];

  constructor(private readonly rules: ConflictRules) {}

  /** Encodes the next mutation, and returns the bytes that it adds to the body. */
  addMutation(mutation: Mutation): number {
    const historyCount = this.histories.size;
    const historyText = mutation.history && formatHistory(mutation.history);
    const team = addReference(this.teams, mutation.team);
    const history = addReference(this.histories, historyText);
    const writer = new ByteWriter()
      .writeVarint(2 * team + Number(mutation.createPatient))
      .writeVarint(history);
    writeMutation(mutation, this.rules, writer);
    this.elements.push({ bytes: writer.toBytes(), team, history });
    return writer.size + (history > historyCount ? (historyText?.length ?? 0) : 0);
  }

  /** Returns the body with the first `mutationCount` mutations. */
  encodeBody(mutationCount: number): Uint8Array<ArrayBuffer> {
    const elements = this.elements.slice(0, mutationCount);
    const teams = [...this.teams.keys()].slice(0, Math.max(0, ...elements.map(({ team }) => team)));
    const historyCount = Math.max(0, ...elements.map(({ history }) => history));
    const writer = new ByteWriter().writeVarint(FORMAT_VERSION);
    writeStrings(teams, writer);
    writer.writeVarint(historyCount);
    for (const text of [...this.histories.keys()].slice(0, historyCount)) {
      (JSON.parse(text) as string[]).forEach((member) => writer.writeString(member));
    }
    writer.writeVarint(elements.length);
    elements.forEach(({ bytes }) => writer.writeVarint(bytes.length).writeRaw(bytes));
    return new Uint8Array(writer.buffer.subarray(0, writer.size));
  }
}

/** Returns an upper bound of the size that the server compares with its limit. */
export function measureMutation(mutation: Mutation, rules: ConflictRules): number {
  const writer = new ByteWriter();
  writeMutation(mutation, rules, writer);
  const { overwriteFields, wholeRecords } = selectPolicies(rules, mutation.operations);
  const nameCount = (mutation.after ?? []).reduce(
    (count, { fields, deletions }) => count + 1 + fields.length + deletions.length,
    overwriteFields.length + wholeRecords.length,
  );
  return writer.size + NAME_OVERHEAD_BYTES * nameCount;
}

/** Throws a `RangeError` if the server would reject `mutation` for its size. */
export function checkMutationSize(mutation: Mutation, rules: ConflictRules): void {
  const byteCount = measureMutation(mutation, rules);
  if (byteCount > MAX_MUTATION_BYTES) {
    throw new RangeError(
      `the edit of patient ${mutation.patient} has ${byteCount} bytes, expected at most ${MAX_MUTATION_BYTES}`,
    );
  }
}

/** Returns the results in the response `body`, and the key of the first mutation that it answers. */
export function decodeResults(body: Uint8Array): { firstKey: string; results: MutationResult[] } {
  const reader = new ByteReader(body);
  reader.readFormatVersion('push response', FORMAT_VERSION);
  return { firstKey: reader.readString(), results: reader.readList(() => readResult(reader)) };
}

function formatHistory({ team, cursor }: History): string {
  return JSON.stringify([team, cursor]);
}

/** Returns 0 without a `value`, and otherwise its position in `table`, from 1. */
function addReference(table: Map<string, number>, value: string | undefined): number {
  if (value === undefined) {
    return 0;
  }
  const position = table.get(value) ?? table.size + 1;
  table.set(value, position);
  return position;
}

function writeMutation(mutation: Mutation, rules: ConflictRules, writer: ByteWriter): void {
  const { key, patient, operations, baseVersion, after, holdOnConflict } = mutation;
  const { overwriteFields, wholeRecords } = selectPolicies(rules, operations);
  const hasPolicies = overwriteFields.length + wholeRecords.length > 0;
  writer.writeString(key).writeString(patient);
  EncodedOperations.encode(operations.map(encodeValues))
    .write(writer)
    .writeVarint(2 * baseVersion) // The zigzag form of a natural number.
    .writeVarint(
      (holdOnConflict ? HOLD_ON_CONFLICT_FLAG : 0) |
        (after ? HAS_AFTER_FLAG : 0) |
        (hasPolicies ? HAS_POLICIES_FLAG : 0) |
        (mutation.needsReview ? NEEDS_REVIEW_FLAG : 0),
    );
  if (after) {
    writer.writeVarint(after.length);
    after.forEach((entry) => writeDependency(entry, writer));
  }
  if (hasPolicies) {
    writeFields(overwriteFields, writer);
    writeStrings(wholeRecords, writer);
  }
}

function writeDependency(
  { key, version, fields, deletions }: Dependency,
  writer: ByteWriter,
): void {
  writer.writeString(key).writeVarint(version ?? 0);
  writeFields(fields, writer);
  writeStrings(deletions, writer);
}

function writeFields(fields: Dependency['fields'], writer: ByteWriter): void {
  writer.writeVarint(fields.length);
  fields.forEach(([record, field]) => writer.writeString(record).writeString(field));
}

function writeStrings(texts: readonly string[], writer: ByteWriter): void {
  writer.writeVarint(texts.length);
  texts.forEach((text) => writer.writeString(text));
}

/** Sorts the fields by name, which saves the server from encoding them again. */
function encodeValues(operation: Operation): Operation<EncodedValue> {
  const fields = [...operation.set].sort(([left], [right]) => (left < right ? -1 : 1));
  return { ...operation, set: new Map(fields.map(([name, text]) => [name, encodeValue(text)])) };
}

function encodeValue({ text }: JsonText): EncodedValue {
  const bytes = encodeUtf8(text);
  const quoteLength = Number(text.startsWith('"'));
  return { bytes, start: quoteLength, tag: 2 * (bytes.length - 2 * quoteLength) + quoteLength };
}

function readResult(reader: ByteReader): MutationResult {
  const header = reader.readVarint(2 * HAS_DETAILS_FLAG - 1);
  const status = RESULT_STATUSES[header & STATUS_MASK] ?? 'retry';
  const version = status === 'applied' ? reader.readVarint() : undefined;
  if (version === 0) {
    throw new MalformedDataError('an applied result has version 0');
  }
  const reason = version === undefined ? reader.readString() : '';
  const hasDetails = (header & HAS_DETAILS_FLAG) !== 0;
  const conflicts = hasDetails ? reader.readList(() => readConflict(reader)) : [];
  const detail = hasDetails ? reader.readString() : '';
  const purgedRecords = hasDetails ? reader.readList(() => reader.readString()) : [];
  return {
    status,
    ...(version === undefined
      ? { reason }
      : { version, duplicate: (header & DUPLICATE_FLAG) !== 0, conflicts }),
    ...(detail !== '' && { detail }),
    ...(purgedRecords.length > 0 && { purgedRecords }),
  };
}

function readConflict(reader: ByteReader): { record: string; field?: string } {
  const [record, field] = [reader.readString(), reader.readString()];
  return field === '' ? { record } : { record, field };
}
