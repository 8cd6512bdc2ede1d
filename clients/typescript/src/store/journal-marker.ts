import type { MarkerFile, SqliteDriver } from './sqlite-driver.js';

/** The database of a marker. An `ending` follows its name in that of a file. */
interface MarkerDatabase {
  openDriver(): SqliteDriver;
  getLength(ending: string): number | undefined;
  /** It does not sync the file. */
  truncateFile(ending: string): void;
}

/**
 * A marker for a platform on which only SQLite can sync a file. It is set while the rollback journal
 * of an otherwise unused database is empty.
 *
 * While it is clear, a transaction is open, whose journal is already written. A rollback with a
 * `journal_size_limit` of 0 truncates and syncs that journal, and writes nothing. Without the limit,
 * the journal keeps its length, so neither a crash nor closing the connection sets the marker.
 */
export class JournalMarker implements MarkerFile {
  private driver: SqliteDriver | undefined;
  private isSet: boolean | undefined;
  private isInTransaction = false;
  private hasBegunTransaction = false;

  /** Sets the marker if its journal cannot be written, because it could not be set later. */
  constructor(
    private readonly files: MarkerDatabase,
    releaseReserve: () => void,
  ) {
    // An earlier build kept the marker in the length of the database's own file.
    const getEnding = (): string => (files.getLength('-journal') === undefined ? '' : '-journal');
    const length = files.getLength(getEnding());
    this.isSet = length === undefined ? undefined : length === 0;
    if (!this.isSet && !tryAction(() => this.beginTransaction())) {
      releaseReserve();
      if (!tryAction(() => this.beginTransaction())) {
        this.isSet = true;
        tryAction(() => files.truncateFile(getEnding()));
      }
    }
  }

  read(): boolean | undefined {
    return this.isSet;
  }

  write(isSet: boolean): void {
    if (isSet && this.isInTransaction) {
      this.isInTransaction = false;
      this.driver?.executeScript('PRAGMA journal_size_limit = 0; ROLLBACK');
    } else if (!isSet && !this.isInTransaction) {
      this.beginTransaction();
    }
    this.isSet = isSet;
  }

  isSetWithoutSync(): boolean {
    return !this.hasBegunTransaction;
  }

  close(): void {
    this.driver?.close();
  }

  /** A failure leaves a set marker set. */
  private beginTransaction(): void {
    const driver = (this.driver ??= this.files.openDriver());
    driver.executeScript(`
      PRAGMA journal_mode = PERSIST;
      PRAGMA journal_size_limit = ${this.isSet ? 0 : -1};
      PRAGMA synchronous = FULL;
      PRAGMA fullfsync = ON;`);
    // SQLite deletes the journal of a database that has no page, which it assumes for one byte too.
    if ((this.files.getLength('') ?? 0) <= 1) {
      driver.executeScript('PRAGMA user_version = 1');
    }
    driver.executeScript('BEGIN');
    try {
      driver.executeScript('PRAGMA user_version = 2; PRAGMA journal_size_limit = -1');
      if (!this.files.getLength('-journal')) {
        throw new Error('SQLite has not written the rollback journal of the marker');
      }
    } catch (error) {
      // SQLite may have rolled back the transaction already.
      tryAction(() => driver.executeScript('ROLLBACK'));
      throw error;
    }
    this.isInTransaction = true;
    this.hasBegunTransaction = true;
  }
}

/** Returns whether `action` did not throw. */
function tryAction(action: () => void): boolean {
  try {
    action();
    return true;
  } catch {
    return false;
  }
}
