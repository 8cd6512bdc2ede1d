import Database from 'better-sqlite3';
import { TABLES } from './store.js';
import type { Store, WriteBatch } from './store.js';

/** The value of `user_version` from the commit of an erasure until the files are rewritten. */
const ERASURE_PENDING = 1;

/** Opens the SQLite file at `path`, and creates it if it is missing. */
export function openSqliteStore(path: string): Promise<Store> {
  return runAsPromise(() => {
    const database = new Database(path, { timeout: 0 });
    try {
      return new SqliteStore(database);
    } catch (error) {
      database.close();
      if (error instanceof Database.SqliteError && error.code === 'SQLITE_BUSY') {
        throw new Error(`store ${path} is already open in this or another process`, {
          cause: error,
        });
      }
      throw error;
    }
  });
}

class SqliteStore implements Store {
  private readonly selectSegment: Database.Statement<[string], Uint8Array>;
  private readonly writeBatch: (batch: WriteBatch) => void;

  constructor(private readonly database: Database.Database) {
    // temp_store keeps the copy that VACUUM makes out of the temporary directory.
    database.exec(`
      PRAGMA locking_mode = EXCLUSIVE;
      PRAGMA journal_mode = WAL;
      PRAGMA synchronous = FULL;
      PRAGMA temp_store = MEMORY;
      CREATE TABLE IF NOT EXISTS metadata (key TEXT PRIMARY KEY, value TEXT NOT NULL) WITHOUT ROWID;
      CREATE TABLE IF NOT EXISTS segments (key TEXT PRIMARY KEY, value BLOB NOT NULL);`);
    this.selectSegment = database
      .prepare<[string], Uint8Array>('SELECT value FROM segments WHERE key = ?')
      .pluck();
    const statements = TABLES.map((table) => ({
      table,
      put: database.prepare(`INSERT OR REPLACE INTO ${table} (key, value) VALUES (?, ?)`),
      remove: database.prepare(`DELETE FROM ${table} WHERE key = ?`),
    }));
    this.writeBatch = database.transaction((batch: WriteBatch) => {
      for (const { table, put, remove } of statements) {
        for (const [key, value] of batch[table]) {
          if (value === null) {
            remove.run(key);
          } else {
            put.run(key, value);
          }
        }
      }
      if (batch.erasesData) {
        database.pragma(`user_version = ${ERASURE_PENDING}`);
      }
    });
    this.finishErasure();
  }

  readMetadata(): Promise<Map<string, string>> {
    return runAsPromise(
      () =>
        new Map(
          this.database
            .prepare<[], [string, string]>('SELECT key, value FROM metadata')
            .raw()
            .all(),
        ),
    );
  }

  readSegments(keys: readonly string[]): Promise<(Uint8Array | undefined)[]> {
    return runAsPromise(() => keys.map((key) => this.selectSegment.get(key)));
  }

  commit(batch: WriteBatch): Promise<void> {
    return runAsPromise(() => {
      this.writeBatch(batch);
      this.finishErasure();
    });
  }

  close(): Promise<void> {
    return runAsPromise(() => {
      this.database.close();
    });
  }

  /**
   * Rewrites the database and empties the write-ahead log if an erasure is pending, so that neither
   * free pages nor the unused parts of live pages hold deleted rows.
   */
  private finishErasure(): void {
    if (this.database.pragma('user_version', { simple: true }) === ERASURE_PENDING) {
      this.database.exec('VACUUM; PRAGMA wal_checkpoint(TRUNCATE); PRAGMA user_version = 0;');
    }
  }
}

/** Runs the synchronous `action`, and turns an exception into a rejection. */
function runAsPromise<T>(action: () => T): Promise<T> {
  return new Promise((resolve) => {
    resolve(action());
  });
}
