import { ApiError, isRequestRefused, NetworkError, StoreError } from '../errors.js';
import type { QueuedMutation } from '../local/upload-queue.js';
import { MAX_MUTATIONS_PER_PUSH } from '../protocol/limits.js';

/** A timeout allows this long for the upload of a full batch, so a failure lowers the assumed rate. */
const FULL_BATCH_UPLOAD_MILLIS = 8000;
/** About the lowest rate that the server accepts by default. */
const MIN_UPLOAD_BYTES_PER_MILLI = 1;

/** The page size after a slow page or an abort, because the end of a sync discards an incomplete page. */
export const SLOW_LINK_PAGE_BYTES = 64 << 10;

/** The elements of one request body. */
export interface RequestBatch {
  readonly mutations: readonly QueuedMutation[];

  readonly byteCount: number;
  /** Added to the request's timeout, because `fetch` reports no upload progress. */
  readonly uploadMillis: number;
}

/** The size of a batch or page. It halves after a failure, and doubles after a success. */
export class SizeLimit {
  constructor(
    private readonly minBytes: number,
    private readonly maxBytes: number,
    public byteCount = maxBytes,
  ) {}

  /**
   * Shrinks the limit if a smaller size can avoid `error`.
   *
   * @param failedBytes the size that failed, which can be far below the limit
   * @param isAborted whether the sync has ended, which the request may have outlasted by its size
   */
  recordFailure(error: unknown, failedBytes = this.byteCount, isAborted = false): void {
    if (
      isAborted ||
      error instanceof NetworkError ||
      error instanceof StoreError ||
      isRequestRefused(error) ||
      (error instanceof ApiError && error.code === 'overloaded')
    ) {
      this.setByteCount(Math.floor(Math.min(this.byteCount, failedBytes) / 2));
    }
  }

  shrinkTo(byteCount: number): void {
    this.setByteCount(Math.min(this.byteCount, byteCount));
  }

  grow(): void {
    this.setByteCount(this.byteCount * 2);
  }

  private setByteCount(byteCount: number): void {
    this.byteCount = Math.min(this.maxBytes, Math.max(this.minBytes, byteCount));
  }
}

/**
 * Selects the longest prefix of `mutations` that fits in `limit`, and at least one mutation.
 *
 * @param encodeMutation is called in order, and returns the bytes that a mutation adds to the request
 */
export function selectBatch(
  mutations: readonly QueuedMutation[],
  limit: SizeLimit,
  encodeMutation: (mutation: QueuedMutation) => number,
): RequestBatch {
  let mutationCount = 0;
  let byteCount = 0;
  for (const mutation of mutations.slice(0, MAX_MUTATIONS_PER_PUSH)) {
    const mutationBytes = encodeMutation(mutation);
    if (mutationCount > 0 && byteCount + mutationBytes > limit.byteCount) {
      break;
    }
    mutationCount++;
    byteCount += mutationBytes;
  }
  const bytesPerMilli = Math.max(
    MIN_UPLOAD_BYTES_PER_MILLI,
    limit.byteCount / FULL_BATCH_UPLOAD_MILLIS,
  );
  return {
    mutations: mutations.slice(0, mutationCount),
    byteCount,
    uploadMillis: Math.floor(byteCount / bytesPerMilli),
  };
}
