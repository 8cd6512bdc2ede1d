import { abortWithReason } from '../abort.js';
import { StoreError } from '../errors.js';
import { awaitWithTimeout, runAsPromise } from '../promises.js';
import type { Store, WriteBatch } from './store.js';

/** Added to the timeout for each row, so that a large transaction on a slow device completes. */
const TIMEOUT_MILLIS_PER_ROW = 5;

/**
 * Gives each call of a store a timeout, and reports each failure as a `StoreError`.
 *
 * After a timeout, calls fail at once for `timeoutMillis`. Otherwise each queued transaction would
 * wait for a blocked store in turn, and delay the removals behind it.
 */
export class GuardedStore implements Store {
  private lastTimeout: { readonly error: StoreError; readonly timeMillis: number } | undefined;

  constructor(
    private readonly store: Store,
    private readonly timeoutMillis: number,
  ) {}

  readMetadata(): Promise<Map<string, string>> {
    return this.runCall('readMetadata', 0, () => this.store.readMetadata());
  }

  readSegments(keys: readonly string[]): Promise<(Uint8Array | undefined)[]> {
    return this.runCall('readSegments', keys.length, () => this.store.readSegments(keys));
  }

  commit(batch: WriteBatch): Promise<void> {
    return this.runCall('commit', batch.metadata.size + batch.segments.size, (signal) =>
      this.store.commit(batch, signal),
    );
  }

  isErasureComplete(): boolean {
    return this.store.isErasureComplete?.() ?? false;
  }

  async awaitBackgroundErasure(): Promise<void> {
    await this.store.awaitBackgroundErasure?.();
  }

  async completeErasure(): Promise<void> {
    const completeErasure = this.store.completeErasure?.bind(this.store);
    if (completeErasure && !this.isErasureComplete()) {
      await this.runCall('completeErasure', 0, completeErasure);
    }
  }

  isSuspended(): boolean {
    return this.store.isSuspended?.() ?? false;
  }

  resume(): Promise<void> {
    this.lastTimeout = undefined;
    return this.runCall('resume', 0, async () => this.store.resume?.());
  }

  close(): Promise<void> {
    this.lastTimeout = undefined;
    return this.runCall('close', 0, () => this.store.close());
  }

  private runCall<T>(
    method: keyof Store,
    rowCount: number,
    call: (signal: AbortSignal) => Promise<T>,
  ): Promise<T> {
    if (this.lastTimeout && performance.now() - this.lastTimeout.timeMillis < this.timeoutMillis) {
      return Promise.reject(this.lastTimeout.error);
    }
    const controller = new AbortController();
    const timeoutMillis = this.timeoutMillis + rowCount * TIMEOUT_MILLIS_PER_ROW;
    const result = runAsPromise(() => call(controller.signal)).catch((cause: unknown) => {
      throw cause instanceof StoreError
        ? cause
        : new StoreError('failed', `${method} of the store failed: ${String(cause)}`, { cause });
    });
    return awaitWithTimeout(result, timeoutMillis, () => {
      const error = new StoreError(
        'timeout',
        `${method} of the store did not complete within ${timeoutMillis} ms`,
      );
      this.lastTimeout = { error, timeMillis: performance.now() };
      abortWithReason(controller, error);
      return error;
    });
  }
}
