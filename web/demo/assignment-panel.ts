import { joinPath, ProblemError } from '#console/admin-api.js';
import type { AdminApi } from '#console/admin-api.js';
import { createBadge, createButton, createElement, renderIfChanged } from '#console/dom.js';
import type { DemoConfig } from './config.js';
import { capitalizeWord } from './sync-log.js';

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

/** The server's assignment of each patient, with buttons that reassign and purge. */
export class AssignmentPanel {
  private readonly purgedPatients = new Set<string>();
  private refreshCount = 0;

  constructor(
    private readonly api: AdminApi,
    private readonly container: Element,
    private readonly config: DemoConfig,
  ) {}

  async refresh(): Promise<void> {
    const refreshNumber = ++this.refreshCount;
    const assignments = await Promise.all(
      this.config.patients.map((patient) => this.readAssignment(patient)),
    );
    if (refreshNumber === this.refreshCount) {
      renderIfChanged(this.container, assignments, () =>
        assignments.map((assignment) => this.createItem(assignment)),
      );
    }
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
        if (!(error instanceof ProblemError && error.status === 404)) {
          throw error;
        }
        this.purgedPatients.add(patient);
      }
    }
    return { patient, teams: null, name: '' };
  }

  private createItem({ patient, name, teams }: Assignment): HTMLElement {
    const title = createElement(
      'div',
      {},
      teams ? createElement('strong', {}, name) : createBadge('error', 'Purged'),
      ' ',
      createElement('code', {}, patient),
    );
    if (!teams) {
      return createElement('li', {}, title);
    }
    const allTeams = this.config.tablets.map(({ team }) => team);
    const createChoice = (label: string, choice: readonly string[]): HTMLElement =>
      createButton(
        label,
        () => this.sendChange('PUT', joinPath('patients', patient, 'teams'), { teams: choice }),
        { ariaPressed: String(choice.toSorted().join() === teams.toSorted().join()) },
      );
    return createElement(
      'li',
      {},
      title,
      createElement(
        'div',
        { className: 'actions' },
        ...allTeams.map((team) => createChoice(capitalizeWord(team), [team])),
        createChoice('Both', allTeams),
      ),
      createButton(
        'Purge',
        () => this.sendChange('POST', 'purges', { scope: 'patient', patient, reference: 'demo' }),
        { className: 'danger' },
      ),
    );
  }

  private async sendChange(method: string, path: string, body: object): Promise<void> {
    await this.api.sendRequest(method, path, body);
    await this.refresh();
  }
}
