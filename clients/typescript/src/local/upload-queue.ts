import { JsonText } from '../protocol/json-text.js';
import type { Mutation, MutationResult } from '../protocol/mutation.js';
import type { Operation } from '../protocol/operations.js';
import type { WriteBatch } from '../store/store.js';

const KEY_PREFIX = 'mutation/';

/** A mutation of this device and what became of it. `result` is absent until the server answers. */
export interface QueuedMutation extends Mutation {
  readonly result?: MutationResult | undefined;
  /** Whether operations on purged data were removed from `operations`. */
  readonly isPurgedDataErased?: boolean;
  /** The records of those operations. */
  readonly purgedRecords?: readonly string[];
  /** Whether `operations` was emptied because the device lost the patient of a held or discarded write. */
  readonly isTextErased?: boolean;
  /** @internal Whether a later write has a field in common with it. Unknown in a row of release 0.1.0. */
  readonly isSuperseded?: boolean;
  /** @internal Whether it creates a patient that a page has already delivered or removed. */
  readonly isCreationObsolete?: boolean;
}

type StoredOperation = Omit<Operation, 'set'> & { readonly set: [string, string][] };
type StoredMutation = Omit<QueuedMutation, 'operations' | 'holdOnConflict'> & {
  /** Absent in a row of release 0.1.0, whose `holdOnConflict: false` was only the default. */
  readonly overwrites?: boolean;
  readonly operations: StoredOperation[];
};

/**
 * This device's mutations in the order of their writing. Methods change memory at once and add
 * their writes to `batch`. Metadata keys are `mutation/SEQUENCE_NUMBER`.
 */
export class UploadQueue {
  // Both maps iterate in queue order, because replacing a value keeps its position.
  private readonly entries = new Map<
    string,
    { readonly sequenceNumber: number; readonly mutation: QueuedMutation }
  >();
  private readonly mutationsByPatient = new Map<string, Map<string, QueuedMutation>>();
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
      this.indexMutation(sequenceNumber, parseMutation(json));
      this.nextSequenceNumber = sequenceNumber + 1;
    }
    this.hasLegacyMutations = this.listAll().some(({ isSuperseded }) => isSuperseded === undefined);
  }

  get(key: string): QueuedMutation | undefined {
    return this.entries.get(key)?.mutation;
  }

  listAll(): QueuedMutation[] {
    return Array.from(this.entries.values(), ({ mutation }) => mutation);
  }

  listQueued(): QueuedMutation[] {
    return this.listAll().filter(({ result }) => !result);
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

  /** Appends `mutation`, or replaces the one that has its key. */
  put(mutation: QueuedMutation): void {
    const sequenceNumber =
      this.entries.get(mutation.key)?.sequenceNumber ?? this.nextSequenceNumber++;
    this.indexMutation(sequenceNumber, mutation);
    this.batch.metadata.set(`${KEY_PREFIX}${sequenceNumber}`, serializeMutation(mutation));
  }

  remove({ key, patient }: Mutation): void {
    const entry = this.entries.get(key);
    if (entry) {
      this.entries.delete(key);
      this.batch.metadata.set(`${KEY_PREFIX}${entry.sequenceNumber}`, null);
      const mutations = this.mutationsByPatient.get(patient);
      if (mutations?.delete(key) && mutations.size === 0) {
        this.mutationsByPatient.delete(patient);
      }
    }
  }

  private indexMutation(sequenceNumber: number, mutation: QueuedMutation): void {
    this.entries.set(mutation.key, { sequenceNumber, mutation });
    const mutations =
      this.mutationsByPatient.get(mutation.patient) ?? new Map<string, QueuedMutation>();
    this.mutationsByPatient.set(mutation.patient, mutations.set(mutation.key, mutation));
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
  const { overwrites, ...stored } = JSON.parse(json) as StoredMutation;
  const operations = stored.operations.map((operation) => ({
    ...operation,
    set: new Map(operation.set.map(([name, text]) => [name, JsonText.wrapValidated(text)])),
  }));
  return { ...stored, operations, holdOnConflict: !overwrites };
}
