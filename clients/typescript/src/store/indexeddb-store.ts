import { TABLES } from './store.js';
import type { Store, WriteBatch } from './store.js';

const SCHEMA_VERSION = 1;

/**
 * Opens the IndexedDB database `name`, and creates it if it is missing. A Web Lock excludes other
 * tabs, so the page needs a secure context: HTTPS or localhost.
 */
export async function openIndexedDbStore(name: string): Promise<Store> {
  const releaseLock = await acquireLock(name);
  try {
    const request = indexedDB.open(name, SCHEMA_VERSION);
    request.onupgradeneeded = () => {
      TABLES.forEach((table) => request.result.createObjectStore(table));
    };
    return new IndexedDbStore(await awaitRequest(request), releaseLock);
  } catch (error) {
    await releaseLock();
    throw error;
  }
}

class IndexedDbStore implements Store {
  constructor(
    private readonly database: IDBDatabase,
    private readonly releaseLock: () => Promise<void>,
  ) {}

  async readMetadata(): Promise<Map<string, string>> {
    const table = this.database.transaction('metadata').objectStore('metadata');
    const [keys, values] = await Promise.all([
      awaitRequest(table.getAllKeys()),
      awaitRequest(table.getAll()),
    ]);
    return new Map(keys.map((key, index) => [key as string, values[index] as string]));
  }

  async readSegments(keys: readonly string[]): Promise<(Uint8Array | undefined)[]> {
    const transaction = this.database.transaction('segments');
    const table = transaction.objectStore('segments');
    const requests = keys.map((key) => table.get(key));
    await awaitCompletion(transaction);
    return requests.map((request) => request.result as Uint8Array | undefined);
  }

  async commit(batch: WriteBatch): Promise<void> {
    const transaction = this.database.transaction(TABLES, 'readwrite', { durability: 'strict' });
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
    this.database.close();
    await this.releaseLock();
  }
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
