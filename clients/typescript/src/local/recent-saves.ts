import { isWholeRecord } from '../protocol/conflict-rules.js';
import type { ConflictRules } from '../protocol/conflict-rules.js';
import { listFields, listRecords, RecordWrites } from '../protocol/form.js';
import type { Dependency, Form } from '../protocol/form.js';
import { createKey, getKeyMillis } from '../protocol/keys.js';
import type { Mutation } from '../protocol/mutation.js';
import type { Operation } from '../protocol/operations.js';

const MAX_ENTRY_COUNT = 20_000;
const NO_WRITES = new RecordWrites();

/**
 * The keys of the writes that this client has queued since it was opened, whatever became of them.
 * The author of an open form has seen each of these saves, also one that has since left the queue.
 */
export class RecentSaves {
  /** By `PATIENT/RECORD`. Both maps have their least recently written entry first. */
  private readonly writesByRecord = new Map<string, { writes: RecordWrites; keyMillis: number }>();
  private readonly acknowledgements = new Map<string, { patient: string; version: number }>();

  private lastReplayKeyMillis = 0;

  /** Every save of this client with a later key is known. */
  private completeSinceKeyMillis = 0;

  /** @param getEarlierKeyMillis no save of a record before this client was opened has a later key */
  constructor(
    private readonly getEarlierKeyMillis: (patient: string, record: string) => number,
    readonly rules: ConflictRules,
  ) {}

  recordSave({ key, patient, operations, after, baseVersion }: Mutation): void {
    for (const record of listRecords(operations)) {
      const id = `${patient}/${record}`;
      const writes = this.writesByRecord.get(id)?.writes ?? new RecordWrites();
      for (const head of writes.heads) {
        if ((this.getVersion(head) ?? Infinity) <= baseVersion) {
          writes.heads.delete(head);
        }
      }
      writes.addHead(key, after);
      this.writesByRecord.delete(id);
      this.writesByRecord.set(id, { writes, keyMillis: getKeyMillis(key) });
    }
    for (const operation of operations) {
      this.writesByRecord
        .get(`${patient}/${operation.record}`)
        ?.writes.addOperation(key, operation);
    }
    for (const { keyMillis } of evictEntries(this.writesByRecord)) {
      this.completeSinceKeyMillis = Math.max(this.completeSinceKeyMillis, keyMillis);
    }
  }

  recordAcknowledgement({ key, patient }: Mutation, version: number): void {
    this.acknowledgements.set(key, { patient, version });
    evictEntries(this.acknowledgements);
  }

  getVersion(key: string): number | undefined {
    return this.acknowledgements.get(key)?.version;
  }

  /** After a restore, the versions of `patients` can belong to other writes. */
  recordReplay(patients: ReadonlySet<string>, keyMillis: number): void {
    this.lastReplayKeyMillis = keyMillis;
    for (const [key, { patient }] of this.acknowledgements) {
      if (patients.has(patient)) {
        this.acknowledgements.delete(key);
      }
    }
  }

  /** Returns whether `form` was opened before the last replay. */
  precedesReplay(form: Form): boolean {
    return form.lastKeyMillis < this.lastReplayKeyMillis;
  }

  forgetAll(lastKeyMillis: number): void {
    this.writesByRecord.clear();
    this.acknowledgements.clear();
    this.completeSinceKeyMillis = lastKeyMillis;
  }

  /** Returns the `after` of a save of `form`, without versions: what it showed, and the saves since. */
  listDependencies(form: Form, operations: readonly Operation[]): Dependency[] {
    const entries = new Map<
      string,
      { key: string; fields: [string, string][]; deletions: string[] }
    >();
    const getEntry = (key: string) => {
      const entry = entries.get(key) ?? { key, fields: [], deletions: [] };
      entries.set(key, entry);
      return entry;
    };
    const filterSaved = (key: string | undefined): string | undefined =>
      key !== undefined && getKeyMillis(key) > form.lastKeyMillis ? key : undefined;
    for (const [record, { fields, isDeleted }] of groupTargets(operations)) {
      const shown = form.shownWrites.get(record) ?? NO_WRITES;
      const saved = this.writesByRecord.get(`${form.patient}/${record}`)?.writes ?? NO_WRITES;
      const savedDeletion = filterSaved(saved.deletionSource);
      if (isDeleted || isWholeRecord(this.rules, record)) {
        [...shown.fieldSources.keys(), ...saved.fieldSources.keys()].forEach((field) =>
          fields.add(field),
        );
      }
      for (const field of fields) {
        const source =
          filterSaved(saved.fieldSources.get(field)) ??
          (savedDeletion ? undefined : shown.fieldSources.get(field));
        if (source) {
          getEntry(source).fields.push([record, field]);
        }
      }
      const deletionSource = savedDeletion ?? shown.deletionSource;
      if (deletionSource) {
        getEntry(deletionSource).deletions.push(record);
      }
      [...shown.heads, ...[...saved.heads].filter(filterSaved)].forEach(getEntry);
    }
    const unknownKeyMillis = operations.reduce(
      (millis, { record }) => Math.max(millis, this.getEarlierKeyMillis(form.patient, record)),
      this.completeSinceKeyMillis,
    );
    if (form.lastKeyMillis < unknownKeyMillis) {
      // The form may show a save that is no longer known. A key that is never pushed has it held.
      getEntry(createKey(unknownKeyMillis));
    }
    return [...entries.values()].sort((left, right) => (left.key < right.key ? -1 : 1));
  }
}

function groupTargets(
  operations: readonly Operation[],
): Map<string, { fields: Set<string>; isDeleted: boolean }> {
  const targets = new Map<string, { fields: Set<string>; isDeleted: boolean }>();
  for (const operation of operations) {
    const target = targets.get(operation.record) ?? { fields: new Set(), isDeleted: false };
    targets.set(operation.record, target);
    listFields(operation).forEach((field) => target.fields.add(field));
    target.isDeleted ||= operation.op === 'delete';
  }
  return targets;
}

/** Above the limit, removes and returns the older tenth. A `Map` is slow to find its first entry. */
function evictEntries<Value>(map: Map<string, Value>): Value[] {
  const evicted = [];
  for (const [key, value] of map.size > MAX_ENTRY_COUNT ? map : []) {
    if (map.size <= 0.9 * MAX_ENTRY_COUNT) {
      break;
    }
    map.delete(key);
    evicted.push(value);
  }
  return evicted;
}
