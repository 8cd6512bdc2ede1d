import { SilenceTimeout } from './silence-timeout.js';

const READ_TIMEOUT_MILLIS = 5000;
const CHANGE_TIMEOUT_MILLIS = 10_000;
const CHANGE_EXPIRY_MILLIS = 30_000;
const RETRY_DELAY_MILLIS = 1000;

/**
 * @typedef {{code?: string, detail?: string, replicas?: string[], serverTime?: string}} Problem
 * @typedef {{user: string, scopes: string[], reviewTeams: string[], nodeUrls: string[]}} Session
 * @typedef {{method: string, headers?: Record<string, string>, body?: string}} RequestOptions
 */

/** A node refused a request. */
export class ProblemError extends Error {
  /**
   * @param {number} status
   * @param {Problem} problem
   */
  constructor(status, problem) {
    super(`${status} ${problem.code ?? 'error'}: ${problem.detail ?? 'no detail'}`);
    this.status = status;
    this.problem = problem;
  }
}

/**
 * @param {unknown} error
 * @param {number} status
 */
export function hasStatus(error, status) {
  return error instanceof ProblemError && error.status === status;
}

/** Calls the administrator API on whichever node answers, for the duration of one sign-in. */
export class AdminApi {
  /** In the order in which they are tried. A node that did not answer moves to the end. */
  #baseUrls;
  /** The server's time minus this computer's, as of the last `request_expired`. */
  #clockOffsetMillis = 0;
  #closeController = new AbortController();
  #pendingChangeCount = 0;
  /** @type {Session} */
  #session = { user: '', scopes: [], reviewTeams: [], nodeUrls: [] };
  #token;

  /**
   * @param {readonly string[]} baseUrls
   * @param {string} token
   */
  constructor(baseUrls, token) {
    this.#baseUrls = new Set(baseUrls);
    this.#token = token;
  }

  /** Aborts all calls with their retries, and makes later ones fail without a request. */
  close() {
    this.#closeController.abort(new Error('The sign-in has ended.'));
  }

  hasPendingChange() {
    return this.#pendingChangeCount > 0;
  }

  /** Reads what the token permits, and the nodes to fail over to. */
  async refreshSession() {
    this.#session = /** @type {Session} */ (await this.getJson('session'));
    this.#baseUrls = new Set([...this.#baseUrls, ...this.#session.nodeUrls]);
  }

  /** Returns the user whom the server records as the actor of each change. */
  getUser() {
    return this.#session.user;
  }

  getNodeUrls() {
    return this.#session.nodeUrls;
  }

  /** @param {string} scope such as `admin:read` */
  hasScope(scope) {
    return this.#session.scopes.includes(scope);
  }

  /** Returns whether the token may decide on the held writes of any team. */
  canDecide() {
    return this.hasScope('admin:write') || this.#session.reviewTeams.length > 0;
  }

  getReviewTeams() {
    return this.#session.reviewTeams;
  }

  /** Returns the teams that the token reviews, or undefined if it reviews none or may read all. */
  findReviewTeams() {
    const { reviewTeams } = this.#session;
    return reviewTeams.length === 0 || this.hasScope('admin:read') ? undefined : reviewTeams;
  }

  /** @param {string} path the part after `/v1/admin/` */
  getBytes(path) {
    return this.#sendToAnyNode(path, { method: 'GET' }, READ_TIMEOUT_MILLIS);
  }

  /** @param {string} path the part after `/v1/admin/` */
  async getText(path) {
    return decodeText(await this.getBytes(path));
  }

  /** @param {string} path the part after `/v1/admin/` */
  async getJson(path) {
    return parseJson(await this.getText(path));
  }

  /**
   * Sends a call that changes something. Every attempt has the same idempotency key and deadline, so
   * the call takes effect at most once, and a delayed attempt expires.
   *
   * @param {string} method
   * @param {string} path the part after `/v1/admin/`
   * @param {object} body
   */
  sendChange(method, path, body = {}) {
    this.#pendingChangeCount++;
    return this.#sendWithRetries(method, path, body).finally(() => this.#pendingChangeCount--);
  }

  /**
   * @param {string} method
   * @param {string} path
   * @param {object} body
   */
  async #sendWithRetries(method, path, body) {
    const key = crypto.randomUUID();
    const deadlineMillis = Date.now() + CHANGE_EXPIRY_MILLIS;
    while (Date.now() < deadlineMillis) {
      const headers = {
        'Content-Type': 'application/json',
        'Idempotency-Key': key,
        'Request-Expires': new Date(deadlineMillis + this.#clockOffsetMillis).toISOString(),
      };
      const options = { method, headers, body: JSON.stringify(body) };
      try {
        return parseJson(
          decodeText(await this.#sendToAnyNode(path, options, CHANGE_TIMEOUT_MILLIS)),
        );
      } catch (error) {
        this.#closeController.signal.throwIfAborted();
        if (error instanceof ProblemError) {
          if (!error.problem.serverTime) {
            throw error;
          }
          this.#clockOffsetMillis = Date.parse(error.problem.serverTime) - Date.now();
        }
        await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MILLIS));
      }
    }
    throw new Error(
      `No node confirmed ${method} /v1/admin/${path} before it expired. It may have taken effect.`,
    );
  }

  /**
   * Returns the body of the first 200 response. Tries each node at most once, and throws a
   * `ProblemError` only for a refusal that another node would repeat.
   *
   * @param {string} path
   * @param {RequestOptions} options
   * @param {number} timeoutMillis how long each node may send nothing
   */
  async #sendToAnyNode(path, options, timeoutMillis) {
    /** @type {Map<string, string>} */
    const failures = new Map();
    /** @type {string[]} */
    let replicas = [];
    for (;;) {
      const baseUrl = [...replicas, ...this.#baseUrls].find((url) => !failures.has(url));
      if (baseUrl === undefined) {
        throw new Error(`No node is available: ${[...failures.values()].join('; ')}`);
      }
      try {
        return await this.#sendToNode(`${baseUrl}/v1/admin/${path}`, options, timeoutMillis);
      } catch (error) {
        this.#closeController.signal.throwIfAborted();
        if (!(error instanceof ProblemError)) {
          failures.set(baseUrl, `${baseUrl} did not answer`);
        } else if (error.status === 421 || error.status >= 500) {
          failures.set(baseUrl, `${baseUrl} answered ${error.message}`);
          replicas = error.problem.replicas ?? replicas;
        } else {
          throw error;
        }
        if (!hasStatus(error, 421) && this.#baseUrls.delete(baseUrl)) {
          this.#baseUrls.add(baseUrl);
        }
      }
    }
  }

  /**
   * @param {string} url
   * @param {RequestOptions} options
   * @param {number} timeoutMillis
   */
  async #sendToNode(url, options, timeoutMillis) {
    const timeout = new SilenceTimeout(url, timeoutMillis);
    let response, body;
    try {
      response = await fetch(url, {
        ...options,
        headers: { ...options.headers, Authorization: `Bearer ${this.#token}` },
        cache: 'no-store',
        signal: AbortSignal.any([this.#closeController.signal, timeout.signal]),
      });
      body = await timeout.readBody(response);
    } finally {
      timeout.cancel();
    }
    this.#closeController.signal.throwIfAborted();
    if (response.ok) {
      return body;
    }
    const isProblem = response.headers.get('Content-Type')?.includes('json');
    throw new ProblemError(
      response.status,
      isProblem
        ? /** @type {Problem} */ (parseJson(decodeText(body)))
        : { detail: response.statusText },
    );
  }
}

/**
 * Joins `segments` to a path in which each of them stays one segment.
 *
 * @param {string[]} segments
 */
export function joinPath(...segments) {
  return segments.map(encodeURIComponent).join('/');
}

/** @param {ArrayBuffer} body */
function decodeText(body) {
  return new TextDecoder().decode(body);
}

/** @type {(text: string) => unknown} */
const parseJson = JSON.parse;
