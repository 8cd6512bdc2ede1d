import type { ClientEvents } from '../listeners.js';
import type { StateEvent } from '../protocol/events.js';
import type { Mutation, MutationResult, WriteStatus } from '../protocol/mutation.js';
import type { WriteBatch } from '../store/store.js';
import type { PendingUploads } from './pending-uploads.js';
import type { RecentSaves } from './recent-saves.js';
import type { Replica, TeamReplica } from './replica.js';
import type { RetentionClock } from './retention-clock.js';
import { createsUndeliveredPatient } from './upload-queue.js';
import type { QueuedMutation, UploadQueue } from './upload-queue.js';
import type { WriteReplayer } from './write-replayer.js';
import { decodeState, isReflectedIn } from './write-matcher.js';
import { applyWriteEvent, isHeldOrDiscarded, isRetained, isStoredOnServer } from './write-state.js';
import type { DeletionCause, WithdrawalOutcome, WriteEvent } from './write-state.js';

/** A mutation as it was at the request, and the server's answer for it. */
export interface WriteResponse<Result> {
  readonly mutation: QueuedMutation;
  readonly result: Result;
}

const MAX_RETAINED_COUNT = 10_000;

/**
 * Derives the events of `applyWriteEvent` from pages and answers, and stores their results.
 *
 * - A replacing one is queued or rejected by the answer to its withdrawal.
 * - A queued one stays until a result or a purge of all its records.
 * - An applied one stays until the copy includes it, and is then retained for a replay.
 *   Its dependents keep its version.
 * - A held one stays until it is released or dismissed.
 * - A rejected one stays until it is dismissed.
 *
 * A purge erases the operations on its records from all of them. The operations of the applied, held
 * and discarded ones are erased once the server has confirmed the loss of their patient. A removal
 * only hides them, because another team can be about to deliver the patient.
 */
export class WriteTracker {
  /** Whether a page has made a status call necessary since the last events were taken. */
  needsStatusCheck = false;

  /** The mutations that got a result since `takeResults`, without the operations erased since. */
  private readonly resolvedMutations = new Map<string, QueuedMutation>();

  /** By key, the newest version of a pushed mutation's patient when the push was built. */
  private readonly versionsAtPush = new Map<string, number>();

  /** @param changedPatients receives each patient whose view or writes change */
  constructor(
    private readonly replica: Replica,
    private readonly queue: UploadQueue,
    private readonly uploads: PendingUploads,
    private readonly saves: RecentSaves,
    private readonly replayer: WriteReplayer,
    private readonly batch: WriteBatch,
    private readonly changedPatients: Set<string>,
    private readonly retentionClock: RetentionClock,
  ) {}

  /** Queues `mutation`, and returns it as it is stored. */
  enqueue(mutation: QueuedMutation): QueuedMutation {
    this.reconcileMutation(this.putMutation(mutation), false);
    return this.queue.get(mutation.key) ?? mutation;
  }

  /** Returns the version of the acknowledged write `key`, if it is known. */
  getVersion(key: string): number | undefined {
    const mutation = this.queue.getWithRetained(key);
    return mutation ? mutation.result?.version : this.saves.getVersion(key);
  }

  /** Returns whether `mutation` is retained, held or discarded, and has text but no copy of its patient. */
  awaitsLossConfirmation(mutation: QueuedMutation): boolean {
    return (
      (isRetained(mutation) || isHeldOrDiscarded(mutation)) &&
      mutation.operations.length > 0 &&
      !this.replica.findNewestCopy(mutation.patient)
    );
  }

  /** Returns `mutations` without the text of the held and discarded ones that have no copy in `teams`. */
  hideUnconfirmedText(
    mutations: readonly QueuedMutation[],
    teams: readonly TeamReplica[] = [...this.replica.teams.values()],
  ): QueuedMutation[] {
    const isHidden = (mutation: QueuedMutation): boolean =>
      isHeldOrDiscarded(mutation) &&
      mutation.operations.length > 0 &&
      !this.replica.findNewestCopy(mutation.patient, teams) &&
      // Release 0.1.0 kept and showed the text of a lost patient's write. A sync erases it.
      !!(mutation.after ?? this.replica.findNewestCopy(mutation.patient));
    return mutations.map((mutation) =>
      isHidden(mutation) ? applyWriteEvent(mutation, { type: 'patientLoss' }) : mutation,
    );
  }

  /** Returns whether the store has the text of a write whose purge no pull would report. */
  hasUncheckedText(): boolean {
    const { teams } = this.replica;
    return (
      this.queue.listUnchecked().length > 0 ||
      this.listUnconfirmed().length > 0 ||
      [...teams.values()].some(({ header }) => header.awaitedPatients?.length) ||
      this.queue
        .listPatients()
        .some(
          (patient) =>
            !this.replica.findNewestCopy(patient) &&
            this.queue
              .listForPatient(patient)
              .some(
                ({ team = '', operations, result }) =>
                  operations.length > 0 &&
                  result?.reason !== 'forbidden' &&
                  (!this.queue.isCreating(patient, team) || teams.get(team)?.header.isResyncing),
              ),
        )
    );
  }

  /** Returns the mutations whose outcome, or the purge of whose text, no pull may deliver. */
  listForStatusCheck(): QueuedMutation[] {
    const unapplied = this.queue.listUnapplied().filter((mutation) => {
      const {
        patient,
        team = '',
        createPatient,
        isCreationObsolete,
        result,
        operations,
      } = mutation;
      return result
        ? isStoredOnServer(mutation) || operations.length > 0
        : !this.replica.findNewestCopy(patient) &&
            !(createPatient && !isCreationObsolete && this.replica.teams.has(team));
    });
    // Without a token, a resync never ends.
    const retained = this.queue
      .listRetainedPatients()
      .filter((patient) => !this.replica.findNewestCopy(patient))
      .flatMap((patient) => this.queue.listRetained(patient))
      .filter(
        (mutation) => this.replica.isPatientLost(mutation.patient) || this.isExpired(mutation),
      );
    return [...new Set([...unapplied, ...this.queue.listUnchecked(), ...retained])];
  }

  /** Call it before `mutations` are pushed. */
  recordPush(mutations: readonly Mutation[]): void {
    for (const { key, patient } of mutations) {
      this.versionsAtPush.set(key, this.replica.findNewestCopy(patient)?.copy.header.version ?? 0);
    }
  }

  /** Stores the results of a push. */
  recordResults(answers: readonly WriteResponse<MutationResult>[]): void {
    const resolved = answers.filter(({ mutation: { key, team }, result }) => {
      const mutation = this.queue.get(key);
      if (!mutation || mutation.result || result.status === 'retry') {
        return false;
      }
      // A version that a copy had before the push can be another change, from before a restore.
      const ownsVersion = (result.version ?? 0) > (this.versionsAtPush.get(key) ?? Infinity);
      this.versionsAtPush.delete(key);
      // A note before an admission is pushed to that admission's team, which will deliver it.
      const answered = this.applyEvent(
        { ...mutation, team },
        { type: 'push', result, ownsVersion },
      );
      this.reconcileMutation(answered, false, result);
      return true;
    });
    // The repeat of a push can be answered after its patient's removal and status call.
    this.needsStatusCheck ||= resolved.some(({ mutation: { key, patient } }) => {
      const mutation = this.queue.getWithRetained(key);
      return (
        mutation && this.awaitsLossConfirmation(mutation) && this.replica.isPatientLost(patient)
      );
    });
    this.recordAcknowledgements(resolved);
    this.replayer.replayPatients(collectPatients(answers.filter(isDependencyLost)));
  }

  /**
   * Stores the answer to the withdrawal for the replacement `key`. Returns false if the withdrawal
   * must be repeated, after the replay of the replaced write.
   */
  recordWithdrawal(key: string, outcome: WithdrawalOutcome): boolean {
    const mutation = this.queue.get(key);
    if (mutation?.replacedKey === undefined) {
      return true;
    }
    const replaced = this.queue.get(mutation.replacedKey);
    if (outcome === 'not_found' && replaced?.patient === mutation.patient && replaced.needsReview) {
      return false;
    }
    const isRefused = outcome === 'decided' || outcome === 'not_found';
    this.applyEvent(mutation, { type: 'withdrawal', isRefused });
    if (outcome === 'withdrawn') {
      this.dismissMutation(mutation.replacedKey);
    }
    return true;
  }

  /** Stores the answers of a status call. */
  recordStatuses(
    answers: readonly WriteResponse<WriteStatus>[],
    accessiblePatients: ReadonlySet<string>,
  ): void {
    const restoredPatients = new Set<string>();
    const released: WriteResponse<WriteStatus>[] = [];
    const lost: WriteResponse<WriteStatus>[] = [];
    for (const answer of answers) {
      const { mutation: requested, result } = answer;
      let mutation = this.queue.getWithRetained(requested.key);
      if (
        mutation?.uncheckedStateCount &&
        mutation.uncheckedStateCount === requested.uncheckedStateCount &&
        result.status !== 'retry'
      ) {
        this.queue.put((mutation = { ...mutation, uncheckedStateCount: undefined }));
      }
      if (mutation && isHeldOrDiscarded(requested) && isHeldOrDiscarded(mutation)) {
        if (result.status === 'unknown') {
          lost.push(answer);
        } else {
          mutation = this.applyEvent(mutation, { type: 'status', result });
        }
        if (result.status === 'applied') {
          // It appears with its page, because its version can be above those of later writes.
          this.retainMutation(this.excludePurgedData(mutation, result));
          released.push(answer);
          continue;
        }
      }
      if (mutation && isAppliedWriteLost(answer) && !requested.wasReplayed) {
        this.queue.put((mutation = { ...mutation, wasReplayed: true }));
        restoredPatients.add(mutation.patient);
      }
      if (mutation && isRetained(mutation)) {
        this.reconcileRetainedMutation(mutation, result);
      } else if (mutation) {
        this.reconcileMutation(mutation, false, result);
      }
    }
    this.recordAcknowledgements(released);
    this.replayer.replayPatients(restoredPatients);
    // The server was restored from an older copy, so only this device still has the text.
    const lostKeys = new Set(lost.map(({ mutation }) => mutation.key));
    for (const patient of collectPatients(lost)) {
      this.replayer.requeueMutations(
        patient,
        ({ key, result }) => lostKeys.has(key) && result?.status === 'held',
      );
    }
    for (const answer of answers.filter((answer) => confirmsLoss(answer, accessiblePatients))) {
      const mutation = this.queue.getWithRetained(answer.mutation.key);
      if (mutation && this.awaitsLossConfirmation(mutation)) {
        this.eraseText(mutation);
      }
    }
  }

  /**
   * Ends the retention of the mutations without a copy. The next status call erases them, unless it
   * shows that a restore has lost one.
   */
  expireMutationsOfRevokedDevice(): void {
    this.listUnconfirmed()
      .filter(isRetained)
      .forEach((mutation) =>
        this.queue.put(applyWriteEvent(mutation, { type: 'retention', startMillis: 0 })),
      );
  }

  /**
   * Without a token, no status call can confirm a loss or report a purge. Only the applied mutations
   * then wait for one, until they expire.
   *
   * @param requestedMutations the result of `listUnconfirmed` before the failed call
   */
  eraseTextWithoutToken(requestedMutations: readonly QueuedMutation[]): void {
    const keys = new Set(requestedMutations.map(({ key }) => key));
    this.listUnconfirmed()
      .filter(({ key }) => keys.has(key))
      .filter((mutation) => !isRetained(mutation) || this.isExpired(mutation))
      .forEach((mutation) => this.eraseText(mutation));
  }

  /** Removes a held or rejected mutation, and returns whether there was one with `key`. */
  dismissMutation(key: string): boolean {
    const mutation = this.queue.get(key);
    const isDismissed = mutation !== undefined && this.removeMutation(mutation, 'dismissal');
    this.batch.erasesData ||= isDismissed;
    return isDismissed;
  }

  /** Returns the applied mutations that the pulls of `team` are to deliver. */
  listUndelivered(team: string): QueuedMutation[] {
    return this.queue
      .listApplied()
      .filter(
        (mutation) =>
          (this.replica.findNewestCopy(mutation.patient)?.team ?? mutation.team) === team,
      );
  }

  /**
   * Handles those of `mutations` that the copies of `team` lack. They were applied before a pull that
   * is now current, so the server has lost them, unless their patient has left the team. Each lost one
   * is pushed once more, and otherwise removed.
   */
  resolveMissingMutations(team: string, mutations: readonly QueuedMutation[]): void {
    const results = new Set(mutations.map(({ result }) => result));
    const lostPatients = new Set<string>();
    for (const mutation of results.size > 0 ? this.listUndelivered(team) : []) {
      if (!results.has(mutation.result)) {
        continue;
      }
      if (!this.replica.findNewestCopy(mutation.patient)) {
        this.retainMutation(mutation);
      } else if (mutation.wasReplayed || mutation.operations.length === 0) {
        this.removeMutation(mutation, 'expiry');
      } else {
        lostPatients.add(mutation.patient);
      }
    }
    this.replayer.replayPatients(lostPatients);
  }

  /** @param wasRemoved whether a page has just removed the patient from a team */
  reconcilePatient(patient: string, wasRemoved: boolean): void {
    for (const mutation of this.queue.listForPatient(patient)) {
      this.reconcileMutation(mutation, wasRemoved);
    }
  }

  /** Erases the purged data from the retained mutations of `patient`, and shows those that no copy includes. */
  reconcileRetained(patient: string): void {
    if (this.replica.isPatientPurged(patient) || this.replica.getPurgedRecords(patient)) {
      this.queue
        .listRetained(patient)
        .forEach((mutation) => this.reconcileRetainedMutation(mutation));
    }
    const version = this.replica.findNewestCopy(patient)?.copy.header.version ?? Infinity;
    const isMissing = ({ ownsVersion, result }: QueuedMutation): boolean =>
      ownsVersion === true && (result?.version ?? 0) > version;
    const mutations = this.queue.listRetained(patient);
    this.needsStatusCheck ||= mutations.length > 0 && this.replica.isPatientLost(patient);
    if (mutations.some(isMissing)) {
      this.queue.reopenRetained(new Set([patient]));
      mutations.forEach((mutation) =>
        this.putMutation(
          isMissing(mutation) ? applyWriteEvent(mutation, { type: 'reopening' }) : mutation,
        ),
      );
    }
  }

  /**
   * A state names no purged record, so each mutation of a record that `state`, a last chunk, lacks
   * needs a status call. So does an applied one that it should include and does not show, because a
   * restore may have lost it.
   */
  recordState({ patient, version, records }: StateEvent): void {
    const mutations = [...this.queue.listRetained(patient), ...this.queue.listForPatient(patient)];
    if (mutations.length === 0) {
      return;
    }
    const values = decodeState(records);
    mutations
      .filter(({ operations, result }) =>
        (result?.version ?? Infinity) <= version
          ? !isReflectedIn(values, operations)
          : operations.some(({ record }) => !values.has(record)),
      )
      .forEach((mutation) => this.markUnchecked(mutation));
  }

  /** Requests a status call for the queued admissions to `team`, because a resync names no purge. */
  recordTeamResync(team: string): void {
    this.queue
      .listAll()
      .filter(
        (mutation) =>
          !mutation.result && mutation.team === team && createsUndeliveredPatient(mutation),
      )
      .forEach((mutation) => this.markUnchecked(mutation));
  }

  /** Stores `mutation`, and requests a status call for it. */
  markUnchecked(mutation: QueuedMutation): void {
    this.queue.put({ ...mutation, uncheckedStateCount: (mutation.uncheckedStateCount ?? 0) + 1 });
    this.needsStatusCheck = true;
  }

  /** Retains the applied mutations of `patient`, which has no copy. */
  retainAppliedMutations(patient: string): void {
    this.queue
      .listForPatient(patient)
      .filter(({ result }) => result?.status === 'applied')
      .forEach((mutation) => this.retainMutation(mutation));
  }

  /** Removes the old retained mutations of the patients of `team`, whose history a pull has confirmed. */
  expireRetained(team: string): void {
    let excessCount = this.queue.retainedCount - MAX_RETAINED_COUNT;
    for (const mutation of this.queue.iterateRetained()) {
      const isExcess = excessCount-- > 0;
      if (!isExcess && this.retentionClock.isInFuture(mutation.retainedAtMillis ?? 0)) {
        const startMillis = this.retentionClock.getStartMillis();
        this.queue.put(applyWriteEvent(mutation, { type: 'retention', startMillis }));
      } else if (!isExcess && !this.isExpired(mutation)) {
        return;
      } else if (this.replica.teams.get(team)?.copy.has(mutation.patient)) {
        this.queue.remove(mutation, 'expiry');
      }
    }
  }

  /** Returns the results that were stored since the last call. */
  takeResults(): ClientEvents['result'][] {
    const mutations = this.hideUnconfirmedText([...this.resolvedMutations.values()]);
    this.resolvedMutations.clear();
    return mutations.flatMap(({ result, ...mutation }) => (result ? { mutation, result } : []));
  }

  /** Returns the mutations that await the confirmation of a loss. */
  listUnconfirmed(): QueuedMutation[] {
    const { queue } = this;
    return [...new Set([...queue.listPatients(), ...queue.listRetainedPatients()])]
      .filter((patient) => !this.replica.findNewestCopy(patient))
      .flatMap((patient) => [...queue.listRetained(patient), ...queue.listForPatient(patient)])
      .filter((mutation) => this.awaitsLossConfirmation(mutation));
  }

  private isExpired({ retainedAtMillis = 0 }: QueuedMutation): boolean {
    return this.retentionClock.hasExpired(retainedAtMillis);
  }

  /** Removes a retained `mutation`, and erases the operations of any other. */
  private eraseText(mutation: QueuedMutation): void {
    if (isRetained(mutation)) {
      this.removeMutation(mutation, 'expiry');
    } else {
      this.applyEvent(mutation, { type: 'patientLoss' });
    }
  }

  /** Puts the versions of the applied writes among `answers` into the `after` of their dependents. */
  private recordAcknowledgements(answers: readonly WriteResponse<WriteStatus>[]): void {
    const versions = new Map<string, number>();
    for (const { mutation, result } of answers) {
      if (result.status === 'applied' && result.version !== undefined) {
        versions.set(mutation.key, result.version);
        this.saves.recordAcknowledgement(mutation, result.version);
      }
    }
    for (const mutation of this.queue.listDependents(versions.keys())) {
      const after = mutation.after?.map((entry) => ({
        ...entry,
        version: versions.get(entry.key) ?? entry.version,
      }));
      this.putMutation({ ...mutation, after });
    }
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
    const isLost =
      this.replica.isPatientLost(patient) && (wasRemoved || !this.isCopyExpected(mutation));
    if (result.status === 'applied') {
      if (isLost || (copy && (result.version ?? 0) <= copy.header.version)) {
        this.retainMutation(mutation);
      }
    } else if (
      isLost &&
      operations.length > 0 &&
      (result.reason === 'access_revoked' || result.reason === 'device_revoked')
    ) {
      // This result confirms the loss.
      this.eraseText(mutation);
    }
  }

  private reconcileRetainedMutation(mutation: QueuedMutation, answer?: WriteStatus): void {
    if (this.excludePurgedData(mutation, answer).operations.length === 0) {
      this.removeMutation(mutation, 'expiry');
    }
  }

  /** Returns whether a resync or this device's own creation is about to deliver the patient. */
  private isCopyExpected({ patient, team: teamId = '' }: Mutation): boolean {
    const team = this.replica.teams.get(teamId);
    return (
      team !== undefined &&
      !this.replica.isPatientPurged(patient) &&
      (team.header.isResyncing || this.queue.isCreating(patient, teamId))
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
    const isReported = createPurgeCheck(answer);
    const isPurged = (record: string): boolean =>
      isReported(record) || this.replica.isRecordPurged(mutation.patient, record);
    // The chart can have a copy of a purged write, so its uploads stay until the server refuses them.
    if (answer?.reason === 'purged' || answer?.purgedRecords) {
      this.uploads.removeWhere(({ key, record }) => key === mutation.key && isReported(record));
    }
    return this.applyEvent(mutation, { type: 'purge', isPurged });
  }

  /** Stores and returns `mutation` after `event`. Reports a new result, and has removed text erased. */
  private applyEvent(mutation: QueuedMutation, event: WriteEvent): QueuedMutation {
    const next = applyWriteEvent(mutation, event);
    if (next === mutation) {
      return mutation;
    }
    if (next.result !== mutation.result) {
      this.resolvedMutations.set(next.key, next);
      if (next.result?.status === 'applied') {
        this.uploads.removeWhere(({ supersedingKey }) => supersedingKey === next.key);
      }
    }
    this.batch.erasesData ||= next.operations.length < mutation.operations.length;
    return this.putMutation(next);
  }

  private putMutation(mutation: QueuedMutation): QueuedMutation {
    this.queue.put(mutation);
    this.changedPatients.add(mutation.patient);
    if (this.resolvedMutations.has(mutation.key)) {
      this.resolvedMutations.set(mutation.key, mutation);
    }
    return mutation;
  }

  /** Retains the applied `mutation`, or removes it if it could not be replayed. */
  private retainMutation(mutation: QueuedMutation): void {
    if (mutation.operations.length > 0) {
      this.applyEvent(mutation, {
        type: 'retention',
        startMillis: this.retentionClock.getStartMillis(),
      });
      this.needsStatusCheck ||= this.replica.isPatientLost(mutation.patient);
    } else {
      this.removeMutation(mutation, 'expiry');
    }
  }

  /** Returns whether the state of `mutation` permits its removal for `cause`. */
  private removeMutation(mutation: QueuedMutation, cause: DeletionCause): boolean {
    if (!this.queue.remove(mutation, cause)) {
      return false;
    }
    this.changedPatients.add(mutation.patient);
    // Without a copy, no later removal would erase the remnants of the row.
    this.batch.erasesData ||= !this.replica.findNewestCopy(mutation.patient);
    return true;
  }
}

/** Returns a function that tells whether `answer` reports the purge of a record of its write. */
export function createPurgeCheck(answer: WriteStatus | undefined): (record: string) => boolean {
  const records = new Set(answer?.purgedRecords);
  return (record) =>
    answer?.reason === 'purged' || answer?.reason === 'write_purged' || records.has(record);
}

export function isDependencyLost({ result }: WriteResponse<MutationResult>): boolean {
  return result.status === 'retry' && result.reason === 'dependency_lost';
}

/** Returns whether the server lacks the key of an applied write, and cannot have forgotten it. */
function isAppliedWriteLost({ mutation, result }: WriteResponse<WriteStatus>): boolean {
  return (
    mutation.result?.status === 'applied' && result.status === 'unknown' && !result.mayHaveExpired
  );
}

/** Returns whether `answer` says that the device may no longer see the patient of an answered write. */
export function confirmsLoss(
  { mutation, result }: WriteResponse<WriteStatus>,
  accessiblePatients: ReadonlySet<string>,
): boolean {
  return (
    !!mutation.result && result.status !== 'retry' && !accessiblePatients.has(mutation.patient)
  );
}

function collectPatients(answers: readonly WriteResponse<unknown>[]): Set<string> {
  return new Set(answers.map(({ mutation }) => mutation.patient));
}
