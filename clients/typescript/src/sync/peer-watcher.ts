import type { ClientConfig } from '../config.js';
import { awaitWithTimeout, runAsPromise } from '../promises.js';
import { parseObject } from '../protocol/json-text.js';
import { createRequestOptions } from './fetch-support.js';
import type { Topology } from './topology.js';

const SHORT_REQUEST_SILENCE_MILLIS = 5_000;
/** A busy node queues these, and each watch costs another node a TLS handshake. */
const BULK_REQUEST_SILENCE_MILLIS = 11_000;
const MIN_BULK_BODY_BYTES = 1_024;
/** A node responds to a watch within about 15 s. */
const TIMEOUT_MILLIS = 20_000;

/** Returns the silence after each of which a request starts a watch. */
export function getSilenceMillis(isPull: boolean, bodyBytes: number): number {
  return isPull || bodyBytes >= MIN_BULK_BODY_BYTES
    ? BULK_REQUEST_SILENCE_MILLIS
    : SHORT_REQUEST_SILENCE_MILLIS;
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

  /** Returns `result`, or throws the result of `createError` if `baseUrl` becomes unreachable. */
  async awaitWhileReachable<T>(
    result: Promise<T>,
    baseUrl: string,
    silenceMillis: number,
    createError: () => Error,
  ): Promise<T> {
    let timer: ReturnType<typeof setInterval> | undefined;
    try {
      return await new Promise<T>((resolve, reject) => {
        result.then(resolve, reject);
        timer = setInterval(() => {
          void this.watchNode(baseUrl).then((isUnreachable) => {
            if (isUnreachable) {
              reject(createError());
            }
          });
        }, silenceMillis);
      });
    } finally {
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
