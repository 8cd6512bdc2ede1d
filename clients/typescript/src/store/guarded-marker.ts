import { StoreError } from '../errors.js';
import { awaitWithTimeout, runAsPromise } from '../promises.js';
import type { Marker } from './store.js';

/** Gives each call of a store's marker a timeout. A marker that fails counts as set. */
export class GuardedMarker {
  private isClear = false;
  /** Whether `set` has failed, as it does while the store is suspended, and no `clear` has followed. */
  private isSetOnlyInMemory = false;

  constructor(
    private readonly name: string,
    private readonly marker: Marker | undefined,
    private readonly timeoutMillis: number,
    private readonly reportError: (error: StoreError) => void,
  ) {}

  /** Returns whether the marker is set. One that has never been written is written as clear. */
  async readInitialValue(): Promise<boolean> {
    this.isClear = !this.marker;
    await this.runCall(async (marker) => {
      const isSet = await marker.read();
      if (isSet === undefined) {
        await marker.write(false);
      }
      this.isClear = !isSet && !this.isSetOnlyInMemory;
    });
    return !this.isClear;
  }

  async set(): Promise<void> {
    this.isClear = false;
    this.isSetOnlyInMemory = !(await this.runCall((marker) => marker.write(true)));
  }

  async clear(): Promise<void> {
    this.isSetOnlyInMemory = false;
    this.isClear ||= await this.runCall((marker) => marker.write(false));
  }

  /** Returns whether `call` succeeded. */
  private async runCall(call: (marker: Marker) => Promise<void>): Promise<boolean> {
    const { marker, timeoutMillis } = this;
    try {
      await awaitWithTimeout(
        runAsPromise(() => marker && call(marker)),
        timeoutMillis,
        () => new Error(`no answer within ${timeoutMillis} ms`),
      );
      return true;
    } catch (cause) {
      this.reportError(
        new StoreError('failed', `the ${this.name} marker failed: ${String(cause)}`, { cause }),
      );
      return false;
    }
  }
}
