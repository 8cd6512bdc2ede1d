import { html, nothing, render } from 'lit-html';
import { repeat } from 'lit-html/directives/repeat.js';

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
  render(renderPage(), document.body);
}

/**
 * @param {Severity} severity
 * @param {string} text
 */
export function renderBadge(severity, text) {
  return html`<span class="badge ${severity}">${text}</span>`;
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
 * arrive after the first activation has put another button under the pointer or in focus.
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
    ?disabled=${isDisabled}
    @click=${(/** @type {MouseEvent} */ event) => event.detail <= 1 && action()}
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
  return html`<div class="table-scroller">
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
