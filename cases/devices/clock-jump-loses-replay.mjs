// R10: a tablet replays a note that is seconds old after a restore, also if its clock has jumped since.
import {
  DAY_MILLIS,
  assertTrue,
  buildEdit,
  getOutcome,
  retryCheck,
  runScenarios,
} from '../harness/index.mjs';

const KINDS = ['java', 'node', 'browser'];
const NOTE = 'Dressing changed.';
/** The clock's offset in days at the note, and afterwards. */
const OFFSETS_BY_SCENARIO = {
  'the clock jumps ahead': [0, 4],
  'a clock that was behind is corrected': [-4, 0],
  'control: the clock is right': [0, 0],
};
const fixtures = new Map();

async function restoreCluster(cluster) {
  for (const kind of KINDS) {
    for (const [name, offsets] of Object.entries(OFFSETS_BY_SCENARIO)) {
      fixtures.set(`${kind} ${name}`, { ...(await cluster.createFixture(kind)), offsets });
    }
  }
  await cluster.restoreDisksAfter(async () => {
    for (const { device, patient, offsets } of fixtures.values()) {
      await device.setClockOffset(offsets[0] * DAY_MILLIS);
      await device.sync();
      await device.write(buildEdit(patient, 'create', 'visit', { note: NOTE }));
      await device.sync();
      await device.setClockOffset(offsets[1] * DAY_MILLIS);
      await device.sync();
    }
  });
  cluster.startReopening();
}

const createScenario = (name) => async (cluster, kind) => {
  const { device, patient } = fixtures.get(`${kind} ${name}`);
  await retryCheck(async () => {
    await getOutcome(device.sync());
    const records = JSON.stringify(await cluster.getRecords(patient));
    assertTrue(records.includes(NOTE), 'the chart lacks the note');
  }, 20_000);
  cluster.assertReopened();
};

await runScenarios(
  Object.fromEntries(Object.keys(OFFSETS_BY_SCENARIO).map((name) => [name, createScenario(name)])),
  { kinds: KINDS, setUp: restoreCluster },
);
