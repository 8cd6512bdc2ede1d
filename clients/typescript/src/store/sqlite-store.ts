import { unzlibSync, zlibSync } from 'fflate';
import { throwIfAborted } from '../abort.js';
import { isTimeSliceOver, yieldToEventLoop } from '../event-loop.js';
import { runAsPromise } from '../promises.js';
import { decodeUtf8, encodeUtf8 } from '../protocol/utf8.js';
import { DiskSpace } from './disk-space.js';
import type { SiblingFiles, SqliteDriver } from './sqlite-driver.js';
import { SqliteMarker } from './sqlite-marker.js';
import { SqliteTables } from './sqlite-tables.js';
import { WriteBatch } from './store.js';
import type { Marker, Store } from './store.js';

/** The delay after a rewrite or the creation of the reserve has failed. */
const MAINTENANCE_RETRY_MILLIS = 10_000;
/** The segment with the compressed keys of the segments that a commit has left to delete. */
const PENDING_DELETES_KEY = 'pending-deletes';
/** A larger batch lets other tasks run during its transaction. */
const MAX_ROWS_PER_SLICE = 64;
const DEFAULT_CHECKPOINT_PAGE_COUNT = 1000;
const MAX_DELETES_PER_STEP = 1024;
/** A step blocks the thread. A larger database is rewritten between the calls of the store. */
const MAX_REWRITE_STEP_BYTES = 1 << 20;
const MIN_REWRITE_STEP_BYTES = 16 << 10;
/** Twice the largest transaction of pages. */
const LOW_SPACE_BYTES = 64 << 20;

/**
 * Creates the store `name`, which owns `driver`.
 *
 * @param files undefined for a database in memory
 */
export function createSqliteStore(
  name: string,
  driver: SqliteDriver,
  files: SiblingFiles | undefined,
): Store {
  try {
    return new SqliteStore(driver, files);
  } catch (error) {
    driver.close();
    if (driver.getErrorCode(error) === 'BUSY') {
      throw new Error(`store ${name} is already open in this or another process`, { cause: error });
    }
    throw error;
  }
}

class SqliteStore implements Store {
  readonly removalMarker: Marker | undefined;
  readonly identityMarker: Marker | undefined;
  private readonly tables: SqliteTables;
  private readonly disk: DiskSpace | undefined;
  private readonly markers: SqliteMarker[] = [];
  private nextMaintenanceMillis = 0;
  /** Whether the files are known to have no remnant of an erased row or of a failed commit. */
  private isErased = false;
  private hasOpenTransaction = false;
  /** Resolves to the error that has ended it, if any. */
  private backgroundErasure: Promise<unknown> | undefined;

  constructor(
    private readonly driver: SqliteDriver,
    files: SiblingFiles | undefined,
  ) {
    // temp_store keeps statement journals out of the temporary directory. On Apple's systems, only
    // fullfsync flushes the disk's cache.
    driver.executeScript(`
      PRAGMA locking_mode = EXCLUSIVE;
      PRAGMA journal_mode = WAL;
      PRAGMA synchronous = FULL;
      PRAGMA fullfsync = ON;
      PRAGMA temp_store = MEMORY;`);
    this.tables = new SqliteTables(driver);
    if (files) {
      this.disk = new DiskSpace(files);
      this.removalMarker = this.openMarker(files, 'removals');
      this.identityMarker = this.openMarker(files, 'identity');
    }
  }

  readMetadata(): Promise<Map<string, string>> {
    return runAsPromise(() => this.tables.readMetadata());
  }

  readSegments(keys: readonly string[]): Promise<(Uint8Array | undefined)[]> {
    return runAsPromise(() => this.tables.readSegments(keys));
  }

  async commit(batch: WriteBatch, signal?: AbortSignal): Promise<void> {
    if (!batch.isEmpty()) {
      this.isErased &&= !batch.erasesData;
      // The batch may reuse one of their keys.
      this.finishPendingDeletes();
      this.markers.forEach((marker) => marker.prepareCommit(batch));
      if (
        batch.segments.size <= MAX_ROWS_PER_SLICE ||
        !(await this.tryWriteInSlices(batch, signal))
      ) {
        this.writeWithinFreeSpace(batch);
      }
    }
    if (batch.erasesData || performance.now() >= this.nextMaintenanceMillis) {
      void this.runMaintenance();
    }
  }

  isErasureComplete(): boolean {
    return this.isErased;
  }

  async awaitBackgroundErasure(): Promise<void> {
    await this.backgroundErasure;
  }

  async completeErasure(): Promise<void> {
    const error = await this.runMaintenance();
    if (!this.isErased) {
      throw error;
    }
  }

  async close(): Promise<void> {
    await this.backgroundErasure;
    this.markers.splice(0).forEach((marker) => marker.close());
    this.driver.close();
  }

  private openMarker(files: SiblingFiles, suffix: string): Marker {
    const file = files.openMarker(suffix, () => this.disk?.releaseReserve());
    const marker = new SqliteMarker(file, `marker:${suffix}`, this.tables, (batch) =>
      this.writeWithoutZeroing(batch),
    );
    this.markers.push(marker);
    return marker;
  }

  /**
   * An erasure overwrites the deleted rows with zeros, which takes as much space in the log as the
   * rows. So on a full disk, the transaction only records which segments it deletes, and smaller ones
   * delete them.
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
    reducedBatch.segments.set(
      PENDING_DELETES_KEY,
      zlibSync(encodeUtf8(JSON.stringify(deletedKeys))),
    );
    this.writeWithoutZeroing(reducedBatch);
  }

  /**
   * Writes `batch` in one transaction that stays open while other tasks run. Returns false if the disk is
   * short of space, and then has no effect.
   */
  private async tryWriteInSlices(batch: WriteBatch, signal?: AbortSignal): Promise<boolean> {
    if (this.getFreeBytes() < LOW_SPACE_BYTES) {
      return false;
    }
    // An erasure starts another rewrite, whose first steps zero the free pages.
    const zeroesPages = !batch.erasesData && this.tables.isRewriteRunning();
    const rollBack = (): void => {
      this.isErased = this.hasOpenTransaction = false;
      // SQLite has already rolled back after some errors. The savepoint opens a transaction if so.
      this.driver.executeScript('SAVEPOINT before_rollback; ROLLBACK');
    };
    this.driver.executeScript(`PRAGMA secure_delete = ${zeroesPages ? 'ON' : 'OFF'}; BEGIN`);
    this.hasOpenTransaction = true;
    // A commit that has timed out must not overlap a later call.
    signal?.addEventListener('abort', rollBack);
    try {
      for (const slice of splitBatch(batch)) {
        if (isTimeSliceOver()) {
          await yieldToEventLoop();
        }
        throwIfAborted(signal);
        this.tables.writeBatch(slice, zeroesPages);
      }
      await yieldToEventLoop();
      throwIfAborted(signal);
      this.commitWithoutCheckpoint();
      this.hasOpenTransaction = false;
    } catch (error) {
      if (!signal?.aborted) {
        rollBack();
      }
      if (!this.isFullDiskError(error)) {
        throw error;
      }
      return false;
    } finally {
      signal?.removeEventListener('abort', rollBack);
    }
    await yieldToEventLoop();
    this.truncateLog();
    await yieldToEventLoop();
    return true;
  }

  private commitWithoutCheckpoint(): void {
    try {
      this.driver.executeScript('PRAGMA wal_autocheckpoint = 0; COMMIT');
    } finally {
      this.driver.executeScript(`PRAGMA wal_autocheckpoint = ${DEFAULT_CHECKPOINT_PAGE_COUNT}`);
    }
  }

  /** An exceeded quota is an I/O error. */
  private isFullDiskError(error: unknown): boolean {
    const code = this.driver.getErrorCode(error);
    return code === 'FULL' || code === 'IOERR';
  }

  /** Deletes the recorded segments in steps that halve until they fit on the disk. */
  private finishPendingDeletes(): void {
    const [row] = this.tables.readSegments([PENDING_DELETES_KEY]);
    const keys = row
      ? [...(JSON.parse(decodeUtf8(unzlibSync(row))) as string[]), PENDING_DELETES_KEY]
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

  private tryWrite(batch: WriteBatch): boolean {
    const zeroesPages = batch.erasesData || this.tables.isRewriteRunning();
    return this.tryTransaction(zeroesPages, () => this.tables.writeBatch(batch, zeroesPages));
  }

  /** Returns false, and frees the log's space, if the disk has no space for `write`. */
  private tryTransaction(zeroesPages: boolean, write: () => void): boolean {
    // A failed write fills the disk with its log, and earlier commits could then not leave that log.
    if (zeroesPages || this.getFreeBytes() < LOW_SPACE_BYTES) {
      this.truncateLog();
    }
    try {
      this.driver.executeScript(`PRAGMA secure_delete = ${zeroesPages ? 'ON' : 'OFF'}`);
      this.runTransaction(write);
      return true;
    } catch (error) {
      if (!this.isFullDiskError(error)) {
        throw error;
      }
      this.truncateLog();
      return false;
    }
  }

  private writeWithoutZeroing(batch: WriteBatch): void {
    this.driver.executeScript('PRAGMA secure_delete = FAST');
    this.runTransaction(() => this.tables.writeBatch(batch, false));
  }

  private runTransaction(write: () => void): void {
    try {
      this.driver.runTransaction(write);
    } catch (error) {
      // The log can keep the transaction's text.
      this.isErased = false;
      throw error;
    }
  }

  /** Frees the log's space, unless the database file has no space for the log's pages. */
  private truncateLog(): void {
    try {
      this.driver.executeScript('PRAGMA wal_checkpoint(TRUNCATE)');
    } catch {
      // The log still holds every commit.
    }
  }

  /**
   * Resolves to its error, which fails no commit, because all are on disk and a later one repeats it.
   * It has finished on return unless the database needs a rewrite of several steps.
   */
  private runMaintenance(): Promise<unknown> {
    if (this.backgroundErasure) {
      return this.backgroundErasure;
    }
    const steps = this.createMaintenanceSteps();
    const step = steps.next();
    return step.done
      ? Promise.resolve(step.value)
      : (this.backgroundErasure = this.runInBackground(steps));
  }

  private async runInBackground(steps: Generator<undefined, unknown>): Promise<unknown> {
    for (let step; ;) {
      await yieldToEventLoop();
      if (!this.hasOpenTransaction && (step = steps.next()).done) {
        this.backgroundErasure = undefined;
        return step.value;
      }
    }
  }

  /**
   * Runs the pending rewrite in steps that halve until they fit on the disk, and empties the log. It
   * yields before each step of a large database, and returns its error.
   */
  private *createMaintenanceSteps(): Generator<undefined, unknown> {
    try {
      if (!this.isErased) {
        let stepBytes = MAX_REWRITE_STEP_BYTES;
        this.finishPendingDeletes();
        while (this.tables.isRewritePending()) {
          if (this.tables.getFileBytes() > MAX_REWRITE_STEP_BYTES) {
            yield undefined;
            this.finishPendingDeletes();
          }
          stepBytes = this.runRewriteStep(stepBytes);
        }
        this.driver.executeScript('PRAGMA wal_checkpoint(TRUNCATE)');
        this.isErased = true;
      }
      this.disk?.restoreReserve();
      return undefined;
    } catch (error) {
      this.nextMaintenanceMillis = performance.now() + MAINTENANCE_RETRY_MILLIS;
      this.truncateLog();
      return error;
    }
  }

  /** Returns the size of the next step. */
  private runRewriteStep(maxBytes: number): number {
    // A step logs its old pages, its new pages and their indexes.
    const stepBytes = Math.min(
      maxBytes,
      Math.max(MIN_REWRITE_STEP_BYTES, Math.floor(this.getFreeBytes() / 4)),
    );
    if (this.tryTransaction(true, () => this.tables.runRewriteStep(stepBytes))) {
      return stepBytes;
    }
    if (stepBytes < MIN_REWRITE_STEP_BYTES) {
      throw new Error(`the disk has no space for a rewrite step of ${stepBytes} bytes`);
    }
    this.disk?.releaseReserve();
    return stepBytes >> 1;
  }

  private getFreeBytes(): number {
    return this.disk?.getFreeBytes() ?? Infinity;
  }
}

function* splitBatch(batch: WriteBatch): Generator<WriteBatch> {
  const slice = new WriteBatch();
  for (const [key, value] of batch.segments) {
    if (slice.segments.set(key, value).size === MAX_ROWS_PER_SLICE) {
      yield slice;
      slice.clear();
    }
  }
  batch.metadata.forEach((value, key) => slice.metadata.set(key, value));
  slice.erasesData = batch.erasesData;
  yield slice;
}

function createErasure(segmentKeys: readonly string[]): WriteBatch {
  const batch = new WriteBatch();
  segmentKeys.forEach((key) => batch.segments.set(key, null));
  batch.erasesData = true;
  return batch;
}
