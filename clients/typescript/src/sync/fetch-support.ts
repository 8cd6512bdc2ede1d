// The differences between the standard `fetch` and React Native's, which is built on XMLHttpRequest
// and resolves only when the whole response has arrived.
import { NetworkError } from '../errors.js';

export type BodyReader = Pick<ReadableStreamDefaultReader<Uint8Array>, 'read' | 'cancel'>;

export function createRequestOptions(signal: AbortSignal): RequestInit {
  // React Native implements `cache` with a query parameter, which the server refuses.
  // With `redirect: 'error'`, Node.js 20 fails a request with a body that gets status 421.
  return { signal, redirect: 'manual', ...('cache' in Request.prototype && { cache: 'no-store' }) };
}

/** Returns whether `response`, or each instance of that prototype, streams its body. */
export function hasBodyStream(response: object): boolean {
  return 'body' in response;
}

export function createBodyReader(response: Response): BodyReader | undefined {
  if (hasBodyStream(response)) {
    return response.body?.getReader();
  }
  let isRead = false;
  return {
    read: async () => {
      if (isRead) {
        return { done: true, value: undefined };
      }
      isRead = true;
      return { done: false, value: new Uint8Array(await response.arrayBuffer()) };
    },
    cancel: () => Promise.resolve(),
  };
}

/** Returns whether `error` can be a refusal whose status a browser hides, because it has no CORS headers. */
export function canBeHiddenRefusal(error: unknown): boolean {
  return (
    'crossOriginIsolated' in globalThis &&
    error instanceof NetworkError &&
    error.cause !== undefined &&
    !error.isResponseTruncated
  );
}
