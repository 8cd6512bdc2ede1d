import type { ClientConfig } from '../config.js';
import { awaitWithTimeout, runAsPromise } from '../promises.js';
import { parseObject } from '../protocol/json-text.js';
import { createRequestOptions } from './fetch-support.js';
import type { Topology } from './topology.js';

/** A node that runs sends a keepalive in this time, so a waiting request starts no watch. */
const POST_SILENCE_MILLIS = 3_000;
/** The first request of a sync waits for its TLS handshake, which has no keepalives. */
const GET_SILENCE_MILLIS = 5_000;
/** A stream that waits for its next page gets an empty one every 10 s. */
const BODY_SILENCE_MILLIS = 11_000;
/** A node responds to a watch within about 15 s. */
const TIMEOUT_MILLIS = 20_000;

/** Returns the silence after each of which a request starts a watch. */
export function getSilenceMillis(isPost: boolean, expectsKeepalives: boolean): number {
  if (!isPost) {
    return GET_SILENCE_MILLIS;
  }
  return expectsKeepalives ? POST_SILENCE_MILLIS : BODY_SILENCE_MILLIS;
}

/**
 * Asks another node whether a silent one has failed, until `signal` aborts. A request to a failed
 * node then ends in seconds, while one to a busy node, or on a slow link, keeps its whole timeout.
 * All requests to a node share one watch.
 */
export class PeerWatcher {
  private readonly watchesByUrl = new Map<string, Promise<boolean>>();

  constructor(
    private readonly config: ClientConfig,
    private readonly topology: Topology,
    private readonly signal: AbortSignal,
  ) {}

  /**
   * Returns the result of `start`, or throws that of `createError` if `baseUrl` becomes unreachable.
   * `start` gets a function that ends the current silence.
   */
  async awaitWhileReachable<T>(
    start: (onKeepalive: () => void) => Promise<T>,
    baseUrl: string,
    silenceMillis: number,
    createError: () => Error,
  ): Promise<T> {
    let timer: ReturnType<typeof setInterval> | undefined;
    let hasEnded = false;
    try {
      return await new Promise<T>((resolve, reject) => {
        const restartTimer = (): void => {
          clearInterval(timer);
          if (hasEnded) {
            return;
          }
          timer = setInterval(() => {
            void this.watchNode(baseUrl).then((isUnreachable) => {
              if (isUnreachable && !hasEnded) {
                reject(createError());
              }
            });
          }, silenceMillis);
        };
        restartTimer();
        start(restartTimer).then(resolve, reject);
      });
    } finally {
      hasEnded = true;
      clearInterval(timer);
    }
  }

  private watchNode(baseUrl: string): Promise<boolean> {
    const watch =
      this.watchesByUrl.get(baseUrl) ??
      this.sendWatch(baseUrl).finally(() => this.watchesByUrl.delete(baseUrl));
    this.watchesByUrl.set(baseUrl, watch);
    return watch;
  }

  /** Returns false after any failure of the watch itself. */
  private async sendWatch(baseUrl: string): Promise<boolean> {
    const peerUrl = this.topology.findPeer(baseUrl);
    if (peerUrl === undefined) {
      return false;
    }
    const controller = new AbortController();
    const url = `${peerUrl}/health/peer?url=${encodeURIComponent(baseUrl)}`;
    const text = runAsPromise(() =>
      this.config.fetch(url, createRequestOptions(controller.signal)),
    ).then((response) => response.text());
    try {
      const createError = (): Error => new Error(`${url} sent nothing for ${TIMEOUT_MILLIS} ms`);
      const body = await awaitWithTimeout(text, TIMEOUT_MILLIS, createError, this.signal);
      return parseObject(body).status === 'unreachable';
    } catch {
      return false;
    } finally {
      controller.abort();
    }
  }
}
