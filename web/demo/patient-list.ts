import { renderBadge } from '#console/view.js';
import { html } from 'lit-html';
import { live } from 'lit-html/directives/live.js';
import { repeat } from 'lit-html/directives/repeat.js';
import { getPatientName } from './chart-view.js';
import { MAX_MATCH_COUNT } from './patient-finder.js';
import { describeFreshness } from './sync-status.js';
import type { Tablet } from './tablet.js';

/** Renders the search, and its matches or today's visits. A lost patient is listed for as long as it has a draft. */
export function renderPatientList(tablet: Tablet): unknown {
  const { finder, views, drafts } = tablet;
  const draftPatients = drafts.getValue().flatMap(({ patient, text }) => (text ? [patient] : []));
  const found = finder.listPatients();
  const listed = finder.hasSearch()
    ? found.slice(0, MAX_MATCH_COUNT).filter((patient) => views.has(patient))
    : [...new Set([...found.filter((patient) => views.has(patient)), ...draftPatients])];
  const onInput = ({ target }: { target: HTMLInputElement }): void =>
    finder.setSearchText(target.value);
  return html`<div class="finder">
    <input
      type="search"
      aria-label="Search by name"
      placeholder="Search by name"
      .value=${live(finder.searchText)}
      @input=${onInput}
    />
    <h3>${describeList(tablet, found.length)}</h3>
    <nav class="patients" aria-label="Patients">
      ${repeat(
        listed,
        (patient) => patient,
        (patient) => renderPatientButton(tablet, patient, draftPatients.includes(patient)),
      )}
    </nav>
  </div>`;
}

function describeList({ finder, status }: Tablet, patientCount: number): string {
  if (!finder.hasSearch()) {
    return "Today's visits";
  }
  if (finder.isSearchRunning()) {
    return 'Searching…';
  }
  const countText =
    patientCount > MAX_MATCH_COUNT ? `Over ${MAX_MATCH_COUNT}` : String(patientCount);
  // A first sync has yet to deliver some patients.
  return `${countText} found${status?.syncedAt ? '' : ' so far'}`;
}

function renderPatientButton(tablet: Tablet, patient: string, hasDraft: boolean): unknown {
  const view = tablet.views.get(patient);
  const visitTime = view && tablet.finder.visitTimes.get(patient);
  return html`<button
    aria-current=${patient === tablet.selectedPatient.getValue()}
    @click=${() => tablet.selectPatient(patient)}
  >
    <span>${visitTime && html`<time>${visitTime}</time>`} ${getPatientName(view)}</span>
    <small>
      <code>${patient}</code> ${view && describeFreshness(tablet, view)}
      ${hasDraft ? renderBadge('neutral', 'Draft') : ''}
    </small>
  </button>`;
}
