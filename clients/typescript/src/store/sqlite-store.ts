import { deflateSync, inflateSync } from 'node:zlib';
import Database from 'better-sqlite3';
import { runAsPromise } from '../promises.js';
import { createFileMarker, DiskSpace } from './disk-space.js';
import { TABLES, WriteBatch } from './store.js';
import type { RemovalMarker, Store } from './store.js';

/** The value of `user_version` from the commit of an erasure until the files are rewritten. */
const ERASURE_PENDING = 1;
/** The delay after a rewrite or a reserve has failed although the disk reported enough space. */
const MAINTENANCE_RETRY_MILLIS = 10_000;
/** The segment with the compressed keys of the segments that a commit has left to delete. */
const PENDING_DELETES_KEY = 'pending-deletes';
const MAX_DELETES_PER_STEP = 1024;
/** Twice the largest transaction of pages. */
const LOW_SPACE_BYTES = 64 << 20;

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
  readonly removalMarker: RemovalMarker | undefined;
  private readonly selectSegment: Database.Statement<[string], Uint8Array>;
  private readonly writeBatch: (batch: WriteBatch) => void;
  private readonly disk: DiskSpace | undefined;
  private nextMaintenanceMillis = 0;

  constructor(private readonly database: Database.Database) {
    if (!database.memory) {
      this.disk = new DiskSpace(database.name);
      this.removalMarker = createFileMarker(database.name);
    }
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
    this.runMaintenance();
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
      if (!batch.isEmpty()) {
        // The batch may reuse one of their keys.
        this.finishPendingDeletes();
        this.writeWithinFreeSpace(batch);
      }
      if (batch.erasesData || performance.now() >= this.nextMaintenanceMillis) {
        this.runMaintenance();
      }
    });
  }

  close(): Promise<void> {
    return runAsPromise(() => {
      this.database.close();
    });
  }

  /**
   * An erasure overwrites the deleted rows with zeros, in case there is no space for a rewrite. That
   * takes as much space in the log as the rows. So on a full disk, the transaction only records which
   * segments it deletes, and smaller ones delete them.
   */
  private writeWithinFreeSpace(batch: WriteBatch): void {
    if (this.tryWrite(batch)) {
      return;
    }
    if (!batch.erasesData) {
      this.writeWithoutZeroing(batch);
      return;
    }
    this.disk?.releaseReserve();
    const reducedBatch = createErasure([]);
    const deletedKeys: string[] = [];
    batch.metadata.forEach((value, key) => reducedBatch.metadata.set(key, value));
    batch.segments.forEach((value, key) =>
      value ? reducedBatch.segments.set(key, value) : deletedKeys.push(key),
    );
    reducedBatch.segments.set(PENDING_DELETES_KEY, deflateSync(JSON.stringify(deletedKeys)));
    this.writeWithoutZeroing(reducedBatch);
  }

  /** Deletes the recorded segments in steps that halve until they fit on the disk. */
  private finishPendingDeletes(): void {
    const row = this.selectSegment.get(PENDING_DELETES_KEY);
    const keys = row
      ? [...(JSON.parse(inflateSync(row).toString()) as string[]), PENDING_DELETES_KEY]
      : [];
    for (let start = 0, keyCount = MAX_DELETES_PER_STEP; start < keys.length;) {
      const step = createErasure(keys.slice(start, start + keyCount));
      if (this.tryWrite(step)) {
        start += keyCount;
      } else if (keyCount > 1) {
        keyCount /= 2;
      } else {
        this.writeWithoutZeroing(step);
        start++;
      }
    }
  }

  /** Returns false, and frees the log's space, if the disk has no space for `batch`. */
  private tryWrite(batch: WriteBatch): boolean {
    // A failed write fills the disk with its log, and earlier commits could then not leave that log.
    if (batch.erasesData || this.getFreeBytes() < LOW_SPACE_BYTES) {
      this.truncateLog();
    }
    try {
      this.database.pragma(`secure_delete = ${batch.erasesData ? 'ON' : 'OFF'}`);
      this.writeBatch(batch);
      return true;
    } catch (error) {
      // An exceeded quota is an I/O error.
      if (!(error instanceof Database.SqliteError && /^SQLITE_(FULL|IOERR)/.test(error.code))) {
        throw error;
      }
      this.truncateLog();
      return false;
    }
  }

  private writeWithoutZeroing(batch: WriteBatch): void {
    this.database.pragma('secure_delete = FAST');
    this.writeBatch(batch);
  }

  /** Frees the log's space, unless the database file has no space for the log's pages. */
  private truncateLog(): void {
    try {
      this.database.pragma('wal_checkpoint(TRUNCATE)');
    } catch {
      // The log still holds every commit.
    }
  }

  /** Its failure fails no call, because all commits are on disk and a later one repeats it. */
  private runMaintenance(): void {
    try {
      this.finishPendingDeletes();
      this.finishErasure();
      this.disk?.restoreReserve();
    } catch {
      this.nextMaintenanceMillis = performance.now() + MAINTENANCE_RETRY_MILLIS;
      this.truncateLog();
    }
  }

  /**
   * Rewrites the database and empties the write-ahead log if an erasure is pending, so that neither
   * free pages nor the unused parts of live pages hold deleted rows. The erasure stays pending while
   * the disk has no space for a copy of the live pages.
   */
  private finishErasure(): void {
    if (this.readPragma('user_version') !== ERASURE_PENDING) {
      return;
    }
    this.truncateLog();
    const livePageCount = this.readPragma('page_count') - this.readPragma('freelist_count');
    if (this.getFreeBytes() > livePageCount * this.readPragma('page_size')) {
      this.database.exec('VACUUM; PRAGMA wal_checkpoint(TRUNCATE); PRAGMA user_version = 0;');
    }
  }

  private getFreeBytes(): number {
    return this.disk?.getFreeBytes() ?? Infinity;
  }

  private readPragma(name: string): number {
    return this.database.pragma(name, { simple: true }) as number;
  }
}

function createErasure(segmentKeys: readonly string[]): WriteBatch {
  const batch = new WriteBatch();
  segmentKeys.forEach((key) => batch.segments.set(key, null));
  batch.erasesData = true;
  return batch;
}
