import { createAbortError, getAbortReason, throwIfAborted } from './abort.js';
import { createConfig } from './config.js';
import type { ClientConfig, ClientOptions } from './config.js';
import { ClientClosedError, IdentityError } from './errors.js';
import type { ApiError } from './errors.js';
import { Listeners } from './listeners.js';
import type { ClientEvents } from './listeners.js';
import { LocalDatabase } from './local/local-database.js';
import type { LocalState } from './local/local-state.js';
import type { PatientView } from './local/patient-views.js';
import type { Upload } from './local/pending-uploads.js';
import type { ReferenceData } from './local/reference-data.js';
import type { QueuedMutation } from './local/upload-queue.js';
import { WITHDRAWAL_REFUSED } from './local/write-state.js';
import type { AttachmentContent } from './protocol/attachment.js';
import { checkIdentifier, MAX_PRIORITY_PATIENTS } from './protocol/limits.js';
import { validateEdit } from './protocol/mutation.js';
import type { AwaitingWrite, Edit, ValidEdit } from './protocol/mutation.js';
import type { WritePolicy } from './protocol/write-policy.js';
import { QueryRunner } from './query/query-runner.js';
import type { QueryListener } from './query/query-runner.js';
import type { Query, QueryRow } from './query/query.js';
import { Semaphore } from './semaphore.js';
import { downloadAttachment } from './sync/attachment-download.js';
import type { TeamStatus } from './sync/pull-state.js';
import { SyncContext } from './sync/sync-context.js';
import { SyncSession } from './sync/sync-session.js';
import { TaskRunner } from './sync/task-runner.js';
import type { Transport } from './sync/transport.js';
import { requestWithdrawal } from './sync/withdrawal.js';

const MAX_FLUSH_INTERVAL_MILLIS = 10_000;
const WIPE_MESSAGE = 'the store is being wiped';

interface CallOptions {
  readonly signal?: AbortSignal;
}

/**
 * The client of one user on one device. Reads and writes are local and work offline. The network is
 * used only by the methods that take a `signal`, and between `startFollowing` and `stopFollowing`.
 *
 * At most one session runs at a time: during a `sync`, its session polls and pushes for following.
 */
export class SyncClient {
  private readonly listeners = new Listeners();
  private readonly syncMutex = new Semaphore(1);
  private readonly database: LocalDatabase;
  private readonly queries: QueryRunner;
  private readonly flushTimer: ReturnType<typeof setInterval>;
  private readonly callRunners = new Set<TaskRunner>();
  private context: SyncContext;
  private followingSession: SyncSession | undefined;
  private syncSession: SyncSession | undefined;
  /** A `sync` fails if this changes while it waits for its turn. */
  private wipeCount = 0;
  private shouldFollow = false;
  private isClosed = false;

  private constructor(private readonly config: ClientConfig) {
    const policy = { ...config, readBootTime: () => config.store.readBootTime?.() };
    this.database = new LocalDatabase(config.store, policy, this.listeners);
    this.context = new SyncContext(config, this.database, this.listeners);
    this.queries = new QueryRunner(
      config.indexes,
      (action) => this.runAsOwner('read', action),
      this.listeners,
    );
    this.flushTimer = setInterval(
      () => {
        this.database.flush().catch((error: unknown) => this.listeners.emit('error', error));
      },
      Math.min(MAX_FLUSH_INTERVAL_MILLIS, config.maxOfflineDurationMillis / 2),
    );
    // In Node.js, an idle client does not keep the process alive.
    (this.flushTimer as { unref?: () => void }).unref?.();
  }

  /** Opens a client without using the network. It owns `options.store`. */
  static async open(options: ClientOptions): Promise<SyncClient> {
    if (
      typeof (options.store as Partial<ClientOptions['store']> | undefined)?.commit !== 'function'
    ) {
      throw new TypeError(
        'store must be the awaited result of openIndexedDbStore, openSqliteStore or openExpoSqliteStore',
      );
    }
    let client: SyncClient | undefined;
    try {
      client = new SyncClient(createConfig(options));
      await client.database.open(client.config.user);
      return client;
    } catch (error) {
      await (client ?? options.store).close();
      throw error;
    }
  }

  /** Returns a function that removes `listener`. */
  addListener<Name extends keyof ClientEvents>(
    name: Name,
    listener: (event: ClientEvents[Name]) => void,
  ): () => void {
    return this.listeners.add(name, listener);
  }

  /**
   * Pushes the queued writes and pulls every team, retrying transient failures. Resolves when those
   * writes are answered and the client has everything that was acknowledged before this call.
   *
   * It then updates the reference data and, unless the client follows, uploads the attachments. Neither a
   * failure nor an abort of those fails it, and a later `sync` does not wait for them to begin.
   */
  async sync({ signal }: CallOptions = {}): Promise<void> {
    const { context, wipeCount } = this;
    await this.syncRecords(signal);
    if (!this.isClosed && wipeCount === this.wipeCount && context === this.context) {
      await context.transfers.finishSync(signal);
    }
  }

  private syncRecords(signal: AbortSignal | undefined): Promise<void> {
    const { wipeCount } = this;
    return this.syncMutex.runWithPermit(async () => {
      this.checkOpen();
      if (wipeCount !== this.wipeCount) {
        throw createAbortError(WIPE_MESSAGE);
      }
      throwIfAborted(signal);
      const session = (this.syncSession = new SyncSession(this.context, false));
      const abortSession = (): void => void session.stop(getAbortReason(signal));
      signal?.addEventListener('abort', abortSession);
      try {
        await this.updateFollowingSession();
        this.context.listPullStates().forEach((pull) => pull.recordSyncStart());
        await session.syncOnce();
        await this.database.completeErasure();
        this.database.recordSyncSuccess();
      } catch (error) {
        this.context.listPullStates().forEach((pull) => pull.recordSyncFailure());
        throw error;
      } finally {
        signal?.removeEventListener('abort', abortSession);
        await session.stop();
        this.syncSession = undefined;
        await this.updateFollowingSession();
      }
    });
  }

  /** Syncs continuously: pushes each write at once and streams or polls each team. */
  startFollowing(): void {
    this.checkOpen();
    if (!this.shouldFollow && !this.syncSession) {
      this.context.listPullStates().forEach((pull) => pull.priorityRound.restart());
    }
    this.shouldFollow = true;
    this.context.persistentPush.enable();
    void this.context.transfers.setFollowing(true);
    void this.updateFollowingSession();
  }

  /** Ends the streams and requests that `startFollowing` started. */
  async stopFollowing(): Promise<void> {
    this.shouldFollow = false;
    await Promise.all([
      this.updateFollowingSession(),
      this.context.persistentPush.disable(),
      this.context.transfers.setFollowing(false),
    ]);
  }

  /**
   * Makes each sync and each reconnection bring up to 64 `patients` up to date before the others, in
   * this order. It also affects a running catch-up. The list is not stored, and a wipe clears it.
   */
  setPriorityPatients(patients: readonly string[]): void {
    this.checkOpen();
    if (!Array.isArray(patients)) {
      throw new TypeError('patients must be an array of patient IDs');
    }
    const distinct = [...new Set<string>(patients)];
    if (distinct.length > MAX_PRIORITY_PATIENTS) {
      throw new TypeError(
        `patients has ${distinct.length} IDs, expected at most ${MAX_PRIORITY_PATIENTS}`,
      );
    }
    distinct.forEach((patient) => checkIdentifier('patient', patient));
    this.context.setPriorityPatients(distinct);
  }

  /** Returns the freshness and the progress of `team`, which need not be stored yet. */
  async getTeamStatus(team: string): Promise<TeamStatus> {
    checkIdentifier('team', team);
    const stored = await this.runAsOwner('read', (state) => state.readTeamStatus(team));
    return this.context.getTeamState(team).pull.createStatus(stored);
  }

  /**
   * Queues `edit` durably, makes it visible, and returns its idempotency key. An edit of a patient
   * that this device has lost is queued too, and the server holds it for review.
   */
  async write(edit: Edit): Promise<string> {
    const key = await this.storeEdit(validateEdit(edit), this.createWipeCheck());
    this.notifyWrite();
    return key;
  }

  /** Returns a function that throws once the store was wiped. Its next owner must not push an earlier edit. */
  private createWipeCheck(): () => void {
    const { context } = this;
    const { ownerChangeCount } = this.database;
    return () => {
      if (ownerChangeCount !== this.database.ownerChangeCount) {
        throw createAbortError('another page has wiped the store');
      }
      if (context !== this.context) {
        throw createAbortError('the store was wiped');
      }
    };
  }

  private async storeEdit(edit: ValidEdit, checkNotWiped: () => void): Promise<string> {
    const { hasOwner, key } = await this.runAsOwner('transact', async (state) => {
      checkNotWiped();
      return { key: await state.enqueue(edit), hasOwner: state.device.owner !== undefined };
    });
    if (!hasOwner) {
      await this.context.tokens.refreshIdentity();
    }
    return key;
  }

  private notifyWrite(): void {
    (this.followingSession ?? this.syncSession)?.notifyWrite();
  }

  /** Returns the teams that have synced within `maxOfflineDurationMillis`, in ascending order. */
  listTeams(): Promise<string[]> {
    return this.runAsOwner('read', (state) =>
      state
        .listVisibleTeams()
        .map(({ id }) => id)
        .sort(),
    );
  }

  /** Returns the patient IDs of `team`, or of all visible teams, in ascending order. */
  listPatients(team?: string): Promise<string[]> {
    return this.runAsOwner('read', (state) => state.listVisiblePatients(team));
  }

  /** Returns the patient, with this device's edits, if one of the visible teams has it. */
  getPatient(patient: string): Promise<PatientView | undefined> {
    return this.runAsOwner('read', (state) => state.readPatient(patient));
  }

  /**
   * Returns the matching records of the visible patients, with this device's edits, in the order of the
   * index. It first reads the patients that have changed since the last query, or all after a start.
   */
  query(query: Query): Promise<QueryRow[]> {
    return this.queries.runQuery(query);
  }

  /** Calls `listener` with the rows of `query`, and again when they change. Returns a function that ends this. */
  watchQuery(query: Query, listener: QueryListener): () => void {
    this.checkOpen();
    return this.queries.startWatch(query, listener);
  }

  /** Returns the queued, held and rejected writes in the order in which they were made. */
  listWrites(): Promise<QueuedMutation[]> {
    return this.runAsOwner('read', (state) => state.listVisibleWrites());
  }

  /** Returns the held writes of `patient`, which its chart does not show, oldest first. */
  listHeldWrites(patient: string): Promise<QueuedMutation[]> {
    return this.runAsOwner('read', (state) => state.listVisibleWrites(patient));
  }

  /** Returns the stored version of a collection of `referenceCollections`, or undefined before its first download. */
  async getReferenceData(name: string): Promise<ReferenceData | undefined> {
    checkIdentifier('name', name);
    return this.runAsOwner('read', ({ reference }) => reference.readCollection(name));
  }

  /**
   * Returns the attachment of a visible record, or undefined if there is none. It is not cached, and needs
   * the network unless its upload from this device is pending. Throws an `ApiError` with the code
   * `attachment_pending` until its author has uploaded it.
   */
  async downloadAttachment(
    patient: string,
    record: string,
    options: CallOptions = {},
  ): Promise<AttachmentContent | undefined> {
    checkIdentifier('patient', patient);
    checkIdentifier('record', record);
    return downloadAttachment(
      {
        readState: (action) => this.runAsOwner('read', action),
        callServer: (team, request) => this.callServer(options, request, team),
      },
      patient,
      record,
    );
  }

  /** Returns the attachments that the server may lack, in the order of their writing. */
  listUploads(): Promise<Upload[]> {
    return this.runAsOwner('read', ({ uploads }) => uploads.listAll());
  }

  /** Returns the bytes of an upload, to attach them again after its failure. Those of a lost patient are hidden. */
  readUpload(key: string, record: string): Promise<Uint8Array | undefined> {
    return this.runAsOwner('read', (state) => {
      const upload = state.uploads
        .listAll()
        .find((other) => other.key === key && other.record === record);
      return upload && state.readVisibleUpload(upload);
    });
  }

  /** Deletes the pending attachments of the write `key` from this device, and returns whether there was one. */
  dismissUpload(key: string): Promise<boolean> {
    return this.runAsOwner('transact', ({ uploads }) =>
      uploads.removeWhere((upload) => upload.key === key),
    );
  }

  /** Asks the server for the oldest 1,000 held writes of all users to `patient`. */
  async fetchAwaitingWrites(patient: string, options: CallOptions = {}): Promise<AwaitingWrite[]> {
    checkIdentifier('patient', patient);
    return this.callServer(options, (transport, baseUrl) =>
      transport.listAwaitingWrites(baseUrl, patient),
    );
  }

  /** Asks the server for its write rules. They are not stored. */
  fetchWritePolicy(options: CallOptions = {}): Promise<WritePolicy> {
    return this.callServer(options, (transport, baseUrl) => transport.readWritePolicy(baseUrl));
  }

  /**
   * Has the server discard the user's held write `key`, and then deletes it from this device. Throws an
   * `ApiError` if the device has lost the patient, or if a reviewer has released the write.
   */
  async withdrawWrite(patient: string, key: string, options: CallOptions = {}): Promise<void> {
    checkIdentifier('patient', patient);
    checkIdentifier('key', key);
    await this.callServer(options, (transport, baseUrl) =>
      transport.withdrawWrite(baseUrl, patient, key),
    );
    await this.dismissWrite(key);
  }

  /**
   * Stores `edit` durably, and queues it once the server has withdrawn the held write `key` or the device
   * has lost the patient. Returns the key of `edit`, also if the server has not answered: each sync then
   * repeats the withdrawal. Throws an `ApiError` if the write is no longer held, and keeps `edit` as rejected.
   */
  async replaceWrite(key: string, edit: Edit, options: CallOptions = {}): Promise<string> {
    checkIdentifier('key', key);
    throwIfAborted(options.signal);
    const { wipeCount } = this;
    const checkNotWiped = this.createWipeCheck();
    const newKey = await this.storeEdit({ ...validateEdit(edit), replacedKey: key }, checkNotWiped);
    const refusal = await this.withdrawReplacedWrite(newKey, options).catch((error: unknown) => {
      // After an exception, the caller would save `edit` a second time.
      if (!this.isClosed && wipeCount === this.wipeCount) {
        this.listeners.emit('error', error);
      }
    });
    this.notifyWrite();
    checkNotWiped();
    if (wipeCount !== this.wipeCount) {
      throw createAbortError(WIPE_MESSAGE);
    }
    if (refusal) {
      throw refusal;
    }
    return newKey;
  }

  /** Deletes a held or rejected write from this device, and returns whether there was one. */
  dismissWrite(key: string): Promise<boolean> {
    return this.runAsOwner('transact', (state) => state.writes.dismissMutation(key));
  }

  /**
   * Stops all requests and erases the store, which then accepts any user and device. Each pending `sync`
   * fails. Without `force`, throws `UnsentWritesError` and erases nothing if the store has the only copy of a
   * write: a queued or rejected one, or an attachment. Throws `UnverifiedWritesError` for an answered one, unless a `sync` has
   * succeeded in the last 10 s.
   */
  async wipe({ force = false }: { readonly force?: boolean } = {}): Promise<void> {
    if (typeof force !== 'boolean') {
      throw new TypeError(`force is ${String(force)}, expected true or false`);
    }
    const { foreignWriteCount } = this.database;
    await this.database.checkCanWipe(force);
    this.wipeCount++;
    const reason = createAbortError(WIPE_MESSAGE);
    void this.syncSession?.stop(reason);
    this.callRunners.forEach((runner) => void runner.stop(reason));
    await this.syncMutex.runWithPermit(async () => {
      await Promise.all([this.stopFollowing(), this.context.transfers.stop()]);
      this.context.tokens.close();
      // The application can have called `startFollowing` during the wait.
      void this.context.persistentPush.disable();
      void this.context.transfers.stop();
      this.context = new SyncContext(this.config, this.database, this.listeners);
      await this.database.wipe(force, foreignWriteCount);
    });
  }

  /** Stops all requests and closes the store. A running `sync` fails. */
  async close(): Promise<void> {
    this.isClosed = true;
    clearInterval(this.flushTimer);
    this.queries.cancelWatches();
    this.callRunners.forEach((runner) => void runner.stop(new ClientClosedError()));
    this.context.tokens.close();
    await Promise.all([
      this.stopFollowing(),
      this.context.transfers.stop(),
      this.syncSession?.stop(new ClientClosedError()),
    ]);
    await this.database.close();
    this.queries.clearIndex();
  }

  /** Sends the withdrawal for the replacement `key`. Returns the response if that has rejected it. */
  private async withdrawReplacedWrite(
    key: string,
    options: CallOptions,
  ): Promise<ApiError | undefined> {
    let rejection: ApiError | undefined;
    await this.callServer(options, async (transport, baseUrl) => {
      const mutation = await this.database.read(({ queue }) => queue.get(key));
      if (mutation?.replacedKey !== undefined) {
        const { patient, replacedKey } = mutation;
        const { outcome, refusal } = await requestWithdrawal(
          transport,
          baseUrl,
          patient,
          replacedKey,
        );
        rejection = await this.database.transact(({ writes, queue }) => {
          writes.recordWithdrawal(key, outcome);
          return queue.get(key)?.result?.reason === WITHDRAWAL_REFUSED ? refusal : undefined;
        });
      }
    });
    return rejection;
  }

  /** Repeats `request` after transient failures, as `sync` does. */
  private async callServer<T>(
    { signal }: CallOptions,
    request: (transport: Transport, baseUrl: string) => Promise<T>,
    team?: string,
  ): Promise<T> {
    await this.runAsOwner('read', () => undefined);
    this.checkOpen();
    throwIfAborted(signal);
    const runner = new TaskRunner(this.context, false);
    const abortCall = (): void => void runner.stop(getAbortReason(signal));
    signal?.addEventListener('abort', abortCall);
    this.callRunners.add(runner);
    try {
      let result: T | undefined;
      runner.startTask('call', team, async ({ transport, route }) => {
        result = await request(transport, route.selectBaseUrl());
        return 'finished';
      });
      await runner.awaitSuccess();
      return result as T;
    } finally {
      signal?.removeEventListener('abort', abortCall);
      this.callRunners.delete(runner);
      await runner.stop();
    }
  }

  /** Runs `action` unless the last token was another identity's, and the current one still is. */
  private async runAsOwner<T>(
    method: 'read' | 'transact',
    action: (state: LocalState) => T | Promise<T>,
  ): Promise<T> {
    const runAction = (): Promise<T> =>
      this.database[method]((state) => {
        state.device.checkAccess();
        return action(state);
      });
    try {
      return await runAction();
    } catch (error) {
      if (!(error instanceof IdentityError)) {
        throw error;
      }
      await this.context.tokens.refreshIdentity();
      return runAction();
    }
  }

  private async updateFollowingSession(): Promise<void> {
    const session = this.followingSession;
    if (!this.shouldFollow || this.syncSession) {
      this.followingSession = undefined;
      await session?.stop();
      if (this.shouldFollow) {
        this.syncSession?.startBackgroundTasks();
      } else {
        this.syncSession?.stopBackgroundTasks();
      }
    } else if (!session) {
      this.followingSession = new SyncSession(this.context, true);
      this.followingSession.start();
    }
  }

  private checkOpen(): void {
    if (this.isClosed) {
      throw new ClientClosedError();
    }
  }
}
