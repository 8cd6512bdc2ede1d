import { ApiError, createRetryError } from '../errors.js';
import { getUploadId } from '../local/pending-uploads.js';
import type { Upload } from '../local/pending-uploads.js';
import { createPurgeCheck } from '../local/write-tracker.js';
import { CHUNK_BYTES, listChunkIndexes } from '../protocol/attachment.js';
import type { Attempt } from './attempt.js';
import type { UrgentRequests } from './urgent-requests.js';

/** After these, only a restore, a replay or a reviewer can make the same request succeed. */
const REFUSAL_CODES = ['invalid_request', 'forbidden', 'not_found'];

/** Uploads the attachments of the answered writes, one chunk at a time. */
export class AttachmentUploader {
  private isSending = false;
  /**
   * The uploads with the fewest failures are first, so that one unavailable patient delays no other.
   * Among them, those are first that the server may refuse as purged.
   */
  private readonly failureCounts = new Map<string, number>();

  constructor(private readonly urgentRequests: UrgentRequests) {}

  countConnections(): number {
    return Number(this.isSending);
  }

  /** Tries each upload once, also those that were refused. Returns whether any is left. */
  async runPass(attempt: Attempt): Promise<boolean> {
    const entries = await attempt.database.read(({ uploads }) =>
      uploads.listAll().map((upload) => {
        const mayBePurged = uploads.mayBeWritePurged(upload);
        const id = `${getUploadId(upload)} ${mayBePurged}`;
        return { upload, id, rank: 2 * (this.failureCounts.get(id) ?? 0) + Number(!mayBePurged) };
      }),
    );
    for (const { upload, id } of entries.sort((left, right) => left.rank - right.rank)) {
      await this.tryUpload(attempt, upload).catch((error: unknown) => {
        if (!attempt.transport.isAborted()) {
          this.failureCounts.set(id, (this.failureCounts.get(id) ?? 0) + 1);
        }
        throw error;
      });
    }
    this.failureCounts.clear();
    return (
      entries.length > 0 && attempt.database.read(({ uploads }) => uploads.listAll().length > 0)
    );
  }

  private async tryUpload(attempt: Attempt, upload: Upload): Promise<void> {
    try {
      await this.sendChunks(attempt, upload);
    } catch (error) {
      if (!(error instanceof ApiError && REFUSAL_CODES.includes(error.code))) {
        throw error;
      }
      await this.handleRefusal(attempt, upload, error.code);
    }
  }

  private async sendChunks(attempt: Attempt, upload: Upload): Promise<void> {
    const { database, listeners, transport, route } = attempt;
    if (!(await database.read(({ uploads }) => uploads.isDue(upload)))) {
      return;
    }
    const stored = new Set(await transport.listChunks(route.selectBaseUrl(), upload));
    const missing = listChunkIndexes(upload.size).filter((index) => !stored.has(index));
    const current = { ...upload, failure: undefined };
    for (const [position, index] of missing.entries()) {
      await this.urgentRequests.waitUntilIdle(transport.signal);
      const chunk = await database.read(({ uploads }) =>
        uploads.isDue(upload) ? uploads.readChunk(upload, index) : undefined,
      );
      if (!chunk) {
        return recordFailure(attempt, upload, 'bytes_lost');
      }
      this.isSending = true;
      await transport
        .uploadChunk(route.selectBaseUrl(), upload, index, chunk)
        .finally(() => (this.isSending = false));
      route.recordProgress();
      if (position === 0 && upload.failure !== undefined) {
        await database.transactOrDefer(({ uploads }) => uploads.setFailure(upload, undefined));
      }
      if (position < missing.length - 1) {
        listeners.emit('upload', {
          upload: current,
          storedBytes: (stored.size + position + 1) * CHUNK_BYTES,
        });
      }
    }
    // Without the copy or the write, no later removal would erase the remnants of the bytes.
    await database.transactOrDefer(({ uploads, replica }) =>
      uploads.removeWhere(
        (other) => getUploadId(other) === getUploadId(upload),
        !replica.findNewestCopy(upload.patient) || uploads.isUnchecked(upload),
      ),
    );
    listeners.emit('upload', { upload: current, storedBytes: upload.size });
  }

  /** No pull reports the purge of a lost patient, so a refusal is followed by a status call. */
  private async handleRefusal(attempt: Attempt, upload: Upload, code: string): Promise<void> {
    const status = await attempt.transport.getUploadStatus(attempt.route.selectBaseUrl(), upload);
    if (!status || status.status === 'retry') {
      throw createRetryError(1, 1);
    }
    if (status.reason === 'write_purged') {
      let repeated: Upload | undefined;
      await attempt.database.transactOrDefer(({ uploads }) => {
        repeated = uploads.detachFromWrite(upload);
      });
      await (repeated && this.tryUpload(attempt, repeated));
    } else if (createPurgeCheck(status)(upload.record)) {
      await attempt.database.transactOrDefer(({ uploads }) =>
        uploads.removeWhere((other) => getUploadId(other) === getUploadId(upload)),
      );
    } else {
      await recordFailure(attempt, upload, code);
    }
  }
}

/** Does nothing if `upload` has been erased, or its write is queued again after a restore. */
async function recordFailure(
  { database, listeners }: Attempt,
  upload: Upload,
  failure: string,
): Promise<void> {
  const failed = await database.transact(({ uploads }) => uploads.setFailure(upload, failure));
  if (failed) {
    listeners.emit('upload', { upload: failed, storedBytes: 0 });
  }
}
