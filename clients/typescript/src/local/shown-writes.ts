import { listRecords, RecordWrites } from '../protocol/form.js';
import type { QueuedMutation } from './upload-queue.js';

/**
 * Decides which of a patient's writes its chart shows on top of a copy, and which of them supplied
 * each value. Writes are added in queue order, each in time proportional to its own size.
 */
export class ShownWrites {
  readonly byRecord = new Map<string, RecordWrites>();
  lastMutation: QueuedMutation | undefined;
  lastCreation: QueuedMutation | undefined;
  private readonly shownKeys = new Set<string>();
  /** The records of the held and the hidden queued writes. */
  private readonly blockedRecords = new Set<string>();
  private readonly liveRecords: Set<string>;

  /** @param copyVersion undefined without a copy */
  constructor(
    private readonly copyVersion: number | undefined,
    copyRecords: Iterable<string>,
  ) {
    this.liveRecords = new Set(copyRecords);
  }

  /** Returns whether `mutation` is shown. */
  add(mutation: QueuedMutation): boolean {
    const { key, operations, after, result } = mutation;
    this.lastMutation = mutation;
    this.lastCreation = mutation.createPatient ? mutation : this.lastCreation;
    if (!this.isShown(mutation)) {
      if (!result || result.status === 'held') {
        operations.forEach(({ record }) => this.blockedRecords.add(record));
      }
      return false;
    }
    this.shownKeys.add(key);
    for (const record of listRecords(operations)) {
      const writes = this.byRecord.get(record) ?? new RecordWrites();
      this.byRecord.set(record, writes);
      writes.addHead(key, after);
    }
    for (const operation of operations) {
      const { op, record } = operation;
      if (op === 'create' || this.liveRecords.has(record)) {
        this.byRecord.get(record)?.addOperation(key, operation);
        this.liveRecords[op === 'delete' ? 'delete' : 'add'](record);
      }
    }
    return true;
  }

  /** A queued write is shown only together with everything that it was built on. */
  private isShown(mutation: QueuedMutation): boolean {
    const { result, retainedAtMillis } = mutation;
    if (result) {
      return result.status === 'applied' && (result.version ?? 0) > (this.copyVersion ?? 0);
    }
    // A copy has included a retained write before, and can have later values of its fields.
    return retainedAtMillis === undefined && !this.isBlocked(mutation);
  }

  /** Returns whether the queued `mutation` is expected to be held. */
  isBlocked(mutation: QueuedMutation): boolean {
    return mutation.needsReview === true || !this.hasShownDependencies(mutation);
  }

  private hasShownDependencies({ after, operations }: QueuedMutation): boolean {
    const { copyVersion } = this;
    if (!after) {
      // The server makes a write without `after` depend on the held writes to its records.
      return !operations.some(({ record }) => this.blockedRecords.has(record));
    }
    return after.every(
      ({ key, version }) =>
        this.shownKeys.has(key) || (version !== undefined && version <= (copyVersion ?? version)),
    );
  }
}
