import { html, nothing } from 'lit-html';
import { repeat } from 'lit-html/directives/repeat.js';
import { joinPath } from './admin-api.js';
import { renderDevices } from './device-table.js';
import { formatCount, formatTime } from './format.js';
import { Listing, PAGE_SIZE, readListing, slicePage } from './listing.js';
import { PurgeSearch } from './purge-search.js';
import { renderAge, renderBadge, renderProperties } from './view.js';

/**
 * @typedef {{purge: string, patient: string, records: string[], missingRecords: string[],
 *   key?: string, status: string, actor: string,
 *   reference: string | null, fencedAt: string | null, erasedAt: string | null}} Purge
 * @typedef {Purge & {pendingReplicas: number[], pendingDevices: import('./device-table.js').Device[]}} PurgeDetail
 * @typedef {import('./listing.js').Page<Purge>} PurgePage
 */

const TEXTS = {
  title: 'Purges',
  searchLabel: 'Patient ID, purge ID or reference',
  noun: 'purge',
  emptyText: 'Nothing has been purged.',
};

/** The purges, with the nodes and the devices that may still hold their data. */
export class PurgePanel {
  #listing = new Listing((searchText, after) => this.#loadPage(searchText, after));
  poller = this.#listing.poller;
  #api;
  #search;

  /** @param {import('./admin-api.js').AdminApi} api */
  constructor(api) {
    this.#api = api;
    this.#search = new PurgeSearch(api);
  }

  render() {
    return this.#listing.render(
      TEXTS,
      (purges) => html`<div>${repeat(purges, ({ purge }) => purge, renderPurge)}</div>`,
    );
  }

  /**
   * @param {string} searchText
   * @param {string | undefined} after
   */
  async #loadPage(searchText, after) {
    const { items, ...page } = searchText
      ? slicePage(await this.#search.findPurges(searchText), after)
      : await this.#readPurges(after);
    const details = items.map((purge) => this.#api.getJson(joinPath('purges', purge)));
    return { ...page, items: /** @type {PurgeDetail[]} */ (await Promise.all(details)) };
  }

  /** @param {string | undefined} after */
  async #readPurges(after) {
    const page = /** @type {PurgePage} */ (
      await readListing(this.#api, 'purges', { limit: PAGE_SIZE, after })
    );
    return { ...page, items: page.items.map(({ purge }) => purge) };
  }
}

/** @param {PurgeDetail} purge */
function renderPurge(purge) {
  const { patient, records, missingRecords, key, reference, pendingDevices } = purge;
  const recordTarget = records.length === 0 ? '' : `${formatCount(records.length, 'record')} of `;
  const target = key ? 'A discarded write of ' : recordTarget;
  const properties = {
    'Purge ID': purge.purge,
    'Requested by': purge.actor,
    ...(key ? { 'Write key': key } : { Records: records.join(', ') || 'the whole patient' }),
    ...(missingRecords.length > 0 && { 'Unknown records': missingRecords.join(', ') }),
    'Fenced at': formatTime(purge.fencedAt),
    'Erased at': purge.erasedAt ? formatTime(purge.erasedAt) : 'not yet',
    'Erasure pending on': purge.pendingReplicas.map((id) => `node ${id}`).join(', ') || 'no node',
  };
  const hasDevices = pendingDevices.length > 0;
  const deviceCount = `${formatCount(pendingDevices.length, 'device')} pending`;
  return html`<details>
    <summary class="row">
      <div>
        ${target}<strong>${patient}</strong>
        <p class="hint">
          ${reference && `${reference}, `}${purge.fencedAt && renderAge(purge.fencedAt)}
        </p>
        ${renderMissingRecords(purge)}
      </div>
      <span class="badges">
        ${hasDevices ? renderBadge('neutral', deviceCount) : nothing} ${renderStatusBadge(purge)}
      </span>
    </summary>
    ${renderProperties(properties)}
    ${renderDevices('These devices may still hold the purged data:', pendingDevices)}
  </details>`;
}

/**
 * An unknown ID can be a mistyped one, so the data that was meant may still exist.
 *
 * @param {Purge} purge
 */
function renderStatusBadge({ records, missingRecords, status }) {
  if (missingRecords.length === 0) {
    return renderBadge(status === 'erased' ? 'success' : 'warning', status);
  }
  return missingRecords.length === records.length
    ? renderBadge('error', 'nothing matched')
    : renderBadge(
        'warning',
        `${records.length - missingRecords.length} of ${records.length} ${status}`,
      );
}

/** @param {Purge} purge */
function renderMissingRecords({ missingRecords: { length } }) {
  const text = `${formatCount(length, 'unknown record ID')} ${length === 1 ? 'was' : 'were'} blocked.`;
  return length > 0 ? html`<p class="hint">${text} Check for a typing error.</p>` : nothing;
}
