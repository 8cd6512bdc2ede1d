import {
  createBadge,
  createButton,
  createElement,
  createHint,
  getElement,
  renderIfChanged,
  runAction,
} from '#console/dom.js';
import { openIndexedDbStore, SyncClient } from '@epochsync/client';
import type { JsonText, PatientView, QueuedMutation } from '@epochsync/client';
import type { TabletConfig } from './config.js';
import { attachSyncLog, capitalizeWord, STATUS_SEVERITIES } from './sync-log.js';

/** One tablet: a client with its own IndexedDB database. It shows only what that client returns. */
export class Tablet {
  readonly element = createElement(
    'section',
    { className: 'tablet' },
    (getElement('#tablet') as HTMLTemplateElement).content.cloneNode(true),
  );
  private readonly noteInput = getElement('input', this.element) as HTMLInputElement;
  private selectedPatient: string | undefined;
  /** The selection for the next render, which can supersede the one that a click started. */
  private requestedPatient: string | undefined;
  private renderCount = 0;

  private constructor(
    private readonly config: TabletConfig,
    private readonly client: SyncClient,
    private readonly storeName: string,
  ) {
    this.element.ariaLabel = getElement('h2', this.element).textContent =
      `Team ${capitalizeWord(config.team)}`;
    getElement('header .hint', this.element).textContent = `Tablet of ${config.user}`;
    getElement('.switch', this.element).onclick = () =>
      runAction(() => this.setOnline(!this.isOnline()));
    getElement('form', this.element).onsubmit = (event) => {
      event.preventDefault();
      void runAction(() => this.saveNote());
    };
    attachSyncLog(client, getElement('.log', this.element));
    client.addListener('change', () => void this.render());
  }

  static async open(
    config: TabletConfig,
    baseUrls: readonly string[],
    storeName: string,
  ): Promise<Tablet> {
    const client = await SyncClient.open({
      baseUrls,
      getToken: () => config.token,
      store: await openIndexedDbStore(storeName),
      teamRefreshIntervalMillis: 2000,
    });
    const tablet = new Tablet(config, client, storeName);
    await tablet.setOnline(tablet.isOnline());
    await tablet.render();
    return tablet;
  }

  /** The state is in `sessionStorage`, so that an offline tablet stays offline after a reload. */
  private isOnline(): boolean {
    return sessionStorage.getItem(this.storeName) !== 'Offline';
  }

  private async setOnline(isOnline: boolean): Promise<void> {
    const label = isOnline ? 'Online' : 'Offline';
    sessionStorage.setItem(this.storeName, label);
    if (isOnline) {
      this.client.startFollowing();
    } else {
      await this.client.stopFollowing();
    }
    Object.assign(getElement('.switch', this.element), {
      textContent: label,
      ariaChecked: String(isOnline),
    });
  }

  private async saveNote(): Promise<void> {
    if (this.selectedPatient) {
      const set = {
        note: this.noteInput.value,
        author: this.config.user,
        writtenAt: new Date().toISOString(),
      };
      await this.client.write({
        patient: this.selectedPatient,
        operations: [{ op: 'create', record: `visit-${crypto.randomUUID()}`, set }],
      });
      this.noteInput.value = '';
    }
  }

  private async render(requestedPatient = this.requestedPatient): Promise<void> {
    this.requestedPatient = requestedPatient;
    const { client } = this;
    const renderNumber = ++this.renderCount;
    const patients = await client.listPatients();
    const views = (await Promise.all(patients.map((patient) => client.getPatient(patient)))).filter(
      (view) => view !== undefined,
    );
    const writes = await client.listWrites();
    if (renderNumber !== this.renderCount) {
      return;
    }
    const selected = views.find(({ patient }) => patient === requestedPatient) ?? views[0];
    this.requestedPatient = selected?.patient;
    if (selected?.patient !== this.selectedPatient) {
      // A draft must never be saved to another patient.
      this.noteInput.value = '';
      this.selectedPatient = selected?.patient;
    }
    renderIfChanged(
      getElement('.patients', this.element),
      [views.map(getPatientName), patients, this.selectedPatient],
      () => views.map((view) => this.createPatientButton(view)),
    );
    getElement('.chart', this.element).replaceChildren(
      ...(selected ? createChart(selected, writes) : [createHint('This tablet has no patients.')]),
    );
    getElement('form', this.element).hidden = !selected;
    getElement('.writes', this.element).replaceChildren(
      ...writes.map((write) => this.createWriteItem(write)),
    );
  }

  private createPatientButton(view: PatientView): HTMLElement {
    const button = createButton(getPatientName(view), () => this.render(view.patient), {
      ariaCurrent: String(view.patient === this.selectedPatient),
    });
    button.append(createElement('code', {}, view.patient));
    return button;
  }

  private createWriteItem({ key, patient, operations, result }: QueuedMutation): HTMLElement {
    const status = result?.status ?? 'queued';
    return createElement(
      'li',
      { className: STATUS_SEVERITIES[status] },
      createElement(
        'span',
        {},
        createElement('strong', {}, `${capitalizeWord(status)}: note for ${patient}`),
        getText(operations[0]?.set, 'note') || 'The text is deleted.',
      ),
      result !== undefined &&
        createButton('Dismiss', () => this.client.dismissWrite(key).then(() => this.render())),
    );
  }
}

function createChart(view: PatientView, writes: readonly QueuedMutation[]): HTMLElement[] {
  const queuedRecords = new Set(
    writes.filter(({ result }) => !result).map(({ operations }) => operations[0]?.record),
  );
  const visits = [...view.records]
    .filter(([, fields]) => fields.has('note'))
    .map(([record, fields]) => ({
      record,
      fields,
      writtenAt: new Date(getText(fields, 'writtenAt')),
    }))
    .sort((left, right) => right.writtenAt.getTime() - left.writtenAt.getTime())
    .map(({ record, fields, writtenAt }) => {
      const caption = createHint(
        `${getText(fields, 'author')}, ${writtenAt.toLocaleString('en', { weekday: 'short', hour: 'numeric', minute: '2-digit' })} `,
      );
      caption.append(queuedRecords.has(record) ? createBadge('info', 'Queued') : '');
      return createElement('li', {}, getText(fields, 'note'), caption);
    });
  return [
    createElement('h2', {}, getPatientName(view)),
    createHint(`${getText(view.records.get('chart'), 'condition')} · version ${view.version}`),
    createElement('ul', {}, ...visits),
  ];
}

function getPatientName({ records }: PatientView): string {
  return getText(records.get('chart'), 'name');
}

function getText(fields: ReadonlyMap<string, JsonText> | undefined, name: string): string {
  const value = fields?.get(name)?.toValue();
  return typeof value === 'string' ? value : '';
}
