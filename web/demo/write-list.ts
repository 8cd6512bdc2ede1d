import { showStep } from '#console/dialog.js';
import { renderActionButton } from '#console/view.js';
import type { MutationResult, QueuedMutation } from '@epochsync/client';
import { html } from 'lit-html';
import { repeat } from 'lit-html/directives/repeat.js';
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

function renderWrite(tablet: Tablet, { key, patient, operations, result }: QueuedMutation) {
  const status = result?.status ?? 'queued';
  const title = `${capitalizeWord(status)}: note for ${patient}`;
  const run = () => tablet.dismissWrite(key).then(() => undefined);
  const confirmDismissal = (shownResult: MutationResult): void =>
    showStep({
      title,
      content: explainResult(patient, shownResult),
      actions: [{ label: 'Erase it from this tablet', className: 'danger', run }],
    });
  return html`<li class="write ${STATUS_SEVERITIES[status]}">
    <div>
      <strong>${title}</strong>
      <p class="text">${getText(operations[0]?.set, 'note')}</p>
      <p class="hint">${result && explainResult(patient, result)}</p>
    </div>
    ${result && renderActionButton('Dismiss', () => confirmDismissal(result))}
  </li>`;
}
