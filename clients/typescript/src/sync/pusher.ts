import { ApiError } from '../errors.js';
import type { QueuedMutation, UploadQueue } from '../local/upload-queue.js';
import { MAX_MUTATIONS_PER_PUSH } from '../protocol/limits.js';
import { encodeMutation } from '../protocol/mutation.js';
import type { MutationResult } from '../protocol/mutation.js';
import type { Attempt, AttemptOutcome } from './attempt.js';
import type { EncodedMutation } from './transport.js';

/**
 * A push ends with the mutation that reaches this many UTF-16 code units. That is far below the
 * request limit, and bounds what a lost connection makes the client send again.
 */
const TARGET_PUSH_LENGTH = 256 << 10;

/** Returns the `team` hints for which `pushMutations` has work. */
export function listPushTeams(
  queue: UploadQueue,
  heldKeys: ReadonlySet<string>,
): (string | undefined)[] {
  return [...new Set(listOpenMutations(queue, heldKeys).map((mutations) => mutations[0]?.team))];
}

/**
 * Sends one push and stores its results. A patient's mutations all go with the `team` hint of its
 * first one, so no two requests in flight have the same patient and its mutations stay in order.
 *
 * @param heldKeys the held mutations to repeat for their current outcome; answered keys are removed
 */
export async function pushMutations(
  attempt: Attempt,
  team: string | undefined,
  heldKeys: Set<string>,
): Promise<AttemptOutcome> {
  const batch = await attempt.database.transact(({ queue }) =>
    encodeBatch(
      listOpenMutations(queue, heldKeys)
        .filter((mutations) => mutations[0]?.team === team)
        .flat(),
    ),
  );
  if (batch.length === 0) {
    return 'finished';
  }
  await sendBatch(attempt, batch, heldKeys);
  attempt.recordProgress();
  return 'incomplete';
}

async function sendBatch(
  attempt: Attempt,
  batch: readonly EncodedMutation[],
  heldKeys: Set<string>,
): Promise<void> {
  let results: MutationResult[];
  try {
    results = await attempt.transport.push(attempt.baseUrl, batch);
  } catch (error) {
    if (!(error instanceof ApiError && (error.status === 400 || error.status === 413))) {
      throw error;
    }
    // The server refused the whole request. Bisection finds the cause, which must not block the queue.
    if (batch.length > 1) {
      await sendBatch(attempt, batch.slice(0, batch.length >> 1), heldKeys);
      await sendBatch(attempt, batch.slice(batch.length >> 1), heldKeys);
      return;
    }
    results = [
      {
        status: 'rejected',
        reason: error.status === 400 ? 'invalid' : 'too_large',
        detail: error.message,
      },
    ];
  }
  await attempt.database.transact((state) => {
    results.forEach((result, index) => {
      const { key } = batch[index] as EncodedMutation;
      state.recordResult(key, result);
      if (result.status !== 'retry') {
        heldKeys.delete(key);
      }
    });
  });
  const retryCount = results.filter(({ status }) => status === 'retry').length;
  if (retryCount > 0) {
    throw new ApiError(
      503,
      'unavailable',
      `${retryCount} of ${batch.length} mutations have the status retry`,
    );
  }
}

/** Returns the mutations to send, as one non-empty list for each patient. */
function listOpenMutations(queue: UploadQueue, heldKeys: ReadonlySet<string>): QueuedMutation[][] {
  return queue
    .listPatients()
    .map((patient) =>
      queue
        .listForPatient(patient)
        .filter(({ key, result }) => !result || (result.status === 'held' && heldKeys.has(key))),
    )
    .filter((mutations) => mutations.length > 0);
}

function encodeBatch(mutations: readonly QueuedMutation[]): EncodedMutation[] {
  const batch: EncodedMutation[] = [];
  let length = 0;
  for (const mutation of mutations) {
    if (batch.length === MAX_MUTATIONS_PER_PUSH || length >= TARGET_PUSH_LENGTH) {
      break;
    }
    const json = encodeMutation(mutation);
    batch.push({ key: mutation.key, json });
    length += json.length;
  }
  return batch;
}
