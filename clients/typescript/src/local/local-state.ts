import type { Page } from '../protocol/events.js';
import type { Mutation, MutationResult } from '../protocol/mutation.js';
import { applyOperations } from '../protocol/operations.js';
import type { Records } from '../protocol/operations.js';
import { WriteBatch } from '../store/store.js';
import type { Store } from '../store/store.js';
import { applyPage } from './page-applier.js';
import type { PageOutcome } from './page-applier.js';
import { Replica } from './replica.js';
import type { TeamReplica } from './replica.js';
import { UploadQueue } from './upload-queue.js';
import type { QueuedMutation } from './upload-queue.js';

const PURGED_RESULT: MutationResult = { status: 'rejected', reason: 'purged' };

/** A patient as the application sees it: the newest copy with this device's edits on top. */
export interface PatientView {
  readonly patient: string;
  /** The visible teams that have a copy of the patient. */
  readonly teams: readonly string[];
  /** The server's version that the records are based on. */
  readonly version: number;
  /** False while a state that was split over pages still waits for later changes. */
  readonly isExact: boolean;
  /** The number of mutations in `records` that the server has not answered. */
  readonly pendingMutationCount: number;
  readonly records: Records;
}

/** The clock, and the age at which a team stops being shown. */
export interface VisibilityPolicy {
  readonly getNowMillis: () => number;
  readonly maxOfflineDurationMillis: number;
}

/**
 * The replica and the upload queue, and the rules that connect them. `LocalDatabase` gives one
 * transaction at a time access to it.
 *
 * A mutation is shown on top of the copy from its writing until the copy includes it or the server
 * refuses it. A refused one stays in the queue until the application dismisses it.
 */
export class LocalState {
  readonly batch = new WriteBatch();
  /** The patients whose view the current transaction may have changed. */
  readonly changedPatients = new Set<string>();
  /** The mutations that got a new result in the current transaction. */
  readonly resolvedMutations: QueuedMutation[] = [];
  readonly replica: Replica;
  readonly queue: UploadQueue;
  private reportedVisibleTeams: ReadonlySet<TeamReplica>;

  constructor(
    store: Store,
    metadata: ReadonlyMap<string, string>,
    private readonly policy: VisibilityPolicy,
  ) {
    this.replica = new Replica(store, this.batch, this.changedPatients, metadata);
    this.queue = new UploadQueue(this.batch, metadata);
    this.reportedVisibleTeams = new Set(this.listVisibleTeams());
  }

  /** Marks the patients of each team that became visible or hidden since the last call as changed. */
  detectVisibilityChanges(): void {
    const visibleTeams = new Set(this.listVisibleTeams());
    for (const team of this.replica.teams.values()) {
      if (visibleTeams.has(team) !== this.reportedVisibleTeams.has(team)) {
        this.listPatients([team]).forEach((patient) => this.changedPatients.add(patient));
      }
    }
    this.reportedVisibleTeams = visibleTeams;
  }

  /** Returns the teams that synced within `maxOfflineDurationMillis`. */
  listVisibleTeams(): TeamReplica[] {
    // The absolute value keeps a clock that is set far back from showing a team forever.
    const nowMillis = this.policy.getNowMillis();
    return [...this.replica.teams.values()].filter(
      ({ header }) =>
        Math.abs(nowMillis - header.lastSyncMillis) <= this.policy.maxOfflineDurationMillis,
    );
  }

  /** Returns the sorted IDs of the patients of `teams`, with those that this device is creating. */
  listPatients(teams: readonly TeamReplica[]): string[] {
    const created = this.queue
      .listPatients()
      .filter((patient) => this.findCreation(patient, teams));
    return [...new Set([...teams.flatMap((team) => [...team.copy.keys()]), ...created])].sort();
  }

  async readPatient(patient: string): Promise<PatientView | undefined> {
    const teams = this.listVisibleTeams();
    const copy = this.replica.findNewestCopy(patient, teams)?.copy;
    const creation = copy ? undefined : this.findCreation(patient, teams);
    if (!copy && !creation) {
      return undefined;
    }
    const records = copy ? await this.replica.readRecords(copy) : new Map<string, never>();
    const { version, throughVersion } = copy?.header ?? { version: 0, throughVersion: 0 };
    const edits = this.queue
      .listForPatient(patient)
      .filter((mutation) => isShownOver(mutation, version));
    edits.forEach(({ operations }) => {
      applyOperations(records, operations);
    });
    return {
      patient,
      teams: teams
        .filter((team) => team.copy.has(patient) || team.id === creation?.team)
        .map(({ id }) => id),
      version,
      isExact: version >= throughVersion,
      pendingMutationCount: edits.filter(({ result }) => !result).length,
      records,
    };
  }

  /** Queues `mutation`, with the version and the team of the newest copy as its defaults. */
  enqueue(mutation: Mutation): void {
    const { patient } = mutation;
    const newest = this.replica.findNewestCopy(patient, this.listVisibleTeams());
    const team =
      mutation.team ??
      newest?.team ??
      this.findCreation(patient, [...this.replica.teams.values()])?.team;
    const queued = {
      ...mutation,
      baseVersion: mutation.baseVersion ?? newest?.copy.header.version,
      team,
    };
    this.queue.put(queued);
    this.changedPatients.add(patient);
    this.excludePurgedData(queued);
  }

  applyPage(team: string, answeredCursor: string | null, page: Page): PageOutcome {
    const outcome = applyPage(this.replica, team, answeredCursor, page, this.policy.getNowMillis());
    const removedPatients = new Set(
      outcome.notices.flatMap((notice) =>
        notice.type === 'remove' && notice.scope !== 'team' ? [notice.patient] : [],
      ),
    );
    const isTeamReset = outcome.notices.some(({ scope }) => scope === 'team');
    for (const patient of this.queue.listPatients()) {
      const wasRemoved = isTeamReset || removedPatients.has(patient);
      if (wasRemoved || this.changedPatients.has(patient)) {
        this.reconcileMutations(patient, wasRemoved);
      }
    }
    return outcome;
  }

  /** Stores the server's answer for the mutation with `key`. A `retry` changes nothing. */
  recordResult(key: string, result: MutationResult): void {
    const mutation = this.queue.get(key);
    const previous = mutation?.result;
    const isOpen =
      !previous ||
      (previous.status === 'held' &&
        (result.status !== 'held' || result.reason !== previous.reason));
    if (mutation && isOpen && result.status !== 'retry') {
      this.reconcileMutation(this.resolveMutation(mutation, result), false);
    }
  }

  /** Removes a held or rejected mutation, and returns whether there was one with `key`. */
  dismissMutation(key: string): boolean {
    const mutation = this.queue.get(key);
    if (!mutation || !isRefused(mutation)) {
      return false;
    }
    this.queue.remove(mutation);
    this.batch.erasesData = true;
    return true;
  }

  private findCreation(patient: string, teams: readonly TeamReplica[]): QueuedMutation | undefined {
    return this.queue
      .listForPatient(patient)
      .find(
        (mutation) =>
          mutation.createPatient &&
          !isRefused(mutation) &&
          teams.some(({ id }) => id === mutation.team),
      );
  }

  private resolveMutation(mutation: QueuedMutation, result: MutationResult): QueuedMutation {
    const resolved = { ...mutation, result };
    this.queue.put(resolved);
    this.resolvedMutations.push(resolved);
    this.changedPatients.add(mutation.patient);
    return resolved;
  }

  private reconcileMutations(patient: string, wasRemoved: boolean): void {
    for (const mutation of this.queue.listForPatient(patient)) {
      this.reconcileMutation(this.excludePurgedData(mutation), wasRemoved);
    }
  }

  /** Drops what the queue no longer needs, or may no longer keep, of `mutation`. */
  private reconcileMutation(mutation: QueuedMutation, wasRemoved: boolean): void {
    const { patient, result } = mutation;
    const copy = this.replica.findNewestCopy(patient)?.copy;
    if (result?.status === 'applied') {
      const isShown = copy
        ? isShownOver(mutation, copy.header.version)
        : !wasRemoved && this.findCreation(patient, [...this.replica.teams.values()]);
      if (!isShown) {
        this.queue.remove(mutation);
        this.changedPatients.add(patient);
        this.batch.erasesData ||= !copy;
      }
    } else if (result?.reason === 'purged' && !mutation.isPurgedDataErased && !copy) {
      // Without a copy no removal will say which record was purged, so none can be kept.
      this.eraseOperations(mutation, () => true);
    }
  }

  /** Erases the operations on purged data, and rejects an open mutation as the server would. */
  private excludePurgedData(mutation: QueuedMutation): QueuedMutation {
    const isPurged = (record: string): boolean =>
      this.replica.isRecordPurged(mutation.patient, record);
    if (!mutation.operations.some(({ record }) => isPurged(record))) {
      return mutation;
    }
    const erased = this.eraseOperations(mutation, isPurged);
    return !erased.result || erased.result.status === 'held'
      ? this.resolveMutation(erased, PURGED_RESULT)
      : erased;
  }

  private eraseOperations(
    mutation: QueuedMutation,
    isPurged: (record: string) => boolean,
  ): QueuedMutation {
    const erased = {
      ...mutation,
      operations: mutation.operations.filter(({ record }) => !isPurged(record)),
      isPurgedDataErased: true,
    };
    this.queue.put(erased);
    this.batch.erasesData = true;
    return erased;
  }
}

export function isRefused({ result }: QueuedMutation): boolean {
  return result !== undefined && result.status !== 'applied';
}

/** Returns whether `mutation` is unanswered, or applied and missing from a copy at `version`. */
function isShownOver({ result }: QueuedMutation, version: number): boolean {
  return !result || (result.status === 'applied' && (result.version ?? 0) > version);
}
