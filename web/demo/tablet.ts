import { formatError } from '#console/format.js';
import { Poller } from '#console/poller.js';
import { updatePage } from '#console/view.js';
import { openIndexedDbStore, SyncClient } from '@epochsync/client';
import type { AwaitingWrite, OperationInput, PatientView, QueuedMutation } from '@epochsync/client';
import type { TabletConfig } from './config.js';
import { Drafts } from './drafts.js';
import { StoredValue } from './stored-value.js';
import { attachSyncLog } from './sync-log.js';
import type { LogEntry } from './sync-log.js';

const REFRESH_INTERVAL_MILLIS = 2000;
const CALL_TIMEOUT_MILLIS = 10_000;

/** The state of one tablet: a client with its own IndexedDB database, and the user's drafts. */
export class Tablet {
  readonly isOnline: StoredValue<boolean>;
  /** Once set, only the user changes it, so typing never continues in another patient's form. */
  readonly selectedPatient: StoredValue<string | null>;
  readonly drafts: Drafts;
  readonly log: StoredValue<readonly LogEntry[]>;
  views: ReadonlyMap<string, PatientView> = new Map();
  writes: readonly QueuedMutation[] = [];
  isSaving = false;
  errorText = '';
  private readCount = 0;
  private readonly awaitingWrites = new Poller(() => this.fetchAwaitingWrites());

  private constructor(
    readonly config: TabletConfig,
    private readonly client: SyncClient,
    private readonly baseUrls: readonly string[],
    storeName: string,
  ) {
    this.isOnline = new StoredValue(`${storeName}/online`, true);
    this.selectedPatient = new StoredValue<string | null>(`${storeName}/selection`, null);
    this.drafts = new Drafts(`${storeName}/drafts`, []);
    this.log = new StoredValue<readonly LogEntry[]>(`${storeName}/log`, []);
    attachSyncLog(client, this.log);
    for (const name of ['change', 'result', 'notice'] as const) {
      client.addListener(name, () => void this.readStore());
    }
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
    baseUrls: readonly string[],
    storeName: string,
  ): Promise<Tablet> {
    const client = await SyncClient.open({
      baseUrls,
      getToken: () => config.token,
      user: config.user,
      store: await openIndexedDbStore(storeName),
      teamRefreshIntervalMillis: REFRESH_INTERVAL_MILLIS,
    });
    const tablet = new Tablet(config, client, baseUrls, storeName);
    await tablet.readStore();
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
      }
      this.isOnline.setValue(isOnline);
    });
  }

  /** Queues the draft for `patient`. The draft is kept if the client refuses it. */
  async saveDraft(patient: string): Promise<void> {
    const draft = this.drafts.findDraft(patient);
    if (!draft || this.isSaving) {
      return;
    }
    const { record, baseVersion, replacedKey, text } = draft;
    const [user, time] = [this.config.user, new Date().toISOString()];
    const operation: OperationInput = baseVersion
      ? { op: 'update', record, set: { note: text, editor: user, editedAt: time } }
      : { op: 'create', record, set: { note: text, author: user, writtenAt: time } };
    const edit = { patient, baseVersion, operations: [operation] };
    // A reviewer may have decided on the held write since the form opened.
    const replaced = this.writes.find(({ key }) => key === replacedKey);
    this.isSaving = true;
    await this.runAction(async () => {
      try {
        await (replaced
          ? this.client.replaceWrite(replaced.key, edit, this.createCallOptions())
          : this.client.write(edit));
      } finally {
        this.isSaving = false;
      }
      this.drafts.eraseDraft(patient, record);
    });
  }

  dismissWrite(key: string): Promise<void> {
    return this.runAction(async () => {
      await this.client.dismissWrite(key);
      await this.readStore();
    });
  }

  async withdrawWrite({ patient, key }: QueuedMutation): Promise<void> {
    await this.client.withdrawWrite(patient, key, this.createCallOptions());
    await this.readStore();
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

  /** Throws while the tablet is switched offline, because the browser still reaches the server then. */
  private createCallOptions(): { signal: AbortSignal } {
    if (!this.isOnline.getValue()) {
      throw new Error('This needs the server, and the tablet is offline.');
    }
    return { signal: AbortSignal.timeout(CALL_TIMEOUT_MILLIS) };
  }

  private async runAction(action: () => Promise<void>): Promise<void> {
    this.errorText = '';
    updatePage();
    await action().catch((error: unknown) => (this.errorText = formatError(error)));
    updatePage();
  }

  private async erasePurgedDrafts(): Promise<void> {
    const baseUrl = this.baseUrls[Math.floor(Math.random() * this.baseUrls.length)];
    if (baseUrl && this.isOnline.getValue()) {
      await this.drafts.erasePurgedDrafts(baseUrl, this.config.token);
    }
  }

  private async readStore(): Promise<void> {
    const { client } = this;
    const readNumber = ++this.readCount;
    const patients = await client.listPatients();
    const views = await Promise.all(patients.map((patient) => client.getPatient(patient)));
    const writes = await client.listWrites();
    // The sync log keeps the outcome of a discarded write, without its text.
    await Promise.all(writes.filter(isDiscarded).map(({ key }) => client.dismissWrite(key)));
    if (readNumber === this.readCount) {
      this.views = new Map(views.flatMap((view) => (view ? [[view.patient, view]] : [])));
      this.writes = writes.filter((write) => !isDiscarded(write));
      this.drafts.eraseDrafts(({ patient, isModified }) => !isModified && !this.views.has(patient));
      this.selectedPatient.setValue(this.selectedPatient.getValue() ?? patients[0] ?? null);
    }
  }
}

function isDiscarded({ result }: QueuedMutation): boolean {
  return result?.reason === 'discarded' || result?.reason === 'write_purged';
}
