import { ApiError } from '../errors.js';
import { hasAllRemovals } from '../protocol/events.js';
import { KeyedMutex, Semaphore } from '../semaphore.js';
import { hasWebLocks, tryAcquireLock } from '../store/browser-resources.js';
import type { ReleaseLock } from '../store/browser-resources.js';
import type { Attempt } from './attempt.js';
import { pullRemovals } from './cursor-authentication.js';
import { pullTeam } from './puller.js';
import type { PullOutcome, PullRequest } from './puller.js';
import type { SyncContext } from './sync-context.js';
import type { TaskRunner } from './task-runner.js';

// A browser opens 6 connections to one origin. Streams and polls leave one of them for pushes and removals.
const BROWSER_CONNECTION_COUNT = 6;
const MAX_STREAM_COUNT = 3;
export const MAX_PULL_COUNT = 5;
/** The streams that the clients in all tabs together keep open at one node. */
const MAX_BROWSER_STREAM_COUNT = 4;
/** The page size of a pull that is made for its removals. */
const PROBE_PAGE_BYTES = 16 << 10;
/** How long a backlog keeps its connection while another one waits. */
const BACKLOG_TIME_SLICE_MILLIS = 5000;
/** Keeps an idle client at 10 requests a second, up to the maximum interval. */
const POLL_MILLIS_PER_TEAM = 100;
const MAX_SCALED_POLL_INTERVAL_MILLIS = 30_000;

/**
 * Divides a fixed number of connections among any number of teams.
 *
 * The first teams get a connection each. The others take turns: a probe gets a team's removals with
 * little data, and a backlog that remains is pulled in time slices. Even a probe can get a large change,
 * so a team that waits for its turn pulls its removals without a token, which returns no data.
 */
export class PullScheduler {
  private readonly teams = new Set<string>();
  private streamCount = 0;
  private largePushCount = 0;
  private openPullCount = 0;
  private readonly sharedConnections: Semaphore;
  private readonly backlogConnections: Semaphore;
  private readonly removalConnection = new Semaphore(1);
  /** The teams that wait for one of `sharedConnections`. */
  private readonly waitingTeams = new Set<string>();
  private readonly teamMutex = new KeyedMutex();

  constructor(
    private readonly context: SyncContext,
    private readonly runner: TaskRunner,
    private readonly isFollowing: boolean,
  ) {
    const sharedCount = MAX_PULL_COUNT - (isFollowing ? MAX_STREAM_COUNT : 0);
    this.sharedConnections = new Semaphore(sharedCount);
    this.backlogConnections = new Semaphore(sharedCount - 1);
  }

  /**
   * Pulls `team` until it is removed or, unless the session is following, until it is current.
   *
   * @param runner runs the pull, unless it or the session's runner has one for `team`
   */
  startPull(team: string, runner = this.runner): void {
    const name = `pull/${team}`;
    if (this.runner.isRunning(name) || runner.isRunning(name)) {
      return;
    }
    this.teams.add(team);
    runner.startTask(name, team, async (attempt) => {
      const outcome = await this.teamMutex.runExclusive(
        team,
        async () =>
          (await this.pullOnDedicatedConnection(attempt, team)) ??
          (await this.pullInTurn(attempt, team, runner)),
      );
      if (outcome === 'removed') {
        this.context.getTeamState(team).pull.clearBacklog();
      }
      if (outcome === 'removed' || (outcome === 'current' && !this.isFollowing)) {
        this.teams.delete(team);
        return 'finished';
      }
      if (outcome === 'current') {
        await this.runner.sleep(this.getPollIntervalMillis());
      }
      return 'incomplete';
    });
  }

  /** Runs `push`, which can hold a connection for minutes, instead of a stream. */
  async runLargePush<T>(push: () => Promise<T>): Promise<T> {
    this.largePushCount++;
    try {
      return await push();
    } finally {
      this.largePushCount--;
    }
  }

  private countLargePushes(): number {
    const { persistentPush, transfers } = this.context;
    return (
      this.largePushCount +
      persistentPush.countDetachedConnections() +
      transfers.uploader.countConnections()
    );
  }

  /** Only polled teams need the connections that large pushes take. */
  private getMaxStreamCount(): number {
    return MAX_STREAM_COUNT - (this.teams.size > MAX_STREAM_COUNT ? this.countLargePushes() : 0);
  }

  /** Returns whether a browser would queue one of the open pulls and large pushes. */
  private exceedsConnectionLimit(): boolean {
    return this.openPullCount + this.countLargePushes() > BROWSER_CONNECTION_COUNT;
  }

  /** Returns undefined, without a request, if the team cannot have a connection of its own. */
  private async pullOnDedicatedConnection(
    attempt: Attempt,
    team: string,
  ): Promise<PullOutcome | undefined> {
    if (!this.isFollowing) {
      const endMillis = performance.now() + BACKLOG_TIME_SLICE_MILLIS;
      return this.teams.size <= MAX_PULL_COUNT
        ? this.sendPull(attempt, {
            team,
            shouldStop: () => performance.now() > endMillis && this.exceedsConnectionLimit(),
          })
        : undefined;
    }
    if (this.streamCount >= this.getMaxStreamCount() || !this.context.hasStreamingFetch) {
      return undefined;
    }
    this.streamCount++;
    let releaseLock: ReleaseLock | undefined;
    try {
      if (hasWebLocks() && !(releaseLock = await this.tryAcquireStreamLock(team))) {
        return undefined;
      }
      return await this.sendPull(attempt, {
        team,
        follow: true,
        shouldStop: ({ hasMore }) =>
          this.streamCount > this.getMaxStreamCount() ||
          (!hasMore && attempt.route.shouldMoveToLeader()),
      });
    } finally {
      await releaseLock?.();
      this.streamCount--;
    }
  }

  private async tryAcquireStreamLock(team: string): Promise<ReleaseLock | undefined> {
    const { topology } = this.context;
    const [baseUrl = ''] = topology.sortByHealth(topology.getReplicas(team));
    let releaseLock;
    for (let index = 0; index < MAX_BROWSER_STREAM_COUNT && !releaseLock; index++) {
      releaseLock = await tryAcquireLock(`epochsync-stream:${index}:${baseUrl}`);
    }
    return releaseLock;
  }

  private async pullInTurn(
    attempt: Attempt,
    team: string,
    runner: TaskRunner,
  ): Promise<PullOutcome> {
    const sendProbe = (): Promise<PullOutcome> =>
      this.runOnSharedConnection(team, runner, () =>
        this.sendPull(attempt, {
          team,
          maxBytes: PROBE_PAGE_BYTES,
          isProbe: true,
          shouldStop: hasAllRemovals,
        }),
      );
    // A page that needs more time than a probe has is a backlog.
    const hasSlowPage = this.context.getTeamState(team).pull.downloadMillis > 0;
    const outcome = hasSlowPage ? 'backlog' : await sendProbe();
    if (outcome !== 'backlog') {
      return outcome;
    }
    // A backlog that gets no turn within the poll interval is probed again.
    if (!(await this.backlogConnections.acquirePermit(this.getPollIntervalMillis()))) {
      return hasSlowPage ? sendProbe() : outcome;
    }
    try {
      return await this.runOnSharedConnection(team, runner, () => {
        const endMillis = performance.now() + BACKLOG_TIME_SLICE_MILLIS;
        return this.sendPull(attempt, {
          team,
          shouldStop: () =>
            performance.now() > endMillis &&
            (this.backlogConnections.hasWaiters() || this.exceedsConnectionLimit()),
        });
      });
    } finally {
      this.backlogConnections.releasePermit();
    }
  }

  private runOnSharedConnection(
    team: string,
    runner: TaskRunner,
    action: () => Promise<PullOutcome>,
  ): Promise<PullOutcome> {
    this.waitingTeams.add(team);
    const timer = setInterval(
      () => this.startRemovalPull(team, runner),
      this.getPollIntervalMillis(),
    );
    return this.sharedConnections.runWithPermit(() => {
      clearInterval(timer);
      this.waitingTeams.delete(team);
      return action();
    });
  }

  /** It follows a redirect, and ignores other failures, because the team's own pull is still to come. */
  private startRemovalPull(team: string, runner: TaskRunner): void {
    const name = `removals/${team}`;
    if (runner.isRunning(name)) {
      return;
    }
    runner.startTask(name, team, async (attempt) => {
      try {
        await this.removalConnection.runWithPermit(async () => {
          if (this.waitingTeams.has(team)) {
            const isStored = (): Promise<boolean> =>
              attempt.database.read(({ replica }) => replica.teams.has(team));
            const wasStored = await isStored();
            await pullRemovals(attempt, team, true);
            // The confirmation does not wait for a connection, because a restart would forget it.
            if (wasStored && !(await isStored())) {
              await this.sendPull(attempt, {
                team,
                maxBytes: PROBE_PAGE_BYTES,
                isProbe: true,
                shouldStop: () => true,
              });
            }
          }
        });
      } catch (error) {
        if (error instanceof ApiError && error.status === 421) {
          throw error;
        }
      }
      return 'finished';
    });
  }

  private async sendPull(attempt: Attempt, request: PullRequest): Promise<PullOutcome> {
    const { team } = request;
    this.openPullCount++;
    try {
      return await this.context.pullOrder.runRequest(team, attempt.transport, () =>
        pullTeam(attempt, request, this.context.getTeamState(team).pull),
      );
    } finally {
      this.openPullCount--;
    }
  }

  getPollIntervalMillis(teamCount = this.teams.size): number {
    return Math.max(
      this.context.config.pollIntervalMillis,
      Math.min(teamCount * POLL_MILLIS_PER_TEAM, MAX_SCALED_POLL_INTERVAL_MILLIS),
    );
  }
}
