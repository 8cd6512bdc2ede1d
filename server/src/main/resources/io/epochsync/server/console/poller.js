import { html, nothing } from 'lit-html';
import { formatDuration, formatError } from './format.js';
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
  isLoading = false;
  /** When the request for `value` started, by the wall clock and by the monotonic clock. */
  #requestTime = { wallMillis: 0, monotonicMillis: 0 };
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
    if (this.#intervalMillis === undefined) {
      this.#intervalMillis = intervalMillis;
      void this.refresh();
    }
  }

  stop() {
    this.#intervalMillis = undefined;
    this.#requestCount++;
    clearTimeout(this.#timer);
  }

  /** Drops the value, which does not answer the request that is made now, and loads it again. */
  reload() {
    this.value = undefined;
    this.error = undefined;
    updatePage();
    return this.refresh();
  }

  /** Loads the value now. The responses to earlier requests are then ignored. */
  async refresh() {
    clearTimeout(this.#timer);
    const requestNumber = ++this.#requestCount;
    const requestTime = { wallMillis: Date.now(), monotonicMillis: performance.now() };
    this.isLoading = true;
    const [result] = await Promise.allSettled([this.#loadValue()]);
    if (requestNumber !== this.#requestCount) {
      return;
    }
    this.isLoading = false;
    if (result.status === 'fulfilled') {
      this.value = result.value;
      this.error = undefined;
      this.#requestTime = requestTime;
    } else {
      this.error = result.reason;
    }
    if (this.#intervalMillis !== undefined) {
      this.#timer = setTimeout(() => void this.refresh(), this.#intervalMillis);
    }
    updatePage();
  }

  /** The wall clock can be set back, and the monotonic clock can stop while the computer sleeps. */
  getAgeMillis() {
    const { wallMillis, monotonicMillis } = this.#requestTime;
    return Math.max(Date.now() - wallMillis, performance.now() - monotonicMillis);
  }

  /** A value that is not polled is shown with its age, and does not become stale by it. */
  isStale() {
    const isOverdue =
      this.#intervalMillis !== undefined && this.getAgeMillis() > MAX_FRESH_AGE_MILLIS;
    return this.error !== undefined || isOverdue;
  }
}

/**
 * Renders a card with the value of `poller` and its age. A stale value loses its colors.
 *
 * @template Value
 * @param {string} title
 * @param {Poller<Value>} poller
 * @param {(value: Value) => unknown} renderValue
 * @param {unknown} controls shown also without a value
 */
export function renderPanel(title, poller, renderValue, controls = nothing) {
  const { value, error } = poller;
  const age = `Updated ${formatDuration(poller.getAgeMillis())} ago`;
  const pendingText = poller.isLoading ? 'Loading…' : '';
  return html`<section class="card" aria-label=${title} tabindex="-1">
    <header>
      <h2>${title}</h2>
      <span class="hint">${value === undefined ? pendingText : age}</span>
    </header>
    ${controls} ${error === undefined ? nothing : renderAlert('error', formatError(error))}
    <div class="content ${poller.isStale() ? 'stale' : ''}" tabindex="-1">
      ${value === undefined ? nothing : renderValue(value)}
    </div>
  </section>`;
}
