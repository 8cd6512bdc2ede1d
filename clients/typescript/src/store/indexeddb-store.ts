import { StoreError } from '../errors.js';
import { MarkerWorker } from './browser-marker.js';
import type { BrowserMarkers } from './browser-marker.js';
import { awaitResource, hasWebLocks, tryAcquireLock } from './browser-resources.js';
import type { ReleaseLock } from './browser-resources.js';
import { createWebCipher, encryptStore, validateStoreOptions } from './encrypted-store.js';
import type { StoreOptions } from './encrypted-store.js';
import { SESSION_KEY, SessionMarkers } from './session-marker.js';
import { TABLES } from './store.js';
import type { Marker, Store, WriteBatch } from './store.js';

const SCHEMA_VERSION = 1;

/** Each write request blocks the thread for about 20 microseconds. */
const MAX_ROWS_PER_TASK = 256;

/** The lock of the page that has just been left can outlast the return to this one. */
const MAX_RESUME_ATTEMPTS = 20;
const LOCK_RETRY_MILLIS = 50;

/** What a store holds while it excludes the other pages. */
interface Connection {
  database: IDBDatabase;
  readonly markers: BrowserMarkers;
  readonly removalMarker: Marker;
  readonly identityMarker: Marker;
  /** One for each unfinished transaction, which would block the next page while this one is cached. */
  readonly abortCallbacks: Set<() => void>;
  readonly releaseLock: ReleaseLock;
}

/**
 * Opens the IndexedDB database `name`, and creates it if it is missing. A Web Lock excludes other
 * tabs, so the page needs a secure context: HTTPS or localhost.
 */
export async function openIndexedDbStore(name: string, options: StoreOptions = {}): Promise<Store> {
  const key = validateStoreOptions(options);
  if (!hasWebLocks()) {
    throw new Error(
      'openIndexedDbStore requires the Web Locks API: a browser page on HTTPS or localhost',
    );
  }
  const store = new IndexedDbStore(name);
  try {
    await store.connect(1);
  } catch (error) {
    await store.close();
    throw error;
  }
  // Otherwise the browser may evict queued writes. It is not awaited, because Firefox asks the user.
  getStorageManager()
    ?.persist?.()
    .catch(() => undefined);
  return key ? encryptStore(store, createWebCipher(key)) : store;
}

function getStorageManager(): Partial<StorageManager> | undefined {
  return navigator.storage;
}

/**
 * WebKitGTK has no origin private file system, and a private window of Firefox refuses it. After any
 * other failure, it can still have a marker that is set.
 */
async function hasFileSystem(): Promise<boolean> {
  const directory = getStorageManager()?.getDirectory?.();
  return (
    directory !== undefined &&
    awaitResource(directory, 'the origin private file system', () => undefined).then(
      () => true,
      (error: unknown) => !(error instanceof DOMException && error.name === 'SecurityError'),
    )
  );
}

async function openConnection(name: string, maxLockAttempts: number): Promise<Connection> {
  let releaseLock;
  for (let attempt = 1; !(releaseLock = await tryAcquireLock(`epochsync:${name}`)); attempt++) {
    if (attempt === maxLockAttempts) {
      throw new Error(`store ${name} is already open in this or another tab`);
    }
    await new Promise((resolve) => setTimeout(resolve, LOCK_RETRY_MILLIS));
  }
  let database: IDBDatabase | undefined;
  try {
    database = await openDatabase(name);
    const markers = (await hasFileSystem()) ? new MarkerWorker() : await startSession(database);
    return {
      database,
      markers,
      removalMarker: markers.createMarker(`epochsync-removals:${name}`),
      identityMarker: markers.createMarker(`epochsync-identity:${name}`),
      abortCallbacks: new Set(),
      releaseLock,
    };
  } catch (error) {
    database?.close();
    await releaseLock();
    throw error;
  }
}

async function startSession(database: IDBDatabase): Promise<BrowserMarkers> {
  const session = crypto.randomUUID();
  const transaction = database.transaction('segments', 'readwrite', { durability: 'strict' });
  const table = transaction.objectStore('segments');
  const request = table.get(SESSION_KEY);
  table.put(session, SESSION_KEY);
  const previousSession = await awaitResource(
    awaitCompletion(transaction),
    `store ${database.name}`,
    () => undefined,
  ).then(
    () => request.result as string | undefined,
    // No item has the new ID, so on a full disk the markers are set until a commit stores it.
    () => session,
  );
  return new SessionMarkers(session, previousSession);
}

/** A page loses its Web Locks in WebKit's back/forward cache, so the store is suspended there. */
class IndexedDbStore implements Store {
  readonly removalMarker = this.createMarker('removalMarker');
  readonly identityMarker = this.createMarker('identityMarker');
  private connection: Connection | undefined;
  private disconnectListener: (() => void) | null = null;
  private hasReadMetadata = false;
  private isPageCached = false;
  private suspensionCount = 0;

  constructor(private readonly name: string) {
    globalThis.addEventListener('pagehide', this.handlePageHide, true);
    globalThis.addEventListener('pageshow', this.handlePageShow, true);
  }

  async connect(maxLockAttempts: number): Promise<void> {
    const { suspensionCount } = this;
    // A listener that the application has added earlier can precede that of this store.
    if ((globalThis as { event?: Event }).event?.type === 'pageshow') {
      this.handlePageShow();
    }
    const connection = this.isPageCached
      ? undefined
      : await openConnection(this.name, maxLockAttempts);
    if (!connection || suspensionCount !== this.suspensionCount) {
      abandonConnection(connection);
      throw this.createSuspensionError();
    }
    connection.database.onclose = this.disconnectListener;
    this.connection = connection;
    this.hasReadMetadata = false;
  }

  isSuspended(): boolean {
    return !this.connection;
  }

  resume(): Promise<void> {
    return this.connect(MAX_RESUME_ATTEMPTS);
  }

  async readMetadata(): Promise<Map<string, string>> {
    // The client reads the metadata again only after a failure, which a new connection can cure.
    // No other call reopens the database, because its content may have changed in the meantime.
    if (this.hasReadMetadata) {
      const connection = this.getConnection();
      connection.database.close();
      connection.database = await openDatabase(this.name);
      connection.database.onclose = this.disconnectListener;
      if (connection !== this.connection) {
        connection.database.close();
      }
    }
    this.hasReadMetadata = true;
    const transaction = this.beginTransaction('readonly');
    const table = transaction.objectStore('metadata');
    const requests = [table.getAllKeys(), table.getAll()] as const;
    await this.awaitTransaction(transaction);
    const [{ result: keys }, { result: values }] = requests;
    return new Map(keys.map((key, index) => [key as string, values[index] as string]));
  }

  async readSegments(keys: readonly string[]): Promise<(Uint8Array | undefined)[]> {
    const transaction = this.beginTransaction('readonly');
    const table = transaction.objectStore('segments');
    const requests = keys.map((key) => table.get(key));
    await this.awaitTransaction(transaction);
    return requests.map((request) => request.result as Uint8Array | undefined);
  }

  async commit(batch: WriteBatch, signal?: AbortSignal): Promise<void> {
    if (batch.isEmpty()) {
      // This throws if the browser has closed or deleted the database.
      this.awaitTransaction(this.beginTransaction('readonly')).catch(() => undefined);
      return;
    }
    const transaction = this.beginTransaction('readwrite');
    const { markers } = this.getConnection();
    const rows = TABLES.flatMap((name) =>
      [...batch[name]].map(([key, value]) => ({ name, key, value })),
    );
    let lastWrite: IDBRequest | undefined;
    await new Promise<void>((resolve, reject) => {
      const writeSlice = (): void => {
        try {
          const requests = rows.splice(0, MAX_ROWS_PER_TASK).map(({ name, key, value }) => {
            const table = transaction.objectStore(name);
            return value === null ? table.delete(key) : table.put(value, key);
          });
          if (rows.length > 0) {
            // The transaction accepts further requests only in the event of an earlier one.
            requests[0]?.addEventListener('success', writeSlice);
          } else {
            lastWrite = markers.writeRows?.(transaction.objectStore('segments')) ?? requests.at(-1);
          }
        } catch (error) {
          // Otherwise the requests that were already made would commit by themselves.
          tryAbortTransaction(transaction);
          reject(error instanceof Error ? error : createAbortError());
        }
      };
      this.awaitTransaction(transaction, () => lastWrite, signal).then(resolve, reject);
      writeSlice();
    });
  }

  setDisconnectListener(listener: () => void): void {
    this.disconnectListener = listener;
    if (this.connection) {
      this.connection.database.onclose = listener;
    }
  }

  async close(): Promise<void> {
    globalThis.removeEventListener('pagehide', this.handlePageHide, true);
    globalThis.removeEventListener('pageshow', this.handlePageShow, true);
    const connection = this.takeConnection();
    connection?.database.close();
    await connection?.markers.close();
    await connection?.releaseLock();
  }

  private readonly handlePageHide = ({ persisted }: PageTransitionEvent): void => {
    if (persisted) {
      this.isPageCached = true;
      abandonConnection(this.takeConnection());
    }
  };

  private readonly handlePageShow = (): void => {
    if (this.isPageCached) {
      this.isPageCached = false;
      // The application's own listeners can first close this store and open another.
      setTimeout(() => this.disconnectListener?.());
    }
  };

  private takeConnection(): Connection | undefined {
    const { connection } = this;
    this.connection = undefined;
    this.suspensionCount++;
    return connection;
  }

  private getConnection(): Connection {
    if (!this.connection) {
      throw this.createSuspensionError();
    }
    return this.connection;
  }

  private createSuspensionError(): StoreError {
    return new StoreError(
      'failed',
      `store ${this.name} is closed, or its page was in the back/forward cache`,
    );
  }

  private createMarker(member: 'removalMarker' | 'identityMarker'): Marker {
    return {
      read: async () => this.getConnection()[member].read(),
      write: async (isSet) => this.getConnection()[member].write(isSet),
    };
  }

  private beginTransaction(mode: IDBTransactionMode): IDBTransaction {
    const { database } = this.getConnection();
    try {
      return database.transaction(TABLES, mode, { durability: 'strict' });
    } catch (cause) {
      throw new StoreError('closed', `the connection to store ${this.name} is closed`, { cause });
    }
  }

  /**
   * Waits for `transaction`, which a suspension or `signal` aborts. WebKit can omit the `abort` event
   * if the database is closed next, so the promise rejects as soon as no write can take effect.
   *
   * @param getLastWrite returns the last request of a `readwrite` transaction. Once it is done, the transaction
   *   can commit although `abort` has not thrown, and only its event gives the outcome.
   */
  private awaitTransaction(
    transaction: IDBTransaction,
    getLastWrite?: () => IDBRequest | undefined,
    signal?: AbortSignal,
  ): Promise<void> {
    const { abortCallbacks } = this.getConnection();
    return new Promise((resolve, reject) => {
      const abortTransaction = (): void => {
        const mayCommit = getLastWrite?.()?.readyState === 'done';
        if (tryAbortTransaction(transaction) && !mayCommit) {
          reject(createAbortError());
        }
      };
      abortCallbacks.add(abortTransaction);
      signal?.addEventListener('abort', abortTransaction);
      awaitCompletion(transaction)
        .finally(() => abortCallbacks.delete(abortTransaction))
        .then(resolve, reject);
    });
  }
}

/** Releases `connection` without waiting, because a cached page runs no further task. */
function abandonConnection(connection: Connection | undefined): void {
  connection?.abortCallbacks.forEach((abortTransaction) => abortTransaction());
  connection?.database.close();
  connection?.markers.abandon();
  void connection?.releaseLock();
}

function tryAbortTransaction(transaction: IDBTransaction): boolean {
  try {
    transaction.abort();
    return true;
  } catch {
    // It is already committing, and every later transaction waits for it.
    return false;
  }
}

function createAbortError(): Error {
  return new Error('IndexedDB transaction was aborted');
}

async function openDatabase(name: string): Promise<IDBDatabase> {
  const request = indexedDB.open(name, SCHEMA_VERSION);
  request.onupgradeneeded = () => {
    TABLES.forEach((table) => request.result.createObjectStore(table));
  };
  const database = await awaitResource(awaitRequest(request), `store ${name}`, (late) =>
    late.close(),
  );
  // An open connection would block the other one, and then every later attempt to open the store.
  database.onversionchange = () => database.close();
  return database;
}

function awaitRequest<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => {
      resolve(request.result);
    };
    request.onerror = () => {
      reject(request.error ?? new Error('IndexedDB request failed'));
    };
  });
}

function awaitCompletion(transaction: IDBTransaction): Promise<void> {
  return new Promise((resolve, reject) => {
    transaction.oncomplete = () => {
      resolve();
    };
    transaction.onabort = () => {
      reject(transaction.error ?? createAbortError());
    };
  });
}
