import { setTimeout as sleep } from 'node:timers/promises';
import { applyOperations, Chart, FIELDS, listValues } from './chart.js';
import { FIRST_POLICY_SEED, getRole, RULED_RECORD } from './policy.js';

const MAX_FORM_COUNT = 2;
const RECORD_WEIGHTS = { order: 5, plan: 2, vitals: 1 };

/** The user of a tablet, who opens forms, keeps them open and saves them any number of times. */
export class Nurse {
  #formCount = 0;

  constructor(ward, tablet) {
    Object.assign(this, { ward, tablet, random: ward.random, report: ward.report });
  }

  /** Returns the new form, or `undefined` if the chosen patient is not visible. */
  async openForm() {
    const { ward, tablet } = this;
    const chart = this.random.pickElement([ward.charts[0], ward.charts[0], ...ward.charts]);
    const id = `form-${++this.#formCount}`;
    // A following client can shorten its queue at any time, so the queue is read first.
    const listedWrites = tablet.tokenKind === 'other' ? [] : await tablet.listWrites();
    const screen = await tablet.readPatient(chart, id);
    if (!screen) {
      return undefined;
    }
    const form = {
      id,
      chart,
      screen,
      seenWrites: listValues(screen).map((value) => ward.findAuthoringWrite(value)),
      queuedWrites: listedWrites
        .filter(({ status, write }) => status === 'queued' && write.chart === chart)
        .map(({ write }) => write),
      isBaseSuspect: tablet.isCopySuspect,
    };
    tablet.forms = [form, ...tablet.forms].slice(0, MAX_FORM_COUNT);
    this.report.addStep(
      `${tablet.name} opens ${id} of ${chart.patient}: ${JSON.stringify(screen)}`,
    );
    return form;
  }

  async saveForm() {
    const form = this.random.pickElement(this.tablet.forms) ?? (await this.openForm());
    if (form) {
      await this.#saveOperations(form, { form: form.id });
    }
    if (this.random.nextBoolean(35)) {
      this.tablet.forms = this.tablet.forms.filter((other) => other !== form);
    }
  }

  /** Edits what the tablet shows now, and leaves the base version to the client. */
  async saveWithoutVersion() {
    const form = await this.openForm();
    if (form) {
      await this.#saveOperations(form, {});
      this.tablet.forms.shift();
    }
  }

  /** Opens and saves forms while acknowledgements and pages arrive. */
  async saveWhileFollowing() {
    const { tablet, random } = this;
    if (tablet.tokenKind === 'owner') {
      await tablet.followDuring(async () => {
        for (let index = 0; index < 6; index++) {
          await sleep(random.nextIndex(40));
          await (random.nextBoolean(40) ? this.openForm() : this.saveForm());
        }
      });
    }
  }

  /** Admits a new patient, in half of the cases after a note on that patient. */
  async admitPatient() {
    const { ward, tablet, random } = this;
    const newPatientTeam = random.pickElement(ward.listTeams(tablet.owner));
    if (newPatientTeam && tablet.tokenKind === 'owner') {
      const chart = ward.addChart();
      Object.assign(chart, { admittingTablet: tablet, admissionTeam: newPatientTeam });
      if (random.nextBoolean()) {
        await this.#saveNote(chart, {});
      }
      await this.#saveNote(chart, { newPatientTeam });
    }
  }

  /** The server rejects this note, so only the tablet has it. */
  saveNoteOnUnknownPatient() {
    return this.#saveNote(new Chart(this.ward.createId('unknown'), this.report), {});
  }

  #saveNote(chart, options) {
    const form = {
      chart,
      screen: {},
      seenWrites: [],
      queuedWrites: [],
      isBaseSuspect: this.tablet.isCopySuspect,
    };
    const name = this.ward.createWriteName();
    return this.#saveWrite(form, name, [this.#createNote(name)], options);
  }

  #saveOperations(form, options) {
    const { random } = this;
    const name = this.ward.createWriteName();
    const records = new Set(
      Array.from({ length: random.nextBoolean(25) ? 2 : 1 }, () =>
        random.pickWeighted(
          this.ward.seed < FIRST_POLICY_SEED
            ? RECORD_WEIGHTS
            : { ...RECORD_WEIGHTS, [RULED_RECORD]: 5 },
        ),
      ),
    );
    const operations = [...records].map((record) =>
      this.#createOperation(form.screen, record, name),
    );
    if (operations.some(({ op, unset }) => op === 'delete' || unset)) {
      operations.push(this.#createNote(name));
    }
    return this.#saveWrite(form, name, operations, {
      ...options,
      overwrites: random.nextBoolean(5),
    });
  }

  #createOperation(screen, record, name) {
    const { random } = this;
    if (screen[record] && random.nextBoolean(8)) {
      return { op: 'delete', record };
    }
    const fields = [random.pickElement(FIELDS), ...FIELDS.filter(() => random.nextBoolean(15))];
    const unsetField = FIELDS.find((field) => screen[record]?.[field] && !fields.includes(field));
    return {
      op: screen[record] && random.nextBoolean(80) ? 'update' : 'create',
      record,
      set: Object.fromEntries(fields.map((field) => [field, this.ward.createValue(name)])),
      ...(unsetField &&
        screen[record] &&
        random.nextBoolean(8) && { op: 'update', unset: [unsetField] }),
    };
  }

  #createNote(name) {
    return { op: 'create', record: `note-${name}`, set: { text: this.ward.createValue(name) } };
  }

  async #saveWrite(
    { chart, screen, seenWrites, queuedWrites, isBaseSuspect },
    name,
    operations,
    options,
  ) {
    const { tablet } = this;
    this.report.addStep(
      `${tablet.name} saves ${name} to ${chart.patient} ${JSON.stringify({ ...options, operations })}`,
    );
    const saving = tablet.application.runCommand('write', {
      patient: chart.patient,
      operations,
      ...options,
    });
    const key = await (tablet.tokenKind === 'other' ? saving.catch(() => undefined) : saving);
    if (tablet.tokenKind === 'other') {
      this.report.countEvent('write of another user');
      if (!key) {
        return;
      }
      this.report.addViolation('one_identity', `${tablet.name} stored ${name} of another user`);
    }
    const { overwrites } = options;
    const write = {
      name,
      key,
      tablet,
      role: getRole(tablet.owner.user),
      chart,
      operations,
      overwrites,
      screen,
      seenWrites,
      queuedWrites,
      isBaseSuspect,
    };
    this.ward.addWrite(write);
    // The application shows a save in each open form of the patient.
    for (const form of tablet.forms.filter((form) => form.chart === chart)) {
      form.screen = applyOperations(form.screen, operations);
      form.seenWrites = [...form.seenWrites, write];
    }
  }
}
