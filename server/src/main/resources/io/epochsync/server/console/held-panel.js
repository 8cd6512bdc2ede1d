import { html, nothing } from 'lit-html';
import { repeat } from 'lit-html/directives/repeat.js';
import { joinPath } from './admin-api.js';
import { openBulkRelease } from './bulk-release.js';
import { HeldCounts } from './held-counts.js';
import { Listing, PAGE_SIZE, readListing } from './listing.js';
import { Review } from './review.js';
import { HOLD_REASON_LABELS, renderReasonBadge } from './review-view.js';
import { renderActionButton, renderAge } from './view.js';

/** @typedef {import('./held-write.js').HeldWrite} HeldWrite */

const TEXTS = { title: 'Held writes', searchLabel: 'Part of a patient ID', noun: 'write' };
const STATUS_LABELS = { held: 'Held', discarded: 'Discarded' };

/** The held or the discarded writes. Rows move as the list changes, so a row can only open a review. */
export class HeldPanel {
  #filters = { status: 'held', team: '', reason: '', user: '' };
  #listing = new Listing((search, after) => this.#loadPage(search, after));
  poller = this.#listing.poller;
  #api;

  /** @param {import('./admin-api.js').AdminApi} api */
  constructor(api) {
    this.#api = api;
    this.counts = new HeldCounts(api);
    this.#filters.team = api.findReviewTeams()?.[0] ?? '';
  }

  /** Returns an empty string while all teams are listed. */
  getTeam() {
    return this.#filters.team;
  }

  /** @param {Partial<Record<'status' | 'team' | 'reason' | 'user', string>>} changes */
  changeFilters(changes) {
    Object.assign(this.#filters, changes);
    this.#listing.startSearch();
  }

  render() {
    const { status, reason, user } = this.#getEffectiveFilters();
    const emptyText = reason || user ? 'No write matches the filters.' : `No write is ${status}.`;
    return this.#listing.render(
      { ...TEXTS, emptyText },
      (writes) => this.#renderWrites(writes),
      this.#renderFilters(),
    );
  }

  /** A discarded write no longer has the reason for which it was held. */
  #getEffectiveFilters() {
    return { ...this.#filters, ...(this.#filters.status !== 'held' && { reason: '' }) };
  }

  /**
   * @param {string} search
   * @param {string | undefined} after
   */
  async #loadPage(search, after) {
    const filters = { ...this.#getEffectiveFilters(), search };
    const page = /** @type {import('./listing.js').Page<HeldWrite>} */ (
      await readListing(this.#api, 'held', { ...filters, limit: PAGE_SIZE, after })
    );
    return (after ?? page.next) ? { ...page, ...(await this.counts.countMatches(filters)) } : page;
  }

  #refreshAfterDecision = () => {
    this.counts.clearCache();
    return this.poller.refresh();
  };

  #renderFilters() {
    const statusButtons = Object.entries(STATUS_LABELS).map(([status, label]) =>
      renderActionButton(label, () => this.changeFilters({ status }), {
        isPressed: status === this.#filters.status,
      }),
    );
    const changeFilter = (/** @type {{target: HTMLInputElement}} */ { target }) =>
      this.changeFilters({ [target.name]: target.value.trim() });
    return html`${this.#renderTeam()}
      <div class="actions" @change=${changeFilter}>
        <div class="segmented" role="group" aria-label="Status">${statusButtons}</div>
        <select name="reason" aria-label="Reason" ?hidden=${this.#filters.status !== 'held'}>
          <option value="">Any reason</option>
          ${HOLD_REASON_LABELS.map(([reason, label]) => html`<option value=${reason}>${label}</option>`)}
        </select>
        <input name="user" aria-label="Author" placeholder="Author's ID" autocapitalize="off" />
      </div>`;
  }

  #renderTeam() {
    const { team } = this.#filters;
    const clearButton = this.#api.findReviewTeams()
      ? nothing
      : renderActionButton('Show all teams', () => this.changeFilters({ team: '' }));
    return team
      ? html`<p class="actions">
          <span>Team <strong>${team}</strong></span> ${clearButton}
        </p>`
      : nothing;
  }

  /** @param {HeldWrite[]} writes */
  #renderWrites(writes) {
    const openDialog = () => openBulkRelease(this.#api, writes, this.#refreshAfterDecision);
    const hasBulkRelease =
      this.#filters.status === 'held' && writes.length > 1 && this.#api.canDecide();
    return html`<ul>
        ${repeat(
          writes,
          ({ patient, key }) => joinPath(patient, key),
          (write) => this.#renderWrite(write),
        )}
      </ul>
      ${hasBulkRelease ? html`<div>${renderActionButton('Release several…', openDialog)}</div>` : nothing}`;
  }

  /** @param {HeldWrite} write */
  #renderWrite(write) {
    const { patient, key, user, heldAt, status } = write;
    const openReview = () => new Review(this.#api, write, this.#refreshAfterDecision).open();
    return html`<li class="row">
      <div class="held-summary">
        <p><strong>${patient}</strong> ${renderReasonBadge(write)}</p>
        <p class="hint">${user}, ${renderAge(heldAt)}</p>
        <code class="key" title=${key}>${key}</code>
      </div>
      ${renderActionButton(status === 'held' ? 'Review' : 'Read', openReview)}
    </li>`;
  }
}
