import { canDependOnToken } from '../errors.js';
import { isRemoval } from '../protocol/events.js';
import { KeyedMutex, Semaphore } from '../semaphore.js';
import type { Attempt, AttemptOutcome } from './attempt.js';
import { proveOwner } from './cursor-authentication.js';
import { MAX_PULL_COUNT, PullScheduler } from './pull-scheduler.js';
import { listPushGroups, pushMutations } from './pusher.js';
import type { PushGroup } from './pusher.js';
import { StatusCheck } from './status-check.js';
import type { SyncContext } from './sync-context.js';
import { TaskRunner } from './task-runner.js';

const MAX_PUSH_COUNT = 4;

/**
 * One run of `sync` or one period of following. It has a task for the team list, one for the status
 * of stored writes, one that pulls each team, and one for each `PushGroup`, so an
 * unavailable partition stops no other.
 */
export class SyncSession {
  private readonly runner: TaskRunner;
  private readonly pulls: PullScheduler;
  private readonly pushConnections = new Semaphore(MAX_PUSH_COUNT);
  private readonly pushGroupMutex = new KeyedMutex();
  /** Polls and pushes for a following client during a `sync`, which does not wait for its tasks. */
  private backgroundRunner: TaskRunner | undefined;
  private backgroundStop: Promise<unknown> | undefined;
  private isStopped = false;
  private readonly listenerRemovers: (() => void)[];
  /** Whether a write or a removal may have made the pulls so far insufficient. */
  private needsFinalPull = false;

  constructor(
    private readonly context: SyncContext,
    private readonly isFollowing: boolean,
  ) {
    // The cluster may have been restored since the last session.
    context.isConnected = false;
    this.runner = new TaskRunner(context, isFollowing);
    this.pulls = new PullScheduler(context, this.runner, isFollowing);
    this.listenerRemovers = [
      // No pull reports the purges of a lost patient.
      context.listeners.add('notice', ({ notice }) => {
        if (isRemoval(notice)) {
          this.startStatusCheck();
        }
      }),
      context.listeners.add('requeue', () => this.schedulePushes(this.runner)),
      context.listeners.add('uncheckedWrite', () => this.startStatusCheck()),
      context.listeners.add('outdatedCopy', () => (this.needsFinalPull = true)),
    ];
  }

  /** Pushes the queue and pulls every team until it is current. Throws the first task's error. */
  async syncOnce(): Promise<void> {
    this.start();
    await this.runner.awaitSuccess();
    while (this.needsFinalPull) {
      this.needsFinalPull = false;
      await this.startPulls();
      await this.runner.awaitSuccess();
    }
  }

  /** Starts the tasks. A following session runs them until `stop`. */
  start(): void {
    this.runner.startTask('list', undefined, async ({ transport, route }) => {
      if (await this.startOwnerProofs()) {
        return 'finished';
      }
      try {
        const { routes, capabilities } = await transport.listTeams(route.selectBaseUrl());
        this.context.topology.updateTeams(routes);
        this.context.setCapabilities(capabilities);
        route.recordProgress();
      } finally {
        // The list names the leaders, but removals get through without it, even after a 401.
        // Pulls do not wait for pushes, so that a short connection delivers the removals.
        await this.startPulls();
        await this.startPushes(this.runner);
        this.startStatusCheck();
      }
      if (!this.isFollowing) {
        return 'finished';
      }
      await this.runner.sleep(this.context.config.teamRefreshIntervalMillis);
      return 'incomplete';
    });
  }

  /** Makes the session push what was just queued, if the client is following. */
  notifyWrite(): void {
    const runner = this.isFollowing ? this.runner : this.backgroundRunner;
    if (runner) {
      this.schedulePushes(runner);
    }
  }

  /** Makes a `sync` poll the teams that it is not pulling, and push each new write. */
  startBackgroundTasks(): void {
    if (this.backgroundRunner || this.isStopped) {
      return;
    }
    const runner = (this.backgroundRunner = new TaskRunner(this.context, true));
    let teams: string[] = [];
    runner.startTask('poll', undefined, async ({ database }) => {
      await runner.sleep(this.pulls.getPollIntervalMillis(teams.length));
      if (!(await database.read((state) => state.isOwnerUnproven()))) {
        teams = await database.read(({ replica }) => [...replica.teams.keys()]);
        teams.forEach((team) => this.pulls.startPull(team, runner));
        await this.startPushes(runner, true);
      }
      return 'incomplete';
    });
  }

  /** Aborts their requests. Only `stop` waits for them, because they can be queued behind the sync's. */
  stopBackgroundTasks(): void {
    const runner = this.backgroundRunner;
    this.backgroundRunner = undefined;
    if (runner) {
      this.backgroundStop = Promise.all([this.backgroundStop, runner.stop()]);
    }
  }

  /** Aborts all requests and delays, and resolves when every task has ended. */
  async stop(reason?: unknown): Promise<void> {
    this.isStopped = true;
    this.listenerRemovers.forEach((removeListener) => removeListener());
    this.stopBackgroundTasks();
    await Promise.all([this.runner.stop(reason), this.backgroundStop]);
  }

  private schedulePushes(runner: TaskRunner): void {
    runner.startTask('schedule', undefined, async () => {
      await this.startPushes(runner);
      return 'finished';
    });
  }

  /** Returns whether the session must wait for a cursor to prove the owner, and then start again. */
  private async startOwnerProofs(): Promise<boolean> {
    const teams = await this.context.database.read((state) =>
      state.isOwnerUnproven()
        ? [...state.replica.teams.values()].filter(({ header }) => header.cursor !== null)
        : [],
    );
    for (const { id } of teams) {
      this.runner.startTask(`owner/${id}`, id, async (attempt) => {
        await proveOwner(attempt, id);
        this.start();
        return 'finished';
      });
    }
    return teams.length > 0;
  }

  /** Pulls every stored team, every listed one, and each whose removal can now be confirmed. */
  private async startPulls(): Promise<void> {
    const { database, topology } = this.context;
    const storedTeams = await database.read(({ replica }) => [...replica.teams.keys()]);
    const registeredTeams = (await database.readErasureStatus()).isPending
      ? []
      : this.context.listRegisteredTeams();
    const teams = [
      ...new Set([...storedTeams, ...topology.listTeams(), ...registeredTeams]),
    ].sort();
    (this.isFollowing
      ? teams
      : this.context.pullOrder.sortTasks(teams, MAX_PULL_COUNT, (team) => team)
    ).forEach((team) => this.pulls.startPull(team));
  }

  /** @param skipsRunningTasks whether a task that waits for a quota keeps its delay */
  private async startPushes(runner: TaskRunner, skipsRunningTasks = false): Promise<void> {
    const { database, persistentPush, pushOrder } = this.context;
    const groups = await database.read(({ queue }) => listPushGroups(queue));
    for (const group of pushOrder.sortTasks(groups, MAX_PUSH_COUNT, getPushTaskName)) {
      const { team, isLarge } = group;
      const name = getPushTaskName(group);
      if (skipsRunningTasks && runner.isRunning(name)) {
        continue;
      }
      const { push, largePush } = this.context.getTeamState(team);
      this.needsFinalPull ||= runner === this.runner;
      runner.startTask(name, team, async (attempt) => {
        const sendPush = (pushAttempt: Attempt): Promise<AttemptOutcome> =>
          pushMutations(
            pushAttempt,
            group,
            isLarge ? largePush : push,
            this.context.config.conflictRules,
          );
        let outcome: AttemptOutcome | undefined;
        try {
          outcome = await this.pushGroupMutex.runExclusive(name, () =>
            this.pushConnections.runWithPermit(() =>
              pushOrder.runRequest(name, attempt.transport, () =>
                isLarge
                  ? this.pulls.runLargePush(() => persistentPush.runPush(name, attempt, sendPush))
                  : sendPush(attempt),
              ),
            ),
          );
          return outcome;
        } finally {
          // Any result can move a patient's remaining mutations to a group that has no task. An
          // attempt can throw after it has stored results.
          await this.startPushes(runner, outcome === undefined);
        }
      });
    }
  }

  private startStatusCheck(): void {
    const check = new StatusCheck(this.context.statusSize);
    // Only a call that follows a removal can erase the text of its patient's writes.
    this.runner.startTask(
      'status',
      undefined,
      async (attempt) => {
        const { outcome, needsPull } = await check.requestNextBatch(attempt);
        this.needsFinalPull ||= needsPull;
        return outcome;
      },
      canDependOnToken,
    );
  }
}

function getPushTaskName({ team, isLarge }: PushGroup): string {
  return `push/${isLarge ? 'large' : 'small'}/${team ?? ''}`;
}
