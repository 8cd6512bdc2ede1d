// Ten days of two teams that follow docs/applications/data-modeling.md, on both clients. Tablets work offline and
// sync in the evening. The expected outcomes come from what each screen showed, and from the chart.
import assert from 'node:assert/strict';
import { join } from 'node:path';
import { after, before, it } from 'node:test';
import { TestCluster } from './support/cluster.js';
import { createTemporaryDirectory } from './support/files.js';
import { JavaProcess } from './write-rules/java-process.js';
import { Random } from './write-rules/random.js';
import { TypeScriptApplication } from './write-rules/typescript-application.js';

const FIRST_SEED = Number(process.env.FIRST_SEED ?? 0);
const SEED_COUNT = Number(process.env.SEED_COUNT ?? 1);
const DAY_COUNT = 10;
const NURSES_PER_TEAM = 4;
const PATIENT_COUNT = 12;
const VISITS_PER_DAY = 3;
const CONFLICT_RULES = { wholeRecords: ['order-'], overwriteFields: { chart: ['lastVisit'] } };

let cluster;
let javaProcess;

before(async () => {
  cluster = await TestCluster.start();
  javaProcess = new JavaProcess();
});

after(() => Promise.all([javaProcess.stop(), cluster.stop()]));

class Agency {
  counts = {
    visit: 0,
    lateNote: 0,
    conflict: 0,
    unauthorized: 0,
    replaced: 0,
    withdrawn: 0,
    merged: 0,
  };
  #random;
  #teams;
  #nurses = [];
  #teamsByPatient = new Map();
  #visits = [];

  constructor(seed) {
    this.#random = new Random(seed);
    this.#teams = [`north-${seed}`, `south-${seed}`];
    for (let index = 0; index < PATIENT_COUNT; index++) {
      this.#teamsByPatient.set(`patient-${seed}-${index}`, this.#teams[index % 2]);
    }
  }

  async open() {
    for (const team of this.#teams) {
      for (let index = 0; index < NURSES_PER_TEAM; index++) {
        this.#nurses.push(await openNurse(team, index));
      }
      await cluster.sendRequest('PUT', `/v1/admin/teams/${team}/late-notes`);
    }
    const records = [
      { record: 'chart', fields: { lastVisit: 'none', phone: 'none', door: 'none' } },
      { record: 'order-1', fields: { drug: 'none', dose: 'none' } },
    ];
    await cluster.importPatients(
      [...this.#teamsByPatient].map(([patient, team]) => ({ patient, teams: [team], records })),
    );
    await Promise.all(this.#nurses.map(syncTablet));
  }

  close() {
    return Promise.all(this.#nurses.map(({ run }) => run('close')));
  }

  async runDay(day) {
    const patientsByNurse = new Map(
      this.#nurses.map((nurse) => [nurse, this.#listPatients(nurse.team)]),
    );
    const moved = this.#random.pickElement(this.#listPatients(this.#teams[day % 2]));
    this.#teamsByPatient.set(moved, this.#teams[1 - (day % 2)]);
    await cluster.assignPatient(moved, [this.#teamsByPatient.get(moved)]);
    const savesByNurse = new Map();
    for (const [nurse, patients] of patientsByNurse) {
      const saves = [];
      for (const patient of this.#pickDistinct(patients, VISITS_PER_DAY)) {
        saves.push(await this.#visitPatient(nurse, patient));
      }
      savesByNurse.set(nurse, saves);
    }
    for (const nurse of this.#pickDistinct(this.#nurses, this.#nurses.length)) {
      await this.#finishShift(nurse, savesByNurse.get(nurse));
    }
    for (const team of this.#teams) {
      await this.#reviewQueue(team);
    }
    await Promise.all(this.#nurses.map(syncTablet));
  }

  async checkFinalState() {
    for (const { patient, record } of this.#visits) {
      assert.ok((await readChart(patient))[record], `${record} is in the chart of ${patient}`);
    }
    for (const { run, team } of this.#nurses) {
      assert.deepEqual(
        (await run('listWrites')).filter(({ status }) => status !== 'rejected'),
        [],
      );
      for (const patient of this.#listPatients(team)) {
        assert.deepEqual(await run('readPatient', { patient }), await readChart(patient));
      }
    }
    const { events } = await cluster.sendRequest('GET', '/v1/admin/audit');
    const lateNotes = events.filter(
      ({ action, teams }) => action === 'late_note_accepted' && this.#teams.includes(teams[0]),
    );
    assert.equal(lateNotes.length, this.counts.lateNote);
  }

  /** Saves a visit, and then one change. An order is saved twice from the same form. */
  async #visitPatient({ run }, patient) {
    const shown = await run('readPatient', { patient, form: 'form' });
    const save = (op, record, set) =>
      run('write', { patient, form: 'form', operations: [{ op, record, set }] });
    const visit = `visit-${this.#random.nextHex()}`;
    await save('create', visit, { note: visit });
    this.#visits.push({ patient, record: visit });
    const lastVisitKey = await save('update', 'chart', { lastVisit: visit });
    const [record, ...fields] = this.#random.pickElement([
      [],
      [],
      ['chart', 'phone'],
      ['chart', 'door'],
      ['order-1', 'dose'],
      ['order-1', 'drug'],
      ['order-1', 'drug', 'dose'],
    ]);
    const set = Object.fromEntries(fields.map((field) => [field, this.#random.nextHex()]));
    const keys = [];
    for (const field of fields) {
      keys.push(await save('update', record, { [field]: set[field] }));
    }
    return { patient, shown, lastVisitKey, record, set, keys };
  }

  async #finishShift(nurse, saves) {
    const expectedKeys = [];
    const conflicting = [];
    for (const save of saves) {
      const { patient, shown, record, set, keys } = save;
      const current = await readChart(patient);
      const changedFields = Object.keys(shown[record] ?? {}).filter(
        (field) => field !== 'lastVisit' && current[record][field] !== shown[record][field],
      );
      this.counts.visit++;
      if (this.#teamsByPatient.get(patient) !== nurse.team) {
        expectedKeys.push(save.lastVisitKey, ...keys);
        this.counts.lateNote++;
        this.counts.unauthorized += 1 + keys.length;
      } else if (changedFields.some((field) => record === 'order-1' || field in set)) {
        expectedKeys.push(...keys);
        conflicting.push(save);
        this.counts.conflict += keys.length;
      } else if (current.chart.lastVisit !== shown.chart.lastVisit) {
        this.counts.merged++;
      }
    }
    await syncTablet(nurse);
    const heldKeys = (await nurse.run('listWrites'))
      .filter(({ status }) => status === 'held')
      .map(({ key }) => key);
    assert.deepEqual(heldKeys, expectedKeys, `the held writes of ${nurse.user}`);
    for (const save of conflicting) {
      await this.#resolveConflict(nurse, save);
    }
  }

  async #resolveConflict(nurse, { patient, record, set, keys }) {
    const teammate = this.#random.pickElement(
      this.#nurses.filter((other) => other.team === nurse.team && other !== nurse),
    );
    const fetchOwn = async ({ run }) =>
      (await run('fetchAwaitingWrites', { patient })).filter(({ user }) => user === nurse.user);
    assert.deepEqual(
      (await fetchOwn(teammate)).map(({ key, conflicts }) => [key, conflicts ?? null]),
      keys.map((key) => [key, null]),
    );
    await assert.rejects(
      teammate.run('withdrawWrite', { patient, key: keys[0] }),
      /has no held write/,
    );
    const [{ reason, conflicts }] = await fetchOwn(nurse);
    assert.deepEqual([reason, conflicts[0].record], ['conflict', record]);

    for (const key of keys.slice(0, -1)) {
      await nurse.run('withdrawWrite', { patient, key });
    }
    const key = keys.at(-1);
    const expected = (await nurse.run('readPatient', { patient, form: 'new' }))[record];
    if (this.#random.nextBoolean()) {
      await nurse.run('replaceWrite', {
        patient,
        key,
        form: 'new',
        operations: [{ op: 'update', record, set }],
      });
      Object.assign(expected, set);
      this.counts.replaced++;
    } else {
      await nurse.run('withdrawWrite', { patient, key });
      this.counts.withdrawn++;
    }
    await syncTablet(nurse);
    assert.deepEqual((await readChart(patient))[record], expected);
    assert.deepEqual(await fetchOwn(teammate), []);
  }

  /** Releases the groups without conflicts, and discards the others. */
  async #reviewQueue(team) {
    const token = cluster.createToken({ sub: `reviewer-${team}`, scope: `review:${team}` });
    const call = (method, path, body) =>
      cluster.sendRequest(method, `/v1/admin/${path}`, body, token);
    while ((await call('GET', 'held/teams')).total > 0) {
      const [{ patient, key, reason }] = (await call('GET', `held?team=${team}`)).held;
      assert.deepEqual([this.#teamsByPatient.get(patient), reason], [team, 'access_revoked']);
      const { group } = await call('GET', `patients/${patient}/held/${key}`);
      const decision = group.some(({ conflicts }) => conflicts.length > 0) ? 'discard' : 'release';
      await call('POST', `patients/${patient}/held/${decision}`, {
        keys: group.map((write) => write.key),
      });
    }
  }

  #listPatients(team) {
    return [...this.#teamsByPatient.keys()].filter(
      (patient) => this.#teamsByPatient.get(patient) === team,
    );
  }

  #pickDistinct(elements, count) {
    const remaining = [...elements];
    return Array.from(
      { length: count },
      () => remaining.splice(this.#random.nextIndex(remaining.length), 1)[0],
    );
  }
}

async function openNurse(team, index) {
  const user = `nurse-${team}-${index}`;
  const application =
    index % 2 === 0 ? javaProcess.createApplication() : new TypeScriptApplication();
  const run = (command, parameters) => application.runCommand(command, parameters);
  await cluster.addMember(team, user);
  await run('setToken', { token: cluster.createToken({ sub: user, device: 'tablet' }) });
  const path = join(createTemporaryDirectory(), 'store.db');
  await run('open', {
    url: cluster.urls[index % cluster.urls.length],
    path,
    conflictRules: CONFLICT_RULES,
  });
  return { user, team, run };
}

function syncTablet({ run }) {
  return run('sync', { timeoutMillis: 60_000 });
}

async function readChart(patient) {
  const { records } = await cluster.sendRequest('GET', `/v1/admin/patients/${patient}`);
  return Object.fromEntries(records.map(({ record, fields }) => [record, fields]));
}

for (let seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
  it(`holds only real conflicts and writes without authority, with seed ${seed}`, async (test) => {
    const agency = new Agency(seed);
    await agency.open();
    test.after(() => agency.close());
    for (let day = 0; day < DAY_COUNT; day++) {
      await agency.runDay(day);
    }
    await agency.checkFinalState();
    test.diagnostic(JSON.stringify(agency.counts));
    Object.entries(agency.counts).forEach(([name, count]) =>
      assert.ok(count > 0, `a case of ${name}`),
    );
  });
}
