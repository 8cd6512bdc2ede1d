import {
  chmodSync,
  closeSync,
  fsyncSync,
  ftruncateSync,
  openSync,
  rmSync,
  statfsSync,
  statSync,
  writeFileSync,
} from 'node:fs';
import { dirname, resolve } from 'node:path';
import type { SiblingFiles } from './sqlite-driver.js';

const OWNER_ONLY_MODE = 0o600;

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

export function createSiblingFiles(databasePath: string): SiblingFiles {
  const absolutePath = resolve(databasePath);
  const getPath = (suffix: string): string => `${absolutePath}-${suffix}`;
  const getLength = (suffix: string): number | undefined =>
    statSync(getPath(suffix), { throwIfNoEntry: false })?.size;
  return {
    getFreeBytes: () => {
      const { bavail, bsize } = statfsSync(absolutePath);
      return bavail * bsize;
    },
    getLength,
    // The marker is the length of a file: 0 if it is set, and otherwise 1.
    openMarker: (suffix) => ({
      read: () => {
        const length = getLength(suffix);
        return length === undefined ? undefined : length === 0;
      },
      write: (isSet) => setFileLength(getPath(suffix), isSet ? 0 : 1),
    }),
    writeFile: (suffix, content) =>
      writeFileSync(getPath(suffix), content, { mode: OWNER_ONLY_MODE }),
    deleteFile: (suffix) => rmSync(getPath(suffix), { force: true }),
  };
}

/** The file is sparse, so no length needs a block. */
function setFileLength(path: string, length: number): void {
  const flags = statSync(path, { throwIfNoEntry: false }) ? 'r+' : 'w';
  syncFile(path, flags, (descriptor) => ftruncateSync(descriptor, length));
  if (flags === 'w' && process.platform !== 'win32') {
    syncFile(dirname(path), 'r');
  }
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
