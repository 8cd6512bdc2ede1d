import { abortWithReason, throwIfAborted } from '../abort.js';
import { ApiError, getRetryAfterMillis, isQueued, isTransient, QuotaError } from '../errors.js';
import type { Attempt, AttemptOutcome } from './attempt.js';
import { Route } from './route.js';
import type { SyncContext } from './sync-context.js';
import { Transport } from './transport.js';

type ErrorPredicate = (error: unknown) => boolean;
type AttemptFunction = (attempt: Attempt) => Promise<AttemptOutcome>;

/**
 * Runs named tasks concurrently, each as a sequence of attempts with its own route and backoff.
 *
 * With `retriesForever`, it repeats every failed attempt. Otherwise it gives a task up after an error
 * that a repeat cannot cure or after `retryTimeoutMillis`, and lets the other tasks finish.
 */
export class TaskRunner {
  private readonly controller = new AbortController();
  private readonly transport: Transport;
  private readonly tasks = new Map<string, Promise<void>>();
  /** What ends each delay, and the task whose restart ends it too. */
  private readonly sleepers = new Map<() => void, string | undefined>();
  /** The error of each task that was given up. */
  private readonly failedTasks = new Map<string, unknown>();
  /** The tasks that were started again while they were running. */
  private readonly repeatedTasks = new Set<string>();

  constructor(
    private readonly context: SyncContext,
    private readonly retriesForever: boolean,
  ) {
    this.transport = new Transport(context, this.controller.signal);
  }

  isRunning(name: string): boolean {
    return this.tasks.has(name);
  }

  /**
   * Starts the task `name`, or makes the running one attempt once more before it ends.
   *
   * @param team the team whose replicas get the task's requests
   * @param isRestartable accepts the errors after which this call causes an attempt without a delay,
   *   also if the task was given up
   */
  startTask(
    name: string,
    team: string | undefined,
    runAttempt: AttemptFunction,
    isRestartable: ErrorPredicate = () => false,
  ): void {
    if (isRestartable(this.failedTasks.get(name))) {
      this.failedTasks.delete(name);
    }
    if (this.isRunning(name)) {
      this.repeatedTasks.add(name);
      for (const [wake, task] of this.sleepers) {
        if (task === name) {
          wake();
        }
      }
    } else if (!this.isStopped() && !this.failedTasks.has(name)) {
      this.tasks.set(
        name,
        Promise.resolve().then(() => this.runTask(name, team, runAttempt, isRestartable)),
      );
    }
  }

  /** Waits until no task runs. Throws the reason of `stop`, or the first failed task's error. */
  async awaitSuccess(): Promise<void> {
    await this.awaitTasks();
    throwIfAborted(this.controller.signal);
    if (this.failedTasks.size > 0) {
      throw this.failedTasks.values().next().value;
    }
  }

  /** Aborts all requests and delays, and resolves when every task has ended. */
  async stop(reason?: unknown): Promise<void> {
    abortWithReason(this.controller, reason);
    this.sleepers.forEach((_, wake) => wake());
    await this.awaitTasks();
  }

  /** Resolves after `delayMillis`, at `stop`, or when `task` is started again. */
  sleep(delayMillis: number, task?: string): Promise<void> {
    return new Promise((resolve) => {
      const wake = (): void => {
        clearTimeout(timer);
        this.sleepers.delete(wake);
        resolve();
      };
      const isRepeated = task !== undefined && this.repeatedTasks.has(task);
      const timer = setTimeout(wake, this.isStopped() || isRepeated ? 0 : delayMillis);
      this.sleepers.set(wake, task);
    });
  }

  private async runTask(
    name: string,
    team: string | undefined,
    runAttempt: AttemptFunction,
    isRestartable: ErrorPredicate,
  ): Promise<void> {
    const { config, database, listeners, topology } = this.context;
    const route = new Route(topology, team, config);
    const attempt = { database, listeners, transport: this.transport, route };
    while (!this.isStopped()) {
      try {
        this.repeatedTasks.delete(name);
        if ((await runAttempt(attempt)) === 'finished' && !this.repeatedTasks.has(name)) {
          break;
        }
      } catch (error) {
        if (this.isStopped()) {
          break;
        }
        if (isRestartable(error) && this.repeatedTasks.has(name)) {
          continue;
        }
        if (
          !this.retriesForever &&
          !isQueued(error) &&
          (!isTransient(error) ||
            route.getMillisWithoutProgress() + getRetryAfterMillis(error) >=
              config.retryTimeoutMillis)
        ) {
          this.failedTasks.set(name, error);
          if (this.affectsAllTasks(error)) {
            void this.stop(error);
          }
          break;
        }
        if (!(error instanceof ApiError && error.status === 421)) {
          listeners.emit('error', error);
        }
        await this.sleep(
          route.recordFailure(error),
          error instanceof QuotaError || isRestartable(error) ? name : undefined,
        );
      }
    }
    this.tasks.delete(name);
  }

  /** Returns whether the tasks that wait for a connection would only repeat the failure in turn. */
  private affectsAllTasks(error: unknown): boolean {
    const { config, topology } = this.context;
    return isTransient(error) && topology.getMillisWithoutAnswer() >= config.retryTimeoutMillis;
  }

  private isStopped(): boolean {
    return this.controller.signal.aborted;
  }

  private async awaitTasks(): Promise<void> {
    while (this.tasks.size > 0) {
      // In older releases of Hermes, Promise.all takes an iterator for an empty array.
      await Promise.all([...this.tasks.values()]);
    }
  }
}
