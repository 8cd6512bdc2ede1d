import { StoreError } from '../errors.js';
import { awaitWithTimeout } from '../promises.js';
import { STORE_TIMEOUT_MILLIS } from './store.js';
import type { RemovalMarker } from './store.js';

/** The key of the marker's entry. It is never requested. */
const MARKER_URL = 'https://epochsync.invalid/no-uncommitted-removals';
const MARKER_BYTES = 256 << 10;

export type ReleaseLock = () => Promise<void>;

export function hasWebLocks(): boolean {
  return 'navigator' in globalThis && 'locks' in navigator;
}

/** Takes the lock `name`, which all tabs of the origin share. Returns undefined if it is taken. */
export function tryAcquireLock(name: string): Promise<ReleaseLock | undefined> {
  const acquisition = new Promise<ReleaseLock | undefined>((resolve, reject) => {
    const released: Promise<unknown> = navigator.locks.request(
      name,
      { ifAvailable: true },
      async (lock) => {
        if (!lock) {
          resolve(undefined);
          return;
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
  return awaitResource(acquisition, `lock ${name}`, (releaseLock) => releaseLock?.());
}

/** Waits for `resource` until a timeout, and releases it if it arrives after that. */
export function awaitResource<T>(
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

/**
 * Returns a marker that is set while its entry is missing from Cache Storage. Chromium keeps each
 * entry in a file, which it deletes at once, and whose space lets the store commit the removal.
 */
export function createCacheMarker(storeName: string): RemovalMarker {
  const name = `epochsync-removals:${storeName}`;
  // Release 0.2.0 kept the marker in localStorage, which a worker lacks.
  const storage = globalThis.localStorage as Storage | undefined;
  return {
    async read() {
      if (typeof storage?.getItem(name) === 'string') {
        return true;
      }
      return (await caches.has(name))
        ? !(await caches.match(MARKER_URL, { cacheName: name }))
        : undefined;
    },
    async write(isSet) {
      const cache = await caches.open(name);
      if (isSet) {
        await cache.delete(MARKER_URL);
      } else {
        await cache.put(MARKER_URL, new Response(new Uint8Array(MARKER_BYTES)));
        storage?.removeItem(name);
      }
    },
  };
}
