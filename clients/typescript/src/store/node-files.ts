import { chmodSync, closeSync, fsyncSync, ftruncateSync, openSync, statSync } from 'node:fs';
import { dirname, resolve } from 'node:path';
import { runAsPromise } from '../promises.js';
import type { Marker } from './store.js';

export const OWNER_ONLY_MODE = 0o600;

/**
 * Creates the database file if it is missing, and makes it and its log private to their owner.
 * SQLite gives a new log the mode of the database file.
 */
export function restrictFileModes(databasePath: string): void {
  // Closing a descriptor of an existing file would release this process's locks on it.
  if (!statSync(databasePath, { throwIfNoEntry: false })) {
    closeSync(openSync(databasePath, 'a', OWNER_ONLY_MODE));
  }
  for (const path of [databasePath, `${databasePath}-wal`]) {
    const stats = statSync(path, { throwIfNoEntry: false });
    if (stats?.isFile() && stats.uid === process.geteuid?.()) {
      chmodSync(path, OWNER_ONLY_MODE);
    }
  }
}

/**
 * Returns a marker that is the length of the file `PATH-SUFFIX`: 0 if it is set, and otherwise 1.
 * The file is sparse, so neither length needs a block.
 */
export function createFileMarker(databasePath: string, suffix: string): Marker {
  const path = `${resolve(databasePath)}-${suffix}`;
  const writeLength = (isSet: boolean): void => {
    const flags = statSync(path, { throwIfNoEntry: false }) ? 'r+' : 'w';
    syncFile(path, flags, (descriptor) => ftruncateSync(descriptor, isSet ? 0 : 1));
    if (flags === 'w' && process.platform !== 'win32') {
      syncFile(dirname(path), 'r');
    }
  };
  return {
    read: () =>
      runAsPromise(() => {
        const stats = statSync(path, { throwIfNoEntry: false });
        return stats && stats.size === 0;
      }),
    write: (isSet) => runAsPromise(() => writeLength(isSet)),
  };
}

function syncFile(path: string, flags: string, modify?: (descriptor: number) => void): void {
  const descriptor = openSync(path, flags, OWNER_ONLY_MODE);
  try {
    modify?.(descriptor);
    fsyncSync(descriptor);
  } finally {
    closeSync(descriptor);
  }
}
