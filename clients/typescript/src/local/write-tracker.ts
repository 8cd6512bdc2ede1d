import type { ClientEvents } from '../listeners.js';
import type { Mutation, MutationResult, WriteStatus } from '../protocol/mutation.js';
import { haveCommonTarget } from '../protocol/operations.js';
import type { Operation } from '../protocol/operations.js';
import type { WriteBatch } from '../store/store.js';
import type { Replica, TeamReplica } from './replica.js';
import type { QueuedMutation, UploadQueue } from './upload-queue.js';

const PURGED_RESULT: MutationResult = { status: 'rejected', reason: 'purged' };

/**
 * The life cycle of this device's mutations.
 *
 * - A queued one is shown on top of the copy, until a result or a purge of all its records.
 * - An applied one is shown until the copy includes it, and then leaves the queue.
 * - A held one stays until it is released or dismissed. It is queued again if the server loses it.
 * - A rejected one stays until it is dismissed.
 *
 * A purge erases the operations on its records from all of them. The loss of a patient erases the
 * operations of its held and discarded ones.
 */
export class WriteTracker {
  /** The mutations that got a result since `takeResults`, without the operations erased since. */
  private readonly resolvedMutations = new Map<string, QueuedMutation>();

  /** @param changedPatients receives each patient whose view or writes change */
  constructor(
    private readonly replica: Replica,
    private readonly queue: UploadQueue,
    private readonly batch: WriteBatch,
    private readonly changedPatients: Set<string>,
  ) {}

  /** Queues `mutation`, with the version and the team of the copy that its author saw. */
  enqueue(mutation: Mutation, visibleTeams: readonly TeamReplica[]): void {
    const { patient } = mutation;
    const visible = this.replica.findNewestCopy(patient, visibleTeams);
    const newest = visible ?? this.replica.findNewestCopy(patient);
    const earlierMutations = this.queue.listForPatient(patient);
    const creation = newest ? undefined : earlierMutations.findLast((other) => other.createPatient);
    const overlapping = earlierMutations.filter(({ operations }) =>
      haveCommonTarget(operations, mutation.operations),
    );
    overlapping
      .filter(({ isSuperseded }) => !isSuperseded)
      .forEach((other) => this.putMutation({ ...other, isSuperseded: true }));
    // The view of a new patient has no server data, whatever a hidden or lost copy had.
    const isNewPatient =
      !visible &&
      (mutation.createPatient || this.findCreation(patient, visibleTeams) !== undefined);
    const seenVersion = isNewPatient
      ? 0
      : (newest?.copy.header.version ?? earlierMutations.at(-1)?.baseVersion ?? 0);
    // A queued write hides what other writers have done to its fields since its own base version.
    const baseVersion = overlapping.reduce(
      (version, { result, baseVersion = version }) =>
        result ? version : Math.min(version, baseVersion),
      mutation.baseVersion ?? seenVersion,
    );
    const queued = {
      ...mutation,
      baseVersion,
      isSuperseded: false,
      team: mutation.team ?? newest?.team ?? creation?.team,
      // The notes of a new patient must reach the server even if the first write is rejected.
      createPatient: mutation.createPatient || (creation !== undefined && !isOnServer(creation)),
      isCreationObsolete: !mutation.createPatient && creation?.isCreationObsolete === true,
    };
    this.reconcileMutation(this.putMutation(queued), false);
  }

  /** Returns a mutation that creates the undelivered `patient` in one of `teams`, unless refused. */
  findCreation(patient: string, teams: readonly TeamReplica[]): QueuedMutation | undefined {
    return this.queue
      .listForPatient(patient)
      .find(
        (mutation) =>
          mutation.createPatient &&
          !mutation.isCreationObsolete &&
          !isRefused(mutation) &&
          teams.some(({ id }) => id === mutation.team),
      );
  }

  /** Returns the mutations whose outcome, or the purge of whose text, no pull may deliver. */
  listForStatusCheck(): QueuedMutation[] {
    return this.queue
      .listUnapplied()
      .filter(({ patient, team = '', createPatient, isCreationObsolete, result, operations }) =>
        result
          ? result.status === 'held' || operations.length > 0
          : !this.replica.findNewestCopy(patient) &&
            !(createPatient && !isCreationObsolete && this.replica.teams.has(team)),
      );
  }

  /** Stores the result of a push. */
  recordResult({ key }: Mutation, result: MutationResult): void {
    const mutation = this.queue.get(key);
    if (mutation && !mutation.result && result.status !== 'retry') {
      this.reconcileMutation(this.resolveMutation(mutation, result), false, result);
    }
  }

  /** Stores the answer of the status call for `requested`, the mutation as it was at the request. */
  recordStatus(requested: QueuedMutation, answer: WriteStatus): void {
    let mutation = this.queue.get(requested.key);
    if (requested.result?.status === 'held' && mutation?.result?.status === 'held') {
      if (answer.status === 'applied') {
        // It is not shown on top of the copy, because a release can keep the current values.
        this.removeMutation(this.excludePurgedData(this.resolveMutation(mutation, answer), answer));
        return;
      }
      if (answer.status === 'unknown') {
        // The server was restored from an older copy, so only this device still has the text.
        // A superseded write would overwrite its correction: a device does not conflict with itself.
        if (mutation.operations.length > 0 && mutation.isSuperseded === false) {
          mutation = this.putMutation({ ...mutation, result: undefined });
        }
      } else if (answer.status !== 'retry' && answer.reason !== mutation.result.reason) {
        mutation = this.resolveMutation(mutation, answer);
      }
    }
    if (mutation) {
      this.reconcileMutation(mutation, false, answer);
    }
  }

  /** Removes a held or rejected mutation, and returns whether there was one with `key`. */
  dismissMutation(key: string): boolean {
    const mutation = this.queue.get(key);
    if (!mutation || !isRefused(mutation)) {
      return false;
    }
    this.removeMutation(mutation);
    this.batch.erasesData = true;
    return true;
  }

  /**
   * Removes those of `mutations` that are shown on top of the copies of `team`. They were applied
   * before a pull that is now current, so a copy lacks one only if the server has lost it.
   */
  removeAppliedMutations(team: string, mutations: readonly Mutation[]): void {
    for (const mutation of mutations) {
      if (
        this.queue.get(mutation.key) &&
        (this.replica.findNewestCopy(mutation.patient)?.team ?? mutation.team) === team
      ) {
        this.removeMutation(mutation);
      }
    }
  }

  /** @param wasRemoved whether a page has just removed the patient from a team */
  reconcilePatient(patient: string, wasRemoved: boolean): void {
    for (const mutation of this.queue.listForPatient(patient)) {
      this.reconcileMutation(mutation, wasRemoved);
    }
  }

  /** Returns the results that were stored since the last call. */
  takeResults(): ClientEvents['result'][] {
    const mutations = [...this.resolvedMutations.values()];
    this.resolvedMutations.clear();
    return mutations.flatMap(({ result, ...mutation }) => (result ? { mutation, result } : []));
  }

  /** Drops what the queue no longer needs, or may no longer keep, of `stored`. */
  private reconcileMutation(
    stored: QueuedMutation,
    wasRemoved: boolean,
    answer?: WriteStatus,
  ): void {
    let mutation = this.excludePurgedData(stored, answer);
    const { patient, result, operations } = mutation;
    const copy = this.replica.findNewestCopy(patient)?.copy;
    if (mutation.createPatient && !mutation.isCreationObsolete && (copy || wasRemoved)) {
      mutation = this.putMutation({ ...mutation, isCreationObsolete: true });
    }
    if (!result) {
      return;
    }
    const isLost = !copy && (wasRemoved || !this.isCopyExpected(mutation));
    if (result.status === 'applied') {
      if (isLost || (copy && !isShownOver(mutation, copy.header.version))) {
        this.removeMutation(mutation);
      }
    } else if (
      isLost &&
      operations.length > 0 &&
      (result.status === 'held' || result.reason === 'discarded')
    ) {
      this.putMutation({ ...mutation, operations: [], isTextErased: true });
      this.batch.erasesData = true;
    }
  }

  /** Returns whether a resync or this device's own creation is about to deliver the patient. */
  private isCopyExpected({ patient, team: teamId = '' }: Mutation): boolean {
    const team = this.replica.teams.get(teamId);
    return (
      team !== undefined &&
      !this.replica.isPatientPurged(patient) &&
      (team.header.isResyncing || this.findCreation(patient, [team]) !== undefined)
    );
  }

  /**
   * Erases the operations on the records that a pull or `answer` has named as purged. An unapplied
   * mutation that has no others is rejected.
   */
  private excludePurgedData(
    mutation: QueuedMutation,
    answer: WriteStatus | undefined,
  ): QueuedMutation {
    const answeredRecords = new Set(answer?.purgedRecords);
    const isPurged = ({ record }: Operation): boolean =>
      answer?.reason === 'purged' ||
      answeredRecords.has(record) ||
      this.replica.isRecordPurged(mutation.patient, record);
    const records = mutation.operations.filter(isPurged).map(({ record }) => record);
    if (records.length === 0) {
      return mutation;
    }
    const operations = mutation.operations.filter((operation) => !isPurged(operation));
    const purgedRecords = [...new Set([...(mutation.purgedRecords ?? []), ...records])];
    const erased = this.putMutation({
      ...mutation,
      operations,
      purgedRecords,
      isPurgedDataErased: true,
    });
    this.batch.erasesData = true;
    const isFinal = erased.result?.status === 'applied' || erased.result?.reason === 'purged';
    return !isFinal && operations.length === 0
      ? this.resolveMutation(erased, PURGED_RESULT)
      : erased;
  }

  private resolveMutation(mutation: QueuedMutation, result: MutationResult): QueuedMutation {
    this.resolvedMutations.set(mutation.key, mutation);
    return this.putMutation({ ...mutation, result });
  }

  private putMutation(mutation: QueuedMutation): QueuedMutation {
    this.queue.put(mutation);
    this.changedPatients.add(mutation.patient);
    if (this.resolvedMutations.has(mutation.key)) {
      this.resolvedMutations.set(mutation.key, mutation);
    }
    return mutation;
  }

  private removeMutation(mutation: Mutation): void {
    this.queue.remove(mutation);
    this.changedPatients.add(mutation.patient);
    // Without a copy, no later removal would erase the remnants of the row.
    this.batch.erasesData ||= !this.replica.findNewestCopy(mutation.patient);
  }
}

function isOnServer({ result }: QueuedMutation): boolean {
  return result?.status === 'applied' || result?.status === 'held';
}

function isRefused({ result }: QueuedMutation): boolean {
  return result !== undefined && result.status !== 'applied';
}

/** Returns whether `mutation` is unanswered, or applied and missing from a copy at `version`. */
export function isShownOver({ result }: QueuedMutation, version: number): boolean {
  return !result || (result.status === 'applied' && (result.version ?? 0) > version);
}
