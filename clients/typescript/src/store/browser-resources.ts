import { StoreError } from '../errors.js';
import { awaitWithTimeout } from '../promises.js';
import { STORE_TIMEOUT_MILLIS } from './store.js';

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
            // The browser can have taken the lock away.
            await released.catch(() => undefined);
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
