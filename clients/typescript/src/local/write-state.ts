// The only code that changes the state of a write, erases its text, or permits its deletion. Its callers
// decide when an event has occurred. An event that a state does not expect, such as a late answer, returns
// the same object. clients/fixtures/transitions/writes.json has the whole table, which the Java client shares.
import type { MutationResult } from '../protocol/mutation.js';
import type { Operation } from '../protocol/operations.js';
import type { QueuedMutation } from './upload-queue.js';

export const WITHDRAWAL_REFUSED = 'withdrawal_refused';

/**
 * - `replacing`: it replaces a held write whose withdrawal is unanswered. Neither it nor a later write to its patient is pushed.
 * - `queued`: it is pushed until the server answers it.
 * - `applied`: the server has applied it, and no copy includes it yet.
 * - `retained`: the server has applied it, and the store keeps it only for a replay after a restore.
 * - `held`: the server keeps it for a review.
 * - `discarded`: a reviewer or its author has discarded it. Its result has the status `rejected`.
 * - `rejected`: it will not be applied, and the server does not have it.
 */
export type WriteState =
  'replacing' | 'queued' | 'applied' | 'retained' | 'held' | 'discarded' | 'rejected';

export type WriteEvent =
  /** `isRefused` if the replaced write is no longer held, and was not discarded either. */
  | { readonly type: 'withdrawal'; readonly isRefused: boolean }
  | { readonly type: 'push'; readonly result: MutationResult; readonly ownsVersion: boolean }
  | { readonly type: 'status'; readonly result: MutationResult }
  /** No view needs the write any more. */
  | { readonly type: 'retention'; readonly startMillis: number }
  /** The patient's copies have become older than the write. */
  | { readonly type: 'reopening' }
  /** A restore may have lost the write. */
  | { readonly type: 'replay' }
  | { readonly type: 'purge'; readonly isPurged: (record: string) => boolean }
  /** The device may no longer see the patient. */
  | { readonly type: 'patientLoss' };

/** After a `dismissal`, the application no longer needs the outcome. After an `expiry`, no replay needs the write. */
export type DeletionCause = 'dismissal' | 'expiry';

/**
 * The server's answer to the withdrawal of a held write. After `access_lost`, the write stays held.
 * `decided` is for a write that was released, copied or purged.
 */
export type WithdrawalOutcome = 'withdrawn' | 'access_lost' | 'decided' | 'not_found';

const DELETION_CAUSES: Record<WriteState, DeletionCause | undefined> = {
  replacing: undefined,
  queued: undefined,
  applied: 'expiry',
  retained: 'expiry',
  held: 'dismissal',
  discarded: 'dismissal',
  rejected: 'dismissal',
};

export function getWriteState(mutation: QueuedMutation): WriteState {
  const { result, replacedKey, retainedAtMillis } = mutation;
  if (!result) {
    return replacedKey === undefined ? 'queued' : 'replacing';
  }
  if (result.status === 'applied') {
    return retainedAtMillis === undefined ? 'applied' : 'retained';
  }
  if (result.status === 'held') {
    return 'held';
  }
  return result.reason === 'discarded' ? 'discarded' : 'rejected';
}

export function applyWriteEvent(mutation: QueuedMutation, event: WriteEvent): QueuedMutation {
  if (event.type === 'purge') {
    return purgeRecords(mutation, event.isPurged);
  }
  switch (getWriteState(mutation)) {
    case 'replacing':
      return applyToReplacing(mutation, event);
    case 'queued':
      return applyToQueued(mutation, event);
    case 'applied':
    case 'retained':
      return applyToApplied(mutation, event);
    case 'held':
    case 'discarded':
      return applyToReviewed(mutation, event);
    case 'rejected':
      return mutation;
  }
}

export function permitsDeletion(mutation: QueuedMutation, cause: DeletionCause): boolean {
  return DELETION_CAUSES[getWriteState(mutation)] === cause;
}

export function isRetained(mutation: QueuedMutation): boolean {
  return getWriteState(mutation) === 'retained';
}

export function isHeldOrDiscarded(mutation: QueuedMutation): boolean {
  const state = getWriteState(mutation);
  return state === 'held' || state === 'discarded';
}

export function isRefused({ result }: QueuedMutation): boolean {
  return result !== undefined && result.status !== 'applied';
}

/** The server keeps a discarded write, but did not before writes had `after`. */
export function isStoredOnServer({ result, after }: QueuedMutation): boolean {
  return result?.status === 'rejected'
    ? result.reason === 'discarded' && after !== undefined
    : result !== undefined;
}

function applyToReplacing(mutation: QueuedMutation, event: WriteEvent): QueuedMutation {
  if (event.type !== 'withdrawal') {
    return mutation;
  }
  return event.isRefused
    ? rejectMutation(mutation, WITHDRAWAL_REFUSED)
    : { ...mutation, replacedKey: undefined };
}

function applyToQueued(mutation: QueuedMutation, event: WriteEvent): QueuedMutation {
  if (event.type !== 'push' || event.result.status === 'retry') {
    return mutation;
  }
  const { result, ownsVersion } = event;
  return {
    ...mutation,
    result,
    ownsVersion,
    needsReview: false,
    retainedAtMillis: undefined,
    // Unless it is a duplicate, the server had lost it, and can lose it in a further restore.
    wasReplayed: mutation.wasReplayed === true && result.duplicate === true,
  };
}

function applyToApplied(mutation: QueuedMutation, event: WriteEvent): QueuedMutation {
  if (event.type === 'retention') {
    const isCreationObsolete = mutation.createPatient;
    return { ...mutation, retainedAtMillis: event.startMillis, isCreationObsolete };
  }
  return event.type === 'reopening' && isRetained(mutation)
    ? { ...mutation, retainedAtMillis: undefined }
    : applyToStored(mutation, event);
}

/** A restore can undo a discard, so a discarded write can get any outcome too. */
function applyToReviewed(mutation: QueuedMutation, event: WriteEvent): QueuedMutation {
  if (event.type !== 'status') {
    return applyToStored(mutation, event);
  }
  const { result } = event;
  if (result.status === 'applied') {
    // Release 0.2.0 could apply a part of a write, which must not be replayed.
    return { ...(mutation.after ? mutation : replaceOperations(mutation, [])), result };
  }
  return result.status === 'retry' || result.reason === mutation.result?.reason
    ? mutation
    : { ...mutation, result };
}

/** Handles the events of each write that has reached the server. */
function applyToStored(mutation: QueuedMutation, event: WriteEvent): QueuedMutation {
  if (mutation.operations.length === 0) {
    return mutation;
  }
  if (event.type === 'replay' && isStoredOnServer(mutation)) {
    return {
      ...mutation,
      result: undefined,
      needsReview: isHeldOrDiscarded(mutation),
      ownsVersion: false,
      isBaseFinal: true,
      wasReplayed: mutation.wasReplayed === true || getWriteState(mutation) === 'applied',
    };
  }
  return event.type === 'patientLoss'
    ? { ...replaceOperations(mutation, []), isTextErased: true }
    : mutation;
}

/** An unapplied mutation that has no other records is rejected. */
function purgeRecords(
  mutation: QueuedMutation,
  isPurged: (record: string) => boolean,
): QueuedMutation {
  const records = mutation.operations.map(({ record }) => record).filter(isPurged);
  if (records.length === 0) {
    return mutation;
  }
  const operations = mutation.operations.filter(({ record }) => !isPurged(record));
  const erased = {
    ...replaceOperations(mutation, operations),
    purgedRecords: [...new Set([...(mutation.purgedRecords ?? []), ...records])],
    isPurgedDataErased: true,
  };
  const isFinal = erased.result?.status === 'applied' || erased.result?.reason === 'purged';
  return isFinal || operations.length > 0 ? erased : rejectMutation(erased, 'purged');
}

function rejectMutation(mutation: QueuedMutation, reason: string): QueuedMutation {
  return { ...mutation, result: { status: 'rejected', reason }, replacedKey: undefined };
}

/** Returns `mutation` with some of its operations. Its `after` no longer names the others' fields. */
function replaceOperations(
  mutation: QueuedMutation,
  operations: readonly Operation[],
): QueuedMutation {
  const records = new Set(operations.map(({ record }) => record));
  const after = mutation.after?.map((entry) => ({
    ...entry,
    fields: entry.fields.filter(([record]) => records.has(record)),
    deletions: entry.deletions.filter((record) => records.has(record)),
  }));
  return { ...mutation, operations, after };
}
