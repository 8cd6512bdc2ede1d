import { getAbortReason, throwIfAborted } from './abort.js';

/**
 * Returns the result of `promise`. Throws the result of `createError` after `timeoutMillis`, or the
 * reason of `signal` when it aborts. Neither depends on the cooperation of the awaited operation.
 */
export function awaitWithTimeout<T>(
  promise: Promise<T>,
  timeoutMillis: number,
  createError: () => Error,
  signal?: AbortSignal,
): Promise<T> {
  return awaitUntilAborted(promise, signal, { timeoutMillis, createError });
}

/** As `awaitWithTimeout`, with an optional timeout. */
export async function awaitUntilAborted<T>(
  promise: Promise<T>,
  signal: AbortSignal | undefined,
  timeout?: { readonly timeoutMillis: number; readonly createError: () => Error },
): Promise<T> {
  let timer: ReturnType<typeof setTimeout> | undefined;
  let handleAbort = (): void => undefined;
  try {
    return await new Promise<T>((resolve, reject) => {
      promise.then(resolve, reject);
      throwIfAborted(signal);
      timer = timeout && setTimeout(() => reject(timeout.createError()), timeout.timeoutMillis);
      handleAbort = () => reject(getAbortReason(signal));
      signal?.addEventListener('abort', handleAbort);
    });
  } finally {
    clearTimeout(timer);
    signal?.removeEventListener('abort', handleAbort);
  }
}

/** Runs `action`, and turns a synchronous exception into a rejection. */
export function runAsPromise<T>(action: () => T | Promise<T>): Promise<T> {
  return new Promise((resolve) => {
    resolve(action());
  });
}
