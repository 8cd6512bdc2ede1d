import { StoreError } from '../errors.js';
import { awaitWithTimeout } from '../promises.js';
import { STORE_TIMEOUT_MILLIS, TABLES } from './store.js';
import type { Store, WriteBatch } from './store.js';

const SCHEMA_VERSION = 1;

/**
 * Opens the IndexedDB database `name`, and creates it if it is missing. A Web Lock excludes other
 * tabs, so the page needs a secure context: HTTPS or localhost.
 */
export async function openIndexedDbStore(name: string): Promise<Store> {
  const releaseLock = await awaitResource(acquireLock(name), `lock of store ${name}`, (release) =>
    release(),
  );
  try {
    return new IndexedDbStore(await openDatabase(name), releaseLock);
  } catch (error) {
    await releaseLock();
    throw error;
  }
}

class IndexedDbStore implements Store {
  /** Whether the browser, or a version change from another connection, has closed `database`. */
  private needsReopen = false;
  private isClosed = false;

  constructor(
    private database: IDBDatabase,
    private readonly releaseLock: () => Promise<void>,
  ) {}

  async readMetadata(): Promise<Map<string, string>> {
    // No other call reopens the database, because its content may have changed in the meantime.
    if (this.needsReopen && !this.isClosed) {
      this.database = await openDatabase(this.database.name);
      this.needsReopen = false;
    }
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
    } catch (error) {
      // Otherwise the requests that were already made would commit by themselves.
      transaction.abort();
      throw error;
    }
    await awaitCompletion(transaction);
  }

  async close(): Promise<void> {
    this.isClosed = true;
    this.database.close();
    await this.releaseLock();
  }

  private beginTransaction(mode: IDBTransactionMode): IDBTransaction {
    try {
      return this.database.transaction(TABLES, mode, { durability: 'strict' });
    } catch (cause) {
      this.needsReopen = true;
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

/** Waits for `resource` until a timeout, and releases it if it arrives after that. */
function awaitResource<T>(
  resource: Promise<T>,
  description: string,
  releaseResource: (resource: T) => unknown,
): Promise<T> {
  return awaitWithTimeout(resource, STORE_TIMEOUT_MILLIS, () => {
    resource.then(releaseResource).catch(() => undefined);
    return new StoreError(
      'timeout',
      `${description} was not available within ${STORE_TIMEOUT_MILLIS} ms`,
    );
  });
}

/** Returns a function that releases the lock of the database `name`. */
function acquireLock(name: string): Promise<() => Promise<void>> {
  if (!('navigator' in globalThis && 'locks' in navigator)) {
    throw new Error(
      'openIndexedDbStore requires the Web Locks API: a browser page on HTTPS or localhost',
    );
  }
  return new Promise((resolve, reject) => {
    const released: Promise<unknown> = navigator.locks.request(
      `epochsync:${name}`,
      { ifAvailable: true },
      async (lock) => {
        if (!lock) {
          throw new Error(`store ${name} is already open in this or another tab`);
        }
        await new Promise<void>((release) => {
          resolve(async () => {
            release();
            await released;
          });
        });
      },
    );
    released.catch(reject);
  });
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
