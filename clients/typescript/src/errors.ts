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
