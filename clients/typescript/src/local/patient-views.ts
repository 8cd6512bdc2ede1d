import { encodeViewVersion } from '../protocol/form.js';
import type { Form, ViewVersion } from '../protocol/form.js';
import { checkMutationSize } from '../protocol/push.js';
import type { ValidEdit } from '../protocol/mutation.js';
import { applyOperations, decodeValues } from '../protocol/operations.js';
import type { FieldSelector, Records } from '../protocol/operations.js';
import type { DeviceRecord } from './device-record.js';
import type { PatientCopy } from './patient-copy.js';
import type { RecentSaves } from './recent-saves.js';
import type { Replica, TeamReplica } from './replica.js';
import { ShownWrites } from './shown-writes.js';
import { createsUndeliveredPatient } from './upload-queue.js';
import type { QueuedMutation, UploadQueue } from './upload-queue.js';
import type { WriteTracker } from './write-tracker.js';

/** These bound one read of several patients, which a SQLite store makes without a yield. */
const MAX_SEGMENTS_PER_READ = 256;
const MAX_BYTES_PER_READ = 2 << 20;

/** A patient as the application sees it: the newest copy with this device's edits on top. */
export interface PatientView {
  readonly patient: string;
  /** The visible teams that have a copy of the patient. */
  readonly teams: readonly string[];
  /** Everything that `records` is made of: the `baseVersion` of an edit of them. */
  readonly version: ViewVersion;
  /** False while a split state, or a copy that is older than a removed one, waits for later changes. */
  readonly isExact: boolean;
  /** The number of mutations in `records` that the server has not answered. */
  readonly pendingMutationCount: number;
  readonly records: Records;
  /**
   * The view has every write that was acknowledged before this time on the device's clock. It is
   * undefined until a pull has made the shown copy or its team current.
   */
  readonly syncedAt: Date | undefined;
}

type TeamCopy = ReturnType<Replica['findNewestCopy']>;

/** Combines copies and writes into views, and states in each new write what its author saw. */
export class PatientViews {
  /** Extended by each write, so that a write's cost does not grow with the queue. */
  private readonly cache = new Map<string, { copy: PatientCopy | undefined; shown: ShownWrites }>();
  /** The write of the current transaction. */
  private uncommittedMutation: QueuedMutation | undefined;

  constructor(
    private readonly replica: Replica,
    private readonly queue: UploadQueue,
    private readonly writes: WriteTracker,
    private readonly saves: RecentSaves,
    private readonly device: DeviceRecord,
  ) {}

  /** Returns whether this device is creating the undelivered `patient` in one of `teams`. */
  isCreating(patient: string, teams: readonly TeamReplica[]): boolean {
    return teams.some(({ id }) => this.queue.isCreating(patient, id));
  }

  /** Returns whether the view of `teams` would lack a change that a removed or hidden copy has shown. */
  isOutdated(patient: string, teams: readonly TeamReplica[]): boolean {
    const minVersion = this.replica.getMinVersion(patient);
    const version = this.replica.findNewestCopy(patient, teams)?.copy.header.version ?? minVersion;
    const ownVersions = this.queue
      .listForPatient(patient)
      .map(({ result }) => result?.version ?? 0)
      .filter((ownVersion) => ownVersion > version && ownVersion <= minVersion);
    return version + ownVersions.length < minVersion;
  }

  /** Returns whether `teams` give a view of `patient`. */
  isVisible(patient: string, teams: readonly TeamReplica[]): boolean {
    return this.replica.findNewestCopy(patient, teams)
      ? !this.isOutdated(patient, teams)
      : this.isCreating(patient, teams);
  }

  /**
   * Yields the records of as many leading `patients` as fit one read of the store, or undefined for one
   * without a view. They have at least the fields that `selectFields` names.
   */
  async *readNextPatients(
    patients: Iterable<string>,
    teams: readonly TeamReplica[],
    selectFields: FieldSelector,
  ): AsyncGenerator<[string, Records | undefined]> {
    const copies = new Map<string, PatientCopy | undefined>();
    let [segmentCount, byteCount] = [0, 0];
    for (const patient of patients) {
      if (segmentCount >= MAX_SEGMENTS_PER_READ || byteCount >= MAX_BYTES_PER_READ) {
        break;
      }
      if (this.isVisible(patient, teams)) {
        const copy = this.replica.findNewestCopy(patient, teams)?.copy;
        copies.set(patient, copy);
        segmentCount += copy?.header.segmentCount ?? 1;
        byteCount += copy ? copy.header.baseBytes + copy.header.changeBytes : 0;
      } else {
        yield [patient, undefined];
      }
    }
    const decodeCopy = await this.replica.readCopies(
      [...copies.values()].flatMap((copy) => copy ?? []),
    );
    for (const [patient, copy] of copies) {
      const records = decodeValues(
        copy ? decodeCopy(patient, copy, selectFields) : new Map<string, never>(),
      );
      this.applyWrites(patient, copy, records);
      yield [patient, records];
    }
  }

  async readPatient(
    patient: string,
    teams: readonly TeamReplica[],
  ): Promise<PatientView | undefined> {
    if (!this.isVisible(patient, teams)) {
      return undefined;
    }
    const source = this.replica.findNewestCopy(patient, teams);
    const { records, shown, pendingMutationCount } = await this.combineWrites(
      patient,
      source?.copy,
    );
    const { version = 0, throughVersion = 0 } = source?.copy.header ?? {};
    const teamIds = teams
      .filter(({ id, copy }) => (source ? copy.has(patient) : this.queue.isCreating(patient, id)))
      .map(({ id }) => id);
    return {
      patient,
      teams: teamIds,
      version: encodeViewVersion({
        ...this.createForm(patient, source, shown),
        ...(!source && { admissionTeam: teamIds[0] }),
      }),
      isExact: version >= throughVersion,
      pendingMutationCount,
      records,
      syncedAt: source && getSyncTime(patient, this.replica.teams.get(source.team)),
    };
  }

  /** Queues `edit` under a new key, which it returns. */
  async enqueue(
    edit: ValidEdit,
    visibleTeams: readonly TeamReplica[],
    nowMillis: number,
  ): Promise<string> {
    const { mutation, shown } = await this.createMutation(edit, visibleTeams, nowMillis);
    this.device.recordSave(mutation);
    shown.add((this.uncommittedMutation = this.writes.enqueue(mutation)));
    return mutation.key;
  }

  /** Changes nothing, and throws if the mutation would be too large. */
  private async createMutation(
    { form: givenForm, ...edit }: ValidEdit,
    visibleTeams: readonly TeamReplica[],
    nowMillis: number,
  ): Promise<{ mutation: QueuedMutation; shown: ShownWrites }> {
    const { patient, operations } = edit;
    const visible = this.replica.findNewestCopy(patient, visibleTeams);
    const newest = visible ?? this.replica.findNewestCopy(patient);
    // The view of a new patient has no server data, whatever a hidden or lost copy had.
    const isNewPatient = !visible && (edit.createPatient || this.isCreating(patient, visibleTeams));
    const source = isNewPatient ? undefined : newest;
    const shown = await this.getShownWrites(patient, source?.copy);
    // An edit of a lost patient has the base of the last one.
    const previous = source || isNewPatient ? undefined : shown.lastMutation;
    const form = givenForm ?? {
      ...this.createForm(patient, source, shown),
      ...(previous && { number: previous.baseVersion, history: previous.history }),
    };
    const creation = newest ? undefined : shown.lastCreation;
    const status = creation?.result?.status;
    // The notes of a new patient must reach the server even if the first write is rejected, or
    // is lost in a restore before a page has delivered the patient.
    const inheritsCreation =
      creation !== undefined &&
      (status === 'applied' ? createsUndeliveredPatient(creation) : status !== 'held');
    // If a restore loses the patient, the server holds the write only for a known team.
    const team =
      edit.team ?? newest?.team ?? creation?.team ?? form.history?.team ?? form.admissionTeam;
    // A form that was opened before the patient's first page has no history to detect a restore.
    // A draft of release 0.3.0 has no admissionTeam.
    const isAdmissionForm = team !== undefined && givenForm?.showsAdmission === true;
    const mutation = {
      ...edit,
      key: this.device.createNextKey(nowMillis),
      baseVersion: form.number,
      history: form.history,
      after: this.saves
        .listDependencies(form, operations)
        .map((entry) => ({ ...entry, version: this.writes.getVersion(entry.key) })),
      team,
      createPatient: edit.createPatient || inheritsCreation || isAdmissionForm,
      // An inherited createPatient shows the patient only while its admission still does.
      isCreationObsolete:
        !edit.createPatient &&
        (inheritsCreation ? creation.isCreationObsolete === true : isAdmissionForm),
      isBaseFinal: givenForm ? this.saves.precedesReplay(givenForm) : !source,
    };
    checkMutationSize(mutation, this.saves.rules);
    return { mutation, shown };
  }

  /** Call it after each transaction, with the patients that the transaction has changed. */
  finishTransaction(changedPatients: readonly string[]): void {
    const mutation = this.uncommittedMutation;
    this.uncommittedMutation = undefined;
    changedPatients
      .filter((patient) => patient !== mutation?.patient)
      .forEach((patient) => this.cache.delete(patient));
    if (mutation) {
      this.saves.recordSave(mutation);
    }
  }

  private createForm(patient: string, source: TeamCopy, shown: ShownWrites): Form {
    return {
      patient,
      number: source?.copy.header.version ?? 0,
      history: source && this.replica.getHistory(source.team),
      lastKeyMillis: this.device.lastKeyMillis,
      shownWrites: shown.byRecord,
    };
  }

  private async getShownWrites(
    patient: string,
    copy: PatientCopy | undefined,
  ): Promise<ShownWrites> {
    if (!this.queue.hasPatient(patient)) {
      // The first write needs no records. Its result is not cached, because the next one does.
      return new ShownWrites(copy?.header.version, []);
    }
    let entry = this.cache.get(patient);
    if (!entry || entry.copy !== copy) {
      entry = { copy, shown: (await this.combineWrites(patient, copy)).shown };
      this.cache.set(patient, entry);
    }
    return entry.shown;
  }

  private async combineWrites(
    patient: string,
    copy: PatientCopy | undefined,
  ): Promise<{ records: Records; shown: ShownWrites; pendingMutationCount: number }> {
    const records = copy ? await this.replica.readRecords(patient, copy) : new Map<string, never>();
    return { records, ...this.applyWrites(patient, copy, records) };
  }

  /** Applies the shown writes of `patient` to the `records` of `copy`. */
  private applyWrites(
    patient: string,
    copy: PatientCopy | undefined,
    records: Records,
  ): { shown: ShownWrites; pendingMutationCount: number } {
    const shown = new ShownWrites(copy?.header.version, records.keys());
    let pendingMutationCount = 0;
    for (const mutation of this.queue.listForPatient(patient)) {
      if (shown.add(mutation)) {
        applyOperations(records, mutation.operations);
        pendingMutationCount += mutation.result ? 0 : 1;
      }
    }
    return { shown, pendingMutationCount };
  }
}

/**
 * Returns the sync time of the copy of `patient` in `team`. That of another team does not apply:
 * after a restore, its copy can have other data at a lower or equal version.
 */
function getSyncTime(patient: string, team: TeamReplica | undefined): Date | undefined {
  const syncedMillis = team?.syncedMillisByPatient.get(patient) ?? team?.header.syncedMillis;
  return syncedMillis === undefined ? undefined : new Date(syncedMillis);
}
