// A team whose size, updates and reassignments are those of workloads/shift-change.yaml.
const RECORDS_PER_PATIENT = 30;
/** A record then has about 740 bytes of JSON. */
const FIELDS_PER_RECORD = 15;
const CHANGES_PER_PATIENT_IN_72_HOURS = 78;
const REASSIGNED_FRACTION_IN_72_HOURS = 0.06;
const IMPORT_BATCH_SIZE = 100;
const PUSH_BATCH_SIZE = 2000;

export function createList(length, createElement) {
  return Array.from({ length }, (_, index) => createElement(index));
}

export class SyntheticTeam {
  #randomState;
  #words;
  #patients = [];

  constructor(cluster, team, seed) {
    Object.assign(this, { cluster, team });
    this.#randomState = seed;
    this.#words = createList(2000, () => this.#drawIndex(36 ** 6).toString(36));
  }

  async importPatients(count) {
    for (let remaining = count; remaining > 0; remaining -= IMPORT_BATCH_SIZE) {
      const patients = createList(Math.min(remaining, IMPORT_BATCH_SIZE), (index) => ({
        patient: `${this.team}-${this.#drawIndex(2 ** 30).toString(36)}-${remaining - index}`,
        teams: [this.team],
        records: createList(RECORDS_PER_PATIENT, (record) => ({
          record: `r${record}`,
          fields: Object.fromEntries(
            createList(FIELDS_PER_RECORD, (field) => [`f${field}`, this.#drawValue()]),
          ),
        })),
      }));
      await this.cluster.importPatients(patients);
      this.#patients.push(...patients.map(({ patient }) => patient));
    }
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
    const record = `r${this.#drawIndex(RECORDS_PER_PATIENT, 2)}`;
    const set = { [`f${this.#drawIndex(FIELDS_PER_RECORD, 2)}`]: this.#drawValue() };
    return {
      patient: this.#patients[this.#drawIndex(this.#patients.length, 2)],
      operations: [{ op: 'update', record, set }],
    };
  }

  #drawValue() {
    const percentile = this.#drawIndex(100);
    const drawWord = () => this.#words[this.#drawIndex(this.#words.length, 3)];
    return percentile < 67
      ? this.#drawIndex(1e9)
      : createList(percentile < 97 ? 7 : 90, drawWord).join(' ');
  }

  /** Returns an integer below `limit`. A `skew` above 1 favors low values. */
  #drawIndex(limit, skew = 1) {
    this.#randomState = (this.#randomState * 48271) % 0x7fffffff;
    return Math.floor((this.#randomState / 0x7fffffff) ** skew * limit);
  }
}
