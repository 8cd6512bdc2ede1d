import { showStep } from '#console/dialog.js';
import { renderActionButton, renderAlert } from '#console/view.js';
import type { MutationResult, QueuedMutation } from '@epochsync/client';
import { html, nothing } from 'lit-html';
import { repeat } from 'lit-html/directives/repeat.js';
import { openNoteForm } from './note-form.js';
import type { Tablet } from './tablet.js';
import { capitalizeWord, explainResult, getText, STATUS_SEVERITIES } from './texts.js';

/** Renders queued, held and rejected writes as list items, each with the reason for its status. */
export function renderWrites(tablet: Tablet, writes: readonly QueuedMutation[]): unknown {
  return repeat(
    writes,
    ({ key }) => key,
    (write) => renderWrite(tablet, write),
  );
}

function formatTitle(tablet: Tablet, { key, patient, result }: QueuedMutation): string {
  return `${capitalizeWord(result?.status ?? 'queued')}: ${tablet.getWriteKind(key)} for ${patient}`;
}

function renderWrite(tablet: Tablet, write: QueuedMutation): unknown {
  const { patient, operations, result } = write;
  return html`<li class="write ${STATUS_SEVERITIES[result?.status ?? 'queued']}">
    <strong>${formatTitle(tablet, write)}</strong>
    <p class="text">${getText(operations[0]?.set, 'note')}</p>
    ${
      result &&
      html`<p class="hint">${explainResult(tablet.getWriteKind(write.key), patient, result)}</p>
        ${renderResolution(tablet, write) ?? renderDismissal(tablet, write, result)}`
    }
  </li>`;
}

/** Returns undefined unless `write` is being replaced, or is a held note and the tablet still has its patient and its text. */
function renderResolution(tablet: Tablet, write: QueuedMutation): unknown {
  const { key, patient, operations, result } = write;
  const [operation] = operations;
  const view = tablet.views.get(patient);
  if (tablet.isBeingReplaced(key)) {
    return html`<p class="hint">Your edit replaces it as soon as the server answers.</p>`;
  }
  if (result?.status !== 'held' || !view || !operation?.set.has('note')) {
    return undefined;
  }
  const currentFields = view.records.get(operation.record);
  const startReplacement = (): void =>
    openNoteForm(tablet, {
      patient,
      record: operation.record,
      ...(currentFields && { baseVersion: view.version }),
      replacedKey: key,
      text: getText(operation.set, 'note'),
      isModified: false,
    });
  return html`${currentFields ? html`<p class="current-text"><span class="hint">In the chart now:</span> <span class="text">${getText(currentFields, 'note')}</span></p>` : nothing}
    <div class="actions">
      ${renderActionButton('Replace', startReplacement, { isDisabled: tablet.drafts.hasUnsavedText(patient) })}
      ${renderActionButton('Withdraw', () => confirmWithdrawal(tablet, write))}
    </div>`;
}

function confirmWithdrawal(tablet: Tablet, write: QueuedMutation): void {
  const title = formatTitle(tablet, write);
  const run = async () => {
    await tablet.withdrawWrite(write);
    return { title, content: renderAlert('success', 'Withdrawn. The chart is unchanged.') };
  };
  showStep({
    title,
    content: 'The note leaves the review queue and this tablet. Reviewers can still read it.',
    actions: [{ label: 'Yes, withdraw', className: 'danger', run }],
  });
}

function renderDismissal(tablet: Tablet, write: QueuedMutation, result: MutationResult): unknown {
  const run = () => tablet.dismissWrite(write.key).then(() => undefined);
  const confirmDismissal = (): void =>
    showStep({
      title: formatTitle(tablet, write),
      content: explainResult(tablet.getWriteKind(write.key), write.patient, result),
      actions: [{ label: 'Erase it from this tablet', className: 'danger', run }],
    });
  return html`<div class="actions">${renderActionButton('Dismiss', confirmDismissal)}</div>`;
}
