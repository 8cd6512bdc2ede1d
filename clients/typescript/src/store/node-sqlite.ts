import Database from 'better-sqlite3';
import { runAsPromise } from '../promises.js';
import { createSiblingFiles, restrictFileModes } from './node-files.js';
import type { SqliteDriver, SqlValue } from './sqlite-driver.js';
import { createSqliteStore } from './sqlite-store.js';
import type { Store } from './store.js';

/** Opens the SQLite file at `path`, and creates it if it is missing. Only its owner can read it. */
export function openSqliteStore(path: string): Promise<Store> {
  return runAsPromise(() => {
    if (typeof path !== 'string' || path === '' || path !== path.trim()) {
      throw new TypeError('path must be a non-empty string without surrounding whitespace');
    }
    const files = path === ':memory:' ? undefined : createSiblingFiles(path);
    if (files) {
      restrictFileModes(path);
    }
    return createSqliteStore(path, createDriver(new Database(path, { timeout: 0 })), files);
  });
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
