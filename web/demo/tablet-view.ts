import { formatCount } from '#console/format.js';
import { renderActionButton, renderAlert, renderBadge } from '#console/view.js';
import { html } from 'lit-html';
import { keyed } from 'lit-html/directives/keyed.js';
import { repeat } from 'lit-html/directives/repeat.js';
import { renderChart } from './chart-view.js';
import { renderNoteForm } from './note-form.js';
import { renderPatientList } from './patient-list.js';
import { renderUploads } from './photos.js';
import type { LogEntry } from './sync-log.js';
import { renderProgress } from './sync-status.js';
import type { Tablet } from './tablet.js';
import { capitalizeWord } from './texts.js';
import { renderWrites } from './write-list.js';

export function renderTablet(tablet: Tablet): unknown {
  const title = `Team ${capitalizeWord(tablet.config.team)}`;
  const isOnline = tablet.isOnline.getValue();
  const patient = tablet.selectedPatient.getValue();
  const editor =
    patient === null
      ? html`<p class="hint">No patient is selected.</p>`
      : [renderChart(tablet, patient), renderNoteForm(tablet, patient)];
  const otherWrites = tablet.writes.filter((write) => write.patient !== patient || !write.result);
  return html`<section class="tablet" id=${tablet.config.team} aria-label=${title} tabindex="-1">
    <header>
      <div>
        <h2>${title}</h2>
        <p class="hint">
          ${tablet.config.user} · ${formatCount(tablet.status?.storedPatientCount ?? 0, 'patient')}
        </p>
        ${renderProgress(tablet)}
      </div>
      ${renderActionButton('Reset', () => void tablet.resetStore(), { isDisabled: !isOnline })}
      <button
        class="switch"
        role="switch"
        aria-label="Online"
        aria-checked=${isOnline}
        @click=${() => tablet.setOnline(!isOnline)}
      >
        ${isOnline ? 'Online' : 'Offline'}
      </button>
    </header>
    ${renderPatientList(tablet)}
    <div class="editor" tabindex="-1">
      ${keyed(patient, editor)} ${renderAlert('error', tablet.errorText)}
    </div>
    <footer tabindex="0">
      <ul aria-label="Unapplied writes">
        ${renderWrites(tablet, otherWrites)} ${renderUploads(tablet)}
      </ul>
      <h3>Sync log</h3>
      <ol class="log" aria-label="Sync log" aria-live="polite">
        ${repeat(tablet.log.getValue(), ({ id }) => id, renderLogEntry)}
      </ol>
    </footer>
  </section>`;
}

function renderLogEntry({ severity, label, text, reason, detail }: LogEntry): unknown {
  const reasonCode = html`<code title=${detail}>${reason}</code>`;
  return html`<li>${renderBadge(severity, label)} <span>${text} ${reasonCode}</span></li>`;
}
