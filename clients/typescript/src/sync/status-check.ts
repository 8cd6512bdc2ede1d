import { canDependOnToken, createRetryError, isTokenMissing } from '../errors.js';
import type { LocalState } from '../local/local-state.js';
import type { QueuedMutation } from '../local/upload-queue.js';
import { listRecords } from '../protocol/form.js';
import type { Attempt, AttemptOutcome } from './attempt.js';
import { selectBatch, SizeLimit } from './size-limit.js';
import { isHeldOrDiscarded } from '../local/write-state.js';
import { confirmsLoss } from '../local/write-tracker.js';

/** A request thus stays below the server's limit of 5,000 entries. */
const MIN_ENTRY_BYTES = 60;
const MAX_STATUS_BYTES = 64 << 10;
const MIN_STATUS_BYTES = 1 << 10;

export function createStatusSizeLimit(): SizeLimit {
  return new SizeLimit(MIN_STATUS_BYTES, MAX_STATUS_BYTES);
}

/**
 * Asks, by ID only, for the outcomes of held writes and whether any stored text was purged.
 *
 * A call that lacks a valid token erases the text that awaited the confirmation of a loss when the
 * call was sent. No other request's failure erases text.
 */
export class StatusCheck {
  /** The keys that the current pass over the queue has asked for, and whether each got `retry`. */
  private readonly requestedKeys = new Map<string, boolean>();
  /** Those of them that then awaited the confirmation of a loss. */
  private readonly unconfirmedKeys = new Set<string>();
  /** What that pass has yet to ask for, last first. The queue is listed again only when this is empty. */
  private remainingKeys: string[] = [];
  private retryCount = 0;

  constructor(private readonly size: SizeLimit) {}

  /** `needsPull` is whether a held write was applied, or an erasure can now be confirmed. */
  async requestNextBatch({
    database,
    transport,
    route,
  }: Attempt): Promise<{ outcome: AttemptOutcome; needsPull: boolean }> {
    const { mutations, unconfirmed, hasTeam } = await database.read((state) => ({
      mutations: this.listNextMutations(state),
      unconfirmed: new Set(state.writes.listUnconfirmed()),
      hasTeam: state.replica.teams.size > 0,
    }));
    if (mutations.length === 0) {
      this.finishPass();
      return { outcome: 'finished', needsPull: false };
    }
    // IDs are ASCII, so a query has one byte for each character.
    const batch = selectBatch(mutations, this.size, (mutation) => encodeQuery(mutation).length);
    const body = `{"writes":[${batch.mutations.map(encodeQuery).join(',')}]}`;
    const { answers, accessiblePatients } = await transport
      .getWriteStatuses(route.selectBaseUrl(), batch, body)
      .catch(async (error: unknown) => {
        this.size.recordFailure(error, batch.byteCount, transport.isAborted());
        // A proxy can refuse only this path. A store without a team has no pull to compare with.
        if (
          unconfirmed.size > 0 &&
          (isTokenMissing(error) ||
            (canDependOnToken(error) && (transport.isTokenRefused || !hasTeam)))
        ) {
          await database.transactOrDefer(({ writes }) =>
            writes.eraseTextWithoutToken([...unconfirmed]),
          );
        }
        throw error;
      });
    this.size.grow();
    await database.transactOrDefer(({ writes }) =>
      writes.recordStatuses(answers, accessiblePatients),
    );
    for (const { mutation, result } of answers) {
      this.requestedKeys.set(mutation.key, result.status === 'retry');
      this.unconfirmedKeys[unconfirmed.has(mutation) ? 'add' : 'delete'](mutation.key);
    }
    this.retryCount += answers.filter(({ result }) => result.status === 'retry').length;
    const hasRelease = answers.some(
      ({ mutation, result }) => isHeldOrDiscarded(mutation) && result.status === 'applied',
    );
    const hasLoss = answers.some(
      (answer) => unconfirmed.has(answer.mutation) && confirmsLoss(answer, accessiblePatients),
    );
    return { outcome: 'incomplete', needsPull: hasRelease || hasLoss };
  }

  private listNextMutations({ queue, writes }: LocalState): QueuedMutation[] {
    const isDue = (key: string): boolean => {
      const mutation = queue.getWithRetained(key);
      const needsRetry = this.requestedKeys.get(key);
      if (!mutation || needsRetry !== false) {
        return !!mutation && !needsRetry;
      }
      // A state or a removal can arrive after the request for a key.
      return (
        !!mutation.uncheckedStateCount ||
        (writes.awaitsLossConfirmation(mutation) && !this.unconfirmedKeys.has(key))
      );
    };
    const { remainingKeys } = this;
    while (remainingKeys.length > 0 && !isDue(remainingKeys.at(-1) ?? '')) {
      remainingKeys.pop();
    }
    if (remainingKeys.length === 0) {
      this.remainingKeys = writes
        .listForStatusCheck()
        .map(({ key }) => key)
        .filter(isDue)
        .reverse();
    }
    return this.remainingKeys
      .slice(-MAX_STATUS_BYTES / MIN_ENTRY_BYTES)
      .reverse()
      .flatMap((key) => queue.getWithRetained(key) ?? []);
  }

  /** Throws if an entry got `retry`, so that the pass is repeated after a delay. */
  private finishPass(): void {
    const error = this.retryCount > 0 && createRetryError(this.retryCount, this.requestedKeys.size);
    this.requestedKeys.clear();
    this.unconfirmedKeys.clear();
    this.retryCount = 0;
    if (error) {
      throw error;
    }
  }
}

export function encodeQuery({ patient, key, operations }: QueuedMutation): string {
  const records = listRecords(operations);
  return JSON.stringify({ patient, key, records: records.length > 0 ? records : undefined });
}
