import { html, nothing } from 'lit-html';
import {
  ATTACHMENT_FIELD,
  findDescriptor,
  renderAttachment,
  renderDescriptor,
} from './attachment-preview.js';
import { formatCount, formatTime } from './format.js';
import { renderAlert, renderBadge } from './view.js';

/**
 * @typedef {import('./admin-api.js').AdminApi} AdminApi
 * @typedef {import('./attachment-preview.js').WriteSource} WriteSource
 * @typedef {import('./held-write.js').Conflict} Conflict
 * @typedef {import('./held-write.js').GroupWrite} GroupWrite
 * @typedef {import('./held-write.js').HeldReview} HeldReview
 * @typedef {import('./held-write.js').Operation} Operation
 * @typedef {import('./held-write.js').Origin} Origin
 * @typedef {import('./held-write.js').RecordPreview} RecordPreview
 */

/** @type {Record<string, [label: string, explanation: string]>} */
const REASONS = {
  access_revoked: ['Access lost', 'Its author had lost access to the patient when it arrived.'],
  device_revoked: ['Device revoked', 'It came from a revoked device.'],
  conflict: ['Conflict', 'It would have replaced a value that its author had not seen.'],
  rule_violation: ['Rule violation', 'It violated a write rule when it arrived.'],
  depends_on_held: ['Dependent write', 'It builds on a write that was not in the chart.'],
  base_lost: [
    'Base lost',
    'Its author saw a change that the server has lost in a restore from a backup.',
  ],
  unconfirmed_replay: [
    'Sent before a restore',
    'A reviewer may have discarded it before the server was restored from a backup.',
  ],
  record_deleted: ['Record deleted', 'It writes to a record that had been deleted.'],
  record_not_found: ['Record missing', 'It updates a record that did not exist.'],
  record_purged: ['Record purged', 'It also wrote to a purged record. That part is erased.'],
  key_expired: [
    'Key expired',
    'It is so old that the server cannot tell whether it was applied before.',
  ],
};
/**
 * The server lists a copied write as discarded. Only its review tells the two apart.
 *
 * @type {Record<string, [label: string, explanation: string]>}
 */
const DECISIONS = {
  discarded: ['Discarded or copied', ''],
  confirmed_discard: [
    'Discarded',
    'It is not in the chart, and stays readable until it is purged.',
  ],
  confirmed_copy: [
    'Copied',
    "It was applied under the reviewer's name. This original stays readable until it is purged.",
  ],
};
/** @type {Record<string, string>} */
const CHECK_EXPLANATIONS = {
  'roles.create': 'its author had no role that may create this record',
  'roles.update': 'its author had no role that may change this record',
  'roles.delete': 'its author had no role that may delete this record',
  fields: 'the written value is not permitted in this field',
  lockedWhen: 'this value locks the record',
  limit: 'the write is too large to be checked, so any part of it may violate a rule',
};
const OPERATION_VERBS = { create: 'Writes', update: 'Changes', delete: 'Deletes' };

/** The label of each reason for which a write can be held. */
export const HOLD_REASON_LABELS = Object.entries(REASONS).map(
  ([reason, [label]]) => /** @type {[string, string]} */ ([reason, label]),
);

/** @param {Origin} write */
export function renderReasonBadge({ reason }) {
  const label = (REASONS[reason] ?? DECISIONS[reason])?.[0] ?? reason.replaceAll('_', ' ');
  return renderBadge(reason in DECISIONS ? 'neutral' : 'warning', label);
}

/**
 * Renders a discarded write, or the records and the writes of a group.
 *
 * @param {HeldReview} review
 * @param {AdminApi} api downloads the attachments
 */
export function renderReview(review, api) {
  const { patient, status, admissionTeam, group, records } = review;
  if (status === 'discarded') {
    const [verb, reason] = review.isCopied
      ? ['Copied into the chart', 'confirmed_copy']
      : ['Discarded', 'confirmed_discard'];
    return html`<p>
        ${verb} by <strong>${review.discardedBy}</strong>, ${formatTime(review.discardedAt)}.
      </p>
      <article class="held-write">${renderWrite({ ...review, reason }, api)}</article>`;
  }
  const groupTitle = `${formatCount(group.length, 'held write')}, decided together in this order`;
  return html`${admissionTeam && html`<p>A release also admits this new patient to team ${admissionTeam}.</p>`}
    <h3>Result</h3>
    <section class="held-write" aria-label="Result">
      ${records.map((record) => renderRecord(record, review))}
    </section>
    <h3>${group.length === 1 ? 'Held write' : groupTitle}</h3>
    <ol class="group" aria-label="Writes">
      ${group.map(
        (write, index) =>
          html`<li class="held-write">
            ${renderWrite({ ...write, patient }, api, group.length === 1 ? '' : `${index + 1}. `)}
            ${renderMissingDependencies(write)}
          </li>`,
      )}
    </ol>`;
}

/**
 * Renders every field of a record before and after the release.
 *
 * @param {RecordPreview} preview
 * @param {HeldReview} review
 */
function renderRecord({ record, current, result }, { group, version }) {
  const currentValues = new Map(Object.entries(current ?? {}));
  const resultValues = new Map(Object.entries(result ?? {}));
  const conflicts = group
    .flatMap((write) => write.conflicts)
    .filter((conflict) => conflict.record === record);
  // A conflicting field that was removed, and that a later write removes again, has neither value.
  const names = new Set([
    ...currentValues.keys(),
    ...resultValues.keys(),
    ...conflicts.flatMap(({ field }) => field ?? []),
  ]);
  /** @param {string} [field] absent for the whole record */
  const renderConflicts = (field) => {
    const labelsByText = new Map(
      conflicts
        .filter((conflict) => conflict.field === field)
        .map((conflict) =>
          conflict.rule
            ? [describeViolation(conflict, version), 'violation']
            : [describeLastChange(conflict, version), 'conflict'],
        ),
    );
    return [...labelsByText].map(
      ([text, label]) => html`<p class="last-change">${renderBadge('error', label)} ${text}</p>`,
    );
  };
  const renderRow = (/** @type {string} */ name) => {
    const [currentValue, resultValue] = [currentValues.get(name), resultValues.get(name)];
    const isChanged = JSON.stringify(currentValue) !== JSON.stringify(resultValue);
    return html`<tr>
      <th scope="row">${name}</th>
      <td>${renderField(name, currentValue, 'not set')}${renderConflicts(name)}</td>
      <td class=${isChanged ? 'changed' : nothing}>${renderField(name, resultValue, 'removed')}</td>
    </tr>`;
  };
  const effect = current ? (result ? '' : 'is deleted') : result ? 'is created' : 'stays absent';
  return html`<table>
    <caption>
      Record
      <code>${record}</code>
      ${effect} ${renderConflicts()}
    </caption>
    <thead>
      <tr>
        <th>Field</th>
        <th>In the chart now</th>
        <th>Afterwards</th>
      </tr>
    </thead>
    <tbody>
      ${[...names].map(renderRow)}
    </tbody>
  </table>`;
}

/**
 * @param {Conflict} conflict
 * @param {number} patientVersion a higher version is that of a write of the group
 */
function describeLastChange({ version, user, changedAt }, patientVersion) {
  if (version > patientVersion) {
    return 'Also changed by an earlier write of this group, which the later author had not seen';
  }
  return user
    ? `Last changed by ${user}, ${formatTime(changedAt)}`
    : `Last changed in version ${version}, whose author and time are not recorded`;
}

/**
 * @param {Conflict} violation
 * @param {number} patientVersion
 */
function describeViolation(violation, patientVersion) {
  const { rule, check = '', version } = violation;
  const text = `Rule ${rule}: ${CHECK_EXPLANATIONS[check] ?? check}.`;
  if (version > patientVersion) {
    return `${text} An earlier write of this group sets it.`;
  }
  return version > 0 ? `${text} ${describeLastChange(violation, patientVersion)}` : text;
}

/**
 * @param {Origin & {patient: string, operations: Operation[]}} write
 * @param {AdminApi} api
 */
function renderWrite(write, api, numberText = '') {
  const { patient, key, user, device, reason, heldAt, operations } = write;
  return html`<p>
      ${numberText}Written by <strong>${user}</strong>${device ? ` on device ${device}` : ''}, and
      received ${formatTime(heldAt)}.
    </p>
    <p>${renderReasonBadge(write)} ${(REASONS[reason] ?? DECISIONS[reason])?.[1]}</p>
    ${operations.map((operation) => renderOperation(operation, { api, patient, key }))}
    <code class="key">${key}</code>`;
}

/** @param {GroupWrite} write */
function renderMissingDependencies({ missingDependencies: keys }) {
  const text = `It builds on ${formatCount(keys.length, 'write')} that the chart lacks, as after a discard: ${keys.join(', ')}.`;
  return keys.length > 0 ? renderAlert('warning', text) : nothing;
}

/**
 * @param {Operation} operation
 * @param {WriteSource} source
 */
function renderOperation({ op, record, set = {}, unset = [] }, source) {
  const descriptor = findDescriptor(set[ATTACHMENT_FIELD]);
  /** @type {(name: string, value?: unknown) => unknown} */
  const renderRow = (name, value) =>
    html`<tr>
      <th scope="row">${name}</th>
      <td>
        ${name === ATTACHMENT_FIELD && descriptor && value ? renderAttachment({ ...source, record, descriptor }) : renderValue(value, 'removed')}
      </td>
    </tr>`;
  return html`<table>
    <caption>
      ${OPERATION_VERBS[op]} record
      <code>${record}</code>
    </caption>
    <tbody>
      ${Object.entries(set).map(([name, value]) => renderRow(name, value))}
      ${unset.map((name) => renderRow(name))}
    </tbody>
  </table>`;
}

/**
 * @param {string} name
 * @param {unknown} value
 * @param {string} absenceText
 */
function renderField(name, value, absenceText) {
  const descriptor = name === ATTACHMENT_FIELD && findDescriptor(value);
  return descriptor ? renderDescriptor(descriptor) : renderValue(value, absenceText);
}

/**
 * @param {unknown} value
 * @param {string} absenceText
 */
function renderValue(value, absenceText) {
  if (value === undefined) {
    return html`<em class="value hint">${absenceText}</em>`;
  }
  return typeof value === 'string' && value.trim()
    ? html`<span class="value text">${value}</span>`
    : html`<code class="value">${JSON.stringify(value)}</code>`;
}
