import { html } from 'lit-html';
import { repeat } from 'lit-html/directives/repeat.js';
import { joinPath } from './admin-api.js';
import { formatTime } from './format.js';
import { renderReasonBadge } from './held-write.js';
import { Listing, PAGE_SIZE, readListing } from './listing.js';
import { Review } from './review.js';
import { renderActionButton } from './view.js';

/** @typedef {import('./held-write.js').HeldWrite} HeldWrite */

const TEXTS = { title: 'Held writes', searchLabel: 'Patient ID', emptyText: 'No write is held.' };

/** The held-write queue. Its rows move as it changes, so a row can only open a review. */
export class HeldPanel {
  #api;
  /** @type {Listing<HeldWrite>} */
  #listing;

  /** @param {import('./admin-api.js').AdminApi} api */
  constructor(api) {
    this.#api = api;
    this.#listing = new Listing(
      ({ searchText }, after) =>
        /** @type {Promise<import('./listing.js').Page<HeldWrite>>} */ (
          readListing(api, 'held', { limit: PAGE_SIZE, after, patient: searchText })
        ),
    );
    this.poller = this.#listing.poller;
  }

  render() {
    return this.#listing.render(
      TEXTS,
      (writes) =>
        html`<ul>
          ${repeat(
            writes,
            ({ patient, key }) => joinPath(patient, key),
            (write) => this.#renderItem(write),
          )}
        </ul>`,
    );
  }

  /** @param {HeldWrite} write */
  #renderItem(write) {
    const { patient, key, user, heldAt } = write;
    const openReview = () => new Review(this.#api, patient, () => this.poller.refresh()).open(key);
    return html`<li class="row">
      <div>
        <strong>${patient}</strong> ${renderReasonBadge(write)}
        <p class="hint">${user}, ${formatTime(heldAt)}</p>
        <code class="key">${key}</code>
      </div>
      ${renderActionButton('Review', openReview)}
    </li>`;
  }
}
