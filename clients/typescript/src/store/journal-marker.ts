import type { MarkerFile, SqliteDriver } from './sqlite-driver.js';

/**
 * A marker for a platform on which only SQLite can sync a file. It is set while the rollback journal
 * of an otherwise unused database is empty.
 *
 * While it is clear, a transaction is open, whose journal is already written. A rollback with a
 * `journal_size_limit` of 0 truncates and syncs that journal, and writes nothing. Without the limit,
 * the journal keeps its length, so neither a crash nor closing the connection sets the marker.
 */
export class JournalMarker implements MarkerFile {
  private readonly driver: SqliteDriver;
  private isSet: boolean | undefined;
  private isInTransaction = false;

  /**
   * Throws if the marker is clear and its journal cannot be written, because it could then not be set.
   *
   * @param getLength returns the length of the file with the database's name and `ending`
   */
  constructor(
    openDriver: () => SqliteDriver,
    private readonly getLength: (ending: string) => number | undefined,
  ) {
    // An earlier build kept the marker in the length of the database's own file.
    const length = getLength('-journal') ?? getLength('');
    this.isSet = length === undefined ? undefined : length === 0;
    this.driver = openDriver();
    try {
      if (!this.isSet) {
        this.beginTransaction();
      }
    } catch (error) {
      this.driver.close();
      throw error;
    }
  }

  read(): boolean | undefined {
    return this.isSet;
  }

  write(isSet: boolean): void {
    if (isSet && this.isInTransaction) {
      this.isInTransaction = false;
      this.driver.executeScript('PRAGMA journal_size_limit = 0; ROLLBACK');
    } else if (!isSet && !this.isInTransaction) {
      this.beginTransaction();
    }
    this.isSet = isSet;
  }

  close(): void {
    this.driver.close();
  }

  /** A failure leaves a set marker set. */
  private beginTransaction(): void {
    this.driver.executeScript(`
      PRAGMA journal_mode = PERSIST;
      PRAGMA journal_size_limit = ${this.isSet ? 0 : -1};
      PRAGMA synchronous = FULL;
      PRAGMA fullfsync = ON;`);
    // SQLite deletes the journal of a database that has no page, which it assumes for one byte too.
    if ((this.getLength('') ?? 0) <= 1) {
      this.driver.executeScript('PRAGMA user_version = 1');
    }
    this.driver.executeScript('BEGIN');
    try {
      this.driver.executeScript('PRAGMA user_version = 2; PRAGMA journal_size_limit = -1');
      if (!this.getLength('-journal')) {
        throw new Error('SQLite has not written the rollback journal of the marker');
      }
    } catch (error) {
      try {
        this.driver.executeScript('ROLLBACK');
      } catch {
        // SQLite has already rolled back the transaction.
      }
      throw error;
    }
    this.isInTransaction = true;
  }
}
