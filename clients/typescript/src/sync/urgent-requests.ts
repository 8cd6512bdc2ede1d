import { awaitUntilAborted } from '../promises.js';

/** A client that polls many teams always has an open pull. */
const MAX_WAIT_MILLIS = 10_000;

/** The open pushes, and the pulls that have not reached the head. Transfers leave the link to them. */
export class UrgentRequests {
  private readonly openRequests = new Set<object>();
  private readonly waiters = new Set<() => void>();

  /** Returns the function that ends the request. It can be called repeatedly. */
  startRequest(): () => void {
    const request = {};
    this.openRequests.add(request);
    return () => {
      if (this.openRequests.delete(request) && this.openRequests.size === 0) {
        this.waiters.forEach((wake) => wake());
      }
    };
  }

  /** Resolves when no request is open, or after `MAX_WAIT_MILLIS`. */
  async waitUntilIdle(signal: AbortSignal): Promise<void> {
    if (this.openRequests.size === 0) {
      return;
    }
    let wake = (): void => undefined;
    const idle = new Promise<void>((resolve) => (wake = resolve));
    const timer = setTimeout(wake, MAX_WAIT_MILLIS);
    this.waiters.add(wake);
    try {
      await awaitUntilAborted(idle, signal);
    } finally {
      clearTimeout(timer);
      this.waiters.delete(wake);
    }
  }
}
