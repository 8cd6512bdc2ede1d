import type { ForeignIdentity, Owner } from './protocol/identity.js';

/** A response or a stored row does not have the expected format. */
export class MalformedDataError extends Error {
  override readonly name = 'MalformedDataError';
}

/** The server answered with a problem response. */
export class ApiError extends Error {
  override readonly name = 'ApiError';

  /**
   * @param replicas for status 421, the base URLs to use instead
   * @param retryAfterMillis the `Retry-After` header, or 0
   */
  constructor(
    readonly status: number,
    readonly code: string,
    detail: string,
    readonly replicas: readonly string[] = [],
    readonly retryAfterMillis = 0,
  ) {
    super(`${status} ${code}: ${detail}`);
  }
}

/** A request got no complete answer, so its outcome is unknown and it can be repeated. */
export class NetworkError extends Error {
  override readonly name = 'NetworkError';
  /** Whether the response had begun, so that a shorter one might have arrived. */
  readonly isResponseTruncated: boolean;
  /** Whether the request's own timeout has ended it. */
  readonly isTimeout: boolean;

  /** The `Retry-After` header of a proxy's response, or 0. */
  readonly retryAfterMillis: number;
  /** The status of a proxy's response. */
  readonly status: number | undefined;

  constructor(
    message: string,
    options: ErrorOptions & {
      isResponseTruncated?: boolean;
      isTimeout?: boolean;
      retryAfterMillis?: number;
      status?: number;
    } = {},
  ) {
    super(message, options);
    this.status = options.status;
    this.isTimeout = options.isTimeout ?? false;
    this.retryAfterMillis = options.retryAfterMillis ?? 0;
    this.isResponseTruncated = options.isResponseTruncated ?? false;
  }
}

/** An event does not follow the stored copy of its patient. The client resyncs the team. */
export class GapError extends Error {
  override readonly name = 'GapError';

  constructor(
    readonly team: string,
    readonly patient: string,
    detail: string,
  ) {
    super(`team ${team}, patient ${patient}: ${detail}`);
  }
}

/** The client was used after `close`. */
export class ClientClosedError extends Error {
  override readonly name = 'ClientClosedError';

  constructor() {
    super('the client is closed');
  }
}

/** A call of the store failed. After `closed`, the store's next `readMetadata` reopens its handle. */
export class StoreError extends Error {
  override readonly name = 'StoreError';

  constructor(
    readonly reason: 'failed' | 'timeout' | 'closed' | 'newer_format' | 'invalid_key',
    message: string,
    options?: ErrorOptions,
  ) {
    super(message, options);
  }
}

/** A query has exceeded a limit. */
export class QueryError extends Error {
  override readonly name = 'QueryError';

  constructor(
    readonly reason: 'index_too_large' | 'too_many_rows',
    detail: string,
  ) {
    super(`${reason}: ${detail}`);
  }
}

/** `getToken` threw, timed out or did not return a string. */
export class TokenError extends Error {
  override readonly name = 'TokenError';
}

/**
 * The token or the `user` option is not that of the store's owner. Reads and writes throw it from
 * such a token until the owner's is seen again.
 */
export class IdentityError extends Error {
  override readonly name = 'IdentityError';

  /** @param owner undefined if only the cursors of a migrated store know their user */
  constructor(
    readonly owner: Owner | undefined,
    otherIdentity: Owner | ForeignIdentity | undefined,
  ) {
    super(
      `the store belongs to ${owner ? formatIdentity(owner) : 'the user of its cursors'}, but the client got ${otherIdentity ? formatIdentity(otherIdentity) : 'a token without a user'}`,
    );
  }
}

/** A migrated store does not know its user, so it sends no write. */
export class OwnerUnknownError extends Error {
  override readonly name = 'OwnerUnknownError';

  constructor() {
    super('the store of an earlier release does not prove its owner; open it with the option user');
  }
}

/** `wipe` was called without `force` while the store had the only copy of a write. */
export class UnsentWritesError extends Error {
  override readonly name = 'UnsentWritesError';

  constructor(readonly writeCount: number) {
    super(
      `the store has the only copy of ${writeCount} queued or rejected writes, or of their attachments; sync and dismiss them first, or pass force to delete them`,
    );
  }
}

/** `wipe` was refused, because a restore may have lost answered writes that the store could replay. */
export class UnverifiedWritesError extends Error {
  override readonly name = 'UnverifiedWritesError';

  constructor(maxSyncAgeMillis: number) {
    super(
      `a restore may have lost answered writes, and no sync has succeeded in the last ${maxSyncAgeMillis} ms; sync, or pass force`,
    );
  }
}

/** The device has reached the server's quota `reason`. The affected writes stay queued. */
export class QuotaError extends Error {
  override readonly name = 'QuotaError';

  constructor(readonly reason: string) {
    super(`writes stay queued because the device has reached ${reason}`);
  }
}

/** Returns the error for a response in which some results have the status `retry`. */
export function createRetryError(retryCount: number, resultCount: number): ApiError {
  return new ApiError(
    503,
    'unavailable',
    `${retryCount} of ${resultCount} results have the status retry`,
  );
}

/** Returns whether the server refused a whole request for its size or syntax, headers included. */
export function isRequestRefused(error: unknown): boolean {
  return error instanceof ApiError && (error.status === 400 || error.status === 413);
}

/** Returns whether a request failed for lack of a valid token of the store's owner. */
export function isTokenMissing(error: unknown): boolean {
  return error instanceof TokenError || error instanceof IdentityError || isUnauthenticated(error);
}

/** Returns whether the token can be the cause of the failure of a valid request, for example by its size. */
export function canDependOnToken(error: unknown): boolean {
  const status =
    error instanceof ApiError || error instanceof NetworkError ? error.status : undefined;
  return isTokenMissing(error) || [400, 401, 403, 413, 431, 494].includes(status ?? 0);
}

export function getRetryAfterMillis(error: unknown): number {
  return error instanceof ApiError || error instanceof NetworkError ? error.retryAfterMillis : 0;
}

export function isUnauthenticated(error: unknown): boolean {
  return error instanceof ApiError && error.status === 401;
}

/** Returns whether a node lets other tablets catch up first, and keeps this one's position. */
export function isQueued(error: unknown): boolean {
  return error instanceof ApiError && error.code === 'queued';
}

/** Returns whether repeating the request can succeed. */
export function isTransient(error: unknown): boolean {
  if (error instanceof ApiError) {
    return error.status === 421 || error.status === 429 || error.status >= 500;
  }
  return (
    error instanceof NetworkError ||
    error instanceof MalformedDataError ||
    error instanceof GapError
  );
}

function formatIdentity(identity: Owner | ForeignIdentity): string {
  if (identity === 'unknown') {
    return 'a token of another identity before its restart';
  }
  const { user, device } = identity;
  return device === undefined ? `user ${user}` : `user ${user} on device ${device ?? '(none)'}`;
}
