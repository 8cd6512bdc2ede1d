import { html } from 'lit-html';
import { repeat } from 'lit-html/directives/repeat.js';
import { Listing, slicePage } from './listing.js';
import { renderAge, renderBadge } from './view.js';

/** @typedef {import('./held-counts.js').TeamQueue} TeamQueue */

const TEXTS = {
  title: 'Queues by team',
  searchLabel: 'Part of a team ID',
  noun: 'team',
  emptyText: 'No team has a held write.',
};

/** Each team's count of held writes, oldest queue first. A row selects the team of `heldPanel`. */
export class QueuePanel {
  #listing = new Listing((search, after) => this.#loadPage(search, after));
  poller = this.#listing.poller;
  /** The held writes of all teams, as of the last refresh. */
  writeCount = 0;
  #reviewTeams;
  #heldPanel;

  /**
   * @param {import('./admin-api.js').AdminApi} api
   * @param {import('./held-panel.js').HeldPanel} heldPanel
   */
  constructor(api, heldPanel) {
    this.#reviewTeams = api.findReviewTeams() ?? [];
    this.#heldPanel = heldPanel;
  }

  render() {
    return this.#listing.render(
      TEXTS,
      (queues) =>
        html`<div class="queues">
          ${repeat(
            queues,
            ({ team }) => team,
            (queue) => this.#renderQueue(queue),
          )}
        </div>`,
    );
  }

  /**
   * A reviewer's teams are listed also without held writes, because they can have discarded ones.
   *
   * @param {string} search
   * @param {string | undefined} after
   */
  async #loadPage(search, after) {
    const { teams, total } = await this.#heldPanel.counts.readQueues();
    this.writeCount = total;
    const getTime = (/** @type {TeamQueue} */ { oldestHeldAt = '' }) => Date.parse(oldestHeldAt);
    /** @type {TeamQueue[]} */
    const queues = [
      ...teams.toSorted((left, right) => getTime(left) - getTime(right)),
      ...this.#reviewTeams
        .filter((team) => !teams.some((queue) => queue.team === team))
        .map((team) => ({ team, count: 0 })),
    ];
    const part = search.toLowerCase();
    return slicePage(
      queues.filter(({ team }) => team.toLowerCase().includes(part)),
      after,
    );
  }

  /** @param {TeamQueue} queue */
  #renderQueue({ team, count, oldestHeldAt }) {
    return html`<button
      class="row"
      aria-pressed=${team === this.#heldPanel.getTeam()}
      @click=${() => this.#heldPanel.changeFilters({ team })}
    >
      <span>
        <strong>${team}</strong>
        <span class="hint">${oldestHeldAt && html`oldest ${renderAge(oldestHeldAt)}`}</span>
      </span>
      ${renderBadge(count > 0 ? 'warning' : 'neutral', `${count.toLocaleString('en')} held`)}
    </button>`;
  }
}
