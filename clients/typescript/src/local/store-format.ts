import { StoreError } from '../errors.js';
import { FORMAT_VERSION_KEY, KEY_CHECK_KEY } from '../store/store.js';
import type { WriteBatch } from '../store/store.js';

/** A store of release 0.1.0 or 0.2.0 has no format version, one of 0.3.0 has 3, and one of 0.4.0 has 4. Their rows are converted when they are read. */
const FORMAT_VERSION = 5;

/** Throws a `StoreError` if a newer release has written `metadata`, or if it is still encrypted. */
export function checkFormatVersion(metadata: ReadonlyMap<string, string>): void {
  const version = metadata.get(FORMAT_VERSION_KEY) ?? 0;
  if (!(Number(version) <= FORMAT_VERSION)) {
    throw new StoreError(
      'newer_format',
      `the store has format version ${version}, expected at most ${FORMAT_VERSION}; upgrade the client`,
    );
  }
  if (metadata.has(KEY_CHECK_KEY)) {
    throw new StoreError(
      'invalid_key',
      'the store is encrypted, and was opened without encryptionKey',
    );
  }
}

/** Adds the version to a batch that puts a row. Opening a store and deleting rows thus need no disk space. */
export function addFormatVersion(batch: WriteBatch, metadata: ReadonlyMap<string, string>): void {
  const version = String(FORMAT_VERSION);
  if (metadata.get(FORMAT_VERSION_KEY) !== version && batch.hasPuts()) {
    batch.metadata.set(FORMAT_VERSION_KEY, version);
  }
}
