/** `metadata` is read whole when the client opens, and `segments` by key. */
export const TABLES = ['metadata', 'segments'] as const;

export const FORMAT_VERSION_KEY = 'formatVersion';

/** Only an encrypted store has this metadata row, which it hides from a client that has its key. */
export const KEY_CHECK_KEY = 'keyCheck';

/** The timeout for opening a store, and by default for each of its calls. */
export const STORE_TIMEOUT_MILLIS = 10_000;

/** The writes of one transaction. A null value deletes its row. */
export class WriteBatch {
  readonly metadata = new Map<string, string | null>();
  readonly segments = new Map<string, Uint8Array | null>();
  /** Whether the batch removes purged or revoked data, of which the store must keep no remnant. */
  erasesData = false;
  /** Whether the batch hides data, which must stay hidden even if the commit fails. */
  hidesData = false;

  isEmpty(): boolean {
    return this.metadata.size === 0 && this.segments.size === 0;
  }

  hasPuts(): boolean {
    return [this.metadata, this.segments].some((rows) =>
      [...rows.values()].some((value) => value !== null),
    );
  }

  clear(): void {
    this.metadata.clear();
    this.segments.clear();
    this.erasesData = this.hidesData = false;
  }
}

/**
 * A durable flag for an uncommitted change. It is written in advance, so that setting it only
 * deletes something and works on a full disk.
 */
export interface Marker {
  /** Returns undefined if the marker has never been written. */
  read(): Promise<boolean | undefined>;
  write(isSet: boolean): Promise<void>;
}

/** A reading of a clock that counts from the start of the operating system, includes sleep, and cannot be set. */
export interface BootTime {
  /** Differs after each start of the operating system, or is empty if there is none. */
  readonly bootId: string;
  readonly uptimeMillis: number;
}

/**
 * Durable key-value storage for one user on one device. An open store excludes every other tab or
 * process, and its client makes one call at a time. A call that has timed out must take effect
 * before every later call, or never.
 */
export interface Store {
  /** Without it, data whose removal could not be committed is visible again after a restart. */
  readonly removalMarker?: Marker | undefined;

  /** Without it, a restart ends a refusal of another identity that could not be committed. */
  readonly identityMarker?: Marker | undefined;

  readMetadata(): Promise<Map<string, string>>;

  /** Returns one element for each key, in order, with undefined for a missing row. */
  readSegments(keys: readonly string[]): Promise<(Uint8Array | undefined)[]>;

  /**
   * Applies all of `batch` or none of it, and resolves when it is on disk. An empty batch is an
   * opportunity to finish an erasure.
   *
   * @param signal aborts at the timeout
   */
  commit(batch: WriteBatch, signal?: AbortSignal): Promise<void>;

  /**
   * Returns whether no file has a remnant of a row that a batch with `erasesData` has deleted.
   * Without it, the device never confirms a purge.
   */
  isErasureComplete?(): boolean;

  /**
   * Resolves when the erasure that runs between the store's calls has ended or failed. Unlike the other
   * calls, it can overlap any of them, and has no timeout.
   */
  awaitBackgroundErasure?(): Promise<void>;

  /** Finishes a pending erasure now, or rejects, which fails the `sync` that has called it. */
  completeErasure?(): Promise<void>;

  /** Without it, a wall clock that is set back can hide time asleep or closed from the offline duration. */
  readBootTime?(): BootTime;

  /** Returns whether the store has stopped excluding other clients. Its calls then fail until `resume`. */
  isSuspended?(): boolean;

  /** Opens a suspended store again. Another client may have changed it. */
  resume?(): Promise<void>;

  /** Registers the function to call when the platform closes or deletes the open store, or it can resume. */
  setDisconnectListener?(listener: () => void): void;
  close(): Promise<void>;
}
