import type { SqliteDriver, SqliteStatement, SqlValue } from './sqlite-driver.js';
import { TABLES } from './store.js';
import type { WriteBatch } from './store.js';

type Table = (typeof TABLES)[number];

/** The value of `user_version` from the commit of an erasure until the start of its rewrite. */
const REWRITE_DUE = 1;
/** Its value otherwise. Earlier releases left 0, after a rewrite that could keep remnants. */
const REWRITE_NOT_DUE = 2;
const CREATE_TABLES = `
  CREATE TABLE IF NOT EXISTS metadata (key TEXT PRIMARY KEY, value TEXT NOT NULL) WITHOUT ROWID;
  CREATE TABLE IF NOT EXISTS segments (key TEXT PRIMARY KEY, value BLOB NOT NULL);`;
/** What a row costs beyond its value, in the table and its index. */
const ROW_OVERHEAD_BYTES = 64;
const MAX_ROWS_PER_STEP = 4096;

/**
 * The rows of a SQLite store, and the rewrite that erases the remnants of deleted ones. Each method
 * that writes must run in a transaction.
 *
 * `secure_delete` zeroes a page that becomes free, but a live page can keep a stale copy of a row
 * that has moved, or of the content that it had before it was reused. So a rewrite allocates all free
 * pages to `filler` and frees them again. It then moves all rows from `old_TABLE` to a new `TABLE`,
 * which thus has only zeroed pages, and frees every other page. Unlike `VACUUM`, it needs the disk
 * space and the memory of only one step. Between steps, a row is in one of the two tables.
 */
export class SqliteTables {
  private readonly statements = new Map<string, SqliteStatement>();

  constructor(private readonly driver: SqliteDriver) {
    driver.executeScript(CREATE_TABLES);
  }

  readMetadata(): Map<string, string> {
    return new Map(
      this.listNames('metadata').flatMap(
        (name) => this.prepare(`SELECT key, value FROM ${name}`)() as [string, string][],
      ),
    );
  }

  readSegments(keys: readonly string[]): (Uint8Array | undefined)[] {
    const [select, selectOld] = this.listNames('segments').map((name) => this.prepareSelect(name));
    return keys.map(
      (key) => (select?.(key)[0] ?? selectOld?.(key)[0])?.[0] as Uint8Array | undefined,
    );
  }

  /** @param zeroesPages whether `secure_delete` is on */
  writeBatch(batch: WriteBatch, zeroesPages: boolean): void {
    for (const table of TABLES) {
      const put = this.preparePut(table);
      const [remove, removeOld] = this.listNames(table).map((name) => this.prepareRemove(name));
      for (const [key, value] of batch[table]) {
        removeOld?.(key);
        if (value === null) {
          remove?.(key);
        } else {
          put(key, value);
        }
      }
    }
    // A later step would reuse the pages that a commit between two steps frees without zeroing them.
    if (batch.erasesData || (!zeroesPages && this.isRewriteRunning())) {
      this.driver.executeScript(`PRAGMA user_version = ${REWRITE_DUE}`);
    }
  }

  isRewritePending(): boolean {
    return this.readPragma('user_version') !== REWRITE_NOT_DUE || this.isRewriteRunning();
  }

  /** Advances the pending rewrite by about `maxBytes`, or one row. Requires `secure_delete`. */
  runRewriteStep(maxBytes: number): void {
    const table = TABLES.find((name) => this.hasTable(`old_${name}`));
    if (table) {
      this.moveRows(table, maxBytes);
    } else if (this.hasTable('filler')) {
      this.zeroFreePages(maxBytes);
    } else {
      this.driver.executeScript(`
        CREATE TABLE filler (value BLOB);
        INSERT INTO filler (rowid, value) VALUES (0, NULL);
        PRAGMA user_version = ${REWRITE_NOT_DUE};`);
    }
  }

  getFileBytes(): number {
    return this.readPragma('page_count') * this.readPragma('page_size');
  }

  isRewriteRunning(): boolean {
    return this.hasTable('filler') || TABLES.some((name) => this.hasTable(`old_${name}`));
  }

  private moveRows(table: Table, maxBytes: number): void {
    const selectKeys = this.prepare(
      `SELECT key, length(value) FROM old_${table} LIMIT ${MAX_ROWS_PER_STEP}`,
    );
    const [select, remove] = [
      this.prepareSelect(`old_${table}`),
      this.prepareRemove(`old_${table}`),
    ];
    const candidates = selectKeys() as [string, number][];
    const rows: SqlValue[][] = [];
    let byteCount = 0;
    for (const [key, length] of candidates) {
      byteCount += length + ROW_OVERHEAD_BYTES;
      if (rows.length > 0 && byteCount > maxBytes) {
        break;
      }
      rows.push([key, ...select(key).flat()]);
      remove(key);
    }
    // The inserts reuse the pages that the deletes free, so the file does not grow.
    const put = this.preparePut(table);
    rows.forEach((row) => put(...row));
    if (byteCount <= maxBytes && candidates.length < MAX_ROWS_PER_STEP) {
      this.driver.executeScript(`DROP TABLE old_${table}`);
    }
  }

  /** `filler` grows for as long as it has row 0, and then shrinks. Its end starts the move. */
  private zeroFreePages(maxBytes: number): void {
    const firstRowId = this.prepare('SELECT min(rowid) FROM filler')()[0]?.[0] ?? null;
    const freePageCount = this.readPragma('freelist_count');
    if (firstRowId === null) {
      this.driver.executeScript(`
        DROP TABLE filler;
        ${TABLES.map((name) => `ALTER TABLE ${name} RENAME TO old_${name};`).join('')}
        ${CREATE_TABLES}`);
    } else if (firstRowId === 0 && freePageCount > 0) {
      // An overflow page has a header of 4 bytes.
      const freeBytes = freePageCount * (this.readPragma('page_size') - 4);
      this.prepare('INSERT INTO filler VALUES (zeroblob(?))')(Math.min(maxBytes, freeBytes));
    } else {
      this.prepare('DELETE FROM filler WHERE rowid = ?')(firstRowId);
    }
  }

  /** Returns the tables that can have a row of `table`, the new one first. */
  private listNames(table: Table): string[] {
    return this.hasTable(`old_${table}`) ? [table, `old_${table}`] : [table];
  }

  private hasTable(name: string): boolean {
    return this.prepare('SELECT 1 FROM sqlite_schema WHERE name = ?')(name).length > 0;
  }

  private prepareSelect(name: string): SqliteStatement {
    return this.prepare(`SELECT value FROM ${name} WHERE key = ?`);
  }

  private preparePut(name: string): SqliteStatement {
    return this.prepare(`INSERT OR REPLACE INTO ${name} (key, value) VALUES (?, ?)`);
  }

  private prepareRemove(name: string): SqliteStatement {
    return this.prepare(`DELETE FROM ${name} WHERE key = ?`);
  }

  private prepare(sql: string): SqliteStatement {
    const statement = this.statements.get(sql) ?? this.driver.prepareStatement(sql);
    this.statements.set(sql, statement);
    return statement;
  }

  private readPragma(name: string): number {
    return this.prepare(`PRAGMA ${name}`)()[0]?.[0] as number;
  }
}
