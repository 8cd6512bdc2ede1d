import { MalformedDataError } from '../errors.js';
import {
  ATTACHMENT_FIELD,
  CHUNK_BYTES,
  computeKeyHash,
  createDescriptor,
  listChunkIndexes,
  parseDescriptor,
} from '../protocol/attachment.js';
import type { ValidAttachment } from '../protocol/attachment.js';
import { JsonText } from '../protocol/json-text.js';
import type { Operation } from '../protocol/operations.js';
import type { Store, WriteBatch } from '../store/store.js';
import type { UploadQueue } from './upload-queue.js';
import { getWriteState } from './write-state.js';

const KEY_PREFIX = 'upload/';

/** An erasure in SQLite rewrites the whole file. */
const MAX_PENDING_BYTES = 128 << 20;
const MAX_PENDING_COUNT = 1000;

/** An attachment whose bytes this device has, and the server may lack. */
export interface Upload {
  /** The key of its write. */
  readonly key: string;
  readonly patient: string;
  readonly record: string;
  readonly mediaType: string;
  readonly size: number;
  /** `write_rejected`, `bytes_lost`, or the code of the server's refusal, such as `not_found`. */
  readonly failure?: string | undefined;
  /** @internal */
  readonly keyHash: string;
  /** @internal The key of this device's write that replaces or deletes it. */
  readonly supersedingKey?: string | undefined;
  /** @internal The key of this device's last write that sets its descriptor again. */
  readonly repeatingKey?: string | undefined;
  /** @internal The key under which its rows are stored, if that write was purged. */
  readonly firstKey?: string | undefined;
}

/** An attachment whose descriptor is in the operations of an edit. */
export interface DescribedAttachment extends ValidAttachment {
  readonly keyHash: string;
}

/**
 * The attachments of this device's writes, until the server has every chunk, or they are purged or
 * dismissed. An upload can outlive its write. Methods change memory at once and add their writes to
 * `batch`. Metadata keys are `upload/KEY/RECORD`, and segment keys add `/INDEX`.
 */
export class PendingUploads {
  private readonly uploadsById: Map<string, Upload>;

  constructor(
    private readonly store: Store,
    private readonly batch: WriteBatch,
    private readonly queue: UploadQueue,
    metadata: ReadonlyMap<string, string>,
  ) {
    this.uploadsById = new Map(
      [...metadata]
        .filter(([id]) => id.startsWith(KEY_PREFIX))
        .sort(([left], [right]) => (left < right ? -1 : 1))
        .map(([id, json]) => [id, JSON.parse(json) as Upload]),
    );
  }

  /** Returns the uploads in the order of their writing. */
  listAll(): Upload[] {
    return Array.from(this.uploadsById.values(), (upload) =>
      this.isWriteRejected(upload) ? { ...upload, failure: 'write_rejected' } : upload,
    );
  }

  /** Returns whether `upload` still exists, and the server has applied or held its write. */
  isDue(upload: Upload): boolean {
    const write = this.queue.get(upload.key);
    return (
      this.uploadsById.has(getUploadId(upload)) &&
      (!write || !!write.result) &&
      !this.isWriteRejected(upload)
    );
  }

  /** Returns whether `upload` has no operation left, whose purge a pull or a status call would report. */
  isUnchecked({ key, record }: Upload): boolean {
    return !this.queue.getWithRetained(key)?.operations.some((other) => other.record === record);
  }

  listUncheckedPatients(): string[] {
    const unchecked = [...this.uploadsById.values()].filter((upload) => this.isUnchecked(upload));
    return [...new Set(unchecked.map(({ patient }) => patient))];
  }

  isWritePurged({ key }: Upload): boolean {
    const write = this.queue.get(key);
    return !!write && getWriteState(write) === 'rejected' && write.operations.length === 0;
  }

  /** Returns whether the write of `upload` was dismissed, purged, or has expired. */
  mayBeWritePurged(upload: Upload): boolean {
    return !this.queue.getWithRetained(upload.key) || this.isWritePurged(upload);
  }

  /** Erases the refused `upload` of a purged write, unless a later write takes it over. Returns it in that case. */
  detachFromWrite(upload: Upload): Upload | undefined {
    const stored = this.uploadsById.get(getUploadId(upload));
    if (stored?.repeatingKey === undefined) {
      this.removeWhere((other) => other === stored && other.key === upload.key);
      return undefined;
    }
    const { key, firstKey = key, repeatingKey, ...remainder } = stored;
    const repeated = { ...remainder, key: repeatingKey, firstKey, failure: undefined };
    this.put(repeated);
    return repeated;
  }

  /** Returns `operations` with the descriptors. Changes nothing, and throws a `RangeError` above the limits. */
  async describeAttachments(
    operations: readonly Operation[],
    attachments: readonly ValidAttachment[],
  ): Promise<{ operations: Operation[]; described: DescribedAttachment[] }> {
    const all = [...this.uploadsById.values(), ...attachments];
    const byteCount = all.reduce((sum, { size }) => sum + size, 0);
    if (byteCount > MAX_PENDING_BYTES || all.length > MAX_PENDING_COUNT) {
      throw new RangeError(
        `${all.length} attachments with ${byteCount} bytes would await their upload, expected at most ${MAX_PENDING_COUNT} with ${MAX_PENDING_BYTES}; sync or dismiss some first`,
      );
    }
    const result = { operations: [...operations], described: [] as DescribedAttachment[] };
    for (const attachment of attachments) {
      const descriptor = await createDescriptor(attachment);
      const index = operations.map(({ record }) => record).lastIndexOf(attachment.record);
      const operation = operations[index] as Operation;
      result.operations[index] = {
        ...operation,
        set: new Map([...operation.set, [ATTACHMENT_FIELD, JsonText.of({ ...descriptor })]]),
        unset: operation.unset.filter((name) => name !== ATTACHMENT_FIELD),
      };
      result.described.push({ ...attachment, keyHash: await computeKeyHash(descriptor) });
    }
    return result;
  }

  /**
   * Returns the uploads whose visible descriptor `operations` replace or delete, and those whose descriptor
   * they set again, as a form or an undo can. Changes nothing.
   */
  async findDescriptorChanges(
    patient: string,
    operations: readonly Operation[],
    readField: (record: string) => Promise<JsonText | undefined>,
  ): Promise<{ superseded: Upload[]; restored: Upload[] }> {
    const changes = { superseded: [] as Upload[], restored: [] as Upload[] };
    for (const upload of [...this.uploadsById.values()].filter(
      (other) => other.patient === patient,
    )) {
      const change = operations
        .filter(
          ({ op, record, set, unset }) =>
            record === upload.record &&
            (op === 'delete' || set.has(ATTACHMENT_FIELD) || unset.includes(ATTACHMENT_FIELD)),
        )
        .at(-1);
      if (await describesUpload(change?.set.get(ATTACHMENT_FIELD), upload)) {
        changes.restored.push(upload);
      } else if (change && (await describesUpload(await readField(upload.record), upload))) {
        changes.superseded.push(upload);
      }
    }
    return changes;
  }

  add(key: string, patient: string, { chunks, ...attachment }: DescribedAttachment): void {
    const upload = { key, patient, ...attachment };
    this.put(upload);
    chunks.forEach((chunk, index) =>
      this.batch.segments.set(`${getUploadId(upload)}/${index}`, chunk),
    );
  }

  put(upload: Upload): void {
    this.uploadsById.set(getUploadId(upload), upload);
    this.batch.metadata.set(getUploadId(upload), JSON.stringify(upload));
  }

  /** Returns the changed upload, unless it has that `failure` already or is no longer due. */
  setFailure(upload: Upload, failure: string | undefined): Upload | undefined {
    const stored = this.uploadsById.get(getUploadId(upload));
    if (!stored || !this.isDue(upload) || stored.failure === failure) {
      return undefined;
    }
    this.put({ ...stored, failure });
    return { ...stored, failure };
  }

  /** Deletes the uploads that match `predicate`, and returns whether there was one. */
  removeWhere(predicate: (upload: Upload) => boolean, needsErasure = true): boolean {
    const removed = [...this.uploadsById].filter(([, upload]) => predicate(upload));
    for (const [id, { size }] of removed) {
      this.uploadsById.delete(id);
      this.batch.metadata.set(id, null);
      listChunkIndexes(size).forEach((index) => this.batch.segments.set(`${id}/${index}`, null));
      this.batch.erasesData ||= needsErasure;
    }
    return removed.length > 0;
  }

  /** Returns undefined if the platform has deleted the database since the write. */
  async readChunk(upload: Upload, index: number): Promise<Uint8Array | undefined> {
    return (await this.store.readSegments([`${getUploadId(upload)}/${index}`]))[0];
  }

  /** As `readChunk`, for all chunks. */
  async readBytes(upload: Upload): Promise<Uint8Array | undefined> {
    const bytes = new Uint8Array(upload.size);
    for (const index of listChunkIndexes(upload.size)) {
      const chunk = await this.readChunk(upload, index);
      if (!chunk) {
        return undefined;
      }
      bytes.set(chunk, index * CHUNK_BYTES);
    }
    return bytes;
  }

  /** A purged write does not count, because a copy of it can need the bytes. */
  private isWriteRejected({ key }: Upload): boolean {
    const write = this.queue.get(key);
    return !!write && getWriteState(write) === 'rejected' && write.operations.length > 0;
  }
}

async function describesUpload(field: JsonText | undefined, upload: Upload): Promise<boolean> {
  try {
    return !!field && (await computeKeyHash(parseDescriptor(field))) === upload.keyHash;
  } catch (error) {
    if (error instanceof MalformedDataError) {
      return false;
    }
    throw error;
  }
}

export function getUploadId(upload: Upload): string {
  return `${KEY_PREFIX}${upload.firstKey ?? upload.key}/${upload.record}`;
}
