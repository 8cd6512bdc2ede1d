// After an undeclared restore has lost an admission, a note is applied or held, also if its form was opened
// before a page delivered the patient.
import {
  assertTrue,
  buildEdit,
  generateId,
  retryCheck,
  runScenarios,
  startBlockingProxies,
} from '../harness/index.mjs';

const KINDS = ['java', 'node', 'browser'];
const NOTE = 'Dressing changed.';
const VARIANTS = {
  'the note is pushed before the cluster closes': { opensFormBeforeSync: true, pushesFirst: true },
  'the form is opened before the sync': { opensFormBeforeSync: true },
  'control: the form is opened after the sync': { opensFormBeforeSync: false },
};
const fixtures = [];

async function restoreCluster(cluster) {
  const link = {};
  const proxyUrls = await startBlockingProxies(cluster, link);
  const addFixture = async (name, kind) =>
    fixtures.push({
      ...(await cluster.createFixture(kind, { proxyUrls })),
      ...VARIANTS[name],
      name,
      kind,
      patient: generateId('patient'),
    });
  const admitPatient = async ({ device, patient, team, opensFormBeforeSync }) => {
    await device.write(
      buildEdit(patient, 'create', 'chart', { dose: '5 mg' }, { newPatientTeam: team }),
    );
    if (opensFormBeforeSync) {
      await device.openForm(patient);
    }
    await device.sync();
    if (!opensFormBeforeSync) {
      await device.openForm(patient);
    }
    await device.write(buildEdit(patient, 'create', 'visit', { note: NOTE }, { savesForm: true }));
  };
  await Promise.all(
    Object.keys(VARIANTS).flatMap((name) => KINDS.map((kind) => addFixture(name, kind))),
  );
  await cluster.restoreDisksAfter(() => Promise.all(fixtures.map(admitPatient)));
  await cluster.pushBeforeClosure(
    fixtures.filter(({ pushesFirst }) => pushesFirst).map(({ device }) => device),
    link,
  );
  cluster.startReopening();
}

const createScenario = (name) => async (cluster, kind) => {
  const { device, patient } = fixtures.find(
    (fixture) => fixture.name === name && fixture.kind === kind,
  );
  await retryCheck(async () => {
    await device.sync();
    const stored = JSON.stringify({
      chart: await cluster.getChart(patient),
      held: await cluster.listHeldWrites(patient),
    });
    assertTrue(
      stored.includes(NOTE),
      `the server lacks the note: ${stored}; the tablet lists ${await device.listWrites()}`,
    );
  }, 10_000);
  cluster.assertReopened();
};

await runScenarios(
  Object.fromEntries(Object.keys(VARIANTS).map((name) => [name, createScenario(name)])),
  {
    kinds: KINDS,
    setUp: restoreCluster,
  },
);
