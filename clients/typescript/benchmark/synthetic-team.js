// A team whose size, updates and reassignments are those of workloads/shift-change.yaml.
const RECORDS_PER_PATIENT = 30;
/** With its indexed fields, a record then has about 740 bytes of JSON. */
const FIELDS_PER_RECORD = 14;
const CHANGES_PER_PATIENT_IN_72_HOURS = 78;
const REASSIGNED_FRACTION_IN_72_HOURS = 0.06;
const IMPORT_BATCH_SIZE = 100;
const PUSH_BATCH_SIZE = 2000;
const PATIENTS_PER_CLINICIAN = 25;
const VISIT_DAY_COUNT = 90;
const DAY_MILLIS = 24 * 3600 * 1000;
const SEARCH_LIMIT = 50;

/** They cover every record. */
export const INDEXES = {
  visits: { recordPrefix: 'visit-', fields: ['clinician', 'start'] },
  names: { recordPrefix: 'chart', fields: ['name'] },
};

export function createList(length, createElement) {
  return Array.from({ length }, (_, index) => createElement(index));
}

function getRecordId(index) {
  return index === 0 ? 'chart' : `visit-${index}`;
}

function formatTime(offsetMillis) {
  return new Date(Date.UTC(2027, 0, 1) + offsetMillis).toISOString().slice(0, 16);
}

export class SyntheticTeam {
  #randomState;
  #words;
  #patients = [];
  #clinicianCount;
  /** The rows of each index, by patient. */
  #rows = { visits: new Map(), names: new Map() };

  constructor(cluster, team, seed) {
    Object.assign(this, { cluster, team });
    this.#randomState = seed;
    this.#words = createList(2000, () => this.#drawIndex(36 ** 6).toString(36));
  }

  async importPatients(count) {
    this.#clinicianCount ??= Math.ceil(count / PATIENTS_PER_CLINICIAN);
    for (let remaining = count; remaining > 0; remaining -= IMPORT_BATCH_SIZE) {
      const patients = createList(Math.min(remaining, IMPORT_BATCH_SIZE), (index) => ({
        patient: `${this.team}-${this.#drawIndex(2 ** 30).toString(36)}-${remaining - index}`,
        teams: [this.team],
        records: createList(RECORDS_PER_PATIENT, (record) => ({
          record: getRecordId(record),
          fields: {
            ...(record === 0
              ? { name: `${this.#drawWord()}, ${this.#drawWord()}` }
              : {
                  clinician: this.#drawClinician(),
                  start: formatTime(this.#drawIndex(VISIT_DAY_COUNT * DAY_MILLIS)),
                }),
            ...Object.fromEntries(
              createList(FIELDS_PER_RECORD, (field) => [`f${field}`, this.#drawValue()]),
            ),
          },
        })),
      }));
      await this.cluster.importPatients(patients);
      this.#patients.push(...patients.map(({ patient }) => patient));
      patients.forEach((patient) => this.#addRows(patient));
    }
  }

  /** Returns a query for one clinician's visits of a day, or for all visits of `patients`, and its expected rows. */
  createVisitQuery(patients) {
    if (patients) {
      const query = { index: 'visits', patients };
      return { query, expected: this.#selectRows(query, () => true) };
    }
    const dayMillis = this.#drawIndex(VISIT_DAY_COUNT) * DAY_MILLIS;
    const [from, to] = [dayMillis, dayMillis + DAY_MILLIS].map(formatTime);
    const query = { index: 'visits', equals: [this.#drawClinician()], from, to };
    const isMatch = ([clinician, start]) =>
      clinician === query.equals[0] && start >= from && start < to;
    return { query, expected: this.#selectRows(query, isMatch) };
  }

  /** Returns a search for the start of a name, and its expected rows. */
  createNameQuery() {
    const prefix = this.#drawWord().slice(0, 2);
    const query = { index: 'names', from: prefix, to: `${prefix}~`, limit: SEARCH_LIMIT };
    return { query, expected: this.#selectRows(query, ([name]) => name.startsWith(prefix)) };
  }

  #addRows({ patient, records }) {
    for (const [index, { recordPrefix, fields: names }] of Object.entries(INDEXES)) {
      const rows = records
        .filter(({ record }) => record.startsWith(recordPrefix))
        .map(({ record, fields }) => ({
          patient,
          record,
          values: names.map((name) => fields[name]),
        }));
      this.#rows[index].set(patient, rows);
    }
  }

  #selectRows({ index, patients = this.#patients, limit }, isMatch) {
    const getKey = ({ patient, record, values }) => [...values, patient, record].join('\0');
    return patients
      .flatMap((patient) => this.#rows[index].get(patient).filter(({ values }) => isMatch(values)))
      .sort((left, right) => (getKey(left) < getKey(right) ? -1 : 1))
      .slice(0, limit);
  }

  /** Makes the changes, removals and admissions of 72 hours. */
  async createBacklog() {
    const { length } = this.#patients;
    for (
      let count = 0;
      count < length * CHANGES_PER_PATIENT_IN_72_HOURS;
      count += PUSH_BATCH_SIZE
    ) {
      await this.cluster.pushEdits(createList(PUSH_BATCH_SIZE, () => this.#createUpdate()));
    }
    const reassignedCount = Math.ceil(length * REASSIGNED_FRACTION_IN_72_HOURS);
    for (const patient of this.selectPatients(reassignedCount)) {
      await this.cluster.assignPatient(patient, []);
      this.#patients.splice(this.#patients.indexOf(patient), 1);
    }
    await this.importPatients(reassignedCount);
  }

  selectPatients(count) {
    const patients = new Set();
    while (patients.size < count) {
      patients.add(this.#patients[this.#drawIndex(this.#patients.length)]);
    }
    return [...patients];
  }

  #createUpdate() {
    const record = getRecordId(this.#drawIndex(RECORDS_PER_PATIENT, 2));
    const set = { [`f${this.#drawIndex(FIELDS_PER_RECORD, 2)}`]: this.#drawValue() };
    return {
      patient: this.#patients[this.#drawIndex(this.#patients.length, 2)],
      operations: [{ op: 'update', record, set }],
    };
  }

  #drawValue() {
    const percentile = this.#drawIndex(100);
    return percentile < 67
      ? this.#drawIndex(1e9)
      : createList(percentile < 97 ? 7 : 90, () => this.#drawWord()).join(' ');
  }

  #drawWord() {
    return this.#words[this.#drawIndex(this.#words.length, 3)];
  }

  #drawClinician() {
    return `nurse-${this.#drawIndex(this.#clinicianCount)}`;
  }

  /** Returns an integer below `limit`. A `skew` above 1 favors low values. */
  #drawIndex(limit, skew = 1) {
    this.#randomState = (this.#randomState * 48271) % 0x7fffffff;
    return Math.floor((this.#randomState / 0x7fffffff) ** skew * limit);
  }
}
