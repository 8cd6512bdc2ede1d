import { isPlainObject } from './json-text.js';
import { checkIdentifier } from './limits.js';
import type { Operation } from './operations.js';

/** A team and its cursor when a form was opened, from which the server detects a restore. */
export interface History {
  readonly team: string;
  readonly cursor: string;
}

/** An entry of a mutation's `after`: a write of this store that its author saw. */
export interface Dependency {
  readonly key: string;
  /** Absent until the write is acknowledged. */
  readonly version?: number | undefined;
  /** The mutation's fields whose value on screen came from that write, as pairs of record and field. */
  readonly fields: readonly (readonly [string, string])[];
  /** The mutation's records whose last deletion on screen came from that write. */
  readonly deletions: readonly string[];
}

/**
 * What a view showed: the `baseVersion` of an edit of that view. It has no field values, and it
 * survives `JSON.stringify`, so a draft can keep it.
 */
export interface ViewVersion {
  readonly patient: string;
  /** The server's version of the copy beneath this device's own writes. */
  readonly number: number;
  /** @internal */
  readonly history?: History | undefined;
  /** @internal The team in which the view showed an own admission without a copy. */
  readonly admissionTeam?: string | undefined;
  /** @internal The timestamp of the store's newest key. Saves with later keys followed the view. */
  readonly lastKeyMillis: number;
  /** @internal The own writes on top of the copy, by record. */
  readonly shownWrites: Readonly<Record<string, EncodedRecordWrites>>;
}

/** A `ViewVersion` in the form that is used to build `after`. */
export interface Form extends Omit<ViewVersion, 'shownWrites'> {
  readonly shownWrites: ReadonlyMap<string, RecordWrites>;
  /** Whether the decoded view showed only own writes, without a copy of the patient. */
  readonly showsAdmission?: boolean;
}

interface EncodedRecordWrites {
  readonly heads: readonly string[];
  readonly fieldSources: readonly (readonly [string, string])[];
  readonly deletionSource?: string | undefined;
}

/** What a sequence of writes has done to one record, as their keys. Its size is not that of the sequence. */
export class RecordWrites {
  constructor(
    /** The writes on which no later one depends. */
    readonly heads = new Set<string>(),
    /** The last write of each field since the last deletion. */
    readonly fieldSources = new Map<string, string>(),
    public deletionSource?: string | undefined,
  ) {}

  addHead(key: string, after: readonly Dependency[] = []): void {
    after.forEach((dependency) => this.heads.delete(dependency.key));
    this.heads.add(key);
  }

  addOperation(key: string, operation: Operation): void {
    if (operation.op === 'delete') {
      this.fieldSources.clear();
      this.deletionSource = key;
    }
    listFields(operation).forEach((field) => this.fieldSources.set(field, key));
  }
}

/** Returns the fields that `operation` sets or unsets. */
export function listFields({ set, unset }: Operation): string[] {
  return [...set.keys(), ...unset];
}

export function listRecords(operations: readonly Operation[]): string[] {
  return [...new Set(operations.map(({ record }) => record))];
}

export function encodeViewVersion({ shownWrites, ...form }: Form): ViewVersion {
  const entries = Array.from(
    shownWrites,
    ([record, { heads, fieldSources, deletionSource }]): [string, EncodedRecordWrites] => [
      record,
      { heads: [...heads], fieldSources: [...fieldSources], deletionSource },
    ],
  );
  return { ...form, shownWrites: Object.fromEntries(entries) };
}

/** Returns the part of `version` that concerns `records`. Throws a `TypeError` if it is invalid. */
export function decodeViewVersion(
  version: ViewVersion,
  patient: string,
  records: readonly string[],
): Form {
  if (
    !isPlainObject(version) ||
    !isPlainObject(version.shownWrites) ||
    ![version.number, version.lastKeyMillis].every((n) => Number.isSafeInteger(n) && n >= 0)
  ) {
    throw new TypeError('baseVersion must be the unchanged version of a view from getPatient');
  }
  if (version.patient !== patient) {
    throw new TypeError(`baseVersion is that of patient ${version.patient}, expected ${patient}`);
  }
  if (version.admissionTeam !== undefined) {
    checkIdentifier('baseVersion.admissionTeam', version.admissionTeam);
  }
  const shownWrites = new Map<string, RecordWrites>();
  for (const record of records) {
    const writes = Object.hasOwn(version.shownWrites, record) && version.shownWrites[record];
    if (writes) {
      const { heads, fieldSources, deletionSource } = writes;
      shownWrites.set(
        record,
        new RecordWrites(new Set(heads), new Map(fieldSources), deletionSource),
      );
    }
  }
  const showsAdmission =
    !version.history && version.number === 0 && Object.keys(version.shownWrites).length > 0;
  return { ...version, shownWrites, showsAdmission };
}
