import { createButton, createElement } from './dom.js';

const PAGE_SIZE = 10;

/** The position in a paged listing. */
export class Pager {
  /** @type {string[]} the `after` of each page from the second to the current one */
  #positions = [];

  getQuery() {
    const after = this.#positions.at(-1);
    return new URLSearchParams({ limit: String(PAGE_SIZE), ...(after && { after }) }).toString();
  }

  /**
   * Returns the buttons for the previous and the next page, or false if there is only one page.
   *
   * @param {string | null | undefined} next the listing's `next`
   * @param {() => Promise<void>} refresh
   */
  createControls(next, refresh) {
    /** @type {(label: string, positions: string[], disabled: boolean) => Node} */
    const createControl = (label, positions, disabled) =>
      createButton(
        label,
        () => {
          this.#positions = positions;
          return refresh();
        },
        { disabled },
      );
    const isFirst = this.#positions.length === 0;
    return (
      !(isFirst && !next) &&
      createElement(
        'nav',
        { className: 'actions' },
        createControl('Previous', this.#positions.slice(0, -1), isFirst),
        createControl('Next', [...this.#positions, next ?? ''], !next),
      )
    );
  }
}
