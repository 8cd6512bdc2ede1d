import { hasStatus, joinPath } from '#console/admin-api.js';
import type { AdminApi } from '#console/admin-api.js';
import { showStep } from '#console/dialog.js';
import { formatError } from '#console/format.js';
import { Poller, renderPanel } from '#console/poller.js';
import { renderActionButton, renderAlert, renderBadge, updatePage } from '#console/view.js';
import { html, nothing } from 'lit-html';
import type { DemoConfig } from './config.js';
import { capitalizeWord } from './texts.js';

interface PatientResponse {
  readonly teams: readonly string[];
  readonly records: readonly {
    readonly record: string;
    readonly fields: { readonly name?: string };
  }[];
}

interface Assignment {
  readonly patient: string;
  readonly name: string;
  /** Null for a purged patient. */
  readonly teams: readonly string[] | null;
}

/**
 * The server's assignment of each patient, with buttons that reassign and purge. A purged patient
 * keeps its row, so no row ever moves.
 */
export class AssignmentPanel {
  readonly poller = new Poller(() =>
    Promise.all(this.config.patients.map((patient) => this.readAssignment(patient))),
  );
  private readonly purgedPatients = new Set<string>();
  /** Two concurrent assignments of one patient could take effect in either order. */
  private readonly busyPatients = new Set<string>();
  private lastOutcome: unknown = nothing;

  constructor(
    private readonly api: AdminApi,
    private readonly config: DemoConfig,
  ) {}

  render(): unknown {
    return renderPanel(
      'Assignments',
      this.poller,
      (assignments) =>
        html`<p class="hint">The administrator's view. All data is synthetic.</p>
          <ul id="assignments">
            ${assignments.map((assignment) => this.renderItem(assignment))}
          </ul>
          ${this.lastOutcome}`,
    );
  }

  private async readAssignment(patient: string): Promise<Assignment> {
    if (!this.purgedPatients.has(patient)) {
      try {
        const { teams, records } = (await this.api.getJson(
          joinPath('patients', patient),
        )) as PatientResponse;
        return {
          patient,
          teams,
          name: records.find(({ record }) => record === 'chart')?.fields.name ?? '',
        };
      } catch (error) {
        if (!hasStatus(error, 404)) {
          throw error;
        }
        this.purgedPatients.add(patient);
      }
    }
    return { patient, teams: null, name: '' };
  }

  private renderItem({ patient, name, teams }: Assignment): unknown {
    const allTeams = this.config.tablets.map(({ team }) => team);
    const renderChoice = (label: string, choice: readonly string[]): unknown =>
      renderActionButton(label, () => this.assignPatient(patient, choice), {
        isPressed: choice.toSorted().join() === teams?.toSorted().join(),
        isDisabled: !teams,
      });
    return html`<li class="row">
      <div>
        ${teams ? html`<strong>${name}</strong>` : renderBadge('error', 'Purged')}
        <code>${patient}</code>
      </div>
      <div class="segmented" role="group" aria-label="Teams of ${patient}">
        ${allTeams.map((team) => renderChoice(capitalizeWord(team), [team]))}
        ${renderChoice('Both', allTeams)}
      </div>
      ${renderActionButton('Purge', () => this.confirmPurge(patient, name), {
        className: 'danger',
        isDisabled: !teams,
      })}
    </li>`;
  }

  private async assignPatient(patient: string, teams: readonly string[]): Promise<void> {
    if (this.busyPatients.has(patient)) {
      return;
    }
    this.busyPatients.add(patient);
    this.lastOutcome = renderAlert('info', `Assigning ${patient}…`);
    updatePage();
    const names = teams.map(capitalizeWord).join(' and ');
    try {
      const path = joinPath('patients', patient, 'teams');
      const response = await this.api.sendChange('PUT', path, { teams });
      this.lastOutcome = renderOutcome(response, patient, `is now assigned to ${names}`);
    } catch (error) {
      this.lastOutcome = renderAlert('error', formatError(error));
    }
    this.busyPatients.delete(patient);
    await this.poller.refresh();
  }

  private confirmPurge(patient: string, name: string): void {
    const title = `Purge patient ${patient}`;
    const run = async () => {
      const body = { scope: 'patient', patient, reference: 'demo' };
      const response = await this.api.sendChange('POST', 'purges', body);
      this.lastOutcome = nothing;
      await this.poller.refresh();
      return { title, content: renderOutcome(response, patient, 'is purged') };
    };
    showStep({
      title,
      content: html`<p>
        This erases <strong>${name}</strong>, with all notes, held writes and drafts, from the
        server and from both tablets. It cannot be undone.
      </p>`,
      actions: [{ label: 'Purge permanently', className: 'danger', run }],
    });
  }
}

function renderOutcome(response: unknown, patient: string, effect: string): unknown {
  const { changed, reason = '' } = response as { changed: boolean; reason?: string };
  return changed
    ? renderAlert('success', `${patient} ${effect}.`)
    : renderAlert('info', `Nothing changed for ${patient}: ${reason.replaceAll('_', ' ')}.`);
}
