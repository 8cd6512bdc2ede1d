/** @typedef {Node | string | false} Child */
/** @typedef {'success' | 'warning' | 'error' | 'info' | 'neutral'} Severity */

/** @type {WeakMap<Element, string>} */
const renderedData = new WeakMap();

/**
 * Creates an element. A string child becomes a text node and is never parsed as HTML.
 *
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {Child[]} children `false` is left out
 */
export function createElement(tag, properties = {}, ...children) {
  const element = document.createElement(tag);
  Object.assign(element, properties);
  element.append(...children.filter((child) => child !== false));
  return element;
}

/**
 * @param {string} selector
 * @param {ParentNode} root
 */
export function getElement(selector, root = document) {
  const element = root.querySelector(selector);
  if (!(element instanceof HTMLElement)) {
    throw new Error(`no element matches ${selector}`);
  }
  return element;
}

/**
 * @param {Severity} severity
 * @param {string} text
 */
export function createBadge(severity, text) {
  return createElement('span', { className: `badge ${severity}` }, text);
}

/** @param {string} text */
export function createHint(text) {
  return createElement('p', { className: 'hint' }, text);
}

/**
 * Creates a button that is disabled while `action` runs, and that shows the action's error.
 *
 * @param {string} label
 * @param {() => unknown} action
 * @param {Partial<HTMLButtonElement>} properties
 */
export function createButton(label, action, properties = {}) {
  const button = createElement('button', { type: 'button', ...properties }, label);
  button.onclick = async () => {
    button.disabled = true;
    await runAction(action);
    button.disabled = false;
  };
  return button;
}

/**
 * Runs `action` and shows its error, or no error, in the element that matches `errorSelector`.
 *
 * @param {() => unknown} action
 */
export async function runAction(action, errorSelector = '#action-error') {
  try {
    await action();
    getElement(errorSelector).textContent = '';
  } catch (error) {
    getElement(errorSelector).textContent = error instanceof Error ? error.message : String(error);
  }
}

/**
 * Runs `refresh` now and `intervalMillis` after each run has ended.
 *
 * @param {() => unknown} refresh
 * @param {number} intervalMillis
 * @param {string} errorSelector
 */
export function startPolling(refresh, intervalMillis, errorSelector) {
  void runAction(refresh, errorSelector).then(() =>
    setTimeout(startPolling, intervalMillis, refresh, intervalMillis, errorSelector),
  );
}

/**
 * Replaces the children of `container` unless `data` equals that of the last call, so that polling
 * keeps the focus and the text selection.
 *
 * @param {Element} container
 * @param {unknown} data
 * @param {() => Child[]} createChildren
 */
export function renderIfChanged(container, data, createChildren) {
  const json = JSON.stringify([data]);
  if (renderedData.get(container) !== json) {
    container.replaceChildren(...createChildren().filter((child) => child !== false));
    renderedData.set(container, json);
  }
}

/**
 * @param {string[]} headings
 * @param {Child[][]} rows
 */
export function createTable(headings, rows) {
  /** @type {(tag: 'th' | 'td', cells: Child[]) => Node} */
  const createRow = (tag, cells) =>
    createElement('tr', {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement(
    'table',
    {},
    createElement('thead', {}, createRow('th', headings)),
    createElement('tbody', {}, ...rows.map((cells) => createRow('td', cells))),
  );
}

/**
 * Returns, for example, "1 change" or "1,200 changes".
 *
 * @param {number} count
 * @param {string} noun
 */
export function formatCount(count, noun) {
  return `${count.toLocaleString('en')} ${noun}${count === 1 ? '' : 's'}`;
}
