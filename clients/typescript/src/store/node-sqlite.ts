import Database from 'better-sqlite3';
import { createCipheriv, createDecipheriv } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { uptime } from 'node:os';
import { runAsPromise } from '../promises.js';
import { encryptStore, validateStoreOptions } from './encrypted-store.js';
import type { Cipher, StoreOptions } from './encrypted-store.js';
import { createSiblingFiles, restrictFileModes } from './node-files.js';
import type { SqliteDriver, SqlValue } from './sqlite-driver.js';
import { createSqliteStore } from './sqlite-store.js';
import type { Store } from './store.js';

const BOOT_ID_PATH = '/proc/sys/kernel/random/boot_id';
const TAG_BYTES = 16;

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
    return key ? encryptStore(store, createNodeCipher(key)) : store;
  });
}

/** It takes half the CPU time of Node's Web Crypto. */
function createNodeCipher(key: Uint8Array): Cipher {
  return (direction, nonce, associatedData, input) => {
    if (direction === 'encrypt') {
      const cipher = createCipheriv('aes-256-gcm', key, nonce).setAAD(associatedData);
      return Buffer.concat([cipher.update(input), cipher.final(), cipher.getAuthTag()]);
    }
    const decipher = createDecipheriv('aes-256-gcm', key, nonce, { authTagLength: TAG_BYTES });
    decipher.setAAD(associatedData).setAuthTag(input.subarray(-TAG_BYTES));
    const plaintext = decipher.update(input.subarray(0, -TAG_BYTES));
    decipher.final();
    return plaintext;
  };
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
