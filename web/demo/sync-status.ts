import { formatCount } from '#console/format.js';
import type { PatientView, TeamStatus } from '@epochsync/client';
import { html } from 'lit-html';
import type { Tablet } from './tablet.js';

const TIME_OPTIONS = { weekday: 'short', hour: 'numeric', minute: '2-digit' } as const;

/** Returns how fresh the chart of `view` is. */
export function describeFreshness(tablet: Tablet, { syncedAt }: PatientView): string {
  if (tablet.hasReconnected && tablet.status?.isCurrent) {
    return 'Live';
  }
  return syncedAt ? `As of ${syncedAt.toLocaleString('en', TIME_OPTIONS)}` : 'May be incomplete';
}

/** Renders a progress bar while the tablet catches up. */
export function renderProgress({ isOnline, status, totalChangeCount }: Tablet): unknown {
  if (!isOnline.getValue() || !status || status.isCurrent) {
    return '';
  }
  const { value, max, text } = measureProgress(status, totalChangeCount);
  return html`<label class="hint progress">
    ${max > 0 ? html`<progress value=${value} max=${max}></progress>` : html`<progress></progress>`}
    ${text}
  </label>`;
}

/** Patients arrive before changes. */
function measureProgress(
  { storedPatientCount, patientCount = 0, remainingChangeCount = 0 }: TeamStatus,
  totalChangeCount: number,
): { value: number; max: number; text: string } {
  const [value, max, noun] =
    storedPatientCount < patientCount
      ? [storedPatientCount, patientCount, 'patient']
      : [totalChangeCount - remainingChangeCount, totalChangeCount, 'change'];
  const text =
    max > 0 ? `${value.toLocaleString('en')} of ${formatCount(max, noun)}` : 'Connecting';
  return { value, max, text };
}
