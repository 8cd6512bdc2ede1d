import { html, nothing } from 'lit-html';
import { ClusterPanel } from './cluster-panel.js';
import { HeldPanel } from './held-panel.js';
import { createDevicePanel, createLegalHoldPanel, createUserPanel } from './lookups.js';
import { PurgePanel } from './purge-panel.js';
import { QueuePanel } from './queue-panel.js';
import { StormPanel } from './storm-panel.js';
import { renderBadge } from './view.js';

/**
 * @typedef {Pick<import('./poller.js').Poller<unknown>, 'start' | 'stop'>} Poller
 * @typedef {{poller?: Poller, render: () => unknown}} Panel
 *
 * @typedef {object} Section
 * @property {string} name the URL fragment that selects it
 * @property {string} label
 * @property {Panel[]} panels
 * @property {Panel[]} [backgroundPanels] those that are polled also while another section is shown
 * @property {() => unknown} [renderStatus] shown beside the label
 */

export const POLL_INTERVAL_MILLIS = 2000;

/** The console's sections that a token permits. The URL's fragment selects the one that is shown. */
export class Sections {
  #sections;

  /** @param {import('./admin-api.js').AdminApi} api */
  constructor(api) {
    this.#sections = createSections(api).filter(({ panels }) => panels.length > 0);
  }

  isEmpty() {
    return this.#sections.length === 0;
  }

  /** Polls the panels of the selected section and the background panels, and no others. */
  updatePolling() {
    for (const section of this.#sections) {
      for (const panel of section.panels) {
        if (this.#isSelected(section) || section.backgroundPanels?.includes(panel)) {
          panel.poller?.start(POLL_INTERVAL_MILLIS);
        } else {
          panel.poller?.stop();
        }
      }
    }
  }

  stopPolling() {
    this.#sections.flatMap(({ panels }) => panels).forEach(({ poller }) => poller?.stop());
  }

  renderNavigation() {
    return html`<nav aria-label="Sections">
      ${this.#sections.map(
        (section) =>
          html`<a
            href="#${section.name}"
            aria-current=${this.#isSelected(section) ? 'page' : nothing}
          >
            ${section.label} ${section.renderStatus?.()}
          </a>`,
      )}
    </nav>`;
  }

  /** Hidden sections stay in the document, so that their controls keep their values. */
  renderPanels() {
    return this.#sections.map(
      (section) =>
        html`<div class="section ${section.name}" ?hidden=${!this.#isSelected(section)}>
          ${section.panels.map((panel) => panel.render())}
        </div>`,
    );
  }

  /** @param {Section} section */
  #isSelected(section) {
    const named = this.#sections.find(({ name }) => location.hash === `#${name}`);
    return section === (named ?? this.#sections[0]);
  }
}

/**
 * @param {import('./admin-api.js').AdminApi} api
 * @returns {Section[]}
 */
function createSections(api) {
  /** @type {(scopes: string[], ...panels: Panel[]) => Panel[]} */
  const selectPermitted = (scopes, ...panels) =>
    ['admin:read', ...scopes].some((scope) => api.hasScope(scope)) ? panels : [];
  const cluster = new ClusterPanel(api);
  const overview = selectPermitted(['admin:cluster'], new StormPanel(api), cluster);
  const held = new HeldPanel(api);
  const queues = new QueuePanel(api, held);
  return [
    {
      name: 'overview',
      label: 'Overview',
      panels: overview,
      backgroundPanels: overview,
      renderStatus: () => cluster.renderProblemBadge(),
    },
    {
      name: 'held',
      label: 'Held writes',
      panels: api.findReviewTeams() ? [queues, held] : selectPermitted([], queues, held),
      backgroundPanels: [queues],
      renderStatus: () =>
        queues.writeCount > 0 && !queues.poller.isStale()
          ? renderBadge('warning', queues.writeCount.toLocaleString('en'))
          : nothing,
    },
    {
      name: 'purges',
      label: 'Purges',
      panels: [
        ...selectPermitted(['admin:purge'], new PurgePanel(api)),
        ...selectPermitted(['admin:purge', 'admin:legal-hold'], createLegalHoldPanel(api)),
      ],
    },
    {
      name: 'access',
      label: 'Access',
      panels: selectPermitted(['admin:access'], createUserPanel(api), createDevicePanel(api)),
    },
  ];
}
