import { StoreError } from '../errors.js';
import { MarkerWorker } from './browser-marker.js';
import type { BrowserMarkers } from './browser-marker.js';
import { awaitResource, hasWebLocks, tryAcquireLock } from './browser-resources.js';
import type { ReleaseLock } from './browser-resources.js';
import { SESSION_KEY, SessionMarkers } from './session-marker.js';
import { TABLES } from './store.js';
import type { Marker, Store, WriteBatch } from './store.js';

const SCHEMA_VERSION = 1;

/**
 * Opens the IndexedDB database `name`, and creates it if it is missing. A Web Lock excludes other
 * tabs, so the page needs a secure context: HTTPS or localhost.
 */
export async function openIndexedDbStore(name: string): Promise<Store> {
  if (!hasWebLocks()) {
    throw new Error(
      'openIndexedDbStore requires the Web Locks API: a browser page on HTTPS or localhost',
    );
  }
  const releaseLock = await tryAcquireLock(`epochsync:${name}`);
  if (!releaseLock) {
    throw new Error(`store ${name} is already open in this or another tab`);
  }
  const storage = navigator.storage as Partial<StorageManager> | undefined;
  // Otherwise the browser may evict queued writes. It is not awaited, because Firefox asks the user.
  storage?.persist?.().catch(() => undefined);
  let database: IDBDatabase | undefined;
  try {
    database = await openDatabase(name);
    // WebKitGTK has no origin private file system.
    const markers = storage?.getDirectory ? new MarkerWorker() : await startSession(database);
    return new IndexedDbStore(markers, database, releaseLock);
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

class IndexedDbStore implements Store {
  readonly removalMarker: Marker;
  readonly identityMarker: Marker;
  private hasReadMetadata = false;
  private isClosed = false;

  constructor(
    private readonly markers: BrowserMarkers,
    private database: IDBDatabase,
    private readonly releaseLock: ReleaseLock,
  ) {
    this.removalMarker = markers.createMarker(`epochsync-removals:${database.name}`);
    this.identityMarker = markers.createMarker(`epochsync-identity:${database.name}`);
  }

  async readMetadata(): Promise<Map<string, string>> {
    // The client reads the metadata again only after a failure, which a new connection can cure.
    // No other call reopens the database, because its content may have changed in the meantime.
    if (this.hasReadMetadata) {
      this.database.close();
      const { name, onclose } = this.database;
      this.database = await openDatabase(name);
      this.database.onclose = onclose;
      if (this.isClosed) {
        this.database.close();
      }
    }
    this.hasReadMetadata = true;
    const table = this.beginTransaction('readonly').objectStore('metadata');
    const [keys, values] = await Promise.all([
      awaitRequest(table.getAllKeys()),
      awaitRequest(table.getAll()),
    ]);
    return new Map(keys.map((key, index) => [key as string, values[index] as string]));
  }

  async readSegments(keys: readonly string[]): Promise<(Uint8Array | undefined)[]> {
    const transaction = this.beginTransaction('readonly');
    const table = transaction.objectStore('segments');
    const requests = keys.map((key) => table.get(key));
    await awaitCompletion(transaction);
    return requests.map((request) => request.result as Uint8Array | undefined);
  }

  async commit(batch: WriteBatch, signal?: AbortSignal): Promise<void> {
    if (batch.isEmpty()) {
      // This throws if the browser has closed or deleted the database.
      this.beginTransaction('readonly');
      return;
    }
    const transaction = this.beginTransaction('readwrite');
    signal?.addEventListener('abort', () => {
      try {
        transaction.abort();
      } catch {
        // It is already committing, and every later transaction waits for it.
      }
    });
    try {
      for (const name of TABLES) {
        const table = transaction.objectStore(name);
        for (const [key, value] of batch[name]) {
          if (value === null) {
            table.delete(key);
          } else {
            table.put(value, key);
          }
        }
      }
      this.markers.writeRows?.(transaction.objectStore('segments'));
    } catch (error) {
      // Otherwise the requests that were already made would commit by themselves.
      transaction.abort();
      throw error;
    }
    await awaitCompletion(transaction);
  }

  setDisconnectListener(listener: () => void): void {
    this.database.onclose = listener;
  }

  async close(): Promise<void> {
    this.isClosed = true;
    this.database.close();
    await this.markers.close();
    await this.releaseLock();
  }

  private beginTransaction(mode: IDBTransactionMode): IDBTransaction {
    try {
      return this.database.transaction(TABLES, mode, { durability: 'strict' });
    } catch (cause) {
      throw new StoreError('closed', `the connection to store ${this.database.name} is closed`, {
        cause,
      });
    }
  }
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
      reject(transaction.error ?? new Error('IndexedDB transaction was aborted'));
    };
  });
}
