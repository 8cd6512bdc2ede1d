import { html, nothing, render } from 'lit-html';
import { repeat } from 'lit-html/directives/repeat.js';
import { saveFocus } from './focus.js';
import { formatDuration, formatTime } from './format.js';

/** @typedef {'success' | 'warning' | 'error' | 'info' | 'neutral'} Severity */

/** @type {() => unknown} */
let renderPage = () => nothing;

/**
 * Makes `renderFunction` the source of the page's content.
 *
 * @param {() => unknown} renderFunction
 */
export function mountPage(renderFunction) {
  renderPage = renderFunction;
  updatePage();
}

/** Renders the current state. Unchanged elements keep their focus, selection and scroll offset. */
export function updatePage() {
  const restoreFocus = saveFocus();
  render(renderPage(), document.body);
  restoreFocus();
}

/**
 * @param {Severity} severity
 * @param {string} text
 */
export function renderBadge(severity, text) {
  return html`<span class="badge ${severity}">${text}</span>`;
}

/** @param {string} time in RFC 3339 format */
export function renderAge(time) {
  const text = `${formatDuration(Date.now() - Date.parse(time))} ago`;
  return html`<time datetime=${time} title=${formatTime(time)}>${text}</time>`;
}

/**
 * Renders nothing if `text` is empty.
 *
 * @param {Severity} severity
 * @param {string | undefined} text
 */
export function renderAlert(severity, text) {
  return text ? html`<p class="alert ${severity}" role="alert">${text}</p>` : nothing;
}

/**
 * Renders a button that ignores key repeats and the further clicks of a double click. Those can
 * arrive after the first activation has put another button under the pointer or in focus. A
 * disabled one has `aria-disabled`, because `disabled` would drop its focus.
 *
 * @param {string} label
 * @param {() => unknown} action
 * @param {{className?: string | undefined, isDisabled?: boolean, isPressed?: boolean}} options
 */
export function renderActionButton(label, action, { className, isDisabled, isPressed } = {}) {
  return html`<button
    type="button"
    class=${className ?? nothing}
    aria-pressed=${isPressed ?? nothing}
    aria-disabled=${isDisabled ?? nothing}
    @click=${(/** @type {MouseEvent} */ event) => !isDisabled && event.detail <= 1 && action()}
    @keydown=${ignoreKeyRepeat}
  >
    ${label}
  </button>`;
}

/** @param {KeyboardEvent} event */
function ignoreKeyRepeat(event) {
  if (event.repeat && (event.key === 'Enter' || event.key === ' ')) {
    event.preventDefault();
  }
}

/**
 * Calls `startSearch` with the text when the form is submitted or its field is cleared.
 *
 * @param {string} label
 * @param {(text: string) => void} startSearch
 */
export function renderSearchForm(label, startSearch) {
  const onSubmit = (/** @type {Event & {target: HTMLFormElement}} */ event) => {
    event.preventDefault();
    startSearch(event.target.querySelector('input')?.value.trim() ?? '');
  };
  const onInput = (/** @type {{target: HTMLInputElement}} */ { target }) => {
    if (target.value === '') {
      startSearch('');
    }
  };
  return html`<form class="actions" role="search" @submit=${onSubmit}>
    <input
      type="search"
      aria-label=${label}
      placeholder=${label}
      autocapitalize="off"
      @input=${onInput}
    />
    <button>Search</button>
  </form>`;
}

/** Returns a field that keeps its text if its dialog step is shown again after an error. */
export function createReferenceField() {
  const input = document.createElement('input');
  return {
    content: html`<label class="actions">Reference (optional) ${input}</label>`,
    getValue: () => input.value.trim() || undefined,
  };
}

/** @param {Record<string, unknown>} properties the content by its label */
export function renderProperties(properties) {
  return html`<dl>
    ${Object.entries(properties).map(
      ([name, value]) =>
        html`<dt>${name}</dt>
          <dd>${value}</dd>`,
    )}
  </dl>`;
}

/**
 * Renders a table in which each row's elements stay with that row's key.
 *
 * @template Row
 * @param {readonly Row[]} rows
 * @param {(row: Row) => unknown} getKey
 * @param {Record<string, (row: Row) => unknown>} columns the cell's content by column heading
 */
export function renderTable(rows, getKey, columns) {
  const renderRow = (/** @type {Row} */ row) =>
    html`<tr>
      ${Object.values(columns).map((renderCell) => html`<td>${renderCell(row)}</td>`)}
    </tr>`;
  return html`<div class="table-scroller" tabindex="0">
    <table>
      <thead>
        <tr>
          ${Object.keys(columns).map((heading) => html`<th>${heading}</th>`)}
        </tr>
      </thead>
      <tbody>
        ${repeat(rows, getKey, renderRow)}
      </tbody>
    </table>
  </div>`;
}
