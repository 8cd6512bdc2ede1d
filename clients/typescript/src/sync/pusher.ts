import { ApiError, createRetryError, isRequestRefused, QuotaError } from '../errors.js';
import type { QueuedMutation, UploadQueue } from '../local/upload-queue.js';
import { isDependencyLost } from '../local/write-tracker.js';
import { getWriteState } from '../local/write-state.js';
import type { ConflictRules } from '../protocol/conflict-rules.js';
import { PushEncoder } from '../protocol/push.js';
import type { Attempt, AttemptOutcome } from './attempt.js';
import { selectBatch, SizeLimit } from './size-limit.js';
import type { RequestBatch } from './size-limit.js';
import type { LocalState } from '../local/local-state.js';
import { getKeyMillis } from '../protocol/keys.js';
import { requestWithdrawal } from './withdrawal.js';

/** Bounds what a lost connection makes the client send again. */
const MAX_PUSH_BYTES = 512 << 10;
const INITIAL_PUSH_BYTES = 64 << 10;
/** A push of this size has one mutation. */
const MIN_PUSH_BYTES = 90;
/** Only a full batch that is answered within this time makes the next one larger. */
const MAX_GROWTH_LATENCY_MILLIS = 5000;

/** What the pushes of one team share. */
export class PushState {
  readonly size = new SizeLimit(MIN_PUSH_BYTES, MAX_PUSH_BYTES, INITIAL_PUSH_BYTES);
  /** The patients whose last push failed, oldest failure first. They are sent after the others. */
  readonly failedPatients = new Set<string>();
  /** Whether the last push had one mutation and was refused as a whole. */
  wasRefused = false;

  recordFailedPatient(patient: string): void {
    this.failedPatients.delete(patient);
    this.failedPatients.add(patient);
  }
}

/**
 * The patients whose pushes run in turn, selected by their first unanswered mutation. `fetch` reports
 * no upload progress, so a large mutation has a long timeout, for which the small ones must not wait.
 */
export interface PushGroup {
  readonly team: string | undefined;
  readonly isLarge: boolean;
}

/** Returns the groups for which `pushMutations` has work. */
export function listPushGroups(queue: UploadQueue): PushGroup[] {
  const groups = listQueuedMutations(queue, queue.listPatients()).map(getGroup);
  return [...new Map(groups.map((group) => [JSON.stringify(group), group])).values()];
}

/**
 * Sends one push and stores its results. A patient's mutations all go with the group of its
 * first one, so no two requests in flight have the same patient and its mutations stay in order.
 *
 * Only a mutation's own result takes it out of the queue. A failure of the whole request makes the
 * next one smaller, and a mutation that always fails delays only those of its patient.
 *
 * If the first mutation is a replacement, it sends that one's withdrawal instead.
 */
export async function pushMutations(
  attempt: Attempt,
  group: PushGroup,
  push: PushState,
  rules: ConflictRules,
): Promise<AttemptOutcome> {
  const { database, transport, route } = attempt;
  const token = (await database.read((state) => hasUnsentMutations(state, group)))
    ? await transport.probeConnection(route.selectBaseUrl())
    : undefined;
  const { replacement, mutations, history, sentKeyMillis } = await database.read(
    ({ queue, writes, device: { history, sentKeyMillis } }) => {
      const lists = listInPushOrder(queue, push).filter((mutations) => isInGroup(mutations, group));
      if (lists[0] && startsWithReplacement(lists[0])) {
        return { replacement: lists[0][0], mutations: [], history, sentKeyMillis };
      }
      const mutations = lists.flatMap((mutations) => takePushablePrefix(mutations, group));
      writes.recordPush(mutations);
      return { mutations, history, sentKeyMillis };
    },
  );
  if (replacement) {
    await withdrawReplacedWrite(attempt, replacement, push);
    return 'incomplete';
  }
  const firstPatient = mutations[0]?.patient;
  if (firstPatient === undefined) {
    push.failedPatients.clear();
    return 'finished';
  }
  const { batch, body } = encodePush(mutations, push.size, rules);
  const keyMillis = Math.max(...batch.mutations.map(({ key }) => getKeyMillis(key)));
  if (keyMillis > sentKeyMillis) {
    await database.transactOrDefer(({ device }) => {
      if (history === undefined || device.history === history) {
        device.setHistory(device.history, Math.max(keyMillis, device.sentKeyMillis));
      }
    });
  }
  const { wasRefused } = push;
  push.wasRefused = false;
  const startMillis = performance.now();
  const answers = await transport
    .push(route.selectBaseUrl(), batch, body, history, token)
    .catch(async (error: unknown) => {
      if (
        error instanceof ApiError &&
        error.code === 'history_changed' &&
        (await database.read(({ device }) => device.history !== history))
      ) {
        // The response has started the replay, whose writes the next push has first.
        return;
      }
      push.size.recordFailure(error, batch.byteCount, transport.isAborted());
      if (batch.mutations.length === 1) {
        push.recordFailedPatient(firstPatient);
        push.wasRefused = isRequestRefused(error);
      }
      if (!isRequestRefused(error) || wasRefused) {
        throw error;
      }
    });
  if (!answers) {
    return 'incomplete';
  }
  if (
    batch.mutations.length < mutations.length &&
    performance.now() - startMillis < MAX_GROWTH_LATENCY_MILLIS
  ) {
    push.size.grow();
  }
  await database.transactOrDefer(({ writes }) => writes.recordResults(answers));
  // After a lost dependency the patient's writes have no versions, so they can be pushed at once.
  const replayedPatients = new Set(
    answers
      .filter(isDependencyLost)
      .filter(({ mutation }) => mutation.after?.some(({ version }) => version !== undefined))
      .map(({ mutation }) => mutation.patient),
  );
  const retries = answers.filter(
    ({ mutation, result }) => result.status === 'retry' && !replayedPatients.has(mutation.patient),
  );
  const quotas = retries.flatMap(({ result: { reason } }) =>
    reason?.endsWith('_quota') ? [reason] : [],
  );
  const hasNewPatient = answers.some(({ mutation }) => !push.failedPatients.has(mutation.patient));
  answers.forEach(({ mutation }) => push.failedPatients.delete(mutation.patient));
  retries.forEach(({ mutation }) => push.recordFailedPatient(mutation.patient));
  if (retries.length < answers.length) {
    route.recordProgress();
  }
  if (retries.length > quotas.length) {
    throw createRetryError(retries.length, answers.length);
  }
  // The delay for a quota starts only after the writes of all other patients were sent.
  if (quotas[0] !== undefined && !hasNewPatient) {
    throw new QuotaError(quotas[0]);
  }
  return 'incomplete';
}

/** Returns each patient's unanswered mutations: first those to push, then replacements, then failed ones. */
function listInPushOrder(queue: UploadQueue, { failedPatients }: PushState): QueuedMutation[][] {
  const patients = queue.listPatients().filter((patient) => !failedPatients.has(patient));
  const lists = listQueuedMutations(queue, patients);
  return [
    ...lists.filter((mutations) => !startsWithReplacement(mutations)),
    ...lists.filter(startsWithReplacement),
    ...listQueuedMutations(queue, [...failedPatients]),
  ];
}

function startsWithReplacement([first]: readonly QueuedMutation[]): boolean {
  return first !== undefined && getWriteState(first) === 'replacing';
}

/** After a failure, the next attempt starts with the other patients. */
async function withdrawReplacedWrite(
  { database, transport, route }: Attempt,
  { key, patient, replacedKey = '' }: QueuedMutation,
  push: PushState,
): Promise<void> {
  push.recordFailedPatient(patient);
  const { outcome } = await requestWithdrawal(
    transport,
    route.selectBaseUrl(),
    patient,
    replacedKey,
  );
  await database.transact(({ writes }) => writes.recordWithdrawal(key, outcome));
  push.failedPatients.delete(patient);
  route.recordProgress();
}

function hasUnsentMutations({ queue, device }: LocalState, group: PushGroup): boolean {
  return (
    device.history !== undefined &&
    listQueuedMutations(queue, queue.listPatients()).some(
      (mutations) =>
        isInGroup(mutations, group) &&
        mutations.some(({ key }) => getKeyMillis(key) > device.sentKeyMillis),
    )
  );
}

/** @param mutations the unanswered mutations of one patient */
function getGroup([first]: readonly QueuedMutation[]): PushGroup {
  const textLength = (first?.operations ?? [])
    .flatMap(({ set }) => [...set.values()])
    .reduce((length, { text }) => length + text.length, 0);
  return { team: first?.team, isLarge: textLength > INITIAL_PUSH_BYTES };
}

/** Returns the mutations before the first replacement, and in a small group before the first large one. */
function takePushablePrefix(mutations: QueuedMutation[], group: PushGroup): QueuedMutation[] {
  const endIndex = mutations.findIndex(
    (mutation) =>
      getWriteState(mutation) === 'replacing' || (!group.isLarge && getGroup([mutation]).isLarge),
  );
  return endIndex < 0 ? mutations : mutations.slice(0, endIndex);
}

function isInGroup(mutations: readonly QueuedMutation[], { team, isLarge }: PushGroup): boolean {
  return mutations[0]?.team === team && getGroup(mutations).isLarge === isLarge;
}

/** Returns the unanswered mutations, as one non-empty list for each of `patients` that has any. */
function listQueuedMutations(queue: UploadQueue, patients: readonly string[]): QueuedMutation[][] {
  return patients
    .map((patient) => queue.listQueued(patient))
    .filter((mutations) => mutations.length > 0);
}

/** Encodes the longest prefix of `mutations` that fits in `limit`, with their histories. */
export function encodePush(
  mutations: readonly QueuedMutation[],
  limit: SizeLimit,
  rules: ConflictRules = {},
): { batch: RequestBatch; body: Uint8Array<ArrayBuffer> } {
  const encoder = new PushEncoder(rules);
  const batch = selectBatch(mutations, limit, (mutation) =>
    encoder.addMutation(addPlaceholders(mutation)),
  );
  return { batch, body: encoder.encodeBody(batch.mutations.length) };
}

/** Names each purged record without a value, so that the server holds the rest for review. */
function addPlaceholders(mutation: QueuedMutation): QueuedMutation {
  const placeholders = (mutation.purgedRecords ?? []).map((record) => ({
    op: 'update' as const,
    record,
    set: new Map<string, never>(),
    unset: [],
  }));
  return { ...mutation, operations: [...mutation.operations, ...placeholders] };
}
