// Compiles only if the real packages have the types that the store expects of them.
import { openExpoSqliteStore } from '@epochsync/client/expo-sqlite';
import * as FileSystem from 'expo-file-system';
import * as SQLite from 'expo-sqlite';

export const store = openExpoSqliteStore(
  'tablet.db',
  { SQLite, FileSystem },
  { noBackupDirectory: new FileSystem.Directory(FileSystem.Paths.document, 'no-backup').uri },
);
