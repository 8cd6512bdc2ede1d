import { createRetryError } from '../errors.js';
import type { QueuedMutation } from '../local/upload-queue.js';
import type { Attempt, AttemptOutcome } from './attempt.js';
import { encodeBatch, SizeLimit } from './size-limit.js';

/** An entry has at least 60 bytes, so a request stays below the server's limit of 5,000 entries. */
const MAX_STATUS_BYTES = 64 << 10;
const MIN_STATUS_BYTES = 1 << 10;

export function createStatusSizeLimit(): SizeLimit {
  return new SizeLimit(MIN_STATUS_BYTES, MAX_STATUS_BYTES);
}

/** Asks, by ID only, for the outcomes of held writes and whether any stored text was purged. */
export class StatusCheck {
  /** The keys that the current pass over the queue has asked for. */
  private readonly requestedKeys = new Set<string>();
  private retryCount = 0;

  constructor(private readonly size: SizeLimit) {}

  /** `hasChanges` is whether a write is no longer held. */
  async requestNextBatch({
    database,
    transport,
    route,
  }: Attempt): Promise<{ outcome: AttemptOutcome; hasChanges: boolean }> {
    const mutations = await database.read(({ writes }) =>
      writes.listForStatusCheck().filter(({ key }) => !this.requestedKeys.has(key)),
    );
    if (mutations.length === 0) {
      this.finishPass();
      return { outcome: 'finished', hasChanges: false };
    }
    const batch = encodeBatch(mutations, this.size, encodeQuery);
    const answers = await transport
      .getWriteStatuses(route.selectBaseUrl(), batch)
      .catch((error: unknown) => {
        this.size.recordFailure(error, batch.byteCount);
        throw error;
      });
    this.size.grow();
    await database.transactOrDefer(({ writes }) =>
      answers.forEach(({ mutation, result }) => writes.recordStatus(mutation, result)),
    );
    answers.forEach(({ mutation }) => this.requestedKeys.add(mutation.key));
    this.retryCount += answers.filter(({ result }) => result.status === 'retry').length;
    const hasChanges = answers.some(
      ({ mutation, result }) => mutation.result?.status === 'held' && result.status !== 'held',
    );
    return { outcome: 'incomplete', hasChanges };
  }

  /** Throws if an entry got `retry`, so that the pass is repeated after a delay. */
  private finishPass(): void {
    const error = this.retryCount > 0 && createRetryError(this.retryCount, this.requestedKeys.size);
    this.requestedKeys.clear();
    this.retryCount = 0;
    if (error) {
      throw error;
    }
  }
}

export function encodeQuery({ patient, key, operations }: QueuedMutation): string {
  const records = [...new Set(operations.map(({ record }) => record))];
  return JSON.stringify({ patient, key, records: records.length > 0 ? records : undefined });
}
