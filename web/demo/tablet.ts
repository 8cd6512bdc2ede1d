import { formatError } from '#console/format.js';
import { IMAGE_TYPES } from '#console/image-preview.js';
import { Poller } from '#console/poller.js';
import { updatePage } from '#console/view.js';
import { openIndexedDbStore, SyncClient, UnverifiedWritesError } from '@epochsync/client';
import type {
  AwaitingWrite,
  OperationInput,
  PatientView,
  QueuedMutation,
  TeamStatus,
  Upload,
} from '@epochsync/client';
import type { DemoConfig, TabletConfig } from './config.js';
import { Drafts } from './drafts.js';
import type { Draft } from './drafts.js';
import { INDEXES, PatientFinder } from './patient-finder.js';
import { createLinkFetch } from './slow-link.js';
import { StoredValue } from './stored-value.js';
import { addLogEntry, attachSyncLog, logWithdrawal } from './sync-log.js';
import type { LogEntry } from './sync-log.js';
import { getText } from './texts.js';

const REFRESH_INTERVAL_MILLIS = 2000;
const CALL_TIMEOUT_MILLIS = 10_000;
const MAX_PHOTO_KEY_COUNT = 100;
/** A page advances the progress bar, and takes 1 s on the slow link. */
const MAX_PAGE_BYTES = 128 << 10;

/** The state of one tablet: a client with its own IndexedDB database, and the user's drafts. */
export class Tablet {
  readonly isOnline: StoredValue<boolean>;
  /** Once set, only the user changes it, so typing never continues in another patient's form. */
  readonly selectedPatient: StoredValue<string | null>;
  readonly drafts: Drafts;
  readonly log: StoredValue<readonly LogEntry[]>;
  readonly finder: PatientFinder;
  /** Those of the patients that are listed or selected, or that have a draft or a write. */
  views: ReadonlyMap<string, PatientView> = new Map();
  writes: readonly QueuedMutation[] = [];
  uploads: readonly Upload[] = [];
  /** Whether a page has arrived since the tablet was last switched online. */
  hasReconnected = false;
  status: TeamStatus | undefined;
  /** The largest `remainingChangeCount` of the current catch-up. */
  totalChangeCount = 0;
  isSaving = false;
  errorText = '';
  private readCount = 0;
  /** A write whose patient is lost no longer shows what it had. */
  private readonly photoKeys: StoredValue<readonly string[]>;
  private readonly awaitingWrites = new Poller(() => this.fetchAwaitingWrites());

  private constructor(
    readonly config: TabletConfig,
    private readonly client: SyncClient,
    private readonly demo: DemoConfig,
    storeName: string,
  ) {
    this.isOnline = new StoredValue(`${storeName}/online`, true);
    this.selectedPatient = new StoredValue<string | null>(`${storeName}/selection`, null);
    this.drafts = new Drafts(`${storeName}/drafts`, []);
    this.log = new StoredValue<readonly LogEntry[]>(`${storeName}/log`, []);
    this.photoKeys = new StoredValue<readonly string[]>(`${storeName}/photo-keys`, []);
    this.finder = new PatientFinder(client, demo.schedule, (error) => {
      if (error) {
        addLogEntry(this.log, 'error', 'Error', formatError(error));
      }
      updatePage();
      void this.readStore();
    });
    attachSyncLog(client, this);
    for (const name of ['change', 'result', 'notice', 'progress', 'upload'] as const) {
      client.addListener(name, () => void this.readStore());
    }
    client.addListener('progress', () => (this.hasReconnected = true));
    client.addListener('error', () => void this.readStatus());
    client.addListener('result', ({ mutation, result }) => {
      const draft = this.drafts.findDraft(mutation.patient);
      if (draft?.replacedKey === mutation.key && !this.isBeingReplaced(mutation.key)) {
        this.updateReplacement(draft, result.reason);
      }
    });
    client.addListener('notice', ({ notice }) => {
      if (notice.reason === 'purged' && notice.scope !== 'team') {
        this.drafts.eraseDraft(
          notice.patient,
          notice.scope === 'record' ? notice.record : undefined,
        );
      }
    });
  }

  static async open(
    config: TabletConfig,
    demo: DemoConfig,
    storeName: string,
    isLinkSlow: () => boolean,
  ): Promise<Tablet> {
    const client = await SyncClient.open({
      baseUrls: demo.baseUrls,
      getToken: () => config.token,
      user: config.user,
      store: await openIndexedDbStore(storeName),
      indexes: INDEXES,
      fetch: createLinkFetch(isLinkSlow),
      maxPageBytes: MAX_PAGE_BYTES,
      teamRefreshIntervalMillis: REFRESH_INTERVAL_MILLIS,
    });
    const tablet = new Tablet(config, client, demo, storeName);
    tablet.updatePriorityPatients();
    await tablet.readStore();
    tablet.eraseSavedDrafts();
    await tablet.setOnline(tablet.isOnline.getValue());
    new Poller(() => tablet.erasePurgedDrafts()).start(REFRESH_INTERVAL_MILLIS);
    tablet.awaitingWrites.start(REFRESH_INTERVAL_MILLIS);
    return tablet;
  }

  setOnline(isOnline: boolean): Promise<void> {
    return this.runAction(async () => {
      if (isOnline) {
        this.client.startFollowing();
      } else {
        await this.client.stopFollowing();
        this.hasReconnected = false;
      }
      this.isOnline.setValue(isOnline);
    });
  }

  selectPatient(patient: string | null): void {
    this.selectedPatient.setValue(patient);
    this.updatePriorityPatients();
    void this.readStore();
  }

  /** Erases the store unless it has the only copy of a write, and starts a first sync. */
  resetStore(): Promise<void> {
    return this.runAction(async () => {
      await this.client.wipe().catch(async (error: unknown) => {
        if (!(error instanceof UnverifiedWritesError)) {
          throw error;
        }
        await this.client.sync(this.createCallOptions());
        await this.client.wipe();
      });
      this.hasReconnected = false;
      this.selectPatient(null);
      if (this.isOnline.getValue()) {
        this.client.startFollowing();
      }
    });
  }

  /** The open chart and today's visits are the first to be brought up to date. */
  private updatePriorityPatients(): void {
    const selected = this.selectedPatient.getValue();
    this.client.setPriorityPatients([
      ...(selected ? [selected] : []),
      ...this.demo.schedule.patients,
    ]);
  }

  /** Queues the draft for `patient`. The draft is kept if the client refuses it. */
  async saveDraft(patient: string): Promise<void> {
    const draft = this.drafts.findDraft(patient);
    if (!draft || this.isSaving) {
      return;
    }
    const savedAt = new Date().toISOString();
    this.isSaving = true;
    this.drafts.putDraft({ ...draft, savedAt });
    await this.runAction(async () => {
      try {
        await this.queueDraft(draft, savedAt);
      } finally {
        this.isSaving = false;
      }
      this.drafts.eraseDraft(patient, draft.record);
    });
  }

  private async queueDraft(draft: Draft, time: string): Promise<void> {
    const { patient, record, baseVersion, replacedKey, text } = draft;
    const { user } = this.config;
    // Each creation has its own record, so a draft that outlives its save cannot overwrite it.
    const operation: OperationInput =
      baseVersion && record
        ? { op: 'update', record, set: { note: text, editor: user, editedAt: time } }
        : {
            op: 'create',
            record: `visit-${crypto.randomUUID()}`,
            set: { note: text, author: user, writtenAt: time },
          };
    const edit = { patient, baseVersion, operations: [operation] };
    if (replacedKey === undefined) {
      await this.client.write(edit);
      return;
    }
    // A reviewer may have decided on the held write since the form opened, and purged it.
    const options = this.createCallOptions();
    await this.erasePurgedDrafts();
    if (this.drafts.findDraft(patient)?.replacedKey !== replacedKey) {
      throw new Error('The note is not saved, because a reviewer has removed the held note.');
    }
    if (this.writes.some(({ key }) => key === replacedKey)) {
      await this.client.replaceWrite(replacedKey, edit, options);
      if (!(await this.client.listWrites()).some(({ key }) => key === replacedKey)) {
        logWithdrawal(this.log, patient);
      }
    } else {
      await this.client.write(edit);
    }
  }

  attachPhoto(patient: string, file: File): Promise<void> {
    return this.runAction(async () => {
      if (!IMAGE_TYPES.includes(file.type)) {
        throw new Error(
          `The file has the type '${file.type}', expected one of ${IMAGE_TYPES.join(', ')}.`,
        );
      }
      const record = `photo-${crypto.randomUUID()}`;
      const set = { author: this.config.user, writtenAt: new Date().toISOString() };
      const bytes = new Uint8Array(await file.arrayBuffer());
      const key = await this.client.write({
        patient,
        operations: [{ op: 'create', record, set }],
        attachments: [{ record, mediaType: file.type, bytes }],
      });
      this.photoKeys.setValue([key, ...this.photoKeys.getValue()].slice(0, MAX_PHOTO_KEY_COUNT));
    });
  }

  /** An own photo needs no server until it is uploaded. */
  async downloadPhoto(patient: string, record: string): Promise<Uint8Array<ArrayBuffer>> {
    if (!this.uploads.some((upload) => upload.record === record)) {
      this.requireOnline();
    }
    const photo = await this.client.downloadAttachment(patient, record);
    if (!photo) {
      throw new Error('The photo is no longer in the chart.');
    }
    return new Uint8Array(photo.bytes);
  }

  dismissUpload(key: string): Promise<void> {
    return this.runAction(async () => {
      await this.client.dismissUpload(key);
      await this.readStore();
    });
  }

  getWriteKind(key: string): 'note' | 'photo' {
    return this.photoKeys.getValue().includes(key) ? 'photo' : 'note';
  }

  dismissWrite(key: string): Promise<void> {
    return this.runAction(async () => {
      await this.client.dismissWrite(key);
      await this.readStore();
    });
  }

  async withdrawWrite({ patient, key }: QueuedMutation): Promise<void> {
    await this.client.withdrawWrite(patient, key, this.createCallOptions());
    logWithdrawal(this.log, patient);
    this.drafts.eraseDrafts(({ replacedKey, isModified }) => replacedKey === key && !isModified);
    await this.readStore();
  }

  /** Returns whether a stored edit awaits the withdrawal of the held write `key`. */
  isBeingReplaced(key: string): boolean {
    return this.writes.some(({ replacedKey }) => replacedKey === key);
  }

  /** Returns other users' held writes to `patient`, which are known only while it is selected online. */
  listTeammateWrites(patient: string): readonly AwaitingWrite[] {
    const { value } = this.awaitingWrites;
    return value?.patient === patient && this.views.has(patient)
      ? value.writes.filter(({ user }) => user !== this.config.user)
      : [];
  }

  private async fetchAwaitingWrites() {
    const patient = this.selectedPatient.getValue();
    return patient && this.views.has(patient) && this.isOnline.getValue()
      ? {
          patient,
          writes: await this.client.fetchAwaitingWrites(patient, this.createCallOptions()),
        }
      : undefined;
  }

  /** The browser still reaches the server while the tablet is switched offline. */
  private requireOnline(): void {
    if (!this.isOnline.getValue()) {
      throw new Error('This needs the server, and the tablet is offline.');
    }
  }

  private createCallOptions(): { signal: AbortSignal } {
    this.requireOnline();
    return { signal: AbortSignal.timeout(CALL_TIMEOUT_MILLIS) };
  }

  private async runAction(action: () => Promise<void>): Promise<void> {
    this.errorText = '';
    updatePage();
    await action().catch((error: unknown) => (this.errorText = formatError(error)));
    updatePage();
  }

  private async erasePurgedDrafts(): Promise<void> {
    const { baseUrls } = this.demo;
    const baseUrl = baseUrls[Math.floor(Math.random() * baseUrls.length)];
    if (baseUrl && this.isOnline.getValue()) {
      const drafts = await this.drafts.erasePurgedDrafts(baseUrl, this.config.token);
      drafts.forEach(({ patient }) => this.logErasedDraft(patient));
    }
  }

  /** Follows a result with `reason` of the held write whose text `draft` has copied. */
  private updateReplacement({ patient, isModified }: Draft, reason: string | undefined): void {
    if (reason === 'write_purged') {
      this.drafts.eraseDraft(patient);
      this.logErasedDraft(patient);
    } else if (reason === 'discarded' && !isModified) {
      this.drafts.eraseDraft(patient);
    } else if (reason === 'discarded') {
      const text = `The edited copy of the discarded note stays in the form of ${patient}.`;
      addLogEntry(this.log, 'warning', 'Draft', text);
    }
  }

  /** Erases the drafts whose save was stored just before the page was closed. */
  private eraseSavedDrafts(): void {
    this.drafts.eraseDrafts(({ patient, savedAt, text }) =>
      [
        ...(this.views.get(patient)?.records.values() ?? []),
        ...this.writes.map(({ operations }) => operations[0]?.set),
      ].some(
        (fields) =>
          getText(fields, 'note') === text &&
          (getText(fields, 'editedAt') || getText(fields, 'writtenAt')) === savedAt,
      ),
    );
  }

  private logErasedDraft(patient: string): void {
    const text = `The draft for ${patient} is erased, because its patient, record or write was purged.`;
    addLogEntry(this.log, 'error', 'Removed', text, 'purged');
  }

  private async readStore(): Promise<void> {
    const { client } = this;
    const readNumber = ++this.readCount;
    const writes = await client.listWrites();
    const uploads = await client.listUploads();
    const patients = new Set([
      ...this.finder.visitTimes.keys(),
      ...this.finder.listPatients(),
      ...[...writes, ...this.drafts.getValue()].map(({ patient }) => patient),
      ...[this.selectedPatient.getValue() ?? []].flat(),
    ]);
    const views = await Promise.all([...patients].map((patient) => client.getPatient(patient)));
    // The sync log keeps the outcome of a discarded write, without its text.
    await Promise.all(writes.filter(isDiscarded).map(({ key }) => client.dismissWrite(key)));
    if (readNumber === this.readCount) {
      this.views = new Map(views.flatMap((view) => (view ? [[view.patient, view]] : [])));
      this.writes = writes.filter((write) => !isDiscarded(write));
      this.uploads = uploads;
      this.drafts.eraseDrafts(({ patient, isModified }) => !isModified && !this.views.has(patient));
      const firstVisit = [...this.finder.visitTimes.keys()].find((patient) =>
        this.views.has(patient),
      );
      if (firstVisit && this.selectedPatient.getValue() === null) {
        this.selectedPatient.setValue(firstVisit);
      }
      updatePage();
    }
    await this.readStatus();
  }

  private async readStatus(): Promise<void> {
    // The client refuses reads while its page is in the back/forward cache.
    this.status = await this.client.getTeamStatus(this.config.team).catch(() => undefined);
    const remainingCount = this.status?.remainingChangeCount ?? 0;
    this.totalChangeCount = this.status?.isCurrent
      ? 0
      : Math.max(this.totalChangeCount, remainingCount);
    updatePage();
  }
}

function isDiscarded({ result }: QueuedMutation): boolean {
  return result?.reason === 'discarded' || result?.reason === 'write_purged';
}
