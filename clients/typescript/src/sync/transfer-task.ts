import { isTransient } from '../errors.js';
import type { Attempt } from './attempt.js';
import type { SyncContext } from './sync-context.js';
import { TaskRunner } from './task-runner.js';

const TASK_NAME = 'transfer';

/** After this many failures in a row, no `sync` waits any longer. */
const MAX_AWAITED_FAILURE_COUNT = 3;

/**
 * Transfers what is due. Resolves to whether a following client must run it again after an interval.
 *
 * @param isAwaited whether a `sync` has made the teams current, and waits
 */
type Pass = (attempt: Attempt, isAwaited: boolean) => Promise<boolean>;

/**
 * Runs passes while the client follows or a `sync` waits for one. It belongs to no session, so the start
 * of a `sync` interrupts no request, and its failures fail no `sync`.
 */
export class TransferTask {
  private runner: TaskRunner | undefined;
  private stopping: Promise<unknown> | undefined;
  private readonly waiters = new Set<() => void>();
  private isFollowing = false;
  private failureCount = 0;

  constructor(
    private readonly context: SyncContext,
    private readonly runPass: Pass,
  ) {}

  /** Resolves when a pass that starts after this call has ended or failed, or `signal` aborts. */
  async awaitPass(signal: AbortSignal | undefined): Promise<void> {
    let release = (): void => undefined;
    const result = new Promise<void>((resolve) => (release = resolve));
    this.waiters.add(release);
    signal?.addEventListener('abort', release);
    this.requestPass();
    await (signal?.aborted ? undefined : result);
    signal?.removeEventListener('abort', release);
    this.waiters.delete(release);
    await this.stopIfUnused();
  }

  /** Does nothing unless the client follows, or a `sync` waits. */
  requestPass(): void {
    if (this.isFollowing || this.waiters.size > 0) {
      const runner = (this.runner ??= new TaskRunner(this.context, true));
      runner.startTask(TASK_NAME, undefined, async (attempt) => {
        if (!(await this.runAttempt(attempt))) {
          return 'finished';
        }
        await runner.sleep(this.context.config.teamRefreshIntervalMillis, TASK_NAME);
        return 'incomplete';
      });
    }
  }

  async setFollowing(isFollowing: boolean): Promise<void> {
    this.isFollowing = isFollowing;
    if (isFollowing) {
      this.requestPass();
    }
    await this.stopIfUnused();
  }

  /** Ends the requests and every wait. */
  stop(): Promise<void> {
    this.releaseWaiters([...this.waiters]);
    return this.setFollowing(false);
  }

  private async runAttempt(attempt: Attempt): Promise<boolean> {
    const waiters = [...this.waiters];
    try {
      const needsRepeat = await this.runPass(attempt, waiters.length > 0);
      this.failureCount = 0;
      this.releaseWaiters(waiters);
      return needsRepeat;
    } catch (error) {
      if (attempt.transport.isAborted()) {
        throw error;
      }
      if (isTransient(error)) {
        if (++this.failureCount >= MAX_AWAITED_FAILURE_COUNT) {
          this.releaseWaiters([...this.waiters]);
        }
        throw error;
      }
      // A quick repeat would download a collection again and again for a full disk.
      attempt.listeners.emit('error', error);
      this.releaseWaiters([...this.waiters]);
      return true;
    }
  }

  private releaseWaiters(waiters: readonly (() => void)[]): void {
    for (const release of waiters) {
      this.waiters.delete(release);
      release();
    }
  }

  private async stopIfUnused(): Promise<void> {
    const { runner } = this;
    if (!this.isFollowing && this.waiters.size === 0) {
      this.runner = undefined;
      this.failureCount = 0;
      await (this.stopping = Promise.all([this.stopping, runner?.stop()]).then(() => undefined));
    }
  }
}
