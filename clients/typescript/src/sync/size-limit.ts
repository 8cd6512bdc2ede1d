import { ApiError, isRequestRefused, NetworkError, StoreError } from '../errors.js';
import type { QueuedMutation } from '../local/upload-queue.js';
import { encodeUtf8 } from '../protocol/utf8.js';

/** A timeout allows this long for the upload of a full batch, so a failure lowers the assumed rate. */
const FULL_BATCH_UPLOAD_MILLIS = 8000;
/** About the lowest rate that the server accepts by default. */
const MIN_UPLOAD_BYTES_PER_MILLI = 1;

/** The elements of one request body. */
export interface RequestBatch {
  readonly mutations: readonly QueuedMutation[];
  /** A JSON array with one element for each mutation. */
  readonly json: string;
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
   */
  recordFailure(error: unknown, failedBytes = this.byteCount): void {
    if (
      error instanceof NetworkError ||
      error instanceof StoreError ||
      isRequestRefused(error) ||
      (error instanceof ApiError && error.code === 'overloaded')
    ) {
      this.setByteCount(Math.floor(Math.min(this.byteCount, failedBytes) / 2));
    }
  }

  grow(): void {
    this.setByteCount(this.byteCount * 2);
  }

  private setByteCount(byteCount: number): void {
    this.byteCount = Math.min(this.maxBytes, Math.max(this.minBytes, byteCount));
  }
}

/**
 * Encodes the longest prefix of `mutations` that fits in `limit`, and at least one mutation.
 *
 * @param getSharedBytes returns what a mutation adds to the request outside its element
 */
export function encodeBatch(
  mutations: readonly QueuedMutation[],
  limit: SizeLimit,
  encodeElement: (mutation: QueuedMutation) => string,
  getSharedBytes: (mutation: QueuedMutation) => number = () => 0,
): RequestBatch {
  const elements: string[] = [];
  let byteCount = 0;
  for (const mutation of mutations) {
    const sharedBytes = getSharedBytes(mutation);
    const element = encodeElement(mutation);
    const elementBytes = encodeUtf8(element).length + sharedBytes;
    if (elements.length > 0 && byteCount + elementBytes > limit.byteCount) {
      break;
    }
    elements.push(element);
    byteCount += elementBytes;
  }
  const bytesPerMilli = Math.max(
    MIN_UPLOAD_BYTES_PER_MILLI,
    limit.byteCount / FULL_BATCH_UPLOAD_MILLIS,
  );
  return {
    mutations: mutations.slice(0, elements.length),
    json: `[${elements.join(',')}]`,
    byteCount,
    uploadMillis: Math.floor(byteCount / bytesPerMilli),
  };
}
