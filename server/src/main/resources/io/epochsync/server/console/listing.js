import { html, nothing } from 'lit-html';
import { formatCount } from './format.js';
import { Poller, renderPanel } from './poller.js';
import { renderSearchForm } from './view.js';

export const PAGE_SIZE = 10;
export const MAX_LISTING_LIMIT = 10_000;

/**
 * @template Item
 * @typedef {{items: Item[], next: string | undefined, total?: number | undefined,
 *   isLowerBound?: boolean}} Page `isLowerBound` says that the count of `total` stopped at a limit
 */

/**
 * Reads `limit` items of a listing, or those up to its end. One response can have fewer.
 *
 * @param {import('./admin-api.js').AdminApi} api
 * @param {string} name the listing's path
 * @param {{limit: number, after?: string | undefined} & Record<string, string | number | undefined>} query empty filters are left out
 * @param {string} member the member of a response that has its items
 * @returns {Promise<Page<unknown>>}
 */
export async function readListing(api, name, { limit, after, ...filters }, member = name) {
  /** @type {unknown[]} */
  const items = [];
  /** @type {number | undefined} */
  let total;
  do {
    const query = new URLSearchParams({
      limit: String(limit - items.length),
      ...(after && { after }),
      ...Object.fromEntries(
        Object.entries(filters).flatMap(([name, value]) => (value ? [[name, String(value)]] : [])),
      ),
    });
    const response = /** @type {Record<string, unknown>} */ (
      await api.getJson(`${name}?${query.toString()}`)
    );
    items.push(.../** @type {unknown[]} */ (response[member]));
    total ??= /** @type {number | undefined} */ (response.total);
    after = /** @type {string | null} */ (response.next) ?? undefined;
  } while (after && items.length < limit);
  return { items, next: after, total };
}

/**
 * Returns one page of a list that is in memory.
 *
 * @template Item
 * @param {Item[]} allItems
 * @param {string | undefined} after the `next` of the previous page
 * @returns {Page<Item>}
 */
export function slicePage(allItems, after) {
  const startIndex = Number(after ?? 0);
  const endIndex = startIndex + PAGE_SIZE;
  return {
    items: allItems.slice(startIndex, endIndex),
    next: endIndex < allItems.length ? String(endIndex) : undefined,
    total: allItems.length,
  };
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
   * @param {(searchText: string, after: string | undefined) => Promise<Page<Item>>} loadPage
   */
  constructor(loadPage) {
    this.#loadPage = loadPage;
  }

  /** Removes the shown items at once, and loads the first page for `searchText`. */
  startSearch(searchText = this.#request.searchText) {
    this.#request = { searchText, positions: [] };
    void this.poller.reload();
  }

  /** Goes back from a page that has become empty. */
  async #loadCurrentPage() {
    const request = this.#request;
    const requestedPositions = request.positions;
    for (let positions = requestedPositions; ; positions = positions.slice(0, -1)) {
      const page = await this.#loadPage(request.searchText, positions.at(-1));
      if (page.items.length > 0 || positions.length === 0) {
        if (request.positions === requestedPositions) {
          request.positions = positions;
        }
        return { ...page, positions, searchText: request.searchText };
      }
    }
  }

  /**
   * @param {{title: string, searchLabel: string, noun: string, emptyText: string}} texts
   * @param {(items: Item[]) => unknown} renderItems
   * @param {unknown} filters further controls of the search
   */
  render({ title, searchLabel, noun, emptyText }, renderItems, filters = nothing) {
    return renderPanel(
      title,
      this.poller,
      ({ items, next, total = 0, isLowerBound, positions, searchText }) => {
        const countText = `${isLowerBound ? 'At least ' : ''}${formatCount(Math.max(total, items.length), noun)}`;
        const absenceText = searchText ? `Nothing matches "${searchText}".` : emptyText;
        const hint =
          items.length === 0 ? absenceText : `${countText}${searchText && ` for "${searchText}"`}.`;
        return [
          html`<p class="hint">${hint}</p>`,
          items.length > 0 ? renderItems(items) : nothing,
          positions.length > 0 || next ? this.#renderPageControls(positions, next) : nothing,
        ];
      },
      [filters, renderSearchForm(searchLabel, (text) => this.startSearch(text))],
    );
  }

  /**
   * @param {string[]} positions
   * @param {string | undefined} next
   */
  #renderPageControls(positions, next) {
    /** @type {(label: string, target: string[], isDisabled: boolean) => unknown} */
    const renderControl = (label, target, isDisabled) => {
      const openPage = () => {
        if (!isDisabled) {
          this.#request.positions = target;
          void this.poller.refresh();
        }
      };
      return html`<button aria-disabled=${isDisabled} @click=${openPage}>${label}</button>`;
    };
    return html`<div class="actions pages" role="group" aria-label="Pages">
      ${renderControl('Previous', positions.slice(0, -1), positions.length === 0)}
      <span class="hint">Page ${positions.length + 1}</span>
      ${renderControl('Next', [...positions, next ?? ''], !next)}
    </div>`;
  }
}
