import { ApiError, getRetryAfterMillis, isQueued, isTransient, NetworkError } from '../errors.js';
import type { Topology } from './topology.js';

/** How long a stream stays at a follower after the listed leader has failed or redirected it. */
const MIN_FOLLOWER_STREAM_MILLIS = 60_000;

/** A node rounds the `Retry-After` of a queued request down to seconds. */
const QUEUED_JITTER_MILLIS = 1000;

/** The upper bounds of the first delay and of all delays between attempts. */
export interface BackoffPolicy {
  readonly initialDelayMillis: number;
  readonly maxDelayMillis: number;
}

/**
 * Chooses the node and the delay for one sequence of requests, such as the pulls of one team.
 *
 * A request goes to the first replica that has not failed since the last progress. The leader is
 * first, and nodes that did not answer are last. A 421 replaces the replicas until the team is
 * current or the team list changes. Only the first 421 after progress is followed without a delay,
 * so nodes that name each other cannot cause a busy loop.
 */
export class Route {
  private listedReplicas: readonly string[] = [];
  private replicas: readonly string[] = [];
  private readonly failedUrls = new Set<string>();
  private baseUrl = '';
  private requestMillis = 0;
  private failureCount = 0;
  private wasRedirected = false;
  /** The time of the first request after the last progress. Waiting for a turn does not count. */
  private stallStartMillis: number | undefined;

  constructor(
    private readonly topology: Topology,
    private readonly team: string | undefined,
    private readonly policy: BackoffPolicy,
    private readonly getRandom: () => number = Math.random,
  ) {}

  /** Returns the node for a request that starts now. */
  selectBaseUrl(): string {
    const listedReplicas = this.topology.getReplicas(this.team);
    if (listedReplicas.join() !== this.listedReplicas.join()) {
      this.replicas = this.listedReplicas = listedReplicas;
      this.failedUrls.clear();
    }
    this.requestMillis = performance.now();
    this.stallStartMillis ??= this.requestMillis;
    if (this.replicas.every((url) => this.failedUrls.has(url))) {
      this.failedUrls.clear();
    }
    const candidates = this.replicas.filter((url) => !this.failedUrls.has(url));
    return (this.baseUrl = this.topology.sortByHealth(candidates)[0] ?? '');
  }

  /** Returns the node of the latest request. */
  getBaseUrl(): string {
    return this.baseUrl;
  }

  /** Returns whether a stream that is open at a follower should be opened at the leader instead. */
  shouldMoveToLeader(): boolean {
    const replicas = this.topology.getReplicas(this.team);
    const [leader] = replicas;
    return (
      leader !== this.baseUrl &&
      leader === this.topology.sortByHealth(replicas)[0] &&
      (leader !== this.listedReplicas[0] ||
        performance.now() - this.requestMillis > MIN_FOLLOWER_STREAM_MILLIS)
    );
  }

  getMillisWithoutProgress(): number {
    return this.stallStartMillis === undefined ? 0 : performance.now() - this.stallStartMillis;
  }

  /** Resets the backoff and the retry timeout. */
  recordProgress(): void {
    this.failedUrls.clear();
    this.failureCount = 0;
    this.wasRedirected = false;
    this.stallStartMillis = undefined;
  }

  /** Makes the next request go to the listed leader again. */
  forgetRedirect(): void {
    this.replicas = this.listedReplicas;
  }

  /**
   * Records that the last request failed. Returns the delay before the next attempt:
   * `Retry-After` plus 50 to 100% of a bound that doubles with each failure. With a `Retry-After`,
   * the jitter is at least half as wide as it, so that refused clients do not return together.
   * A request that a node has queued returns to that node, at the time that it has named.
   */
  recordFailure(error: unknown): number {
    const replicas = error instanceof ApiError ? error.replicas : [];
    const retryAfterMillis = getRetryAfterMillis(error);
    if (isQueued(error)) {
      this.topology.recordQueued();
      this.failureCount = 0;
      this.wasRedirected = false;
      this.stallStartMillis = undefined;
      return retryAfterMillis + Math.ceil(QUEUED_JITTER_MILLIS * this.getRandom());
    }
    if (replicas.length > 0) {
      this.replicas = replicas;
    }
    // A stream that breaks after some pages is opened at the same node, unless that does not answer.
    if (error instanceof NetworkError ? this.stallStartMillis !== undefined : isTransient(error)) {
      this.failedUrls.add(this.baseUrl);
    }
    if (replicas.length > 0 && !this.wasRedirected) {
      this.wasRedirected = true;
      return 0;
    }
    if (this.replicas.every((url) => this.failedUrls.has(url))) {
      this.forgetRedirect();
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
