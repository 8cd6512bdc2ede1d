import { ApiError } from '../errors.js';

/** The upper bounds of the first delay and of all delays between attempts. */
export interface BackoffPolicy {
  readonly initialDelayMillis: number;
  readonly maxDelayMillis: number;
}

/**
 * Chooses the node and the delay for one sequence of requests, such as the pulls of one team.
 *
 * Requests go to the first replica, which is the leader, and to the next one after a failure. A 421
 * replaces the replicas. Only the first 421 after a success is followed without a delay, so nodes
 * that name each other cannot cause a busy loop.
 */
export class Route {
  private replicaIndex = 0;
  private failureCount = 0;
  private wasRedirected = false;

  constructor(
    private replicas: readonly string[],
    private readonly policy: BackoffPolicy,
    private readonly getRandom: () => number = Math.random,
  ) {}

  getBaseUrl(): string {
    return this.replicas[this.replicaIndex] ?? '';
  }

  /** Returns to the leader if `replicas` is not empty and differs from the known list. */
  updateReplicas(replicas: readonly string[]): void {
    if (replicas.length > 0 && replicas.join() !== this.replicas.join()) {
      this.replicas = replicas;
      this.replicaIndex = 0;
    }
  }

  recordSuccess(): void {
    this.failureCount = 0;
    this.wasRedirected = false;
  }

  /**
   * Records that the request to `baseUrl` failed. Returns the delay before the next attempt:
   * `Retry-After` plus 50 to 100% of a bound that doubles with each failure. With a `Retry-After`,
   * the jitter is at least half as wide as it, so that refused clients do not return together.
   */
  recordFailure(baseUrl: string, error: unknown): number {
    const { replicas, retryAfterMillis } =
      error instanceof ApiError ? error : { replicas: [], retryAfterMillis: 0 };
    this.updateReplicas(replicas);
    if (baseUrl === this.getBaseUrl()) {
      this.replicaIndex = (this.replicaIndex + 1) % this.replicas.length;
    }
    if (replicas.length > 0 && !this.wasRedirected) {
      this.wasRedirected = true;
      return 0;
    }
    const bound = Math.min(
      this.policy.maxDelayMillis,
      this.policy.initialDelayMillis * 2 ** this.failureCount++,
    );
    return (
      retryAfterMillis +
      Math.ceil((bound + Math.max(bound, retryAfterMillis) * this.getRandom()) / 2)
    );
  }
}
