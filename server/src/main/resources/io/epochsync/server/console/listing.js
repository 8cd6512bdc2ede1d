import { html, nothing } from 'lit-html';
import { Poller, renderPanel } from './poller.js';

export const PAGE_SIZE = 10;

/**
 * @template Item
 * @typedef {{items: Item[], next: string | undefined}} Page
 */

/**
 * Reads `limit` items of a listing, or those up to its end. One response can have fewer.
 *
 * @param {import('./admin-api.js').AdminApi} api
 * @param {string} name the listing's path, and the member that has its items
 * @param {{limit: number, after?: string | undefined, patient?: string}} query
 * @returns {Promise<Page<unknown>>}
 */
export async function readListing(api, name, { limit, after, patient }) {
  /** @type {unknown[]} */
  const items = [];
  do {
    const query = new URLSearchParams({
      limit: String(limit - items.length),
      ...(after && { after }),
      ...(patient && { patient }),
    });
    const response = /** @type {Record<string, unknown>} */ (
      await api.getJson(`${name}?${query.toString()}`)
    );
    items.push(.../** @type {unknown[]} */ (response[name]));
    after = /** @type {string | null} */ (response.next) ?? undefined;
  } while (after && items.length < limit);
  return { items, next: after };
}

/**
 * A panel that polls one page of a searchable listing.
 *
 * @template Item
 */
export class Listing {
  poller = new Poller(() => this.#loadCurrentPage());
  /** `positions` has the `after` of each page from the second to the requested one. */
  #request = { searchText: '', positions: /** @type {string[]} */ ([]) };
  #loadPage;

  /**
   * @param {(search: {searchText: string}, after: string | undefined) => Promise<Page<Item>>} loadPage
   *   gets the same `search` object until the operator submits a search
   */
  constructor(loadPage) {
    this.#loadPage = loadPage;
  }

  /** Goes back from a page that has become empty. */
  async #loadCurrentPage() {
    const request = this.#request;
    const requestedPositions = request.positions;
    for (let positions = requestedPositions; ; positions = positions.slice(0, -1)) {
      const page = await this.#loadPage(request, positions.at(-1));
      if (page.items.length > 0 || positions.length === 0) {
        if (request.positions === requestedPositions) {
          request.positions = positions;
        }
        return { ...page, positions, searchText: request.searchText };
      }
    }
  }

  /**
   * @param {{title: string, searchLabel: string, emptyText: string}} texts
   * @param {(items: Item[]) => unknown} renderItems
   */
  render({ title, searchLabel, emptyText }, renderItems) {
    return renderPanel(title, this.poller, ({ items, next, positions, searchText }) => {
      const hint = searchText ? `Nothing matches "${searchText}".` : emptyText;
      return [
        this.#renderSearchForm(searchLabel),
        items.length > 0 ? renderItems(items) : html`<p class="hint">${hint}</p>`,
        positions.length > 0 || next ? this.#renderPageControls(positions, next) : nothing,
      ];
    });
  }

  /** @param {string} label */
  #renderSearchForm(label) {
    const startSearch = (/** @type {string} */ text) => {
      this.#request = { searchText: text.trim(), positions: [] };
      void this.poller.refresh();
    };
    const onSubmit = (/** @type {Event & {target: HTMLFormElement}} */ event) => {
      event.preventDefault();
      startSearch(event.target.querySelector('input')?.value ?? '');
    };
    const onInput = (/** @type {{target: HTMLInputElement}} */ { target }) => {
      if (target.value === '') {
        startSearch('');
      }
    };
    return html`<form class="actions" role="search" @submit=${onSubmit}>
      <input type="search" aria-label=${label} placeholder=${label} @input=${onInput} />
      <button>Search</button>
    </form>`;
  }

  /**
   * @param {string[]} positions
   * @param {string | undefined} next
   */
  #renderPageControls(positions, next) {
    /** @type {(label: string, target: string[], isDisabled: boolean) => unknown} */
    const renderControl = (label, target, isDisabled) => {
      const openPage = () => {
        this.#request.positions = target;
        void this.poller.refresh();
      };
      return html`<button ?disabled=${isDisabled} @click=${openPage}>${label}</button>`;
    };
    return html`<nav class="actions">
      ${renderControl('Previous', positions.slice(0, -1), positions.length === 0)}
      <span class="hint">Page ${positions.length + 1}</span>
      ${renderControl('Next', [...positions, next ?? ''], !next)}
    </nav>`;
  }
}
