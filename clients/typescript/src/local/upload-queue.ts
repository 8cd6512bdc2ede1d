import { JsonText } from '../protocol/json-text.js';
import type { Mutation, MutationResult } from '../protocol/mutation.js';
import type { Operation } from '../protocol/operations.js';
import type { WriteBatch } from '../store/store.js';
import { ShownWrites } from './shown-writes.js';
import { isRefused, isRetained, permitsDeletion } from './write-state.js';
import type { DeletionCause } from './write-state.js';

const KEY_PREFIX = 'mutation/';

/** A mutation of this device and what became of it. `result` is absent until the server answers. */
export interface QueuedMutation extends Mutation {
  readonly result?: MutationResult | undefined;
  /** The held write that must be withdrawn before this one is pushed. Only the state `replacing` has it. */
  readonly replacedKey?: string | undefined;
  /** Whether operations on purged data were removed from `operations`. */
  readonly isPurgedDataErased?: boolean;
  /** The records of those operations. */
  readonly purgedRecords?: readonly string[];
  /** Whether `operations` is empty because the device has no copy of the patient of a held or discarded write. */
  readonly isTextErased?: boolean;
  /** @internal Whether it was acknowledged, and then queued again. An answer that is no duplicate resets it. */
  readonly wasReplayed?: boolean;
  /** @internal When a copy included it. It stays set while such a mutation is queued again. */
  readonly retainedAtMillis?: number | undefined;
  /** @internal Whether its version is certainly that of the same change in a copy. */
  readonly ownsVersion?: boolean;
  /** @internal Whether its base can be of an earlier history than the acknowledged versions, so that a replay must not lower it. */
  readonly isBaseFinal?: boolean;
  /** @internal Whether it creates a patient that a page has already delivered or removed. */
  readonly isCreationObsolete?: boolean;
  /** @internal How many states or changes have not matched it since its last status call. */
  readonly uncheckedStateCount?: number | undefined;
}

interface Entry {
  readonly sequenceNumber: number;
  readonly mutation: QueuedMutation;
}

type KeyIndex = Map<string, Set<string>>;
type StoredOperation = Omit<Operation, 'set'> & { readonly set: [string, string][] };
type StoredMutation = Omit<QueuedMutation, 'operations' | 'holdOnConflict' | 'baseVersion'> & {
  /** Absent in a row of release 0.1.0 whose patient was not visible. */
  readonly baseVersion?: number;
  /** Absent in a row of release 0.1.0, whose `holdOnConflict: false` was only the default. */
  readonly overwrites?: boolean;
  readonly operations: StoredOperation[];
};

/**
 * This device's mutations in the order of their writing. Methods change memory at once and add
 * their writes to `batch`. Metadata keys are `mutation/SEQUENCE_NUMBER`.
 *
 * An applied mutation that a copy includes is retained for a replay after a restore. Only the methods
 * that say so return it.
 */
export class UploadQueue {
  // Both maps iterate in queue order, because replacing a value keeps its position.
  private readonly entries = new Map<string, Entry>();
  private readonly mutationsByPatient = new Map<string, Map<string, QueuedMutation>>();
  /** In the order of their retention. */
  private readonly retainedEntries = new Map<string, Entry>();
  private readonly retainedKeysByPatient: KeyIndex = new Map();
  /** The keys of the mutations that show a new patient, by `PATIENT/TEAM`. */
  private readonly creationKeys: KeyIndex = new Map();
  /** The keys of the mutations that have an entry without a version, by the key of that entry. */
  private readonly dependentKeys: KeyIndex = new Map();
  /** The keys of the mutations that have `uncheckedStateCount`. */
  private readonly uncheckedKeys = new Set<string>();
  private nextSequenceNumber = 0;
  /** Whether the store had a mutation of release 0.1.0 or 0.2.0 when it was read. */
  readonly hasLegacyMutations: boolean;

  constructor(
    private readonly batch: WriteBatch,
    metadata: ReadonlyMap<string, string>,
  ) {
    const rows = [...metadata]
      .filter(([key]) => key.startsWith(KEY_PREFIX))
      .map(([key, json]) => ({ sequenceNumber: Number(key.slice(KEY_PREFIX.length)), json }))
      .sort((left, right) => left.sequenceNumber - right.sequenceNumber);
    for (const { sequenceNumber, json } of rows) {
      const mutation = parseMutation(json);
      if (isRetained(mutation)) {
        this.indexRetained(sequenceNumber, mutation);
      } else {
        this.indexMutation(sequenceNumber, mutation);
      }
      this.indexUnchecked(mutation);
      this.nextSequenceNumber = sequenceNumber + 1;
    }
    this.hasLegacyMutations = this.listAll().some(({ after }) => !after);
  }

  get(key: string): QueuedMutation | undefined {
    return this.entries.get(key)?.mutation;
  }

  getWithRetained(key: string): QueuedMutation | undefined {
    return this.findEntry(key)?.mutation;
  }

  /** Returns the mutations that have `uncheckedStateCount`, also retained ones. */
  listUnchecked(): QueuedMutation[] {
    return [...this.uncheckedKeys].flatMap((key) => this.getWithRetained(key) ?? []);
  }

  isEmpty(): boolean {
    return this.entries.size === 0;
  }

  hasPatient(patient: string): boolean {
    return this.mutationsByPatient.has(patient);
  }

  /**
   * Returns whether a mutation creates the undelivered `patient` in `team`, and neither it nor one
   * of its dependencies was refused.
   */
  isCreating(patient: string, team: string): boolean {
    if (!this.creationKeys.has(`${patient}/${team}`)) {
      return false;
    }
    const shown = new ShownWrites(undefined, []);
    for (const mutation of this.mutationsByPatient.get(patient)?.values() ?? []) {
      const isBlocked = !mutation.result && shown.isBlocked(mutation);
      shown.add(mutation);
      if (!isBlocked && mutation.team === team && createsUndeliveredPatient(mutation)) {
        return true;
      }
    }
    return false;
  }

  /** Returns all mutations, also retained ones, in queue order. */
  listWithRetained(): QueuedMutation[] {
    return [...this.retainedEntries.values(), ...this.entries.values()]
      .sort((left, right) => left.sequenceNumber - right.sequenceNumber)
      .map(({ mutation }) => mutation);
  }

  listAll(): QueuedMutation[] {
    return Array.from(this.entries.values(), ({ mutation }) => mutation);
  }

  /**
   * Returns the unanswered mutations of `patient`, as they are pushed. Those before an admission can
   * create the patient too, so that their outcome does not depend on where a push ends.
   */
  listQueued(patient: string): QueuedMutation[] {
    const mutations = this.listForPatient(patient).filter(({ result }) => !result);
    const admissionIndex = mutations.findIndex(({ createPatient }) => createPatient);
    const team = mutations[admissionIndex]?.team;
    return admissionIndex <= 0
      ? mutations
      : mutations.map((mutation, index) =>
          // With createPatient, base version 0 would mean that the author saw no copy.
          index < admissionIndex && !(mutation.history && mutation.baseVersion === 0)
            ? { ...mutation, team, createPatient: true }
            : mutation,
        );
  }

  /** Returns the mutations that depend on one of `keys`, and do not have its version. */
  listDependents(keys: Iterable<string>): QueuedMutation[] {
    const dependents = new Set(
      [...keys].flatMap((key) => [...(this.dependentKeys.get(key) ?? [])]),
    );
    return [...dependents].flatMap((key) => this.get(key) ?? []);
  }

  listHeld(patient: string): QueuedMutation[] {
    return this.listForPatient(patient).filter(({ result }) => result?.status === 'held');
  }

  listApplied(): QueuedMutation[] {
    return this.listAll().filter(({ result }) => result?.status === 'applied');
  }

  listUnapplied(): QueuedMutation[] {
    return this.listAll().filter(({ result }) => result?.status !== 'applied');
  }

  listPatients(): string[] {
    return [...this.mutationsByPatient.keys()];
  }

  listForPatient(patient: string): QueuedMutation[] {
    return [...(this.mutationsByPatient.get(patient)?.values() ?? [])];
  }

  get retainedCount(): number {
    return this.retainedEntries.size;
  }

  /** Yields the retained mutations, oldest first. */
  *iterateRetained(): Generator<QueuedMutation> {
    for (const { mutation } of this.retainedEntries.values()) {
      yield mutation;
    }
  }

  listRetainedPatients(): string[] {
    return [...this.retainedKeysByPatient.keys()];
  }

  listRetained(patient: string): QueuedMutation[] {
    return [...(this.retainedKeysByPatient.get(patient) ?? [])].flatMap(
      (key) => this.retainedEntries.get(key)?.mutation ?? [],
    );
  }

  /** Moves the retained mutations of `patients` back into the queue. The caller must `put` each. */
  reopenRetained(patients: ReadonlySet<string>): void {
    const reopened = [...this.retainedEntries.values()].filter(({ mutation }) =>
      patients.has(mutation.patient),
    );
    if (reopened.length > 0) {
      const entries = [...reopened, ...this.entries.values()].sort(
        (left, right) => left.sequenceNumber - right.sequenceNumber,
      );
      entries.forEach(({ mutation }) => this.unindexMutation(mutation));
      entries.forEach(({ sequenceNumber, mutation }) =>
        this.indexMutation(sequenceNumber, mutation),
      );
    }
  }

  /** Appends `mutation`, or replaces the one that has its key, also a retained one. */
  put(mutation: QueuedMutation): void {
    const sequenceNumber =
      this.findEntry(mutation.key)?.sequenceNumber ?? this.nextSequenceNumber++;
    if (isRetained(mutation)) {
      this.unindexMutation(mutation);
      this.indexRetained(sequenceNumber, mutation);
    } else {
      this.indexMutation(sequenceNumber, mutation);
    }
    this.indexUnchecked(mutation);
    this.batch.metadata.set(`${KEY_PREFIX}${sequenceNumber}`, serializeMutation(mutation));
  }

  /** Removes the mutation, also a retained one, if its state permits that for `cause`. Returns whether it does. */
  remove(mutation: QueuedMutation, cause: DeletionCause): boolean {
    const isPermitted = permitsDeletion(mutation, cause);
    if (isPermitted) {
      this.undoEnqueue(mutation);
    }
    return isPermitted;
  }

  /** Removes the mutation in any state, which is right only if the call that stored it has thrown. */
  undoEnqueue(mutation: Mutation): void {
    const entry = this.findEntry(mutation.key);
    if (entry) {
      this.unindexMutation(mutation);
      if (this.uncheckedKeys.delete(mutation.key)) {
        // Its text may be purged, which no page will report.
        this.batch.erasesData = true;
      }
      this.batch.metadata.set(`${KEY_PREFIX}${entry.sequenceNumber}`, null);
    }
  }

  private findEntry(key: string): Entry | undefined {
    return this.entries.get(key) ?? this.retainedEntries.get(key);
  }

  private indexUnchecked({ key, uncheckedStateCount }: QueuedMutation): void {
    this.uncheckedKeys[uncheckedStateCount ? 'add' : 'delete'](key);
  }

  private indexRetained(sequenceNumber: number, mutation: QueuedMutation): void {
    this.retainedEntries.set(mutation.key, { sequenceNumber, mutation });
    addKey(this.retainedKeysByPatient, mutation.patient, mutation.key);
  }

  private unindexMutation({ key, patient }: Mutation): void {
    const entry = this.entries.get(key);
    if (entry) {
      this.updateIndexes(entry.mutation, removeKey);
      this.entries.delete(key);
      const mutations = this.mutationsByPatient.get(patient);
      if (mutations?.delete(key) && mutations.size === 0) {
        this.mutationsByPatient.delete(patient);
      }
    }
    this.retainedEntries.delete(key);
    removeKey(this.retainedKeysByPatient, patient, key);
  }

  private indexMutation(sequenceNumber: number, mutation: QueuedMutation): void {
    const previous = this.get(mutation.key);
    if (previous) {
      this.updateIndexes(previous, removeKey);
    }
    this.updateIndexes(mutation, addKey);
    this.entries.set(mutation.key, { sequenceNumber, mutation });
    const mutations =
      this.mutationsByPatient.get(mutation.patient) ?? new Map<string, QueuedMutation>();
    this.mutationsByPatient.set(mutation.patient, mutations.set(mutation.key, mutation));
  }

  private updateIndexes(mutation: QueuedMutation, update: typeof addKey): void {
    const { key, patient, team = '', after = [] } = mutation;
    if (createsUndeliveredPatient(mutation)) {
      update(this.creationKeys, `${patient}/${team}`, key);
    }
    after
      .filter(({ version }) => version === undefined)
      .forEach((entry) => update(this.dependentKeys, entry.key, key));
  }
}

/** Returns the keys of the mutations whose rows `metadata` has and `previous` lacks. */
export function listAddedKeys(
  previous: ReadonlyMap<string, string>,
  metadata: ReadonlyMap<string, string>,
): string[] {
  return [...metadata]
    .filter(([row]) => row.startsWith(KEY_PREFIX) && !previous.has(row))
    .map(([, json]) => parseMutation(json).key);
}

function addKey(index: KeyIndex, id: string, key: string): void {
  index.set(id, (index.get(id) ?? new Set<string>()).add(key));
}

function removeKey(index: KeyIndex, id: string, key: string): void {
  const keys = index.get(id);
  if (keys?.delete(key) && keys.size === 0) {
    index.delete(id);
  }
}

function serializeMutation({ holdOnConflict, ...mutation }: QueuedMutation): string {
  const operations = mutation.operations.map((operation) => ({
    ...operation,
    set: Array.from(operation.set, ([name, { text }]): [string, string] => [name, text]),
  }));
  return JSON.stringify({
    ...mutation,
    operations,
    overwrites: !holdOnConflict,
  } satisfies StoredMutation);
}

function parseMutation(json: string): QueuedMutation {
  const { overwrites, baseVersion = 0, ...stored } = JSON.parse(json) as StoredMutation;
  const operations = stored.operations.map((operation) => ({
    ...operation,
    set: new Map(operation.set.map(([name, text]) => [name, JsonText.wrapValidated(text)])),
  }));
  return { ...stored, baseVersion, operations, holdOnConflict: !overwrites };
}

export function createsUndeliveredPatient(mutation: QueuedMutation): boolean {
  return mutation.createPatient && !mutation.isCreationObsolete && !isRefused(mutation);
}
