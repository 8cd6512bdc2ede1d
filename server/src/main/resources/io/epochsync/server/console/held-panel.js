import { html, nothing } from 'lit-html';
import { repeat } from 'lit-html/directives/repeat.js';
import { joinPath } from './admin-api.js';
import { openBulkRelease } from './bulk-release.js';
import { setReturnFocus } from './dialog.js';
import { formatTime } from './format.js';
import { Listing, PAGE_SIZE, readListing } from './listing.js';
import { Review } from './review.js';
import { HOLD_REASON_LABELS, renderReasonBadge } from './review-view.js';
import { renderActionButton } from './view.js';

/**
 * @typedef {import('./held-write.js').HeldWrite} HeldWrite
 * @typedef {{teams: {team: string, count: number, oldestHeldAt: string}[], total: number}} Counts
 */

const TEXTS = { title: 'Held writes', searchLabel: 'Part of a patient ID', noun: 'write' };
/** Counting a long queue takes time, so a count is reused for this multiple of that time. */
const COUNT_REUSE_FACTOR = 20;
const STATUS_LABELS = { held: 'Held', discarded: 'Discarded' };

/** The held or the discarded writes. Rows move as the list changes, so a row can only open a review. */
export class HeldPanel {
  #filters = { status: 'held', team: '', reason: '', user: '' };
  /** @type {{counts: Counts, expiryMillis: number}} */
  #lastCount = { counts: { teams: [], total: 0 }, expiryMillis: 0 };
  #listing = new Listing((search, after) => this.#loadPage(search, after));
  poller = this.#listing.poller;
  #api;
  #reviewTeams;

  /** @param {import('./admin-api.js').AdminApi} api */
  constructor(api) {
    this.#api = api;
    this.#reviewTeams = api.findReviewTeams();
    this.#filters.team = this.#reviewTeams?.[0] ?? '';
  }

  render() {
    const { status, reason, user } = this.#filters;
    return this.#listing.render(
      {
        ...TEXTS,
        emptyText: reason || user ? 'No write matches the filters.' : `No write is ${status}.`,
      },
      (writes) =>
        html`<ul>
            ${repeat(
              writes,
              ({ patient, key }) => joinPath(patient, key),
              (write) => this.#renderItem(write),
            )}
          </ul>
          ${status === 'held' && writes.length > 1 ? renderActionButton('Release several…', () => openBulkRelease(this.#api, writes, () => this.#finishDecision())) : nothing}`,
      this.#renderFilters(),
    );
  }

  /**
   * @param {string} search
   * @param {string | undefined} after
   */
  async #loadPage(search, after) {
    const { status, team, user } = this.#filters;
    const reason = status === 'held' ? this.#filters.reason : '';
    const [page, { teams, total }] = await Promise.all([
      readListing(this.#api, 'held', {
        limit: PAGE_SIZE,
        after,
        search,
        status,
        team,
        reason,
        user,
      }),
      this.#readCounts(),
    ]);
    const queueCount = team ? teams.find((queue) => queue.team === team)?.count : total;
    return {
      items: /** @type {HeldWrite[]} */ (page.items),
      next: page.next,
      total: status === 'held' && !search && !reason && !user ? queueCount : undefined,
    };
  }

  async #readCounts() {
    const startMillis = performance.now();
    if (startMillis >= this.#lastCount.expiryMillis) {
      const counts = /** @type {Counts} */ (await this.#api.getJson('held/teams'));
      this.#lastCount = {
        counts,
        expiryMillis: startMillis + COUNT_REUSE_FACTOR * (performance.now() - startMillis),
      };
    }
    return this.#lastCount.counts;
  }

  /** The decided row disappears, so it cannot take the focus back. */
  #finishDecision() {
    setReturnFocus(`[aria-label="${TEXTS.title}"] > .content`);
    this.#lastCount.expiryMillis = 0;
    return this.poller.refresh();
  }

  /** @param {Partial<Record<'status' | 'team' | 'reason' | 'user', string>>} changes */
  #changeFilters(changes) {
    Object.assign(this.#filters, changes);
    this.#listing.startSearch();
  }

  #renderFilters() {
    const buttons = Object.entries(STATUS_LABELS).map(([status, label]) =>
      renderActionButton(label, () => this.#changeFilters({ status }), {
        isPressed: status === this.#filters.status,
      }),
    );
    const changeUser = (/** @type {{target: HTMLInputElement}} */ { target }) =>
      this.#changeFilters({ user: target.value.trim() });
    return html`<div class="actions" role="group" aria-label="Status">${buttons}</div>
      <div class="actions">
        ${this.#renderSelect('Team', 'team', this.#listTeamOptions())}
        ${this.#filters.status === 'held' ? this.#renderSelect('Reason', 'reason', [['', 'Any reason'], ...HOLD_REASON_LABELS]) : nothing}
        <input aria-label="Author" placeholder="Author's user ID" @change=${changeUser} />
      </div>`;
  }

  /** @returns {[string, string][]} */
  #listTeamOptions() {
    const labels = new Map(
      [...(this.#reviewTeams ?? ['']), this.#filters.team].map((team) => [
        team,
        team ? `${team}: none held` : 'All teams',
      ]),
    );
    for (const { team, count, oldestHeldAt } of this.#lastCount.counts.teams) {
      labels.set(
        team,
        `${team}: ${count.toLocaleString('en')} held, since ${formatTime(oldestHeldAt)}`,
      );
    }
    return [...labels].sort(([left], [right]) => (left < right ? -1 : 1));
  }

  /**
   * @param {string} label
   * @param {'team' | 'reason'} filter
   * @param {[value: string, text: string][]} options
   */
  #renderSelect(label, filter, options) {
    const changeValue = (/** @type {{target: HTMLSelectElement}} */ { target }) =>
      this.#changeFilters({ [filter]: target.value });
    return html`<select aria-label=${label} @change=${changeValue}>
      ${repeat(
        options,
        ([value]) => value,
        ([value, text]) =>
          html`<option value=${value} .selected=${value === this.#filters[filter]}>
            ${text}
          </option>`,
      )}
    </select>`;
  }

  /** @param {HeldWrite} write */
  #renderItem(write) {
    const { patient, key, user, heldAt, status } = write;
    const openReview = () => new Review(this.#api, write, () => this.#finishDecision()).open();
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
