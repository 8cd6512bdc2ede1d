import { html, nothing } from 'lit-html';
import { formatError } from './format.js';
import { renderAlert, updatePage } from './view.js';

const MAX_FRESH_AGE_MILLIS = 10_000;

/**
 * The latest value of a repeated request, with its age and the error of the last attempt.
 *
 * @template Value
 */
export class Poller {
  /** @type {Value | undefined} */
  value;
  /** @type {unknown} */
  error;
  #loadTimeMillis = 0;
  #requestCount = 0;
  /** @type {number | undefined} undefined while stopped */
  #intervalMillis;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;
  #loadValue;

  /** @param {() => Promise<Value>} loadValue */
  constructor(loadValue) {
    this.#loadValue = loadValue;
  }

  /** @param {number} intervalMillis the time from a response to the next request */
  start(intervalMillis) {
    this.#intervalMillis = intervalMillis;
    void this.refresh();
  }

  stop() {
    this.#intervalMillis = undefined;
    clearTimeout(this.#timer);
  }

  /** Loads the value now. The responses to earlier requests are then ignored. */
  async refresh() {
    clearTimeout(this.#timer);
    const requestNumber = ++this.#requestCount;
    const [result] = await Promise.allSettled([this.#loadValue()]);
    if (requestNumber !== this.#requestCount) {
      return;
    }
    if (result.status === 'fulfilled') {
      this.value = result.value;
      this.error = undefined;
      this.#loadTimeMillis = Date.now();
    } else {
      this.error = result.reason;
    }
    if (this.#intervalMillis !== undefined) {
      this.#timer = setTimeout(() => void this.refresh(), this.#intervalMillis);
    }
    updatePage();
  }

  getAgeMillis() {
    return Date.now() - this.#loadTimeMillis;
  }

  isStale() {
    return this.error !== undefined || this.getAgeMillis() > MAX_FRESH_AGE_MILLIS;
  }
}

/**
 * Renders a card with the value of `poller` and its age. A stale value loses its colors.
 *
 * @template Value
 * @param {string} title
 * @param {Poller<Value>} poller
 * @param {(value: Value) => unknown} renderValue
 */
export function renderPanel(title, poller, renderValue) {
  const { value, error } = poller;
  const age = `Updated ${Math.floor(poller.getAgeMillis() / 1000)} s ago`;
  return html`<section class="card" aria-label=${title}>
    <header>
      <h2>${title}</h2>
      <span class="hint">${value === undefined ? 'No data yet' : age}</span>
    </header>
    <div class="content ${poller.isStale() ? 'stale' : ''}">
      ${value === undefined ? nothing : renderValue(value)}
    </div>
    ${error === undefined ? nothing : renderAlert('error', formatError(error))}
  </section>`;
}
