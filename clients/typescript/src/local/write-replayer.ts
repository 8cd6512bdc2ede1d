import type { ChangeEvent, PageEvent } from '../protocol/events.js';
import { listRecords } from '../protocol/form.js';
import type { DeviceRecord } from './device-record.js';
import type { RecentSaves } from './recent-saves.js';
import type { Replica } from './replica.js';
import type { QueuedMutation, UploadQueue } from './upload-queue.js';
import { getKeyMillis } from '../protocol/keys.js';
import { BaseLowering } from './base-lowering.js';
import { hasSameOperations } from './write-matcher.js';
import { applyWriteEvent, getWriteState, isRetained, isStoredOnServer } from './write-state.js';

/**
 * Queues writes again that a server has lost in a restore from older disks. They keep their keys and
 * their order, so one that has survived is a duplicate, and one that has not is checked like a new one.
 */
export class WriteReplayer {
  /** Whether a write was queued again since the last events were taken. */
  hasRequeued = false;

  constructor(
    private readonly replica: Replica,
    private readonly queue: UploadQueue,
    private readonly saves: RecentSaves,
    private readonly device: DeviceRecord,
    private readonly changedPatients: Set<string>,
  ) {}

  /** Takes the history that a response names. A change of it replays every patient. */
  recordHistory(history: string): void {
    const { device, queue } = this;
    if (device.history === undefined) {
      device.setHistory(history, device.sentKeyMillis);
    } else if (device.history !== history) {
      this.startReplay(
        new Set([...queue.listPatients(), ...queue.listRetainedPatients()]),
        device.sentKeyMillis,
      );
      device.setHistory(history, 0);
    }
  }

  /** Queues the applied, held and discarded writes of `patients` again, and forgets their versions. */
  replayPatients(patients: ReadonlySet<string>): void {
    if (patients.size > 0) {
      this.startReplay(patients, 0);
    }
  }

  /**
   * Replays the patients of which `events`, before they are applied, show a lost write. Returns the
   * writes for which only a status call can tell.
   */
  replayLostWrites(team: string, events: readonly PageEvent[]): QueuedMutation[] {
    const mismatches: QueuedMutation[] = [];
    const lostPatients = new Set<string>();
    const appliedByPatient = new Map<string, Map<number | undefined, QueuedMutation>>();
    let hasHistoryChanged = false;
    for (const event of events) {
      if (event.type === 'resync' && event.reason === 'history_changed') {
        hasHistoryChanged = true;
        this.listPatientsOfTeam(team).forEach((patient) => lostPatients.add(patient));
      } else if (event.type === 'change' && this.queue.hasPatient(event.patient)) {
        const applied = appliedByPatient.get(event.patient) ?? this.indexApplied(event.patient);
        appliedByPatient.set(event.patient, applied);
        const mutation = applied.get(event.version);
        if (mutation && !mutation.wasReplayed && !this.canBeSameWrite(event, mutation)) {
          lostPatients.add(event.patient);
        } else if (mutation && !hasSameOperations(event.operations, mutation.operations)) {
          mismatches.push(mutation);
        }
      }
    }
    if (hasHistoryChanged || lostPatients.size > 0) {
      this.startReplay(lostPatients, 0);
    }
    return mismatches.filter(({ patient }) => !lostPatients.has(patient));
  }

  /** Queues those answered writes of `patient` again that match `predicate` and still have their text. */
  requeueMutations(patient: string, predicate: (mutation: QueuedMutation) => boolean): void {
    const lastKeyByRecord = new Map<string, string>();
    for (const mutation of this.queue.listForPatient(patient)) {
      const { key, result, operations } = mutation;
      const records = listRecords(operations);
      const requeued = predicate(mutation)
        ? applyWriteEvent(mutation, { type: 'replay' })
        : mutation;
      const isRequeued = requeued !== mutation;
      if (isRequeued) {
        // Without `after`, a write of an earlier release would overwrite its author's corrections.
        const earlierKeys = new Set(records.flatMap((record) => lastKeyByRecord.get(record) ?? []));
        this.putMutation({
          ...requeued,
          after:
            mutation.after ??
            Array.from(earlierKeys, (key) => ({ key, fields: [], deletions: [] })),
        });
        this.hasRequeued = true;
      }
      if (isRequeued || result?.status !== 'applied') {
        records.forEach((record) => lastKeyByRecord.set(record, key));
      }
    }
  }

  /** The queued writes with key timestamps up to `sentKeyMillis` will need a review. */
  private startReplay(patients: ReadonlySet<string>, sentKeyMillis: number): void {
    // The new timestamp tells the forms that are open now from later ones.
    this.device.recordKey(this.device.createNextKey(0));
    this.saves.recordReplay(patients, this.device.lastKeyMillis);
    this.queue.reopenRetained(patients);
    for (const patient of patients) {
      const lowering = new BaseLowering(this.saves);
      for (const mutation of this.queue.listForPatient(patient)) {
        const { key, needsReview, retainedAtMillis } = mutation;
        const { after, baseVersion } = lowering.lowerBase(mutation);
        this.putMutation({
          ...(isRetained(mutation) ? applyWriteEvent(mutation, { type: 'replay' }) : mutation),
          baseVersion,
          after: after?.map((entry) => ({ ...entry, version: undefined })),
          isBaseFinal: true,
          needsReview:
            getWriteState(mutation) === 'queued' &&
            (needsReview === true || getKeyMillis(key) <= sentKeyMillis),
        });
        this.hasRequeued ||= retainedAtMillis !== undefined;
      }
      this.requeueMutations(patient, isStoredOnServer);
    }
  }

  private listPatientsOfTeam(team: string): string[] {
    return [...this.queue.listPatients(), ...this.queue.listRetainedPatients()].filter(
      (patient) =>
        this.replica.teams.get(team)?.copy.has(patient) === true ||
        this.queue.listForPatient(patient).some((mutation) => mutation.team === team),
    );
  }

  private indexApplied(patient: string): Map<number | undefined, QueuedMutation> {
    return new Map(
      this.queue
        .listForPatient(patient)
        .filter(({ result }) => result?.status === 'applied')
        .map((mutation) => [mutation.result?.version, mutation]),
    );
  }

  private canBeSameWrite(change: ChangeEvent, mutation: QueuedMutation): boolean {
    const records = new Set([
      ...listRecords(mutation.operations),
      ...(mutation.purgedRecords ?? []),
    ]);
    return (
      change.user === (this.device.owner?.user ?? change.user) &&
      change.operations.decode().every(({ record }) => records.has(record))
    );
  }

  private putMutation(mutation: QueuedMutation): void {
    this.queue.put(mutation);
    this.changedPatients.add(mutation.patient);
  }
}
