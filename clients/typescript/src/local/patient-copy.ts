import { MalformedDataError } from '../errors.js';
import { ByteReader, ByteWriter } from '../protocol/bytes.js';
import { applyOperations, EncodedOperations } from '../protocol/operations.js';
import type { EncodedValue, FieldSelector, Records } from '../protocol/operations.js';
import type { WriteBatch } from '../store/store.js';

/** What a row costs beyond its bytes. It bounds the number of segments of a small patient. */
const SEGMENT_OVERHEAD_BYTES = 512;
const MIN_FOLD_BYTES = 16 << 10;

/** The stored metadata of a copy. */
export interface CopyHeader {
  /** The prefix of the copy's segment keys. */
  readonly id: number;
  version: number;
  /** The version from which the copy is exact. */
  throughVersion: number;
  /** Whether `throughVersion` is the version of another team's copy that was removed. */
  isOutdated?: boolean | undefined;
  segmentCount: number;
  /** The size of the state or of the last fold. */
  baseBytes: number;
  /** The size of the changes that follow the base. */
  changeBytes: number;
}

/**
 * One team's copy of a patient, or a partly received state.
 *
 * The records are a log of operations in the server's encoding, with one segment for each commit that
 * touched the patient, so applying a page neither reads nor decodes record data. The log is folded
 * when its changes outweigh its base, which keeps the total work linear in the bytes received.
 */
export class PatientCopy {
  /** Whether the log may hold a purged record, which only a fold removes. */
  hasPurgedRecord = false;
  /** Only `writeSegment` copies them, once their total size is known. */
  private unwritten: EncodedOperations[] | undefined;

  constructor(readonly header: CopyHeader) {}

  static createEmpty(id: number, version: number): PatientCopy {
    return new PatientCopy({
      id,
      version,
      throughVersion: 0,
      segmentCount: 0,
      baseBytes: 0,
      changeBytes: 0,
    });
  }

  append(operations: EncodedOperations, counter: 'baseBytes' | 'changeBytes'): void {
    (this.unwritten ??= []).push(operations);
    this.header[counter] += operations.getByteCount();
  }

  isBelowMinVersion(): boolean {
    return this.header.version < this.getMinVersion();
  }

  /** Returns the version of this copy, or the higher one that a removed copy had reached. */
  getMinVersion(): number {
    const { version, throughVersion, isOutdated } = this.header;
    return isOutdated ? Math.max(version, throughVersion) : version;
  }

  /** @param ratio by how much the changes must outweigh the base */
  needsFold(ratio = 1): boolean {
    const { baseBytes, changeBytes, segmentCount } = this.header;
    const isLogLong =
      changeBytes + segmentCount * SEGMENT_OVERHEAD_BYTES >
      ratio * Math.max(baseBytes, MIN_FOLD_BYTES);
    return this.hasPurgedRecord || (changeBytes > 0 && isLogLong);
  }

  getSegmentKeys(): string[] {
    return Array.from({ length: this.header.segmentCount }, (_, index) =>
      this.getSegmentKey(index),
    );
  }

  /** Returns the records, given the rows of `getSegmentKeys`. */
  decodeRecords(
    segments: readonly (Uint8Array | undefined)[],
    selectFields?: FieldSelector,
  ): Records<EncodedValue> {
    const records: Records<EncodedValue> = new Map();
    for (const segment of segments) {
      if (!segment) {
        throw new MalformedDataError(`store lacks a segment of copy ${this.header.id}`);
      }
      for (const reader = new ByteReader(segment); reader.hasRemaining();) {
        applyOperations(records, EncodedOperations.read(reader).decode(selectFields));
      }
    }
    this.unwritten?.forEach((operations) =>
      applyOperations(records, operations.decode(selectFields)),
    );
    return records;
  }

  /** Replaces the log with one `create` operation for each of `records`. */
  replaceRecords(records: Records<EncodedValue>, batch: WriteBatch): void {
    this.deleteSegments(batch);
    const operations = Array.from(records, ([record, set]) => ({
      op: 'create' as const,
      record,
      set,
      unset: [],
    }));
    this.append(EncodedOperations.encode(operations), 'baseBytes');
  }

  /** Adds the operations that were appended since the last call to `batch`, as one segment. */
  writeSegment(batch: WriteBatch): void {
    if (this.unwritten) {
      // The buffer has the exact size, because IndexedDB stores the whole buffer of a view.
      const writer = new ByteWriter(
        this.unwritten.reduce((sum, operations) => sum + operations.getByteCount(), 0),
      );
      this.unwritten.forEach((operations) => operations.write(writer));
      batch.segments.set(this.getSegmentKey(this.header.segmentCount++), writer.buffer);
      this.unwritten = undefined;
    }
  }

  deleteSegments(batch: WriteBatch): void {
    this.getSegmentKeys().forEach((key) => batch.segments.set(key, null));
    Object.assign(this.header, { segmentCount: 0, baseBytes: 0, changeBytes: 0 });
    this.unwritten = undefined;
    this.hasPurgedRecord = false;
  }

  private getSegmentKey(index: number): string {
    return `${this.header.id}/${index}`;
  }
}
