import { MAX_LISTING_LIMIT, PAGE_SIZE, readListing } from './listing.js';

/** @typedef {import('./purge-panel.js').Purge} Purge */

/** Searches the purges. Each is read once, because its IDs and its reference never change. */
export class PurgeSearch {
  /** @type {Map<string, {text: string, fencedAt: string}>} by purge ID */
  #entries = new Map();
  #api;

  /** @param {import('./admin-api.js').AdminApi} api */
  constructor(api) {
    this.#api = api;
  }

  /**
   * Returns the IDs of the matching purges, newest first.
   *
   * @param {string} searchText a part of a purge ID, a patient ID or a reference, in any letter case
   */
  async findPurges(searchText) {
    await this.#readNewPurges();
    const part = searchText.toLowerCase();
    return [...this.#entries]
      .filter(([, { text }]) => text.includes(part))
      .sort(([, left], [, right]) => Date.parse(right.fencedAt) - Date.parse(left.fencedAt))
      .map(([purge]) => purge);
  }

  /** Reads from the newest purge on, until as many are known as the server has. */
  async #readNewPurges() {
    /** @type {import('./listing.js').Page<Purge> | undefined} */
    let page;
    let missingCount = PAGE_SIZE;
    do {
      const limit = Math.min(Math.max(missingCount, PAGE_SIZE), MAX_LISTING_LIMIT);
      page = /** @type {import('./listing.js').Page<Purge>} */ (
        await readListing(this.#api, 'purges', { limit, after: page?.next })
      );
      const total = page.total ?? 0;
      if (total < this.#entries.size) {
        // A restore has lost purges.
        this.#entries.clear();
      }
      for (const { purge, patient, reference, fencedAt } of page.items) {
        const text = [purge, patient, reference ?? ''].join('\n').toLowerCase();
        this.#entries.set(purge, { text, fencedAt: fencedAt ?? '' });
      }
      missingCount = total - this.#entries.size;
    } while (page.next && missingCount > 0);
  }
}
