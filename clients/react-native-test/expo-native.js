// Replaces the native code of expo-sqlite and expo-file-system.
import { existsSync, rmSync, statfsSync, statSync, writeFileSync } from 'node:fs';
import { fileURLToPath } from 'node:url';
import Database from 'better-sqlite3';

const RESULT_CODES = { SQLITE_BUSY: 5, SQLITE_FULL: 13 };

/** Gives a SQLite error the message that it has on Android and iOS. */
function callSqlite(action) {
  try {
    return action();
  } catch ({ code, message }) {
    throw new Error(`Error code ${RESULT_CODES[code] ?? 1}: ${message}`);
  }
}

class NativeDatabase {
  constructor(uri) {
    this.path = fileURLToPath(uri);
  }

  initSync() {
    this.database = new Database(this.path, { timeout: 0 });
  }

  execSync(sql) {
    callSqlite(() => this.database.exec(sql));
  }

  prepareSync(nativeStatement, sql) {
    nativeStatement.statement = callSqlite(() => this.database.prepare(sql));
  }

  closeSync() {
    this.database.close();
  }
}

class NativeStatement {
  runSync(database, primitives, blobs) {
    const parameters = Object.assign([], primitives, blobs);
    this.rows = [];
    callSqlite(() =>
      this.statement.reader
        ? (this.rows = this.statement.raw().all(parameters))
        : this.statement.run(parameters),
    );
    return { firstRowValues: this.rows[0] ?? [] };
  }

  getAllSync() {
    return this.rows.slice(1);
  }

  getColumnNamesSync() {
    return this.statement.columns().map(({ name }) => name);
  }
}

class FileSystemFile {
  constructor(uri) {
    this.path = fileURLToPath(uri);
  }

  validatePath() {}

  get exists() {
    return existsSync(this.path);
  }

  get size() {
    return statSync(this.path).size;
  }

  writeSync(content) {
    writeFileSync(this.path, content);
  }

  delete() {
    rmSync(this.path);
  }
}

export const NATIVE_MODULES = {
  ExpoSQLite: { NativeDatabase, NativeStatement, ensureDatabasePathExistsSync() {} },
  FileSystem: {
    FileSystemFile,
    FileSystemDirectory: class {
      constructor(uri) {
        this.uri = uri;
      }

      validatePath() {}
    },
    get availableDiskSpace() {
      const { bavail, bsize } = statfsSync(fileURLToPath(this.documentDirectory));
      return bavail * bsize;
    },
  },
};

export function requireNativeModule(name) {
  return NATIVE_MODULES[name];
}
