import { html } from 'lit-html';
import { hasStatus, joinPath, ProblemError } from './admin-api.js';
import { showLoadedStep } from './dialog.js';
import { parseHeldWrite, renderHeldWrite } from './held-write.js';
import { readListing } from './listing.js';
import { renderAlert } from './view.js';

const MAX_WRITE_COUNT = 50;

/**
 * @typedef {import('./dialog.js').Step} Step
 * @typedef {import('./dialog.js').Action} Action
 * @typedef {import('./held-write.js').HeldWrite} HeldWrite
 * @typedef {import('./held-write.js').HeldWriteDetail} HeldWriteDetail
 * @typedef {{version: number, duplicate?: boolean}} Result
 * @typedef {'release' | 'copy' | 'discard'} Decision
 */

/**
 * The dialog steps in which an operator decides on held writes of one patient. A decision names
 * exactly the keys that its step shows, and the patient version at which they were read.
 */
export class Review {
  /** @type {string[]} the keys that can be released together, in the order of their arrival */
  #releasableKeys = [];
  #hasMoreWrites = false;
  #api;
  #patient;
  #title;
  #onDecision;

  /**
   * @param {import('./admin-api.js').AdminApi} api
   * @param {string} patient
   * @param {() => unknown} onDecision
   */
  constructor(api, patient, onDecision) {
    this.#api = api;
    this.#patient = patient;
    this.#title = `Review for patient ${patient}`;
    this.#onDecision = onDecision;
  }

  /** @param {string} key */
  open(key) {
    return showLoadedStep(this.#title, async () => {
      const query = { patient: this.#patient, limit: MAX_WRITE_COUNT + 1 };
      const { items } = await readListing(this.#api, 'held', query);
      this.#hasMoreWrites = items.length > MAX_WRITE_COUNT;
      this.#releasableKeys = getKeys(
        /** @type {HeldWrite[]} */ (items)
          .slice(0, MAX_WRITE_COUNT)
          .filter((write) => !isExpired(write)),
      );
      return this.#loadStep([key]);
    });
  }

  /**
   * Returns those of `keys` that are still held.
   *
   * @param {string[]} keys
   */
  async #readWrites(keys) {
    const readWrite = async (/** @type {string} */ key) => {
      try {
        return [parseHeldWrite(await this.#api.getText(this.#getPath(key)))];
      } catch (error) {
        if (hasStatus(error, 404)) {
          return [];
        }
        throw error;
      }
    };
    return (await Promise.all(keys.map(readWrite))).flat();
  }

  /** @param {string[]} segments */
  #getPath(...segments) {
    return joinPath('patients', this.#patient, 'held', ...segments);
  }

  /**
   * @param {string[]} keys
   * @returns {Promise<Step>}
   */
  async #loadStep(keys, warning = '') {
    return this.#createDecisionStep(await this.#readWrites(keys), warning);
  }

  /**
   * Returns a step that shows `writes` until the server has other values, so that purged text does
   * not stay on the page.
   *
   * @param {HeldWriteDetail[]} writes
   * @param {string} warning
   * @param {Action[]} actions
   * @returns {Step}
   */
  #createStep(writes, warning, actions) {
    if (writes.length === 0) {
      const text = 'This is no longer held: it was released, discarded or purged.';
      return {
        title: this.#title,
        content: [renderAlert('warning', warning), html`<p>${text}</p>`],
      };
    }
    const findReplacement = async () => {
      const latest = await this.#readWrites(getKeys(writes));
      return encodeContent(latest) === encodeContent(writes)
        ? undefined
        : this.#createStep(latest, 'This changed while the review was open.', [
            { label: 'Continue', run: () => this.#createDecisionStep(latest) },
          ]);
    };
    const content = html`${renderAlert('warning', warning)} ${writes.map(renderHeldWrite)}`;
    return { title: this.#title, content, actions, findReplacement };
  }

  /**
   * @param {HeldWriteDetail[]} writes
   * @returns {Step}
   */
  #createDecisionStep(writes, warning = '') {
    const decision = writes.some(isExpired) ? 'copy' : 'release';
    const releaseLabel = writes.length === 1 ? 'Release' : `Release all ${writes.length}`;
    const prefix = decision === 'copy' ? 'Copy' : releaseLabel;
    /** @type {(label: string, className: string, onConflict?: string) => Action} */
    const createAction = (label, className, onConflict) => ({
      label,
      className,
      run: () => this.#sendDecision(writes, decision, onConflict),
    });
    const actions = writes.length === 1 ? this.#createSingleWriteActions(writes) : [];
    if (writes.some(({ conflicts }) => conflicts.length > 0)) {
      warning += ' In a conflict, the current value is newer than the one that the author saw.';
      actions.push(
        createAction(`${prefix} and overwrite`, 'danger', 'overwrite'),
        createAction(`${prefix} and keep current values`, 'primary', 'keep'),
      );
    } else {
      const suffix = writes.length === 1 ? 'to the chart' : 'in this order';
      actions.push(createAction(`${prefix} ${suffix}`, 'primary'));
    }
    return this.#createStep(writes, warning.trim(), actions);
  }

  /**
   * @param {HeldWriteDetail[]} writes one write
   * @returns {Action[]}
   */
  #createSingleWriteActions(writes) {
    const confirmDiscard = () =>
      this.#createStep(writes, 'Discard this write? That cannot be undone.', [
        {
          label: 'Discard permanently',
          className: 'danger',
          run: () => this.#sendDecision(writes, 'discard'),
        },
      ]);
    const keys = this.#releasableKeys;
    const reviewAll = {
      label: `Review ${this.#hasMoreWrites ? 'the oldest' : 'all'} ${keys.length} of this patient`,
      run: () => this.#loadStep(keys),
    };
    return [
      ...(keys.length > 1 ? [reviewAll] : []),
      { label: 'Discard', className: 'danger', run: confirmDiscard },
    ];
  }

  /**
   * @param {HeldWriteDetail[]} writes more than one only for a release
   * @param {Decision} decision
   * @param {string} [onConflict]
   * @returns {Promise<Step>}
   */
  async #sendDecision(writes, decision, onConflict) {
    const keys = getKeys(writes);
    const check = { onConflict, version: Math.min(...writes.map(({ version }) => version)) };
    const path =
      decision === 'release' ? this.#getPath(decision) : this.#getPath(...keys, decision);
    const body = { release: { keys, ...check }, copy: check, discard: {} }[decision];
    try {
      const response = /** @type {Result & {results?: Result[]}} */ (
        await this.#api.sendChange('POST', path, body)
      );
      const content =
        decision === 'discard'
          ? renderAlert('success', 'Discarded. The chart is unchanged.')
          : (response.results ?? [response]).map((result) => renderResult(result, onConflict));
      return { title: this.#title, content };
    } catch (error) {
      if (!(error instanceof ProblemError && [404, 409].includes(error.status))) {
        throw error;
      }
      const { conflicts, detail = error.message } = error.problem;
      const cause = conflicts ? 'the chart was edited during the review' : detail;
      return await this.#loadStep(keys, `Nothing changed: ${cause}.`);
    } finally {
      this.#onDecision();
    }
  }
}

/**
 * @param {Result} result
 * @param {string} [onConflict]
 */
function renderResult({ version, duplicate }, onConflict) {
  const scope = onConflict === 'keep' ? ', except where the chart had newer values' : '';
  return duplicate
    ? renderAlert('info', `Already applied by an earlier request, as version ${version}.`)
    : renderAlert('success', `Applied as version ${version}${scope}.`);
}

/** @param {HeldWrite} write */
function isExpired({ reason }) {
  return reason === 'key_expired';
}

/** @param {HeldWrite[]} writes */
function getKeys(writes) {
  return writes.map(({ key }) => key);
}

/**
 * Omits the patient's version, which also changes with writes to other fields.
 *
 * @param {HeldWriteDetail[]} writes
 */
function encodeContent(writes) {
  return JSON.stringify(writes.map((write) => ({ ...write, version: undefined })));
}
