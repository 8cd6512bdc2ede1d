import { once } from 'node:events';
import { createServer } from 'node:http';
import { buffer } from 'node:stream/consumers';
import { pipeline } from 'node:stream/promises';
import { waitUntil } from '../support/cluster.js';
import { decodeResults } from '../../dist/protocol/push.js';
import { decodePush } from '../support/push-json.js';

/** The last path segments of a client's requests. */
export const ALL_CALLS = ['teams', 'pull', 'push', 'status'];
const FORWARDED_HEADERS = /^(accept|authorization|content-type|epochsync-.*)$/;

const isRestored = (headers) => (headers.get('epochsync-history') ?? '0') !== '0';

/**
 * The network of one tablet. It blocks calls, loses responses, and records what the server answered
 * to each push. A blocked call gets 401 once the others are idle, which ends a sync without a timeout.
 */
export class Proxy {
  hasShownRestore = false;
  /** The writes that a status call has not known since a restore, which shows their loss without the header. */
  unknownKeys = new Set();
  #server = createServer((request, response) => this.#handleRequest(request, response));
  #faults = { blockedCalls: ALL_CALLS };
  #blockedResponses = [];
  #forwardings = new Set();
  #streams = new Set();
  #pushResults = [];
  #idleTimer;
  #getNodeUrl;

  #hidesHistory;

  /** @param hidesHistory makes a restore look undeclared to the client */
  static async start(getNodeUrl, hidesHistory) {
    const proxy = new Proxy();
    proxy.#getNodeUrl = getNodeUrl;
    proxy.#hidesHistory = hidesHistory;
    await once(proxy.#server.listen(0, '127.0.0.1'), 'listening');
    proxy.url = `http://127.0.0.1:${proxy.#server.address().port}`;
    return proxy;
  }

  /** @param {{blockedCalls: string[], losesPushResponse?: boolean, passesPriorityPulls?: boolean, idleMillis?: number}} faults */
  connect(faults) {
    this.#faults = faults;
  }

  /** Blocks all calls. Returns the push results since `connect`, each with its `token`. */
  async disconnect() {
    this.#faults = { blockedCalls: ALL_CALLS };
    this.#streams.forEach((response) => response.destroy());
    await Promise.all(this.#forwardings);
    this.#scheduleRefusals();
    return this.#pushResults.splice(0);
  }

  close() {
    this.#server.close();
    this.#server.closeAllConnections();
  }

  async #handleRequest(request, response) {
    const body = await buffer(request).catch(() => undefined);
    const call = request.url.split('/').at(-1);
    if (!body || (this.#faults.blockedCalls.includes(call) && !this.#passesPull(call, body))) {
      this.#blockedResponses.push(response);
    } else if (call === 'pull' && JSON.parse(body).follow) {
      this.#streams.add(response);
      await this.#forwardStream(request, body, response).catch(() => response.destroy());
      this.#streams.delete(response);
    } else {
      const forwarding = this.#forwardRequest(call, request, body, response);
      this.#forwardings.add(forwarding);
      await forwarding;
      this.#forwardings.delete(forwarding);
    }
    this.#scheduleRefusals();
  }

  #passesPull(call, body) {
    return call === 'pull' && this.#faults.passesPriorityPulls && JSON.parse(body).priorityPatients;
  }

  #scheduleRefusals() {
    clearTimeout(this.#idleTimer);
    this.#idleTimer = setTimeout(() => {
      for (const response of this.#forwardings.size === 0 ? this.#blockedResponses.splice(0) : []) {
        response
          .writeHead(401, { 'Content-Type': 'application/problem+json' })
          .end(JSON.stringify({ status: 401, code: 'unauthenticated', detail: 'blocked call' }));
      }
    }, this.#faults.idleMillis);
  }

  async #forwardStream(request, body, response) {
    const controller = new AbortController();
    response.on('close', () => controller.abort());
    const {
      status,
      headers,
      body: content,
    } = await this.#fetchFromNode(request, body, controller.signal);
    response.writeHead(status, this.#selectHeaders('pull', headers));
    await pipeline(content, response);
  }

  async #forwardRequest(call, request, body, response) {
    const { status, headers, content } = await waitUntil(() =>
      this.#sendRequest(call, request, body),
    );
    if (call === 'push' && this.#faults.losesPushResponse) {
      this.#faults = { ...this.#faults, blockedCalls: [...this.#faults.blockedCalls, 'push'] };
      response.destroy();
    } else {
      if (call === 'status' && status === 200 && isRestored(headers)) {
        JSON.parse(content)
          .results.filter((result) => result.status === 'unknown' && !result.mayHaveExpired)
          .forEach(({ key }) => this.unknownKeys.add(key));
      }
      // The client must not learn the nodes' own URLs.
      const text = call === 'teams' && String(content).replace(/http:[^"]+/g, this.url);
      response.writeHead(status, this.#selectHeaders(call, headers)).end(text || content);
    }
  }

  #selectHeaders(call, headers) {
    // Without the header, only a pull shows the loss of all applied writes.
    this.hasShownRestore ||= isRestored(headers) && (!this.#hidesHistory || call === 'pull');
    return Object.fromEntries(
      [...headers].filter(
        ([name]) =>
          name === 'content-type' || (name === 'epochsync-history' && !this.#hidesHistory),
      ),
    );
  }

  #fetchFromNode({ url, method, headers }, body, signal) {
    return fetch(this.#getNodeUrl() + url, {
      method,
      headers: Object.entries(headers).filter(([name]) => FORWARDED_HEADERS.test(name)),
      body: method === 'GET' ? undefined : body,
      signal,
    });
  }

  /** Throws if the request must be repeated, so that no write has an unknown outcome. */
  async #sendRequest(call, request, body) {
    const { url, headers } = request;
    const response = await this.#fetchFromNode(request, body);
    const content = Buffer.from(await response.arrayBuffer());
    const results = call === 'push' && response.ok ? decodeResults(content).results : [];
    const keys = results.length > 0 ? decodePush(body).mutations.map(({ key }) => key) : [];
    this.#pushResults.push(
      ...results.map((result, index) => ({
        ...result,
        key: keys[index],
        token: headers.authorization,
      })),
    );
    // Mutations behind any other retry also get `unavailable`, and a repeat would not change that.
    const retryReasons = new Set(
      results.filter(({ status }) => status === 'retry').map(({ reason }) => reason),
    );
    if ([421, 503].includes(response.status) || [...retryReasons].join() === 'unavailable') {
      throw new Error(`${url} got ${response.status}: ${content}`);
    }
    return { status: response.status, headers: response.headers, content };
  }
}
