import { awaitUntilAborted } from '../promises.js';
import { Semaphore } from '../semaphore.js';
import type { Attempt, AttemptOutcome } from './attempt.js';
import type { SyncContext } from './sync-context.js';
import { Transport } from './transport.js';

export const MAX_PUSH_COUNT = 4;

/**
 * Runs the large pushes of a following client. They outlive their session, because each `sync` starts
 * and stops one, and an aborted upload restarts at its first byte.
 */
export class LargePushRunner {
  private readonly connections = new Semaphore(MAX_PUSH_COUNT);
  private readonly pushesByTask = new Map<string, Promise<AttemptOutcome>>();
  private following: { controller: AbortController; transport: Transport } | undefined;

  constructor(private readonly context: SyncContext) {}

  start(): void {
    if (!this.following) {
      const controller = new AbortController();
      this.following = { controller, transport: new Transport(this.context, controller.signal) };
    }
  }

  /** Aborts the pushes, and resolves when they have ended. */
  async stop(): Promise<void> {
    this.following?.controller.abort();
    this.following = undefined;
    await Promise.all([...this.pushesByTask.values()].map((push) => push.catch(() => undefined)));
  }

  /**
   * Runs `sendPush` for the task `name`, or waits for the push that an earlier session has started for
   * it. Between `start` and `stop`, an abort of `attempt` ends only this call.
   */
  async runPush(
    name: string,
    attempt: Attempt,
    sendPush: (attempt: Attempt) => Promise<AttemptOutcome>,
  ): Promise<AttemptOutcome> {
    const { signal } = attempt.transport;
    const earlierPush = this.pushesByTask.get(name);
    if (earlierPush) {
      // If it fails, the task's next attempt sends its mutations again.
      await awaitUntilAborted(
        earlierPush.catch(() => undefined),
        signal,
      );
      return 'incomplete';
    }
    const transport = this.following?.transport;
    if (!transport || signal.aborted) {
      return sendPush(attempt);
    }
    const push = this.connections
      .runWithPermit(() => sendPush({ ...attempt, transport }))
      .catch((error: unknown): AttemptOutcome => {
        if (!transport.isAborted()) {
          throw error;
        }
        // A running `sync` repeats the push after `stopFollowing`.
        return 'incomplete';
      })
      .finally(() => this.pushesByTask.delete(name));
    this.pushesByTask.set(name, push);
    return awaitUntilAborted(push, signal);
  }
}
