import { UnsentWritesError } from '../errors.js';
import type { ClientEvents } from '../listeners.js';
import type { Notice, Page } from '../protocol/events.js';
import type { Mutation } from '../protocol/mutation.js';
import { applyOperations } from '../protocol/operations.js';
import type { Records } from '../protocol/operations.js';
import { WriteBatch } from '../store/store.js';
import type { Store } from '../store/store.js';
import { DeviceRecord } from './device-record.js';
import { applyPage, applyRemovals } from './page-applier.js';
import type { PageOutcome } from './page-applier.js';
import { Replica } from './replica.js';
import type { TeamReplica } from './replica.js';
import { UploadQueue } from './upload-queue.js';
import { isShownOver, WriteTracker } from './write-tracker.js';

/** A patient as the application sees it: the newest copy with this device's edits on top. */
export interface PatientView {
  readonly patient: string;
  /** The visible teams that have a copy of the patient. */
  readonly teams: readonly string[];
  /** The server's version that the records are based on: the `baseVersion` of an edit of them. */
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
 * The replica and this device's writes, and the view that combines them. `LocalDatabase` gives one
 * read or transaction at a time access to it.
 */
export class LocalState {
  readonly batch = new WriteBatch();
  readonly replica: Replica;
  readonly queue: UploadQueue;
  readonly writes: WriteTracker;
  readonly device: DeviceRecord;
  /** The patients whose view or writes may have changed since `takeEvents`. */
  private readonly changedPatients = new Set<string>();
  private reportedVisibleTeams: ReadonlySet<string>;

  /** @param previous the state that this one replaces, whose visible teams the listeners know */
  constructor(
    store: Store,
    metadata: ReadonlyMap<string, string>,
    readonly policy: VisibilityPolicy,
    previous: LocalState | undefined,
  ) {
    this.replica = new Replica(store, this.batch, this.changedPatients, metadata);
    this.queue = new UploadQueue(this.batch, metadata);
    this.writes = new WriteTracker(this.replica, this.queue, this.batch, this.changedPatients);
    const keys = this.queue.listAll().map(({ key }) => key);
    this.device = new DeviceRecord(this.batch, metadata, keys);
    this.reportedVisibleTeams = previous?.reportedVisibleTeams ?? this.getVisibleTeamIds();
  }

  /** Marks the patients of each team that became visible or hidden since the last call as changed. */
  detectVisibilityChanges(): void {
    const visibleTeams = this.getVisibleTeamIds();
    for (const team of this.replica.teams.values()) {
      if (visibleTeams.has(team.id) !== this.reportedVisibleTeams.has(team.id)) {
        this.listPatients([team]).forEach((patient) => this.changedPatients.add(patient));
      }
    }
    this.reportedVisibleTeams = visibleTeams;
  }

  /** Returns the results and the changed patients since the last call. */
  takeEvents(): { results: ClientEvents['result'][]; patients: string[] } {
    const patients = [...this.changedPatients];
    this.changedPatients.clear();
    return { results: this.writes.takeResults(), patients };
  }

  /** Returns the teams that synced within `maxOfflineDurationMillis`. */
  listVisibleTeams(): TeamReplica[] {
    return [...this.replica.teams.values()].filter((team) => this.isVisible(team));
  }

  /** Returns the IDs of the teams that only the clock hides so far. */
  listExpiredTeams(): string[] {
    return [...this.replica.teams.values()]
      .filter((team) => team.header.lastSyncMillis !== 0 && !this.isVisible(team))
      .map(({ id }) => id);
  }

  /** Returns the sorted IDs of the patients of `teams`, with those that this device is creating. */
  listPatients(teams: readonly TeamReplica[]): string[] {
    const created = this.queue
      .listPatients()
      .filter((patient) => this.writes.findCreation(patient, teams));
    return [...new Set([...teams.flatMap((team) => [...team.copy.keys()]), ...created])].sort();
  }

  async readPatient(patient: string): Promise<PatientView | undefined> {
    const teams = this.listVisibleTeams();
    const copy = this.replica.findNewestCopy(patient, teams)?.copy;
    const creation = copy ? undefined : this.writes.findCreation(patient, teams);
    if (!copy && !creation) {
      return undefined;
    }
    const records = copy ? await this.replica.readRecords(patient, copy) : new Map<string, never>();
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

  /** Returns whether an earlier release has left data here without recording its user. */
  isOwnerUnproven(): boolean {
    return !this.device.owner && (this.replica.teams.size > 0 || this.queue.hasLegacyMutations);
  }

  enqueue(mutation: Mutation): void {
    this.device.recordKey(mutation.key);
    this.writes.enqueue(mutation, this.listVisibleTeams());
  }

  applyPage(team: string, answeredCursor: string | null, page: Page): PageOutcome {
    const wasResyncing = this.replica.teams.get(team)?.header.isResyncing === true;
    const outcome = applyPage(this.replica, team, answeredCursor, page, this.policy.getNowMillis());
    this.reconcileWrites(team, outcome.notices, wasResyncing && !page.hasMore);
    return outcome;
  }

  /**
   * Applies only the removals of pages that follow `answeredCursor` and could not be stored.
   *
   * @param completeMillis when the team got the last of its removals, or 0 if there may be more
   */
  applyRemovals(
    teamId: string,
    answeredCursor: string | null,
    notices: readonly Notice[],
    completeMillis: number,
  ): void {
    if (answeredCursor === this.replica.getCursor(teamId)) {
      applyRemovals(this.replica, teamId, notices);
      this.reconcileWrites(teamId, notices, false);
      const team = this.replica.teams.get(teamId);
      if (team?.header.lastSyncMillis === 0) {
        this.replica.updateTeam(team, { lastSyncMillis: completeMillis });
      }
    }
  }

  /** Hides each of `teamIds` until it has all its removals. */
  hideTeams(teamIds: Iterable<string>): void {
    for (const id of teamIds) {
      const team = this.replica.teams.get(id);
      if (team) {
        this.replica.updateTeam(team, { lastSyncMillis: 0 });
        this.batch.hidesData = true;
      }
    }
  }

  /** Copies the owner and the unapplied writes of `source` into this empty state. */
  restoreWrites(source: LocalState): void {
    this.device.bindOwner(source.device.owner);
    this.device.setForeignIdentity(source.device.foreignIdentity);
    this.device.recordKey(source.device.createNextKey(0));
    source.queue.listUnapplied().forEach((mutation) => this.queue.put(mutation));
  }

  checkCanWipe(force: boolean): void {
    // The server keeps a discarded write for its reviewers.
    const unsentCount = this.queue
      .listUnapplied()
      .filter(
        ({ result, operations }) =>
          !result ||
          (result.status === 'rejected' && result.reason !== 'discarded' && operations.length > 0),
      ).length;
    if (unsentCount > 0 && !force) {
      throw new UnsentWritesError(unsentCount);
    }
  }

  /** Deletes every row but the newest key's timestamp. This state must then be replaced. */
  eraseAll(storedMetadataKeys: Iterable<string>): void {
    [...this.replica.teams.values()].forEach((team) => this.replica.removeTeam(team));
    this.queue.listPatients().forEach((patient) => this.changedPatients.add(patient));
    for (const key of [...storedMetadataKeys, ...this.batch.metadata.keys()]) {
      this.batch.metadata.set(key, null);
    }
    this.device.writeLastKeyMillis();
    this.batch.erasesData = true;
  }

  private isVisible({ header: { lastSyncMillis } }: TeamReplica): boolean {
    const { getNowMillis, maxOfflineDurationMillis } = this.policy;
    // The absolute value keeps a clock that is set far back from showing a team forever.
    return (
      lastSyncMillis !== 0 && Math.abs(getNowMillis() - lastSyncMillis) <= maxOfflineDurationMillis
    );
  }

  private getVisibleTeamIds(): Set<string> {
    return new Set(this.device.foreignIdentity ? [] : this.listVisibleTeams().map(({ id }) => id));
  }

  private reconcileWrites(team: string, notices: readonly Notice[], endsResync: boolean): void {
    const listPatients = (scope: 'patient' | 'record'): Set<string> =>
      new Set(
        notices.flatMap((notice) =>
          notice.type === 'remove' && notice.scope === scope ? notice.patient : [],
        ),
      );
    const removedPatients = listPatients('patient');
    const patientsWithPurges = listPatients('record');
    const isTeamReset = endsResync || notices.some(({ scope }) => scope === 'team');
    for (const patient of this.queue.listPatients()) {
      const wasRemoved = removedPatients.has(patient);
      if (
        isTeamReset ||
        wasRemoved ||
        patientsWithPurges.has(patient) ||
        this.changedPatients.has(patient)
      ) {
        this.writes.reconcilePatient(patient, wasRemoved);
      }
      // A patient that this device is creating has no copy, and disappears with its team.
      if (
        isTeamReset &&
        this.queue
          .listForPatient(patient)
          .some((write) => write.createPatient && write.team === team)
      ) {
        this.changedPatients.add(patient);
      }
    }
  }
}
