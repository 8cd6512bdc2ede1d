import { type Dependency, listRecords, RecordWrites } from '../protocol/form.js';
import { MAX_MUTATION_BYTES } from '../protocol/limits.js';
import { measureMutation } from '../protocol/push.js';
import type { RecentSaves } from './recent-saves.js';
import type { QueuedMutation } from './upload-queue.js';

/** Keeps the replay of a patient linear in the number of its writes. */
const MAX_MOVED_WRITES = 256;

/**
 * Moves the own writes at the top of a base into `after`. The server can then check the write after
 * a restore that has lost only those, because they are replayed before it.
 */
export class BaseLowering {
  private readonly ownMutationsByVersion = new Map<number | undefined, QueuedMutation>();

  constructor(private readonly saves: RecentSaves) {}

  /** Returns `mutation` with its lowest base. Pass it one patient's mutations in queue order. */
  lowerBase(mutation: QueuedMutation): QueuedMutation {
    const lowered = this.moveOwnWrites(mutation);
    if (mutation.ownsVersion && mutation.operations.length > 0) {
      this.ownMutationsByVersion.set(mutation.result?.version, lowered);
    }
    return lowered;
  }

  private moveOwnWrites(mutation: QueuedMutation): QueuedMutation {
    const { patient, operations, after, isBaseFinal } = mutation;
    const moved: QueuedMutation[] = [];
    for (
      let own;
      moved.length < MAX_MOVED_WRITES &&
      (own = this.ownMutationsByVersion.get(mutation.baseVersion - moved.length));
    ) {
      moved.push(own);
    }
    if (!after || isBaseFinal || moved.length === 0) {
      return mutation;
    }
    const shownWrites = new Map<string, RecordWrites>();
    for (const own of moved.reverse()) {
      for (const record of listRecords(own.operations)) {
        const writes = shownWrites.get(record) ?? new RecordWrites();
        shownWrites.set(record, writes);
        writes.addHead(own.key, own.after);
      }
      own.operations.forEach((operation) =>
        shownWrites.get(operation.record)?.addOperation(own.key, operation),
      );
    }
    const baseVersion = mutation.baseVersion - moved.length;
    const form = { patient, number: baseVersion, lastKeyMillis: Infinity, shownWrites };
    const entries = mergeEntries(this.saves.listDependencies(form, operations), after);
    const lowered = { ...mutation, baseVersion, after: entries };
    return measureMutation(lowered, this.saves.rules) > MAX_MUTATION_BYTES ? mutation : lowered;
  }
}

/** What `later` supplied, or deleted, did not come from `earlier`. */
function mergeEntries(earlier: readonly Dependency[], later: readonly Dependency[]): Dependency[] {
  const laterKeys = new Set(later.map(({ key }) => key));
  const fields = new Set(later.flatMap((entry) => entry.fields.map((name) => name.join('/'))));
  const deletions = new Set(later.flatMap((entry) => entry.deletions));
  return earlier
    .filter(({ key }) => !laterKeys.has(key))
    .map((entry): Dependency => ({
      key: entry.key,
      fields: entry.fields.filter((name) => !fields.has(name.join('/')) && !deletions.has(name[0])),
      deletions: entry.deletions.filter((record) => !deletions.has(record)),
    }))
    .concat(later)
    .sort((left, right) => (left.key < right.key ? -1 : 1));
}
