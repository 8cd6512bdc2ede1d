import { html, nothing } from 'lit-html';
import { repeat } from 'lit-html/directives/repeat.js';
import { joinPath } from './admin-api.js';
import { formatCount, formatTime } from './format.js';
import { Listing, PAGE_SIZE, readListing } from './listing.js';
import { renderBadge, renderTable } from './view.js';

/**
 * @typedef {{team: string, user: string, device: string, lastSyncAt?: string | null}} PendingDevice
 * @typedef {{purge: string, patient: string, records: string[], status: string, actor: string,
 *   reference: string | null, fencedAt: string | null, erasedAt: string | null}} Purge
 * @typedef {Purge & {pendingReplicas: number[], pendingDevices: PendingDevice[]}} PurgeDetail
 * @typedef {import('./listing.js').Page<Purge>} PurgePage
 */

const SCAN_PAGE_SIZE = 10_000;
const TEXTS = {
  title: 'Purges',
  searchLabel: 'Patient ID, purge ID or reference',
  emptyText: 'Nothing has been purged.',
};

/** The purges, with the nodes and the devices that may still hold their data. */
export class PurgePanel {
  /** @type {WeakMap<object, Purge[]>} by search, so that polling does not repeat the scan */
  #matches = new WeakMap();
  #listing = new Listing((search, after) => this.#loadPage(search, after));
  poller = this.#listing.poller;
  #api;

  /** @param {import('./admin-api.js').AdminApi} api */
  constructor(api) {
    this.#api = api;
  }

  render() {
    return this.#listing.render(
      TEXTS,
      (purges) => html`<div>${repeat(purges, ({ purge }) => purge, renderPurge)}</div>`,
    );
  }

  /**
   * @param {{searchText: string}} search
   * @param {string | undefined} after
   */
  async #loadPage(search, after) {
    const { items, next } = await (search.searchText
      ? this.#readMatches(search, Number(after ?? 0))
      : this.#readPurges(PAGE_SIZE, after));
    const details = items.map(({ purge }) => this.#api.getJson(joinPath('purges', purge)));
    return { items: /** @type {PurgeDetail[]} */ (await Promise.all(details)), next };
  }

  /**
   * @param {number} limit
   * @param {string | undefined} after
   */
  #readPurges(limit, after) {
    return /** @type {Promise<PurgePage>} */ (readListing(this.#api, 'purges', { limit, after }));
  }

  /**
   * @param {{searchText: string}} search
   * @param {number} startIndex
   */
  async #readMatches(search, startIndex) {
    const matches = this.#matches.get(search) ?? (await this.#findPurges(search.searchText));
    this.#matches.set(search, matches);
    const endIndex = startIndex + PAGE_SIZE;
    return {
      items: matches.slice(startIndex, endIndex),
      next: endIndex < matches.length ? String(endIndex) : undefined,
    };
  }

  /** @param {string} text a whole ID, or a part of a reference */
  async #findPurges(text) {
    const isMatch = (/** @type {Purge} */ { purge, patient, reference }) =>
      purge === text || patient === text || reference?.toLowerCase().includes(text.toLowerCase());
    /** @type {Purge[]} */
    const matches = [];
    /** @type {PurgePage | undefined} */
    let page;
    do {
      page = await this.#readPurges(SCAN_PAGE_SIZE, page?.next);
      matches.push(...page.items.filter(isMatch));
    } while (page.next);
    return matches;
  }
}

/** @param {PurgeDetail} purge */
function renderPurge(purge) {
  const { patient, records, reference, status, pendingDevices } = purge;
  const target = records.length === 0 ? '' : `${formatCount(records.length, 'record')} of `;
  const properties = {
    'Purge ID': purge.purge,
    'Requested by': purge.actor,
    Records: records.join(', ') || 'the whole patient',
    'Fenced at': formatTime(purge.fencedAt),
    'Erased at': purge.erasedAt ? formatTime(purge.erasedAt) : 'not yet',
    'Pending nodes': purge.pendingReplicas.join(', ') || 'none',
  };
  const hasDevices = pendingDevices.length > 0;
  const deviceCount = `${formatCount(pendingDevices.length, 'device')} pending`;
  return html`<details>
    <summary class="row">
      <div>
        ${target}<strong>${patient}</strong>
        <p class="hint">${reference}</p>
      </div>
      <span class="badges">
        ${hasDevices ? renderBadge('neutral', deviceCount) : nothing}
        ${renderBadge(status === 'erased' ? 'success' : 'warning', status)}
      </span>
    </summary>
    <dl>
      ${Object.entries(properties).map(
        ([name, value]) =>
          html`<dt>${name}</dt>
            <dd>${value}</dd>`,
      )}
    </dl>
    ${hasDevices ? renderDevices(pendingDevices) : nothing}
  </details>`;
}

/** @param {PendingDevice[]} devices */
function renderDevices(devices) {
  return html`<p class="hint">These devices may still hold the purged data:</p>
    ${renderTable(devices, ({ team, user, device }) => joinPath(team, user, device), {
      Team: ({ team }) => team,
      User: ({ user }) => user,
      Device: ({ device }) => device,
      'Last sync': ({ lastSyncAt }) => formatTime(lastSyncAt),
    })}`;
}
