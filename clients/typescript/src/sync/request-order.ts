import type { Transport } from './transport.js';

const PRIORITY_RANK = -1;

/**
 * Orders the tasks of a sync that wait for a connection, so that syncs with a timeout reach them all.
 * The task whose last request is oldest is first.
 */
export class RequestOrder {
  private readonly ranksByKey = new Map<string, number>();
  private requestCount = 0;

  /**
   * Runs the request of task `key`. If it is aborted, the task is first in the next sync, or else it
   * could be the last one in each. That does not repeat, because a request can outlast any sync.
   */
  async runRequest<T>(key: string, transport: Transport, request: () => Promise<T>): Promise<T> {
    // A stopped session still gives each waiting task its turn.
    if (transport.isAborted()) {
      return request();
    }
    const hadPriority = this.ranksByKey.get(key) === PRIORITY_RANK;
    this.ranksByKey.set(key, ++this.requestCount);
    try {
      return await request();
    } finally {
      if (transport.isAborted() && !hadPriority) {
        this.ranksByKey.set(key, PRIORITY_RANK);
      }
    }
  }

  /**
   * Returns `tasks` in that order. Those without a request are shuffled, because in a fixed order,
   * processes that each have only one sync would never reach the last ones.
   */
  sortTasks<Task>(
    tasks: readonly Task[],
    connectionCount: number,
    getKey: (task: Task) => string,
  ): readonly Task[] {
    return tasks.length <= connectionCount
      ? tasks
      : tasks
          .map((task) => ({ task, rank: this.ranksByKey.get(getKey(task)) ?? -Math.random() }))
          .sort((left, right) => left.rank - right.rank)
          .map(({ task }) => task);
  }
}
