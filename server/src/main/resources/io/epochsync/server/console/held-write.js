import { html, nothing } from 'lit-html';
import { formatTime } from './format.js';
import { renderBadge } from './view.js';

/**
 * @typedef {Record<string, unknown>} Fields
 * @typedef {{op: 'create' | 'update' | 'delete', record: string, set?: Fields, unset?: string[]}} Operation
 * @typedef {{patient: string, key: string, user: string, device: string, reason: string,
 *   heldAt: string, admissionTeam?: string}} HeldWrite
 * @typedef {HeldWrite & {operations: Operation[], version: number,
 *   conflicts: import('./admin-api.js').Conflict[],
 *   current: {record: string, fields: Fields | null}[]}} HeldWriteDetail
 */

/** @type {Record<string, [label: string, explanation: string]>} */
const REASONS = {
  access_revoked: ['Access lost', 'Its author had lost access to the patient when it arrived.'],
  device_revoked: ['Device revoked', 'It came from a revoked device.'],
  conflict: ['Conflict', 'It would have replaced a value that its author had not seen.'],
  record_deleted: ['Record deleted', 'It writes to a record that had been deleted.'],
  record_not_found: ['Record missing', 'It updates a record that did not exist.'],
  record_purged: ['Record purged', 'It also wrote to a purged record. That part is erased.'],
  key_expired: [
    'Key expired',
    'It is so old that the server cannot tell whether it was applied before. Compare it with the chart before you copy it.',
  ],
};

/** @param {HeldWrite} write */
export function renderReasonBadge({ reason }) {
  return renderBadge('warning', REASONS[reason]?.[0] ?? reason);
}

/**
 * Renders the author, time and reason of `write`, and each of its values beside the current one.
 *
 * @param {HeldWriteDetail} write
 */
export function renderHeldWrite(write) {
  const { key, user, device, reason, heldAt, admissionTeam, operations } = write;
  return html`<article class="held-write">
    <p>
      Written by <strong>${user}</strong>${device ? ` on device ${device}` : ''}, and held since
      ${formatTime(heldAt)}.
    </p>
    <p>${renderReasonBadge(write)} ${REASONS[reason]?.[1]}</p>
    ${admissionTeam && html`<p>A release also admits this new patient to team ${admissionTeam}.</p>`}
    ${operations.map((operation) => renderOperation(operation, write))}
    <code class="key">${key}</code>
  </article>`;
}

/**
 * @param {Operation} operation
 * @param {HeldWriteDetail} write
 */
function renderOperation({ op, record, set = {}, unset = [] }, { current, conflicts }) {
  const fields = current.find((entry) => entry.record === record)?.fields;
  const currentValues = new Map(Object.entries(fields ?? {}));
  const heldValues = new Map(Object.entries(set));
  const names = op === 'delete' ? [...currentValues.keys()] : [...heldValues.keys(), ...unset];
  const writeVerb = fields ? 'Changes' : 'Creates';
  /** @param {string} [field] absent for the whole record */
  const renderConflict = (field) =>
    conflicts.some((conflict) => conflict.record === record && conflict.field === field)
      ? renderBadge('error', 'conflict')
      : nothing;
  const renderRow = (/** @type {string} */ name) =>
    html`<tr>
      <th scope="row">${name} ${renderConflict(name)}</th>
      <td>${renderValue(heldValues.get(name), 'removed')}</td>
      <td>${renderValue(currentValues.get(name), 'not set')}</td>
    </tr>`;
  return html`<table>
    <caption>
      ${op === 'delete' ? 'Deletes' : writeVerb} record
      <code>${record}</code>
      ${renderConflict()}
    </caption>
    <thead>
      <tr>
        <th>Field</th>
        <th>Held value</th>
        <th>Current value</th>
      </tr>
    </thead>
    <tbody>
      ${names.map(renderRow)}
    </tbody>
  </table>`;
}

/**
 * @param {unknown} value
 * @param {string} absenceText
 */
function renderValue(value, absenceText) {
  if (value === undefined) {
    return html`<em class="hint">${absenceText}</em>`;
  }
  return typeof value === 'string' && value.trim()
    ? html`<span class="text">${value}</span>`
    : html`<code>${JSON.stringify(value)}</code>`;
}

/**
 * Parses `text` so that `JSON.stringify` gives each number its original digits, such as `1.50`.
 *
 * @param {string} text
 */
export function parseHeldWrite(text) {
  const { rawJSON } = /** @type {{rawJSON?: (source: string) => unknown}} */ (JSON);
  if (!rawJSON) {
    throw new Error('This browser lacks JSON.rawJSON, so it cannot show exact numbers. Update it.');
  }
  /** @type {(name: string, value: unknown, context?: {source: string}) => unknown} */
  const keepDigits = (_, value, context) =>
    typeof value === 'number' && context && context.source !== String(value)
      ? rawJSON(context.source)
      : value;
  /** @type {unknown} */
  const write = JSON.parse(text, keepDigits);
  return /** @type {HeldWriteDetail} */ (write);
}
