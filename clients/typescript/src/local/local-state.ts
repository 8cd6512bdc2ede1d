import { UnsentWritesError, UnverifiedWritesError } from '../errors.js';
import type { ClientEvents } from '../listeners.js';
import { ATTACHMENT_FIELD } from '../protocol/attachment.js';
import { isTeamResync } from '../protocol/events.js';
import type { Notice, Page } from '../protocol/events.js';
import type { ConflictRules } from '../protocol/conflict-rules.js';
import type { ValidEdit } from '../protocol/mutation.js';
import type { FieldSelector, Records } from '../protocol/operations.js';
import { FORMAT_VERSION_KEY, WriteBatch } from '../store/store.js';
import type { Store } from '../store/store.js';
import { DeviceRecord } from './device-record.js';
import { OfflineClock, parseClockRow } from './offline-clock.js';
import type { ClockPolicy, ClockRow, RequestTime } from './offline-clock.js';
import { applyPage, applyRemovals } from './page-applier.js';
import type { PageOutcome } from './page-applier.js';
import { PatientViews } from './patient-views.js';
import type { PatientView } from './patient-views.js';
import { PendingUploads } from './pending-uploads.js';
import type { Upload } from './pending-uploads.js';
import { RecentSaves } from './recent-saves.js';
import { ReferenceCollections } from './reference-data.js';
import { Replica } from './replica.js';
import type { TeamReplica } from './replica.js';
import { RetentionClock } from './retention-clock.js';
import { UploadQueue } from './upload-queue.js';
import type { QueuedMutation } from './upload-queue.js';
import { WriteReplayer } from './write-replayer.js';
import { isStoredOnServer } from './write-state.js';
import { WriteTracker } from './write-tracker.js';

/** How long a successful sync proves that no restore has lost an answered write. */
const MAX_SYNC_AGE_MILLIS = 10_000;

/** The clock policy and the conflict policies. */
export interface LocalPolicy extends ClockPolicy {
  readonly conflictRules?: ConflictRules;
}

/** The part of a `TeamStatus` that the stored pages decide. */
export interface StoredTeamStatus {
  /**
   * The device has every write that was acknowledged before this time on its own clock. It is undefined
   * until the first sync or a resync of the team ends, and while the team is hidden.
   */
  readonly syncedAt: Date | undefined;
  /** Whether the latest page was the last one, and nothing has failed since. */
  readonly isCurrent: boolean;
  /** The patients of which the device has this team's copy. */
  readonly storedPatientCount: number;
}

/**
 * The replica and this device's writes, and the view that combines them. `LocalDatabase` gives one
 * read or transaction at a time access to it.
 */
export class LocalState {
  readonly batch = new WriteBatch();
  readonly replica: Replica;
  readonly queue: UploadQueue;
  readonly uploads: PendingUploads;
  readonly reference: ReferenceCollections;
  readonly writes: WriteTracker;
  readonly device: DeviceRecord;
  readonly replayer: WriteReplayer;
  readonly clock: OfflineClock;
  readonly retentionClock: RetentionClock;
  private savedClock: ClockRow;
  private readonly saves: RecentSaves;

  private readonly views: PatientViews;
  /** The patients whose view or writes may have changed since `takeEvents`. */
  private readonly changedPatients = new Set<string>();
  private reportedVisibleTeams: ReadonlySet<string>;

  /** @param previous the state that this one replaces, whose clocks, saves and visible teams it keeps */
  constructor(
    store: Store,
    metadata: ReadonlyMap<string, string>,
    readonly policy: LocalPolicy,
    previous: LocalState | undefined,
  ) {
    const { batch, changedPatients } = this;
    const replica = (this.replica = new Replica(store, batch, changedPatients, metadata));
    this.savedClock = parseClockRow(metadata);
    this.clock =
      previous?.clock ??
      new OfflineClock(
        policy,
        this.savedClock,
        Array.from(replica.teams.values(), ({ header }) => header.lastSyncMillis),
      );
    this.retentionClock =
      previous?.retentionClock ?? new RetentionClock(policy.getNowMillis, this.clock);
    const queue = (this.queue = new UploadQueue(batch, metadata));
    this.uploads = new PendingUploads(store, batch, queue, metadata);
    this.reference = new ReferenceCollections(store, batch, metadata);
    const keys = queue.listAll().map(({ key }) => key);
    const device = (this.device = new DeviceRecord(batch, metadata, keys));
    const saves = (this.saves =
      previous?.saves ??
      new RecentSaves(
        device.saveTimes.createLookup(device.lastKeyMillis),
        policy.conflictRules ?? {},
      ));
    this.replayer = new WriteReplayer(replica, queue, saves, device, changedPatients);
    this.writes = new WriteTracker(
      replica,
      queue,
      this.uploads,
      saves,
      this.replayer,
      batch,
      changedPatients,
      this.retentionClock,
    );
    this.views = new PatientViews(replica, queue, this.writes, saves, device);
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

  /** Ends a transaction. Returns its results and changed patients, and which requests it has made necessary. */
  takeEvents(): {
    results: ClientEvents['result'][];
    patients: string[];
    hasRequeued: boolean;
    needsStatusCheck: boolean;
    hasOutdatedCopy: boolean;
  } {
    const patients = [...this.changedPatients];
    const { hasRequeued } = this.replayer;
    const { needsStatusCheck } = this.writes;
    const hasOutdatedCopy = this.replica.hasNewOutdatedCopy;
    this.changedPatients.clear();
    this.replica.hasNewOutdatedCopy = false;
    this.writes.needsStatusCheck = false;
    this.replayer.hasRequeued = false;
    this.views.finishTransaction(patients);
    return {
      results: this.writes.takeResults(),
      patients,
      hasRequeued,
      needsStatusCheck,
      hasOutdatedCopy,
    };
  }

  /** Returns whether anything has changed since the last transaction. */
  hasChanges(): boolean {
    return !this.batch.isEmpty() || this.replica.hasDirtyCopies() || this.changedPatients.size > 0;
  }

  /** Returns the teams that synced within `maxOfflineDurationMillis`. */
  listVisibleTeams(): TeamReplica[] {
    return this.listSyncedTeams(false);
  }

  /** Returns the IDs of the teams that only the clock hides so far. */
  listExpiredTeams(): string[] {
    return this.listSyncedTeams(true).map(({ id }) => id);
  }

  /** Returns the sorted IDs of the patients of `teams`, with those that this device is creating. */
  listPatients(teams: readonly TeamReplica[]): string[] {
    const created = this.queue
      .listPatients()
      .filter((patient) => this.views.isCreating(patient, teams));
    return [...new Set([...teams.flatMap((team) => [...team.copy.keys()]), ...created])].sort();
  }

  /** Returns the sorted IDs of the visible patients of `teamId`, or of all teams. */
  listVisiblePatients(teamId: string | undefined): string[] {
    const teams = this.listVisibleTeams();
    return this.listPatients(
      teams.filter(({ id }) => teamId === undefined || id === teamId),
    ).filter((patient) => !this.views.isOutdated(patient, teams));
  }

  /** Returns the unapplied writes, or the held ones of `patient`, without hidden text. */
  listVisibleWrites(patient?: string): QueuedMutation[] {
    return this.writes.hideUnconfirmedText(
      patient === undefined ? this.queue.listUnapplied() : this.queue.listHeld(patient),
      this.listVisibleTeams(),
    );
  }

  readTeamStatus(teamId: string): StoredTeamStatus {
    const team = this.listVisibleTeams().find(({ id }) => id === teamId);
    const syncedMillis = team?.header.syncedMillis;
    return {
      syncedAt: syncedMillis === undefined ? undefined : new Date(syncedMillis),
      isCurrent: team?.isCurrent === true,
      storedPatientCount: team?.copy.size ?? 0,
    };
  }

  readPatient(patient: string): Promise<PatientView | undefined> {
    return this.views.readPatient(patient, this.listVisibleTeams());
  }

  readNextPatients(
    patients: Iterable<string>,
    selectFields: FieldSelector,
  ): AsyncGenerator<[string, Records | undefined]> {
    return this.views.readNextPatients(patients, this.listVisibleTeams(), selectFields);
  }

  /** Returns the `rows` whose patient has a view, and whose record is not purged. It reads no segment. */
  filterVisibleRecords<Row extends { patient: string; record: string }>(
    rows: readonly Row[],
  ): Row[] {
    const teams = this.listVisibleTeams();
    const patients = [...new Set(rows.map(({ patient }) => patient))];
    const visible = new Set(patients.filter((patient) => this.views.isVisible(patient, teams)));
    return rows.filter(
      ({ patient, record }) =>
        visible.has(patient) && !this.replica.isRecordPurged(patient, record),
    );
  }

  /** Queues `edit`, and returns its key. It must be the only change of its transaction. */
  async enqueue({ attachments, ...edit }: ValidEdit): Promise<string> {
    const { operations, described } = attachments
      ? await this.uploads.describeAttachments(edit.operations, attachments)
      : { operations: edit.operations, described: [] };
    const { superseded, restored } = await this.uploads.findDescriptorChanges(
      edit.patient,
      operations,
      async (record) =>
        (await this.readPatient(edit.patient))?.records.get(record)?.get(ATTACHMENT_FIELD),
    );
    const key = await this.views.enqueue(
      { ...edit, operations },
      this.listVisibleTeams(),
      this.policy.getNowMillis(),
    );
    superseded.forEach((upload) => this.uploads.put({ ...upload, supersedingKey: key }));
    restored.forEach((upload) =>
      this.uploads.put({ ...upload, supersedingKey: undefined, repeatingKey: key }),
    );
    described
      .filter(({ record }) => !this.replica.isRecordPurged(edit.patient, record))
      .forEach((attachment) => this.uploads.add(key, edit.patient, attachment));
    return key;
  }

  /** Returns the bytes of an upload, unless its write is purged, or its patient is hidden and its write is not rejected. */
  async readVisibleUpload(upload: Upload): Promise<Uint8Array | undefined> {
    const isVisible =
      (upload.failure === 'write_rejected' &&
        this.listVisibleWrites().some(
          ({ key, operations }) => key === upload.key && operations.length > 0,
        )) ||
      this.listVisiblePatients(undefined).includes(upload.patient);
    return isVisible && !this.uploads.isWritePurged(upload)
      ? this.uploads.readBytes(upload)
      : undefined;
  }

  /** Gives each write of an earlier release its team's history, which includes that of its base. */
  addMissingHistories(): void {
    for (const mutation of this.queue.hasLegacyMutations ? this.queue.listAll() : []) {
      const history = this.replica.getHistory(mutation.team ?? '');
      if (history && !mutation.after && !mutation.history) {
        this.queue.put({ ...mutation, history });
      }
    }
  }

  /** Returns whether an earlier release has left data here without recording its user. */
  isOwnerUnproven(): boolean {
    return !this.device.owner && (this.replica.teams.size > 0 || this.queue.hasLegacyMutations);
  }

  isClockSaveDue(): boolean {
    return (
      this.clock.isSaveDue(this.savedClock) &&
      [...this.replica.teams.values()].some(({ header }) => header.lastSyncMillis !== 0)
    );
  }

  saveClockIfDue(): void {
    if (this.isClockSaveDue()) {
      this.savedClock = this.clock.writeRow(this.batch);
    }
  }

  readRequestTime(): RequestTime {
    return { offlineMillis: this.clock.getTimeMillis(), wallMillis: this.policy.getNowMillis() };
  }

  /** Applies `page`, which can have waited in a buffer for any time. */
  async applyPage(
    team: string,
    answeredCursor: string | null,
    page: Page,
    requestTime: RequestTime,
  ): Promise<PageOutcome> {
    const wasResyncing = this.replica.teams.get(team)?.header.isResyncing === true;
    if (answeredCursor === this.replica.getCursor(team)) {
      this.replayer
        .replayLostWrites(team, page.events)
        .forEach((mutation) => this.writes.markUnchecked({ ...mutation, ownsVersion: false }));
    }
    const resyncedPatients = page.events.some(isTeamResync)
      ? this.listPatientsWithWrites(team)
      : [];
    const outcome = await applyPage(this.replica, team, answeredCursor, page, requestTime);
    if (outcome.type === 'stale') {
      return outcome;
    }
    this.saveClockIfDue();
    this.awaitStates(team, resyncedPatients, page);
    this.reconcileWrites(team, outcome.notices, wasResyncing && !page.hasMore);
    for (const event of page.events) {
      if (event.type === 'state' && event.last) {
        this.writes.recordState(event);
      } else if (isTeamResync(event)) {
        this.writes.recordTeamResync(team);
      }
    }
    if (outcome.type === 'applied' && !page.hasMore) {
      this.writes.expireRetained(team);
    }
    return outcome;
  }

  /**
   * Applies only the removals of pages that follow `answeredCursor` and could not be stored.
   *
   * @param completeMillis the time of `clock` at the request, or 0 if there may be more
   */
  applyRemovals(
    teamId: string,
    answeredCursor: string | null,
    notices: readonly Notice[],
    completeMillis: number,
  ): void {
    if (answeredCursor === this.replica.getCursor(teamId)) {
      this.replayer.replayLostWrites(teamId, notices);
      applyRemovals(this.replica, teamId, notices);
      this.reconcileWrites(teamId, notices, false);
      const team = this.replica.teams.get(teamId);
      if (team?.header.lastSyncMillis === 0) {
        this.replica.updateTeam(team, { lastSyncMillis: completeMillis });
        this.saveClockIfDue();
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

  /** Copies the owner and the writes of `source` into this empty state. */
  restoreWrites(source: LocalState): void {
    this.device.bindOwner(source.device.owner);
    this.device.setStoreId(source.device.storeId);
    this.device.setHistory(source.device.history, source.device.sentKeyMillis);
    this.device.setForeignIdentity(source.device.foreignIdentity);
    this.device.recordKey(source.device.createNextKey(0));
    source.queue.listWithRetained().forEach((mutation) => this.queue.put(mutation));
    source.uploads
      .listAll()
      .forEach((upload) => this.uploads.put({ ...upload, failure: 'bytes_lost' }));
  }

  /** Deletes the writes `keys`, which were stored although `write` has thrown. */
  removeFailedWrites(keys: readonly string[]): void {
    this.uploads.removeWhere(({ key }) => keys.includes(key));
    for (const mutation of keys.flatMap((key) => this.queue.get(key) ?? [])) {
      this.queue.undoEnqueue(mutation);
      this.batch.erasesData = true;
    }
  }

  checkCanWipe(force: boolean, lastSyncSuccessMillis: number): void {
    const unsentKeys = this.queue
      .listUnapplied()
      .filter(
        (mutation) =>
          !mutation.result || (!isStoredOnServer(mutation) && mutation.operations.length > 0),
      )
      .map(({ key }) => key);
    const unsentCount = new Set([...unsentKeys, ...this.uploads.listAll().map(({ key }) => key)])
      .size;
    if (unsentCount > 0 && !force) {
      throw new UnsentWritesError(unsentCount);
    }
    if (
      !force &&
      Math.abs(this.policy.getNowMillis() - lastSyncSuccessMillis) > MAX_SYNC_AGE_MILLIS &&
      this.queue.listWithRetained().some(({ operations }) => operations.length > 0)
    ) {
      throw new UnverifiedWritesError(MAX_SYNC_AGE_MILLIS);
    }
  }

  /**
   * Deletes every row but the store's ID, format version and newest key timestamp. This state must
   * then be replaced. It writes no row that is unchanged, because a browser over its quota only deletes.
   */
  eraseAll(storedMetadata: ReadonlyMap<string, string>): void {
    [...this.replica.teams.values()].forEach((team) => this.replica.removeTeam(team));
    this.queue.listPatients().forEach((patient) => this.changedPatients.add(patient));
    this.uploads.removeWhere(() => true);
    this.reference.removeAll();
    for (const key of [...storedMetadata.keys(), ...this.batch.metadata.keys()]) {
      this.batch.metadata.set(key, null);
    }
    this.device.writeRowsThatOutliveWipe();
    this.batch.metadata.delete(FORMAT_VERSION_KEY);
    for (const [key, value] of this.batch.metadata) {
      if (value === storedMetadata.get(key)) {
        this.batch.metadata.delete(key);
      }
    }
    this.saves.forgetAll(this.device.lastKeyMillis);
    this.batch.erasesData = true;
  }

  /** Reads the clock once, because that can need a system call. */
  private listSyncedTeams(isExpired: boolean): TeamReplica[] {
    const minSyncMillis = this.clock.getMinSyncMillis();
    return [...this.replica.teams.values()].filter(
      ({ header: { lastSyncMillis } }) =>
        lastSyncMillis !== 0 && lastSyncMillis < minSyncMillis === isExpired,
    );
  }

  private getVisibleTeamIds(): Set<string> {
    return new Set(this.device.foreignIdentity ? [] : this.listVisibleTeams().map(({ id }) => id));
  }

  private listPatientsWithWrites(teamId: string): string[] {
    const team = this.replica.teams.get(teamId);
    return [
      ...new Set([...this.queue.listPatients(), ...this.queue.listRetainedPatients()]),
    ].filter(
      (patient) =>
        team && (team.copy.has(patient) || team.header.awaitedPatients?.includes(patient)),
    );
  }

  /**
   * Keeps the applied writes of `patients` until the resync that `page` starts has ended. A resync
   * without a state only replaces removals, and no state may ever follow it.
   */
  private awaitStates(teamId: string, patients: readonly string[], page: Page): void {
    const team = this.replica.teams.get(teamId);
    if (
      team &&
      patients.length > 0 &&
      page.hasMore &&
      page.events.some(({ type }) => type === 'state')
    ) {
      this.replica.updateTeam(team, { awaitedPatients: patients });
    }
    patients
      .filter((patient) => this.replica.isPatientLost(patient))
      .forEach((patient) => this.writes.retainAppliedMutations(patient));
  }

  private reconcileWrites(team: string, notices: readonly Notice[], endsResync: boolean): void {
    const listPatients = (scope: 'patient' | 'record'): Set<string> =>
      new Set(
        notices.flatMap((notice) =>
          notice.type === 'remove' && notice.scope === scope ? notice.patient : [],
        ),
      );
    this.uploads.removeWhere(({ patient, record }) => this.replica.isRecordPurged(patient, record));
    const removedPatients = listPatients('patient');
    const patientsWithPurges = listPatients('record');
    const isTeamReset = endsResync || notices.some(({ scope }) => scope === 'team');
    const isAffected = (patient: string): boolean =>
      isTeamReset ||
      removedPatients.has(patient) ||
      patientsWithPurges.has(patient) ||
      this.changedPatients.has(patient);
    this.queue
      .listRetainedPatients()
      .filter(isAffected)
      .forEach((patient) => this.writes.reconcileRetained(patient));
    for (const patient of this.queue.listPatients()) {
      if (isAffected(patient)) {
        this.writes.reconcilePatient(patient, removedPatients.has(patient));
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
    if (notices.some(({ reason }) => reason === 'device_revoked')) {
      this.writes.expireMutationsOfRevokedDevice();
    }
  }
}
