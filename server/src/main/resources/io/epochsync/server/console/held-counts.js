import { readListing } from './listing.js';

/**
 * @typedef {{team: string, count: number, oldestHeldAt?: string}} TeamQueue
 * @typedef {{teams: TeamQueue[], total: number}} TeamQueues
 * @typedef {Record<'status' | 'team' | 'search' | 'reason' | 'user', string>} HeldFilters
 */

const MAX_COUNTED_MATCHES = 1000;
/** Counting a long queue takes time, so a count is reused for this multiple of that time. */
const REUSE_FACTOR = 20;
const MAX_REUSE_MILLIS = 5000;

/** Counts held writes, by team or by filter. */
export class HeldCounts {
  /** @type {Map<string, {value: unknown, expiryMillis: number}>} */
  #cache = new Map();
  #api;

  /** @param {import('./admin-api.js').AdminApi} api */
  constructor(api) {
    this.#api = api;
  }

  /** The results of requests that are still running are not cached either. */
  clearCache() {
    this.#cache = new Map();
  }

  async readQueues() {
    return /** @type {TeamQueues} */ (
      await this.#readCached('teams', () => this.#api.getJson('held/teams'))
    );
  }

  /** @param {HeldFilters} filters */
  async countMatches(filters) {
    const { status, team, search, reason, user } = filters;
    if (status === 'held' && !search && !reason && !user) {
      const { teams, total } = await this.readQueues();
      return { total: team ? teams.find((queue) => queue.team === team)?.count : total };
    }
    return this.#readCached(JSON.stringify(filters), async () => {
      const query = { ...filters, limit: MAX_COUNTED_MATCHES };
      const { items, next } = await readListing(this.#api, 'held', query);
      return { total: items.length, isLowerBound: next !== undefined };
    });
  }

  /**
   * @template Value
   * @param {string} key
   * @param {() => Promise<Value>} loadValue
   */
  async #readCached(key, loadValue) {
    const cache = this.#cache;
    const startMillis = performance.now();
    const entry = cache.get(key);
    if (entry && startMillis < entry.expiryMillis) {
      return /** @type {Value} */ (entry.value);
    }
    const value = await loadValue();
    const reuseMillis = REUSE_FACTOR * (performance.now() - startMillis);
    cache.set(key, { value, expiryMillis: startMillis + Math.min(reuseMillis, MAX_REUSE_MILLIS) });
    return value;
  }
}
