import { html, nothing } from 'lit-html';
import { showStep } from './dialog.js';
import { Poller, renderPanel } from './poller.js';
import { renderActionButton, renderAlert, renderSearchForm } from './view.js';

/**
 * @typedef {object} Change
 * @property {string} label
 * @property {string} scope the scope without which it is not offered
 * @property {unknown} warning the content of its confirmation
 * @property {() => Promise<unknown>} sendRequest
 * @property {string} outcome
 * @property {string} [unknownTargetText] warns in the confirmation that the ID may be mistyped
 * @property {(response: Response) => string | undefined} [findOutcomeWarning] replaces `outcome` if
 *   the change has affected less than that says
 *
 * @typedef {{changed: boolean, affectedTeams?: string[]}} Response
 */

/**
 * @template Value
 * @typedef {object} Lookup
 * @property {string} title
 * @property {string} searchLabel
 * @property {string} purpose shown until an ID is entered
 * @property {(id: string) => string} getPath
 * @property {(value: Value) => unknown} renderValue
 * @property {(id: string, value: Value) => Change | undefined} findChange
 */

/**
 * A panel that reads one object by its ID, and changes it after a confirmation. It does not poll,
 * because a read can scan every team.
 *
 * @template Value
 */
export class LookupPanel {
  #id = '';
  #result = new Poller(() => this.#readValue());
  #api;
  #lookup;

  /**
   * @param {import('./admin-api.js').AdminApi} api
   * @param {Lookup<Value>} lookup
   */
  constructor(api, lookup) {
    this.#api = api;
    this.#lookup = lookup;
  }

  render() {
    const { title, searchLabel, purpose, renderValue } = this.#lookup;
    const form = renderSearchForm(searchLabel, (id) => {
      this.#id = id;
      void this.#result.reload();
    });
    return renderPanel(
      title,
      this.#result,
      (result) =>
        result &&
        html`<div class="row">
            <strong>${result.id}</strong> ${this.#renderChange(result.id, result.value)}
          </div>
          ${renderValue(result.value)}`,
      [form, this.#id ? nothing : html`<p class="hint">${purpose}</p>`],
    );
  }

  async #readValue() {
    const id = this.#id;
    return id
      ? { id, value: /** @type {Value} */ (await this.#api.getJson(this.#lookup.getPath(id))) }
      : undefined;
  }

  /**
   * @param {string} id
   * @param {Value} value
   */
  #renderChange(id, value) {
    const change = this.#lookup.findChange(id, value);
    return change && this.#api.hasScope(change.scope)
      ? renderActionButton(change.label, () => this.#confirmChange(id, change), {
          className: 'danger',
        })
      : nothing;
  }

  /**
   * @param {string} id
   * @param {Change} change
   */
  #confirmChange(
    id,
    { label, warning, sendRequest, outcome, unknownTargetText, findOutcomeWarning },
  ) {
    const title = `${label}: ${id}`;
    const run = async () => {
      const response = /** @type {Response} */ (
        await sendRequest().finally(() => this.#result.refresh())
      );
      const outcomeWarning = findOutcomeWarning?.(response);
      const content = response.changed
        ? renderAlert(outcomeWarning ? 'warning' : 'success', outcomeWarning ?? outcome)
        : renderAlert('info', 'Nothing changed, because an earlier call had already done this.');
      return { title, content };
    };
    showStep({
      title,
      content: [renderAlert('warning', unknownTargetText), warning],
      actions: [{ label: `Yes, ${label.toLowerCase()}`, className: 'danger', run }],
    });
  }
}
