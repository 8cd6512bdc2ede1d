const REQUEST_TIMEOUT_MILLIS = 30_000;

/** @typedef {{code?: string, detail?: string, replicas?: string[]}} Problem */

/** A node answered with a status other than 200. */
export class ProblemError extends Error {
  /**
   * @param {number} status
   * @param {string} description
   */
  constructor(status, description) {
    super(`${status} ${description}`);
    this.status = status;
  }
}

/** Calls the administrator API of one node. */
export class AdminApi {
  #baseUrl;
  #token;

  /**
   * @param {string} baseUrl
   * @param {string} token
   */
  constructor(baseUrl, token) {
    this.#baseUrl = baseUrl;
    this.#token = token;
  }

  /**
   * @param {string} path the part after `/v1/admin/`
   * @returns {Promise<unknown>}
   */
  async getJson(path) {
    return parseJson(await this.sendRequest('GET', path));
  }

  /**
   * Returns the text of a 200 response. Follows one 421, and throws for any other status.
   *
   * @param {string} method
   * @param {string} path the part after `/v1/admin/`
   * @param {object} [body]
   */
  async sendRequest(method, path, body) {
    for (let baseUrl = this.#baseUrl, wasRedirected = false; ; wasRedirected = true) {
      const response = await fetch(`${baseUrl}/v1/admin/${path}`, {
        method,
        headers: {
          Authorization: `Bearer ${this.#token}`,
          ...(body && { 'Content-Type': 'application/json' }),
        },
        body: body ? JSON.stringify(body) : null,
        cache: 'no-store',
        signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
      }).catch(() => {
        const advice = wasRedirected
          ? `; use that node's console, or add ${location.origin} to its cors.allowedOrigins`
          : '';
        throw new Error(`${baseUrl} did not answer ${method} /v1/admin/${path}${advice}`);
      });
      const text = await response.text();
      if (response.ok) {
        return text;
      }
      const isProblem = response.headers.get('Content-Type')?.includes('json');
      const {
        code = '',
        detail = response.statusText,
        replicas = [],
      } = /** @type {Problem} */ (isProblem ? parseJson(text) : {});
      if (wasRedirected || replicas[0] === undefined) {
        throw new ProblemError(response.status, `${code}: ${detail}`);
      }
      baseUrl = replicas[0];
    }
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

/** @type {(text: string) => unknown} */
const parseJson = JSON.parse;
