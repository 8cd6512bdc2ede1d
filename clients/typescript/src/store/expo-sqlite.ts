import { runAsPromise } from '../promises.js';
import { encryptStore, validateStoreOptions } from './encrypted-store.js';
import type { StoreOptions } from './encrypted-store.js';
import { JournalMarker } from './journal-marker.js';
import { createPortableCipher } from './portable-cipher.js';
import type { SiblingFiles, SqliteDriver, SqliteErrorCode, SqlValue } from './sqlite-driver.js';
import { createSqliteStore } from './sqlite-store.js';
import type { Store } from './store.js';

const ERROR_CODES: Record<number, SqliteErrorCode> = { 5: 'BUSY', 10: 'IOERR', 13: 'FULL' };

/** What the store uses of the packages expo-sqlite and expo-file-system. */
export interface ExpoModules {
  readonly SQLite: {
    openDatabaseSync(
      name: string,
      options: { useNewConnection: true },
      directory: string,
    ): ExpoDatabase;
  };
  readonly FileSystem: {
    readonly File: new (directory: string, name: string) => ExpoFile;
    readonly Paths: {
      readonly document: { readonly uri: string };
      readonly cache: { readonly uri: string };
      readonly availableDiskSpace: number;
    };
  };
}

export interface ExpoStoreOptions extends StoreOptions {
  /**
   * The `file:` URI of a directory that the application has excluded from iCloud and Android backups,
   * which no purge can erase. Expo can neither set nor read that exclusion.
   */
  readonly noBackupDirectory: string;
}

interface ExpoDatabase {
  execSync(sql: string): void;
  prepareSync(sql: string): {
    executeForRawResultSync(...parameters: SqlValue[]): { getAllSync(): unknown[] };
  };
  withTransactionSync(action: () => void): void;
  closeSync(): void;
}

interface ExpoFile {
  readonly exists: boolean;
  readonly size: number;
  writeSync(content: Uint8Array): void;
  delete(): void;
}

/** Opens the database `name` in `options.noBackupDirectory`, and creates it if it is missing. */
export function openExpoSqliteStore(
  name: string,
  modules: ExpoModules,
  options: ExpoStoreOptions,
): Promise<Store> {
  return runAsPromise(() => {
    // The two packages escape other characters differently.
    if (typeof name !== 'string' || !/^\w[\w.-]*$/.test(name)) {
      throw new TypeError('name must be a file name of ASCII letters, digits, "_", "." and "-"');
    }
    if (!hasRequiredModules(modules)) {
      throw new TypeError(
        'modules must be {SQLite, FileSystem}: expo-sqlite and expo-file-system of Expo SDK 58 or later',
      );
    }
    const { noBackupDirectory, ...storeOptions } = { ...options };
    const directory = requireDirectory(modules, noBackupDirectory);
    const key = validateStoreOptions(storeOptions);
    const store = createSqliteStore(
      name,
      openDriver(directory, name, modules),
      createSiblingFiles(directory, name, modules),
    );
    return key ? encryptStore(store, createPortableCipher(key)) : store;
  });
}

function requireDirectory(
  { FileSystem: { Paths } }: ExpoModules,
  noBackupDirectory: unknown,
): string {
  if (typeof noBackupDirectory !== 'string' || !noBackupDirectory.startsWith('file:///')) {
    throw new TypeError(
      'options.noBackupDirectory must be the file: URI of a directory that the application excludes from iCloud and Android backups, because no purge can erase a backup',
    );
  }
  const addSlash = (uri: string): string => uri.replace(/\/*$/, '/');
  const directory = addSlash(noBackupDirectory);
  if (directory === addSlash(Paths.document.uri)) {
    throw new TypeError(
      'options.noBackupDirectory must not be the document directory, which is backed up; exclude a subdirectory',
    );
  }
  if (directory.startsWith(addSlash(Paths.cache.uri))) {
    throw new TypeError(
      'options.noBackupDirectory must not be in the cache directory, where the system can delete queued writes',
    );
  }
  return directory;
}

function hasRequiredModules({ SQLite, FileSystem }: Partial<ExpoModules> = {}): boolean {
  return Boolean(
    SQLite && FileSystem?.File && 'writeSync' in (FileSystem.File.prototype as object),
  );
}

function openDriver(directory: string, name: string, { SQLite }: ExpoModules): SqliteDriver {
  // A shared connection would let a second client use the store.
  const database = SQLite.openDatabaseSync(name, { useNewConnection: true }, directory);
  return {
    executeScript: (sql) => database.execSync(sql),
    prepareStatement: (sql) => {
      const statement = database.prepareSync(sql);
      return (...parameters) =>
        statement.executeForRawResultSync(...parameters).getAllSync() as SqlValue[][];
    },
    runTransaction: (action) => database.withTransactionSync(action),
    getErrorCode: (error) => {
      const code = Number(/Error code (\d+)/.exec(String(error))?.[1]) & 0xff;
      return ERROR_CODES[code];
    },
    close: () => database.closeSync(),
  };
}

function createSiblingFiles(directory: string, name: string, modules: ExpoModules): SiblingFiles {
  const { File, Paths } = modules.FileSystem;
  const getFile = (suffix: string): ExpoFile => new File(directory, `${name}-${suffix}`);
  const findFile = (suffix: string): ExpoFile | undefined => {
    const file = getFile(suffix);
    return file.exists ? file : undefined;
  };
  return {
    getFreeBytes: () => Paths.availableDiskSpace,
    getLength: (suffix) => findFile(suffix)?.size,
    // expo-file-system cannot sync a file.
    openMarker: (suffix, releaseReserve) =>
      new JournalMarker(
        {
          openDriver: () => openDriver(directory, `${name}-${suffix}`, modules),
          getLength: (ending) => findFile(suffix + ending)?.size,
          truncateFile: (ending) => getFile(suffix + ending).writeSync(new Uint8Array()),
        },
        releaseReserve,
      ),
    writeFile: (suffix, content) => getFile(suffix).writeSync(content),
    deleteFile: (suffix) => findFile(suffix)?.delete(),
  };
}
