import type { QueuedMutation } from './upload-queue.js';

/**
 * - `replacing`: it replaces a held write whose withdrawal is unanswered. Neither it nor a later write to its patient is pushed.
 * - `queued`: it is pushed until the server answers it.
 * - `applied`: the server has applied it, and no copy includes it yet.
 * - `retained`: the server has applied it, and the store keeps it only for a replay after a restore.
 * - `held`: the server keeps it for a review.
 * - `rejected`: it will not be applied.
 */
export type WriteState = 'replacing' | 'queued' | 'applied' | 'retained' | 'held' | 'rejected';

/**
 * The server's answer to the withdrawal of a held write. After `access_lost`, the write stays held.
 * `decided` is for a write that was released, copied or purged.
 */
export type WithdrawalOutcome = 'withdrawn' | 'access_lost' | 'decided' | 'not_found';

export function getWriteState(mutation: QueuedMutation): WriteState {
  const { result, replacedKey, retainedAtMillis } = mutation;
  if (!result) {
    return replacedKey === undefined ? 'queued' : 'replacing';
  }
  if (result.status === 'applied') {
    return retainedAtMillis === undefined ? 'applied' : 'retained';
  }
  return result.status === 'held' ? 'held' : 'rejected';
}
