import { html } from 'lit-html';
import { repeat } from 'lit-html/directives/repeat.js';
import { joinPath } from './admin-api.js';
import { formatTime } from './format.js';
import { Listing, PAGE_SIZE, readListing } from './listing.js';
import { Review } from './review.js';
import { renderReasonBadge } from './review-view.js';
import { renderActionButton } from './view.js';

/** @typedef {import('./held-write.js').HeldWrite} HeldWrite */

const TEXTS = { title: 'Held writes', searchLabel: 'Patient ID' };
const STATUS_LABELS = { held: 'Held', discarded: 'Discarded' };

/** The held or the discarded writes. Rows move as the list changes, so a row can only open a review. */
export class HeldPanel {
  #status = 'held';
  #api;
  /** @type {Listing<HeldWrite>} */
  #listing;

  /** @param {import('./admin-api.js').AdminApi} api */
  constructor(api) {
    this.#api = api;
    this.#listing = new Listing(
      (searchText, after) =>
        /** @type {Promise<import('./listing.js').Page<HeldWrite>>} */ (
          readListing(api, 'held', {
            limit: PAGE_SIZE,
            after,
            patient: searchText,
            status: this.#status,
          })
        ),
    );
    this.poller = this.#listing.poller;
  }

  render() {
    return this.#listing.render(
      { ...TEXTS, emptyText: `No write is ${this.#status}.` },
      (writes) =>
        html`<ul>
          ${repeat(
            writes,
            ({ patient, key }) => joinPath(patient, key),
            (write) => this.#renderItem(write),
          )}
        </ul>`,
      this.#renderStatusFilter(),
    );
  }

  #renderStatusFilter() {
    const buttons = Object.entries(STATUS_LABELS).map(([status, label]) => {
      const selectStatus = () => {
        this.#status = status;
        this.#listing.startSearch();
      };
      return renderActionButton(label, selectStatus, { isPressed: status === this.#status });
    });
    return html`<div class="actions" role="group" aria-label="Status">${buttons}</div>`;
  }

  /** @param {HeldWrite} write */
  #renderItem(write) {
    const { patient, key, user, heldAt, status } = write;
    const openReview = () => new Review(this.#api, write, () => this.poller.refresh()).open();
    return html`<li class="row">
      <div>
        <strong>${patient}</strong> ${renderReasonBadge(write)}
        <p class="hint">${user}, ${formatTime(heldAt)}</p>
        <code class="key">${key}</code>
      </div>
      ${renderActionButton(status === 'held' ? 'Review' : 'Read', openReview)}
    </li>`;
  }
}
