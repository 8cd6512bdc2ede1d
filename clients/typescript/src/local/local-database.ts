import { ClientClosedError } from '../errors.js';
import type { Listeners } from '../listeners.js';
import { Mutex } from '../mutex.js';
import type { Store } from '../store/store.js';
import { LocalState } from './local-state.js';
import type { VisibilityPolicy } from './local-state.js';

/**
 * Runs transactions on the local state, one at a time and in call order. No caller and no listener
 * sees a change before it is on disk. After a failed transaction, memory is reloaded from the store.
 */
export class LocalDatabase {
  private readonly mutex = new Mutex();
  private state: LocalState | undefined;
  private isClosed = false;

  constructor(
    private readonly store: Store,
    private readonly policy: VisibilityPolicy,
    private readonly listeners: Listeners,
  ) {}

  transact<T>(action: (state: LocalState) => T | Promise<T>): Promise<T> {
    return this.mutex.runExclusive(async () => {
      if (this.isClosed) {
        throw new ClientClosedError();
      }
      const state =
        this.state ?? new LocalState(this.store, await this.store.readMetadata(), this.policy);
      this.state = undefined;
      const result = await action(state);
      state.detectVisibilityChanges();
      await state.replica.flush();
      if (!state.batch.isEmpty()) {
        await this.store.commit(state.batch);
      }
      state.batch.clear();
      this.state = state;
      this.notifyListeners(state);
      return result;
    });
  }

  close(): Promise<void> {
    return this.mutex.runExclusive(async () => {
      if (!this.isClosed) {
        this.isClosed = true;
        this.state = undefined;
        await this.store.close();
      }
    });
  }

  private notifyListeners(state: LocalState): void {
    for (const { key, ...resolved } of state.resolvedMutations.splice(0)) {
      // The queue has the version from which operations on purged data are erased.
      const { result, ...mutation } = state.queue.get(key) ?? { key, ...resolved };
      if (result) {
        this.listeners.emit('result', { mutation, result });
      }
    }
    if (state.changedPatients.size > 0) {
      const patients = [...state.changedPatients];
      state.changedPatients.clear();
      this.listeners.emit('change', { patients });
    }
  }
}
