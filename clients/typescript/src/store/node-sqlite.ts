import Database from 'better-sqlite3';
import { readFileSync } from 'node:fs';
import { uptime } from 'node:os';
import { runAsPromise } from '../promises.js';
import { createWebCipher, encryptStore, validateStoreOptions } from './encrypted-store.js';
import type { StoreOptions } from './encrypted-store.js';
import { createSiblingFiles, restrictFileModes } from './node-files.js';
import type { SqliteDriver, SqlValue } from './sqlite-driver.js';
import { createSqliteStore } from './sqlite-store.js';
import type { Store } from './store.js';

const BOOT_ID_PATH = '/proc/sys/kernel/random/boot_id';

/** Opens the SQLite file at `path`, and creates it if it is missing. Only its owner can read it. */
export function openSqliteStore(path: string, options: StoreOptions = {}): Promise<Store> {
  return runAsPromise(() => {
    if (typeof path !== 'string' || path === '' || path !== path.trim()) {
      throw new TypeError('path must be a non-empty string without surrounding whitespace');
    }
    const key = validateStoreOptions(options);
    const files = path === ':memory:' ? undefined : createSiblingFiles(path);
    if (files) {
      restrictFileModes(path);
    }
    const bootId = readBootId();
    const store = createSqliteStore(path, createDriver(new Database(path, { timeout: 0 })), files);
    store.readBootTime = () => ({ bootId, uptimeMillis: Math.round(uptime() * 1000) });
    return key ? encryptStore(store, createWebCipher(key)) : store;
  });
}

/** Returns the empty string unless Linux lets this process read the ID. */
function readBootId(): string {
  try {
    return readFileSync(BOOT_ID_PATH, 'ascii').trim();
  } catch {
    return '';
  }
}

function createDriver(database: Database.Database): SqliteDriver {
  return {
    executeScript: (sql) => database.exec(sql),
    prepareStatement: (sql) => {
      const statement = database.prepare<SqlValue[], SqlValue[]>(sql);
      return (...parameters) => {
        if (statement.reader) {
          return statement.raw().all(...parameters);
        }
        statement.run(...parameters);
        return [];
      };
    },
    runTransaction: (action) => database.transaction(action)(),
    getErrorCode: (error) =>
      (['BUSY', 'FULL', 'IOERR'] as const).find(
        (code) => error instanceof Database.SqliteError && error.code.startsWith(`SQLITE_${code}`),
      ),
    close: () => database.close(),
  };
}
