export type SqlValue = string | number | Uint8Array | null;

/** The result codes that the store handles. */
export type SqliteErrorCode = 'BUSY' | 'FULL' | 'IOERR';

/** One synchronous connection to SQLite, through a platform's binding. */
export interface SqliteDriver {
  /** Runs one or more statements, and ignores their rows. */
  executeScript(sql: string): void;
  prepareStatement(sql: string): SqliteStatement;
  /** Commits the statements of `action`, or rolls them back if it throws. */
  runTransaction(action: () => void): void;
  getErrorCode(error: unknown): SqliteErrorCode | undefined;
  close(): void;
}

/** Runs a prepared statement to its end, and returns the column values of its rows. */
export type SqliteStatement = (...parameters: SqlValue[]) => SqlValue[][];

/** The files whose names are the database's, a hyphen and `suffix`. */
export interface SiblingFiles {
  getFreeBytes(): number;
  /** Returns undefined if the file is missing. */
  getLength(suffix: string): number | undefined;
  /** The caller must hold the database's lock. `releaseReserve` frees space on a full disk. */
  openMarker(suffix: string, releaseReserve: () => void): MarkerFile;
  writeFile(suffix: string, content: Uint8Array): void;
  /** Does nothing if the file is missing. */
  deleteFile(suffix: string): void;
}

/** A synchronous `Marker`. Setting it survives a power loss, and needs no free space. */
export interface MarkerFile {
  read(): boolean | undefined;
  write(isSet: boolean): void;
  /** Returns whether the marker was set when it was opened, and a power loss may still clear it. */
  isSetWithoutSync?(): boolean;
  close?(): void;
}
