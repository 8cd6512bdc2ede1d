import { ATTACHMENT_FIELD } from '#console/attachment-preview.js';
import { formatCount } from '#console/format.js';
import { renderActionButton, renderAlert, renderBadge } from '#console/view.js';
import type { JsonText, PatientView } from '@epochsync/client';
import { html } from 'lit-html';
import { repeat } from 'lit-html/directives/repeat.js';
import { openNoteForm } from './note-form.js';
import { renderPhoto } from './photos.js';
import { describeFreshness } from './sync-status.js';
import type { Tablet } from './tablet.js';
import { getText } from './texts.js';
import { renderWrites } from './write-list.js';

const TIME_OPTIONS = {
  month: 'short',
  day: 'numeric',
  hour: 'numeric',
  minute: '2-digit',
} as const;

/** Renders the notes and photos of `patient`, after the held and rejected writes that they do not include. */
export function renderChart(tablet: Tablet, patient: string): unknown {
  const view = tablet.views.get(patient);
  const writes = tablet.writes.filter((write) => write.patient === patient && write.result);
  const summary = view
    ? `${getText(view.records.get('chart'), 'condition')} · version ${view.version.number}`
    : `${patient} is no longer on this tablet.`;
  return html`<article class="chart" aria-label="Chart" tabindex="-1">
    <h2>${getPatientName(view)}</h2>
    <p class="hint">${summary}</p>
    ${view && html`<p class="hint">${describeFreshness(tablet, view)}</p>`}
    ${renderAwaitingWrites(tablet, patient)}
    <ul aria-label="Held and rejected writes">
      ${renderWrites(tablet, writes)}
    </ul>
    <ul aria-label="Notes">
      ${view && renderNotes(tablet, view)}
    </ul>
  </article>`;
}

export function getPatientName(view: PatientView | undefined): string {
  return view ? getText(view.records.get('chart'), 'name') : 'Removed patient';
}

function formatTime(fields: ReadonlyMap<string, JsonText>, name: string): string {
  return new Date(getText(fields, name)).toLocaleString('en', TIME_OPTIONS);
}

function renderAwaitingWrites(tablet: Tablet, patient: string): unknown {
  const writes = tablet.listTeammateWrites(patient);
  const users = [...new Set(writes.map(({ user }) => user))].join(', ');
  const text = `Awaiting review, and not in this chart: ${formatCount(writes.length, 'write')} of ${users}.`;
  return renderAlert('info', users && text);
}

function renderNotes(tablet: Tablet, { patient, version, records }: PatientView) {
  const queuedRecords = tablet.writes
    .filter((write) => write.patient === patient && !write.result)
    .map(({ operations }) => operations[0]?.record);
  const hasUnsavedText = tablet.drafts.hasUnsavedText(patient);
  const renderNote = ([record, fields]: [string, ReadonlyMap<string, JsonText>]): unknown => {
    const text = getText(fields, 'note');
    const editor = getText(fields, 'editor');
    const startEdit = (): void =>
      openNoteForm(tablet, {
        patient,
        record,
        baseVersion: version,
        text,
        isModified: false,
      });
    const photo = renderPhoto(tablet, patient, record, fields);
    return html`<li>
      ${photo ?? html`<p class="text">${text}</p>`}
      <div class="actions">
        <p class="hint">
          ${getText(fields, 'author')}, ${formatTime(fields, 'writtenAt')}
          ${editor && `· edited by ${editor}, ${formatTime(fields, 'editedAt')}`}
          ${queuedRecords.includes(record) ? renderBadge('info', 'Queued') : ''}
        </p>
        ${photo ? '' : renderActionButton('Edit', startEdit, { isDisabled: hasUnsavedText })}
      </div>
    </li>`;
  };
  const notes = [...records]
    .filter(([, fields]) => fields.has('note') || fields.has(ATTACHMENT_FIELD))
    .sort(([, left], [, right]) =>
      getText(right, 'writtenAt').localeCompare(getText(left, 'writtenAt')),
    );
  return repeat(notes, ([record]) => record, renderNote);
}
