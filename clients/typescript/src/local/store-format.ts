import { StoreError } from '../errors.js';
import type { WriteBatch } from '../store/store.js';

/** A store of release 0.1.0 or 0.2.0 has no such row, one of 0.3.0 has 3, and one of 0.4.0 has 4. Their rows are converted when they are read. */
const FORMAT_VERSION_KEY = 'formatVersion';
const FORMAT_VERSION = 5;

/** Throws a `StoreError` if a newer release has written `metadata`. */
export function checkFormatVersion(metadata: ReadonlyMap<string, string>): void {
  const version = metadata.get(FORMAT_VERSION_KEY) ?? 0;
  if (!(Number(version) <= FORMAT_VERSION)) {
    throw new StoreError(
      'newer_format',
      `the store has format version ${version}, expected at most ${FORMAT_VERSION}; upgrade the client`,
    );
  }
}

/** Adds the version to a batch that changes the store. Opening a store thus needs no disk space. */
export function addFormatVersion(batch: WriteBatch, metadata: ReadonlyMap<string, string>): void {
  const version = String(FORMAT_VERSION);
  if (
    !batch.isEmpty() &&
    (metadata.get(FORMAT_VERSION_KEY) !== version || batch.metadata.has(FORMAT_VERSION_KEY))
  ) {
    batch.metadata.set(FORMAT_VERSION_KEY, version);
  }
}
