import { joinPath } from './admin-api.js';
import { createBadge, createButton, createElement, createHint, renderIfChanged } from './dom.js';
import { Pager } from './pager.js';

/** @typedef {{patient: string, key: string, user: string, reason: string}} HeldWrite */

/** The held-write queue. A write's field values are requested only when the operator reviews it. */
export class HeldPanel {
  #pager = new Pager();
  #api;
  #container;

  /**
   * @param {import('./admin-api.js').AdminApi} api
   * @param {Element} container
   */
  constructor(api, container) {
    this.#api = api;
    this.#container = container;
  }

  async refresh() {
    const query = this.#pager.getQuery();
    const { held, next } = /** @type {{held: HeldWrite[], next?: string | null}} */ (
      await this.#api.getJson(`held?${query}`)
    );
    if (query === this.#pager.getQuery()) {
      renderIfChanged(this.#container, [query, held, next], () => [
        held.length === 0
          ? createHint('No write is held.')
          : createElement(
              'ul',
              { className: 'held-list' },
              ...held.map((write) => this.#createItem(write)),
            ),
        this.#pager.createControls(next, () => this.refresh()),
      ]);
    }
  }

  /** @param {HeldWrite} write */
  #createItem({ patient, key, user, reason }) {
    const path = joinPath('patients', patient, 'held', key);
    // The response is shown unparsed, because JSON.parse would change the digits of numbers.
    const content = createElement('pre');
    const resolveWrite = async (/** @type {'release' | 'discard'} */ decision) => {
      await this.#api.sendRequest('POST', `${path}/${decision}`);
      await this.refresh();
    };
    return createElement(
      'li',
      {},
      createElement(
        'div',
        {},
        createElement('strong', {}, patient),
        ` by ${user} `,
        createBadge('warning', reason),
        createElement('code', { className: 'key' }, key),
      ),
      createElement(
        'div',
        { className: 'actions' },
        createButton('Review', async () => {
          content.textContent = content.textContent ? '' : await this.#api.sendRequest('GET', path);
        }),
        createButton('Release', () => resolveWrite('release'), {
          className: 'primary',
          disabled: reason === 'key_expired',
        }),
        createButton(
          'Discard',
          () =>
            confirm(`Discard the write of ${user} to ${patient}? This cannot be undone.`) &&
            resolveWrite('discard'),
          { className: 'danger' },
        ),
      ),
      content,
    );
  }
}
