import { isTimeSliceOver, yieldToEventLoop } from '../event-loop.js';
import type { ChangeEvent } from '../protocol/events.js';
import type { History } from '../protocol/form.js';
import { decodeValues } from '../protocol/operations.js';
import type {
  EncodedOperations,
  EncodedValue,
  FieldSelector,
  Records,
} from '../protocol/operations.js';
import type { Store, WriteBatch } from '../store/store.js';
import { COPY_KINDS, CopyIndex } from './copy-index.js';
import type { CopyEntry, CopyKind } from './copy-index.js';
import { PatientCopy } from './patient-copy.js';
import { PatientHashes } from './patient-hashes.js';

/** A SQLite store reads their segments without a yield. */
const MAX_FOLDS_PER_READ = 128;
/** Bounds the commit, which blocks the thread. Further copies wait for their next change, up to `MAX_LOG_RATIO`. */
const MAX_FOLD_BYTES = 2 << 20;
const MAX_LOG_RATIO = 4;

interface TeamHeader {
  cursor: string | null;
  /** The last cursor that a gap has cleared. */
  gapCursor?: string | null;
  /** The offline clock's time at the last request that returned every removal of the team, or 0. */
  lastSyncMillis: number;
  /** The wall-clock time of the last request that made the team current. */
  syncedMillis?: number | undefined;
  /** Whether a resync has deleted the team's patients and has not reached its last page. */
  isResyncing: boolean;
  /** The patients with writes that this resync can still bring back. */
  awaitedPatients?: readonly string[] | undefined;
  /** The patients whose removal is ahead of `cursor`, each as its ID or a hash of that. */
  earlyRemovals?: readonly string[] | undefined;
}

/** One team's cursor, and its copies and partly received states by patient ID. */
export interface TeamReplica extends Record<CopyKind, Map<string, PatientCopy>> {
  readonly id: string;
  readonly header: TeamHeader;
  /** Whether the latest page was the last one. It is not stored. */
  isCurrent: boolean;
  /** As `header.syncedMillis`, for the priority patients that have been current since. It is not stored. */
  readonly syncedMillisByPatient: Map<string, number>;
}

/**
 * The server's data as this device has it: for each team a cursor, one copy of each patient and
 * partly received states; and for all teams, the purged IDs. It enforces no protocol rule.
 *
 * Metadata is in memory and record data only in the store. Methods change memory at once and add
 * their writes to `batch`; `flush` adds the rest. Metadata keys are `team/TEAM`,
 * `purged/PATIENT`, `purged/PATIENT/RECORD` and those of `CopyIndex` and `PatientHashes`.
 */
export class Replica {
  readonly teams = new Map<string, TeamReplica>();
  readonly hashes: PatientHashes;
  /** Whether a removal has outdated a copy since the last events were taken. */
  hasNewOutdatedCopy = false;
  private readonly purgedPatients = new Set<string>();
  private readonly purgedRecords = new Map<string, Set<string>>();
  private readonly dirtyCopies = new Map<PatientCopy, CopyEntry>();
  /**
   * The newest removed copy of each patient, until a copy arrives, which can be older if its page was
   * in transit. No such page outlives the client, so this is not stored. `team` is the one that has delivered
   * `minVersion`, and is undefined if the copy had only inherited it.
   */
  private readonly removedCopies = new Map<
    string,
    { team: string | undefined; minVersion: number }
  >();
  private readonly index: CopyIndex;

  /** @param changedPatients receives each patient whose complete copies change */
  constructor(
    private readonly store: Store,
    private readonly batch: WriteBatch,
    private readonly changedPatients: Set<string>,
    metadata: ReadonlyMap<string, string>,
  ) {
    this.index = new CopyIndex(metadata);
    this.hashes = new PatientHashes(batch, metadata);
    for (const { team, kind, patient, header } of this.index.listEntries()) {
      this.getOrCreateTeam(team)[kind].set(patient, new PatientCopy(header));
    }
    for (const [key, json] of metadata) {
      const [kind, first = '', second] = key.split('/');
      if (kind === 'team') {
        Object.assign(this.getOrCreateTeam(first).header, JSON.parse(json));
      } else if (kind === 'purged' && second) {
        this.addPurgedRecord(first, second);
      } else if (kind === 'purged') {
        this.purgedPatients.add(first);
      }
    }
  }

  getCursor(team: string): string | null {
    return this.teams.get(team)?.header.cursor ?? null;
  }

  /** Returns the history to which the versions of the copies of `team` belong. */
  getHistory(team: string): History | undefined {
    const cursor = this.getCursor(team) ?? this.teams.get(team)?.header.gapCursor;
    return cursor ? { team, cursor } : undefined;
  }

  getOrCreateTeam(id: string): TeamReplica {
    let team = this.teams.get(id);
    if (!team) {
      team = {
        id,
        header: { cursor: null, lastSyncMillis: 0, isResyncing: false },
        isCurrent: false,
        syncedMillisByPatient: new Map(),
        copy: new Map(),
        partial: new Map(),
      };
      this.teams.set(id, team);
    }
    return team;
  }

  updateTeam(team: TeamReplica, update: Partial<TeamHeader>): void {
    const previousJson = JSON.stringify(team.header);
    const json = JSON.stringify(Object.assign(team.header, update));
    if (json !== previousJson) {
      this.batch.metadata.set(`team/${team.id}`, json);
    }
  }

  /** Returns the patients whose removal is ahead of the team's cursor, each as its ID or a hash of that. */
  listEarlyRemovals(team: TeamReplica): string[] {
    return [
      ...(team.header.earlyRemovals ?? []),
      ...this.hashes.listRemovals(team, this.purgedPatients),
    ];
  }

  removeTeam(team: TeamReplica): void {
    this.removeAllPatients(team);
    this.teams.delete(team.id);
    this.hashes.deleteRow(team);
    this.batch.metadata.set(`team/${team.id}`, null);
  }

  removeAllPatients(team: TeamReplica): void {
    for (const patient of [...team.copy.keys(), ...team.partial.keys()]) {
      this.removePatient(team, patient);
    }
  }

  removePartialStates(team: TeamReplica): void {
    for (const patient of team.partial.keys()) {
      this.eraseCopy(team, 'partial', patient);
    }
  }

  removePatient(team: TeamReplica, patient: string): void {
    const copy = team.copy.get(patient);
    const minVersion = copy?.getMinVersion() ?? 0;
    team.syncedMillisByPatient.delete(patient);
    COPY_KINDS.forEach((kind) => {
      this.eraseCopy(team, kind, patient);
    });
    if (minVersion >= (this.removedCopies.get(patient)?.minVersion ?? 1)) {
      this.removedCopies.set(patient, {
        team: copy?.isBelowMinVersion() ? undefined : team.id,
        minVersion,
      });
    }
    for (const otherTeam of minVersion > 0 ? this.teams.values() : []) {
      COPY_KINDS.forEach((kind) => this.raiseMinVersion(otherTeam, kind, patient, minVersion));
    }
  }

  /** Returns the highest version that a copy of `patient` has, or had when it was removed. */
  getMinVersion(patient: string): number {
    return Math.max(
      0,
      ...Array.from(this.teams.values(), ({ copy }) => copy.get(patient)?.getMinVersion() ?? 0),
    );
  }

  /** Returns the minimum version of each copy of `teamId` that has not reached it, by patient. */
  listOutdatedCopies(teamId: string): Map<string, number> {
    const minVersions = new Map<string, number>();
    this.teams.get(teamId)?.copy.forEach((copy, patient) => {
      if (copy.isBelowMinVersion()) {
        minVersions.set(patient, copy.getMinVersion());
      }
    });
    return minVersions;
  }

  /** Ends the wait for `minVersions`, which a restore has lost if a later pull lacks them. */
  clearMinVersions(teamId: string, minVersions: ReadonlyMap<string, number>): void {
    const team = this.teams.get(teamId);
    minVersions.forEach((minVersion, patient) => {
      const copy = team?.copy.get(patient);
      if (team && copy?.header.isOutdated && copy.getMinVersion() === minVersion) {
        Object.assign(copy.header, { throughVersion: 0, isOutdated: undefined });
        this.markDirty(team, 'copy', patient, copy);
      }
    });
  }

  /** Drops the patient in all teams, and remembers the ID. */
  purgePatient(patient: string): void {
    if (this.isPatientPurged(patient)) {
      return;
    }
    this.purgedPatients.add(patient);
    this.batch.metadata.set(`purged/${patient}`, '');
    // Even without a copy, the files can have remnants of the patient's rows.
    this.batch.erasesData = true;
    this.teams.forEach((team) => {
      this.removePatient(team, patient);
    });
  }

  /** Erases the record from the copies and partial states of all teams, and remembers the ID. */
  purgeRecord(patient: string, record: string): void {
    if (this.isRecordPurged(patient, record)) {
      return;
    }
    this.addPurgedRecord(patient, record);
    this.batch.metadata.set(`purged/${patient}/${record}`, '');
    this.batch.erasesData = true;
    for (const team of this.teams.values()) {
      for (const kind of COPY_KINDS) {
        const copy = team[kind].get(patient);
        if (copy) {
          copy.hasPurgedRecord = true;
          this.markDirty(team, kind, patient, copy);
        }
      }
    }
  }

  /** Returns whether `patient` has no copy, and no resync can bring it back. */
  isPatientLost(patient: string): boolean {
    return (
      this.isPatientPurged(patient) ||
      ![...this.teams.values()].some(
        ({ copy, header }) => copy.has(patient) || header.awaitedPatients?.includes(patient),
      )
    );
  }

  isPatientPurged(patient: string): boolean {
    return this.purgedPatients.has(patient);
  }

  getPurgedRecords(patient: string): ReadonlySet<string> | undefined {
    return this.purgedRecords.get(patient);
  }

  /** Returns whether `record` is purged, by itself or with its patient. */
  isRecordPurged(patient: string, record: string): boolean {
    return this.isPatientPurged(patient) || this.getPurgedRecords(patient)?.has(record) === true;
  }

  /** Appends `operations` to the team's copy, which it creates if necessary. */
  applyChange(
    team: TeamReplica,
    { patient, version }: ChangeEvent,
    operations: EncodedOperations,
  ): void {
    let copy = team.copy.get(patient);
    if (!copy) {
      copy = PatientCopy.createEmpty(this.index.allocateId(), version);
      team.copy.set(patient, copy);
      this.markArrivedCopy(team, patient, 0);
    }
    copy.header.version = version;
    copy.append(operations, 'changeBytes');
    if (!this.dirtyCopies.has(copy)) {
      this.markDirty(team, 'copy', patient, copy);
    }
  }

  /** Starts an empty partial state, replacing any other of this team and patient. */
  beginState(team: TeamReplica, patient: string, version: number): PatientCopy {
    this.deleteCopy(team, 'partial', patient);
    const partial = PatientCopy.createEmpty(this.index.allocateId(), version);
    team.partial.set(patient, partial);
    return partial;
  }

  appendState(
    team: TeamReplica,
    patient: string,
    partial: PatientCopy,
    records: EncodedOperations,
  ): void {
    partial.append(records, 'baseBytes');
    this.markDirty(team, 'partial', patient, partial);
  }

  /** Drops the partial state, and keeps the team's copy of the patient. */
  discardState(team: TeamReplica, patient: string): void {
    this.deleteCopy(team, 'partial', patient);
  }

  /** Records that a request at `wallMillis` has made the team's copy of `patient` current. */
  markPatientCurrent(team: TeamReplica, patient: string, wallMillis: number): void {
    team.syncedMillisByPatient.set(patient, wallMillis);
    this.changedPatients.add(patient);
  }

  /** Replaces the team's copy of the patient with `partial`. */
  completeState(
    team: TeamReplica,
    patient: string,
    partial: PatientCopy,
    throughVersion: number,
  ): void {
    const replaced = team.copy.get(patient);
    const minVersion = Math.max(
      partial.getMinVersion(),
      replaced?.isBelowMinVersion() ? replaced.getMinVersion() : 0,
    );
    this.deleteCopy(team, 'copy', patient);
    team.partial.delete(patient);
    Object.assign(partial.header, { throughVersion, isOutdated: undefined });
    team.copy.set(patient, partial);
    this.markArrivedCopy(team, patient, minVersion);
    this.markDirty(team, 'copy', patient, partial);
  }

  /** Returns the team among `teams` whose copy of `patient` has the highest version. */
  findNewestCopy(
    patient: string,
    teams: Iterable<TeamReplica> = this.teams.values(),
  ): { team: string; copy: PatientCopy } | undefined {
    let newest;
    for (const team of teams) {
      const copy = team.copy.get(patient);
      if (copy && (!newest || copy.header.version > newest.copy.header.version)) {
        newest = { team: team.id, copy };
      }
    }
    return newest;
  }

  async readRecords(patient: string, copy: PatientCopy): Promise<Records> {
    const decodeCopy = await this.readCopies([copy]);
    return decodeValues(decodeCopy(patient, copy));
  }

  /** Reads all `copies` with one call of the store. Returns the function that decodes one of them. */
  async readCopies(
    copies: readonly PatientCopy[],
  ): Promise<
    (patient: string, copy: PatientCopy, selectFields?: FieldSelector) => Records<EncodedValue>
  > {
    const keys = copies.flatMap((copy) => copy.getSegmentKeys());
    const segments = keys.length > 0 ? await this.store.readSegments(keys) : [];
    let position = 0;
    const segmentsByCopy = new Map(
      copies.map((copy) => [
        copy,
        segments.slice(position, (position += copy.header.segmentCount)),
      ]),
    );
    return (patient, copy, selectFields) => {
      const records = copy.decodeRecords(segmentsByCopy.get(copy) ?? [], selectFields);
      // A copy's segments hold a purged record until the commit of its fold.
      this.getPurgedRecords(patient)?.forEach((record) => records.delete(record));
      return records;
    };
  }

  hasDirtyCopies(): boolean {
    return this.dirtyCopies.size > 0;
  }

  /** Folds the copies that need it, and adds the changed copies to the batch. */
  async flush(): Promise<void> {
    const folded = this.selectFolds();
    for (let start = 0; start < folded.length; start += MAX_FOLDS_PER_READ) {
      await this.foldCopies(folded.slice(start, start + MAX_FOLDS_PER_READ));
    }
    for (const [copy, entry] of this.dirtyCopies) {
      copy.writeSegment(this.batch);
      this.index.putEntry(entry);
      if (this.dirtyCopies.size > MAX_FOLDS_PER_READ && isTimeSliceOver()) {
        await yieldToEventLoop();
      }
    }
    this.index.writeRows(this.batch);
    this.dirtyCopies.clear();
  }

  private selectFolds(): [PatientCopy, CopyEntry][] {
    const folded: [PatientCopy, CopyEntry][] = [];
    let byteCount = 0;
    for (const [copy, entry] of this.dirtyCopies) {
      if (copy.needsFold(byteCount < MAX_FOLD_BYTES ? 1 : MAX_LOG_RATIO)) {
        byteCount += copy.header.baseBytes + copy.header.changeBytes;
        folded.push([copy, entry]);
      }
    }
    return folded;
  }

  private async foldCopies(copies: readonly [PatientCopy, CopyEntry][]): Promise<void> {
    const decodeCopy = await this.readCopies(copies.map(([copy]) => copy));
    for (const [copy, { patient }] of copies) {
      copy.replaceRecords(decodeCopy(patient, copy), this.batch);
      if (isTimeSliceOver()) {
        await yieldToEventLoop();
      }
    }
  }

  /** Makes the new copy remember `minVersion`, and that of another team's removed copy. */
  private markArrivedCopy(team: TeamReplica, patient: string, minVersion: number): void {
    this.hashes.markChanged(team);
    this.raiseMinVersion(team, 'copy', patient, minVersion);
    const removed = this.removedCopies.get(patient);
    this.removedCopies.delete(patient);
    if (removed && removed.team !== team.id) {
      this.raiseMinVersion(team, 'copy', patient, removed.minVersion);
    }
  }

  private raiseMinVersion(
    team: TeamReplica,
    kind: CopyKind,
    patient: string,
    minVersion: number,
  ): void {
    const copy = team[kind].get(patient);
    if (copy && copy.getMinVersion() < minVersion) {
      copy.header.throughVersion = Math.max(copy.header.throughVersion, minVersion);
      copy.header.isOutdated = this.hasNewOutdatedCopy = true;
      this.markDirty(team, kind, patient, copy);
    }
  }

  private markDirty(team: TeamReplica, kind: CopyKind, patient: string, copy: PatientCopy): void {
    this.dirtyCopies.set(copy, { kind, team: team.id, patient, header: copy.header });
    if (kind === 'copy') {
      this.changedPatients.add(patient);
    }
  }

  private eraseCopy(team: TeamReplica, kind: CopyKind, patient: string): void {
    this.batch.erasesData ||= team[kind].has(patient);
    this.deleteCopy(team, kind, patient);
  }

  private deleteCopy(team: TeamReplica, kind: CopyKind, patient: string): void {
    const copy = team[kind].get(patient);
    if (copy) {
      team[kind].delete(patient);
      copy.deleteSegments(this.batch);
      this.dirtyCopies.delete(copy);
      this.index.removeEntry(copy.header.id);
      if (kind === 'copy') {
        this.hashes.markChanged(team);
        this.changedPatients.add(patient);
      }
    }
  }

  private addPurgedRecord(patient: string, record: string): void {
    this.purgedRecords.set(
      patient,
      (this.purgedRecords.get(patient) ?? new Set<string>()).add(record),
    );
  }
}
