import { ClientClosedError, StoreError } from '../errors.js';
import type { Listeners } from '../listeners.js';
import { createKey } from '../protocol/keys.js';
import { Semaphore } from '../semaphore.js';
import { GuardedMarker } from '../store/guarded-marker.js';
import { GuardedStore } from '../store/guarded-store.js';
import type { Marker, Store, WriteBatch } from '../store/store.js';
import { LocalState } from './local-state.js';
import type { LocalPolicy } from './local-state.js';
import { addFormatVersion, checkFormatVersion } from './store-format.js';
import { listAddedKeys } from './upload-queue.js';

/** A change that reads no segment, and that has no further effect when it is repeated. */
export type DeferrableAction = (state: LocalState) => void;

/** Which removals a pull cannot confirm. */
export interface ErasureStatus {
  /** All: the files may hold text that was removed, or whose purge no pull would report. */
  readonly isPending: boolean;
  /** Those of these patients, whose pending attachments have outlived their writes. */
  readonly uploadPatients: readonly string[];
}

/**
 * Runs reads and transactions on the local state, one at a time and in call order.
 *
 * No caller and no listener sees a change before it is on disk, with one exception: removals and
 * push results must take effect even if the store is full or broken. They are then deferred: applied
 * in memory, and repeated at the start of each later transaction until one commits. If the
 * process ends before that, the store's marker makes the next one hide each team until it is pulled.
 *
 * A failed commit may have reached the disk. So after one, `state` serves only reads, and the next
 * transaction starts from the store's rows, without a write whose call has thrown.
 */
export class LocalDatabase {
  /** Increases when another client may have wiped the store. No earlier token or response may fill it. */
  resumeCount = 0;
  /** Increases when a return finds that the store has lost its owner. No earlier edit may enter it. */
  ownerChangeCount = 0;
  /** Increases when a return finds that another client has queued a write. No earlier wipe may erase it. */
  foreignWriteCount = 0;
  private readonly mutex = new Semaphore(1);
  private readonly store: GuardedStore;
  private readonly removalMarker: GuardedMarker;
  private readonly identityMarker: GuardedMarker;
  /** The store's metadata as of the last successful read or commit. */
  private metadata = new Map<string, string>();
  private state: LocalState | undefined;
  private needsReload = false;
  private deferredActions: DeferrableAction[] = [];
  private lastSyncSuccessMillis = 0;
  private user: string | undefined;
  /** The patients of the state before a suspension, until the store has been read again. */
  private outdatedPatients: string[] | undefined;
  /** The same for the user who owned that state. */
  private outdatedUser: string | undefined;
  /** The same for the timestamp of its newest key. */
  private outdatedKeyMillis: number | undefined;
  private isClosed = false;

  constructor(
    store: Store,
    private readonly policy: LocalPolicy & { readonly storeTimeoutMillis: number },
    private readonly listeners: Listeners,
  ) {
    this.store = new GuardedStore(store, policy.storeTimeoutMillis);
    const guardMarker = (name: string, marker: Marker | undefined): GuardedMarker =>
      new GuardedMarker(name, marker, policy.storeTimeoutMillis, (error) =>
        listeners.emit('error', error),
      );
    this.removalMarker = guardMarker('removal', store.removalMarker);
    this.identityMarker = guardMarker('identity', store.identityMarker);
    store.setDisconnectListener?.(() => {
      if (!this.isClosed) {
        this.flush().catch((error: unknown) => listeners.emit('error', error));
      }
    });
  }

  /**
   * Reads the store, and continues an interrupted erasure. Call it before any other method.
   *
   * @param user the owner that the application names
   */
  open(user?: string): Promise<void> {
    this.user = user;
    return this.runExclusive(() => this.readStore());
  }

  /** Runs `action`, which must change nothing. */
  read<T>(action: (state: LocalState) => T | Promise<T>): Promise<T> {
    return this.runExclusive(async () => {
      await this.hideExpiredTeams();
      try {
        return await action((this.state ??= await this.loadState()));
      } catch (error) {
        if (!isClosedHandle(error)) {
          throw error;
        }
        await this.loadState();
        return action(this.rollBack());
      }
    });
  }

  readErasureStatus(): Promise<ErasureStatus> {
    return this.read(({ writes, uploads }) => ({
      isPending:
        this.deferredActions.length > 0 ||
        !this.store.isErasureComplete() ||
        writes.hasUncheckedText(),
      uploadPatients: uploads.listUncheckedPatients(),
    }));
  }

  /** Throws `StoreError` if removed text stays in the files, for example on a full disk. */
  async completeErasure(): Promise<void> {
    await this.awaitBackgroundErasure();
    await this.read(() => this.store.completeErasure());
  }

  isStoreErased(): boolean {
    return this.store.isErasureComplete();
  }

  /** Blocks no read and no transaction. */
  awaitBackgroundErasure(): Promise<void> {
    return this.store.awaitBackgroundErasure();
  }

  /**
   * Runs `action` and commits its changes. It runs twice if the store had to be reopened.
   *
   * @param fallback is deferred if the transaction fails
   */
  transact<T>(
    action: (state: LocalState) => T | Promise<T>,
    fallback?: DeferrableAction,
  ): Promise<T> {
    return this.runExclusive(() => this.runTransaction(action, fallback));
  }

  /** Commits `action`, or defers it and reports the store's error to the listeners. */
  transactOrDefer(action: DeferrableAction): Promise<void> {
    return this.runExclusive(() => this.runDeferrable(action));
  }

  /** Tries to commit the deferred actions, and reports the teams that have become hidden. */
  flush(): Promise<void> {
    return this.runExclusive(async () => {
      await this.hideExpiredTeams();
      await this.trySaveClock();
      await this.runDeferrable(() => undefined);
    });
  }

  recordSyncSuccess(): void {
    this.lastSyncSuccessMillis = this.policy.getNowMillis();
  }

  /** Throws if `wipe` would. */
  checkCanWipe(force: boolean): Promise<void> {
    return this.read((state) => state.checkCanWipe(force, this.lastSyncSuccessMillis));
  }

  /**
   * Erases the store, unless `checkCanWipe` throws. If the store fails, it hides the teams.
   *
   * @param foreignWriteCount its value at the application's call; `force` is ignored after a change
   */
  wipe(force: boolean, foreignWriteCount = this.foreignWriteCount): Promise<void> {
    return this.runExclusive(async () => {
      await this.runTransaction((state) => {
        state.checkCanWipe(
          force && foreignWriteCount === this.foreignWriteCount,
          this.lastSyncSuccessMillis,
        );
        state.eraseAll(this.metadata);
      }).catch(async (error: unknown) => {
        if (error instanceof StoreError) {
          await this.runDeferrable((state) => state.hideTeams(state.replica.teams.keys()));
        }
        throw error;
      });
      this.state = this.createState();
      await this.store.awaitBackgroundErasure();
    });
  }

  close(): Promise<void> {
    return this.mutex.runWithPermit(async () => {
      if (!this.isClosed) {
        this.isClosed = true;
        if (this.isOutdated()) {
          this.state = undefined;
          this.deferredActions = [];
        }
        await this.trySaveClock();
        if (this.deferredActions.length > 0 || this.state?.queue.isEmpty() === false) {
          // An empty transaction detects a deleted database, and then stores the writes again.
          await this.runTransaction(() => undefined).catch((error: unknown) =>
            this.listeners.emit('error', error),
          );
        }
        this.state = undefined;
        this.metadata.clear();
        await this.store.awaitBackgroundErasure();
        await this.store.close();
      }
    });
  }

  private runExclusive<T>(action: () => Promise<T>): Promise<T> {
    return this.mutex.runWithPermit(async () => {
      if (this.isClosed) {
        throw new ClientClosedError();
      }
      if (this.isOutdated()) {
        await this.resumeStore();
      }
      return action();
    });
  }

  private async readStore(): Promise<void> {
    const { user } = this;
    const storedState = await this.loadState();
    const owner = user === undefined ? undefined : { user };
    if (owner) {
      storedState.device.checkOwner(owner);
    }
    if (await this.removalMarker.readInitialValue()) {
      this.deferredActions.push((state) => state.hideTeams(state.replica.teams.keys()));
    }
    if (await this.identityMarker.readInitialValue()) {
      this.deferredActions.push((state) => state.device.refuseUnknownIdentity());
    }
    this.state = this.deferredActions.length > 0 ? this.createState() : storedState;
    const storeId = createKey(Date.now());
    await this.runDeferrable((state) => {
      state.device.setStoreId(storeId);
      state.device.bindOwner(owner);
      state.addMissingHistories();
    });
    await this.trySaveClock();
  }

  /** Returns whether another client may have changed the store since it was read. */
  private isOutdated(): boolean {
    return this.outdatedPatients !== undefined || this.store.isSuspended();
  }

  /** Starts again from the store's rows and markers, as a new process does. */
  private async resumeStore(): Promise<void> {
    const patients = (this.outdatedPatients ??= listShownPatients(this.state));
    this.outdatedUser ??= this.getOwningUser();
    this.outdatedKeyMillis ??= this.getLastKeyMillis();
    this.state = undefined;
    this.resumeCount++;
    this.metadata = new Map();
    this.deferredActions = [];
    this.lastSyncSuccessMillis = 0;
    if (this.store.isSuspended()) {
      await this.store.resume();
    }
    await this.readStore();
    if (this.outdatedUser !== undefined && this.outdatedUser !== this.getOwningUser()) {
      this.ownerChangeCount++;
    }
    if (this.outdatedKeyMillis !== this.getLastKeyMillis()) {
      this.foreignWriteCount++;
    }
    this.outdatedPatients = undefined;
    this.outdatedUser = undefined;
    this.outdatedKeyMillis = undefined;
    this.listeners.emit('change', {
      patients: [...new Set([...patients, ...listShownPatients(this.state)])],
    });
    this.listeners.emit('requeue', undefined);
  }

  private getOwningUser(): string | undefined {
    return this.state?.device.owner?.user;
  }

  private getLastKeyMillis(): number | undefined {
    return this.state?.device.lastKeyMillis;
  }

  /** Stores that a team is hidden, so that setting the clock back does not show it again. */
  private async hideExpiredTeams(): Promise<void> {
    const teams = this.state?.listExpiredTeams() ?? [];
    if (teams.length > 0) {
      await this.runDeferrable((state) => state.hideTeams(teams));
    }
  }

  /** After a failure, the clock in memory stays right, and the next flush tries again. */
  private async trySaveClock(): Promise<void> {
    try {
      if (this.state?.isClockSaveDue()) {
        await this.runTransaction((state) => state.saveClockIfDue());
      }
    } catch (error) {
      if (!(error instanceof StoreError)) {
        throw error;
      }
    }
  }

  private async runDeferrable(action: DeferrableAction): Promise<void> {
    try {
      await this.runTransaction(action, action);
    } catch (error) {
      if (!(error instanceof StoreError)) {
        throw error;
      }
      this.listeners.emit('error', error);
    }
  }

  private async runTransaction<T>(
    action: (state: LocalState) => T | Promise<T>,
    fallback?: DeferrableAction,
  ): Promise<T> {
    try {
      return await this.commitAction(action).catch((error: unknown) => {
        if (!isClosedHandle(error)) {
          throw error;
        }
        this.needsReload = true;
        return this.commitAction(action);
      });
    } catch (error) {
      if (!fallback && !(error instanceof StoreError) && this.state?.hasChanges() === false) {
        // The action has refused its input before any change.
        throw error;
      }
      const state = this.rollBack();
      if (fallback) {
        fallback(state);
        if (!state.batch.isEmpty()) {
          this.deferredActions.push(fallback);
        }
        if (state.device.hasUncommittedRefusal()) {
          await this.identityMarker.set();
        }
        if (state.batch.erasesData || state.batch.hidesData) {
          await this.removalMarker.set();
        }
      }
      this.notifyListeners(state);
      throw error;
    }
  }

  private async commitAction<T>(action: (state: LocalState) => T | Promise<T>): Promise<T> {
    const state = this.state && !this.needsReload ? this.state : await this.loadState();
    const result = await action(state);
    await state.replica.flush();
    addFormatVersion(state.batch, this.metadata);
    // An empty batch lets the store finish an erasure for which it had no space.
    await this.commitRows(state.batch);
    state.batch.clear();
    this.state = state;
    this.needsReload = false;
    this.deferredActions = [];
    await this.removalMarker.clear();
    await this.identityMarker.clear();
    this.notifyListeners(state);
    return result;
  }

  private async commitRows(batch: WriteBatch): Promise<void> {
    await this.store.commit(batch);
    for (const [key, value] of batch.metadata) {
      if (value === null) {
        this.metadata.delete(key);
      } else {
        this.metadata.set(key, value);
      }
    }
  }

  /** Replaces `state` with one for reads, without using the store. */
  private rollBack(): LocalState {
    this.state = this.createState();
    this.state.batch.clear();
    this.needsReload = true;
    return this.state;
  }

  private async loadState(): Promise<LocalState> {
    const metadata = await this.store.readMetadata();
    checkFormatVersion(metadata);
    if (metadata.size === 0 && this.metadata.size > 0) {
      // The browser has evicted the database. Only the writes cannot be pulled again.
      const evicted = this.createState();
      this.deferredActions = [(state) => state.restoreWrites(evicted)];
      this.listeners.emit('change', { patients: evicted.listPatients(evicted.listVisibleTeams()) });
    } else if (this.state && !hasSameRows(metadata, this.metadata)) {
      return this.adoptFailedCommit(metadata, this.state);
    }
    this.metadata = new Map(metadata);
    return this.createState();
  }

  /** Takes the rows of a commit that has reached the disk after it was reported as failed. */
  private adoptFailedCommit(
    metadata: ReadonlyMap<string, string>,
    previous: LocalState,
  ): LocalState {
    const failedKeys = listAddedKeys(this.metadata, metadata);
    if (failedKeys.length > 0) {
      this.deferredActions.unshift((state) => state.removeFailedWrites(failedKeys));
    }
    this.metadata = new Map(metadata);
    const state = this.createState();
    const patients = [previous, state].flatMap(listShownPatients);
    this.listeners.emit('change', { patients: [...new Set(patients)] });
    return state;
  }

  /** Returns the state of `metadata` and the deferred actions, whose events were already emitted. */
  private createState(): LocalState {
    const state = new LocalState(this.store, this.metadata, this.policy, this.state);
    this.deferredActions.forEach((action) => action(state));
    state.takeEvents();
    return state;
  }

  private notifyListeners(state: LocalState): void {
    state.detectVisibilityChanges();
    const { results, patients, hasRequeued, needsStatusCheck, hasOutdatedCopy } =
      state.takeEvents();
    results.forEach((event) => this.listeners.emit('result', event));
    if (patients.length > 0) {
      this.listeners.emit('change', { patients });
    }
    if (hasRequeued) {
      this.listeners.emit('requeue', undefined);
    }
    if (needsStatusCheck) {
      this.listeners.emit('uncheckedWrite', undefined);
    }
    if (hasOutdatedCopy) {
      this.listeners.emit('outdatedCopy', undefined);
    }
  }
}

/** Returns the patients that `state` shows, or of which it lists a write. */
function listShownPatients(state: LocalState | undefined): string[] {
  return state
    ? [...state.listPatients(state.listVisibleTeams()), ...state.queue.listPatients()]
    : [];
}

function hasSameRows(
  left: ReadonlyMap<string, string>,
  right: ReadonlyMap<string, string>,
): boolean {
  return left.size === right.size && [...left].every(([key, value]) => right.get(key) === value);
}

function isClosedHandle(error: unknown): boolean {
  return error instanceof StoreError && error.reason === 'closed';
}
