import { abortWithReason, getAbortReason } from '../abort.js';
import { awaitUntilAborted } from '../promises.js';
import type { Attempt, AttemptOutcome } from './attempt.js';
import type { SyncContext } from './sync-context.js';
import { Transport } from './transport.js';

type PushFunction = (attempt: Attempt) => Promise<AttemptOutcome>;

interface OpenPush {
  readonly taskName: string;
  readonly controller: AbortController;
  /** The transport of the session that has started it. */
  readonly sessionTransport: Transport;
  readonly outcome: Promise<AttemptOutcome>;
}

/**
 * Lets one large push of a following client outlive its session, because each `sync` starts and stops
 * one, and an aborted upload restarts at its first byte.
 *
 * `fetch` cannot tell a slow upload from a silent connection, so no later session waits for that push.
 * It sends its own, and the first of the two that is answered aborts the other.
 */
export class PersistentPush {
  private isEnabled = false;
  private openPush: OpenPush | undefined;
  private abortDuplicate: (() => void) | undefined;

  constructor(private readonly context: SyncContext) {}

  enable(): void {
    this.isEnabled = true;
  }

  /** Aborts the push, and resolves when it has ended. */
  async disable(): Promise<void> {
    this.isEnabled = false;
    this.openPush?.controller.abort();
    await this.openPush?.outcome.catch(() => undefined);
  }

  /** Returns 1 while the push has a connection that no running session counts, and otherwise 0. */
  countDetachedConnections(): number {
    return Number(this.openPush?.sessionTransport.isAborted() ?? false);
  }

  /** Runs one attempt of the task `taskName`. */
  runPush(taskName: string, attempt: Attempt, sendPush: PushFunction): Promise<AttemptOutcome> {
    if (attempt.transport.isAborted()) {
      return sendPush(attempt);
    }
    if (this.openPush?.taskName === taskName) {
      return this.sendDuplicate(this.openPush, attempt, sendPush);
    }
    return this.isEnabled && !this.openPush
      ? this.startPush(taskName, attempt, sendPush)
      : sendPush(attempt);
  }

  private startPush(
    taskName: string,
    attempt: Attempt,
    sendPush: PushFunction,
  ): Promise<AttemptOutcome> {
    const controller = new AbortController();
    const outcome = this.sendUntilAborted(controller, attempt, async (ownAttempt) => {
      const result = await sendPush(ownAttempt);
      this.abortDuplicate?.();
      return result;
    }).finally(() => (this.openPush = undefined));
    this.openPush = { taskName, controller, sessionTransport: attempt.transport, outcome };
    return awaitUntilAborted(outcome, attempt.transport.signal);
  }

  private async sendDuplicate(
    original: OpenPush,
    attempt: Attempt,
    sendPush: PushFunction,
  ): Promise<AttemptOutcome> {
    const { signal } = attempt.transport;
    const controller = new AbortController();
    const abortPush = (): void => controller.abort();
    const forwardAbort = (): void => abortWithReason(controller, getAbortReason(signal));
    signal.addEventListener('abort', forwardAbort);
    this.abortDuplicate = abortPush;
    try {
      return await this.sendUntilAborted(controller, attempt, async (ownAttempt) => {
        const result = await sendPush(ownAttempt);
        original.controller.abort();
        return result;
      });
    } finally {
      signal.removeEventListener('abort', forwardAbort);
      if (this.abortDuplicate === abortPush) {
        this.abortDuplicate = undefined;
      }
    }
  }

  /** After an abort by `controller`, a task that still runs sends whatever is still queued. */
  private async sendUntilAborted(
    { signal }: AbortController,
    attempt: Attempt,
    sendPush: PushFunction,
  ): Promise<AttemptOutcome> {
    try {
      return await sendPush({ ...attempt, transport: new Transport(this.context, signal) });
    } catch (error) {
      if (signal.aborted) {
        return 'incomplete';
      }
      throw error;
    }
  }
}
