import type { ClientConfig } from '../config.js';
import { ApiError, GapError, MalformedDataError, NetworkError } from '../errors.js';
import type { Listeners } from '../listeners.js';
import type { LocalDatabase } from '../local/local-database.js';
import type { Attempt, AttemptOutcome } from './attempt.js';
import { PullState, pullTeam } from './puller.js';
import { listPushTeams, pushMutations } from './pusher.js';
import { Route } from './route.js';
import { Transport } from './transport.js';

/**
 * One run of `sync` or one period of following. It owns a task for the team list, one that pulls
 * each team, and one that pushes each team's mutations, so an unavailable partition delays no other.
 *
 * A following session repeats every failed attempt. Any other gives a task up after an error that a
 * repeat cannot cure or after `retryTimeoutMillis`, and lets its other tasks finish.
 */
export class SyncSession {
  private readonly controller = new AbortController();
  private readonly transport: Transport;
  private readonly tasks = new Map<string, Promise<void>>();
  private readonly sleepers = new Set<() => void>();
  /** The error of each task that was given up. */
  private readonly failedTasks = new Map<string, unknown>();
  /** The tasks that were started again while they were running. */
  private readonly repeatedTasks = new Set<string>();
  /** The held mutations whose current outcome is to be requested. */
  private readonly heldKeys = new Set<string>();
  private listedReplicas = new Map<string, readonly string[]>();

  constructor(
    private readonly config: ClientConfig,
    private readonly database: LocalDatabase,
    private readonly listeners: Listeners,
    private readonly isFollowing: boolean,
  ) {
    this.transport = new Transport(config, this.controller.signal);
  }

  /** Pushes the queue and pulls every team until it is current. Throws the first task's error. */
  async syncOnce(): Promise<void> {
    this.startTeamListing();
    await this.awaitTasks();
    if (isTransient(this.failedTasks.get('list'))) {
      this.throwIfFailed();
    }
    // Even after a 401 the teams are pulled, because a valid cursor still gets a team's removal.
    // Pulls do not wait for pushes, so that a short connection delivers the removals.
    await this.startPulls();
    await this.collectHeldKeys();
    const pushCount = await this.startPushes();
    await this.awaitTasks();
    this.throwIfFailed();
    if (pushCount > 0) {
      await this.startPulls();
      await this.awaitTasks();
      this.throwIfFailed();
    }
  }

  /** Pushes and pulls until `stop`. */
  startFollowing(): void {
    this.startTask('refresh', undefined, async () => {
      this.startTeamListing();
      await this.startPulls();
      await this.collectHeldKeys();
      await this.startPushes();
      await this.sleep(this.config.teamRefreshIntervalMillis);
      return 'incomplete';
    });
  }

  /** Makes a following session push what was just queued. */
  notifyWrite(): void {
    this.startTask('schedule', undefined, async () => {
      await this.startPushes();
      return 'finished';
    });
  }

  /** Aborts all requests and delays, and resolves when every task has ended. */
  async stop(reason?: unknown): Promise<void> {
    this.controller.abort(reason);
    this.sleepers.forEach((wake) => {
      wake();
    });
    await this.awaitTasks();
  }

  private startTeamListing(): void {
    this.startTask('list', undefined, async ({ baseUrl }) => {
      const routes = await this.transport.listTeams(baseUrl);
      this.listedReplicas = new Map(routes.map(({ team, replicas }) => [team, replicas]));
      if (this.isFollowing) {
        await this.startPulls();
      }
      return 'finished';
    });
  }

  /** Pulls every listed team and every stored one. */
  private async startPulls(): Promise<void> {
    const storedTeams = await this.database.transact(({ replica }) => [...replica.teams.keys()]);
    for (const team of new Set([...this.listedReplicas.keys(), ...storedTeams])) {
      if (!this.tasks.has(`pull/${team}`)) {
        const pull = new PullState();
        this.startTask(`pull/${team}`, team, (attempt) =>
          pullTeam(attempt, team, this.isFollowing, pull),
        );
      }
    }
  }

  /** Returns the number of teams that have mutations to push. */
  private async startPushes(): Promise<number> {
    const teams = await this.database.transact(({ queue }) => listPushTeams(queue, this.heldKeys));
    for (const team of teams) {
      this.startTask(`push/${team ?? ''}`, team, async (attempt) => {
        const outcome = await pushMutations(attempt, team, this.heldKeys);
        // A patient's remaining mutations can have another team, whose task has already ended.
        if (outcome === 'finished') {
          await this.startPushes();
        }
        return outcome;
      });
    }
    return teams.length;
  }

  private async collectHeldKeys(): Promise<void> {
    const mutations = await this.database.transact(({ queue }) => queue.listAll());
    mutations
      .filter(({ result }) => result?.status === 'held')
      .forEach(({ key }) => this.heldKeys.add(key));
  }

  /** Starts the task `name`, or makes the running one attempt once more before it ends. */
  private startTask(
    name: string,
    team: string | undefined,
    runAttempt: (attempt: Attempt) => Promise<AttemptOutcome>,
  ): void {
    if (this.tasks.has(name)) {
      this.repeatedTasks.add(name);
    } else if (!this.controller.signal.aborted && !this.failedTasks.has(name)) {
      this.tasks.set(
        name,
        Promise.resolve().then(() => this.runTask(name, team, runAttempt)),
      );
    }
  }

  private async runTask(
    name: string,
    team: string | undefined,
    runAttempt: (attempt: Attempt) => Promise<AttemptOutcome>,
  ): Promise<void> {
    const { config, database, listeners, transport } = this;
    const route = new Route(config.baseUrls, config);
    let knownReplicas: readonly string[] = [];
    let progressMillis = performance.now();
    const recordProgress = (): void => {
      route.recordSuccess();
      progressMillis = performance.now();
    };
    while (!this.isStopped()) {
      // A 421 is newer than the team list, so only a change of that list overrides it.
      const replicas = this.listedReplicas.get(team ?? '') ?? config.baseUrls;
      if (replicas.join() !== knownReplicas.join()) {
        route.updateReplicas((knownReplicas = replicas));
      }
      const baseUrl = route.getBaseUrl();
      try {
        this.repeatedTasks.delete(name);
        const outcome = await runAttempt({
          database,
          listeners,
          transport,
          baseUrl,
          recordProgress,
        });
        if (outcome === 'finished' && !this.repeatedTasks.has(name)) {
          break;
        }
      } catch (error) {
        if (this.isStopped()) {
          break;
        }
        if (
          !this.isFollowing &&
          (!isTransient(error) || performance.now() - progressMillis >= config.retryTimeoutMillis)
        ) {
          this.failedTasks.set(name, error);
          break;
        }
        if (!(error instanceof ApiError && error.status === 421)) {
          listeners.emit('error', error);
        }
        await this.sleep(route.recordFailure(baseUrl, error));
      }
    }
    this.tasks.delete(name);
  }

  private isStopped(): boolean {
    return this.controller.signal.aborted;
  }

  private async awaitTasks(): Promise<void> {
    while (this.tasks.size > 0) {
      await Promise.all(this.tasks.values());
    }
  }

  private throwIfFailed(): void {
    this.controller.signal.throwIfAborted();
    if (this.failedTasks.size > 0) {
      throw this.failedTasks.values().next().value;
    }
  }

  /** Resolves after `delayMillis`, or when the session stops. */
  private sleep(delayMillis: number): Promise<void> {
    return new Promise((resolve) => {
      const wake = (): void => {
        clearTimeout(timer);
        this.sleepers.delete(wake);
        resolve();
      };
      const timer = setTimeout(wake, this.isStopped() ? 0 : delayMillis);
      this.sleepers.add(wake);
    });
  }
}

/** Returns whether repeating the request can succeed. */
function isTransient(error: unknown): boolean {
  if (error instanceof ApiError) {
    return error.status === 421 || error.status === 429 || error.status >= 500;
  }
  return (
    error instanceof NetworkError ||
    error instanceof MalformedDataError ||
    error instanceof GapError
  );
}
