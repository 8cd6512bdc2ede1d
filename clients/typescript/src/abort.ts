// React Native's AbortSignal has neither `reason` nor `throwIfAborted`.
const reasonsBySignal = new WeakMap<AbortSignal, unknown>();

export function createAbortError(message: string): Error {
  return Object.assign(new Error(message), { name: 'AbortError' });
}

export function abortWithReason(controller: AbortController, reason: unknown): void {
  if (!controller.signal.aborted) {
    reasonsBySignal.set(controller.signal, reason);
    controller.abort(reason);
  }
}

/** Returns the reason of `signal`, which must have aborted. */
export function getAbortReason(signal: AbortSignal | undefined): Error {
  const reason: unknown = signal && (signal.reason ?? reasonsBySignal.get(signal));
  return (reason as Error | undefined) ?? createAbortError('the operation was aborted');
}

export function throwIfAborted(signal: AbortSignal | undefined): void {
  if (signal?.aborted) {
    throw getAbortReason(signal);
  }
}
