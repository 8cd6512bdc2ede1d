// A removal arrives on a full disk, and is saved later without its cursor. A declared restore then loses that
// reassignment, and nobody repeats it. A successful sync must show the patient, whom the team still has.
import fs from 'node:fs';
import {
  assertEqual,
  assertTrue,
  enterMountNamespace,
  fillDisk,
  getOutcome,
  mountDisk,
  runScenarios,
} from '../harness/index.mjs';

const KINDS = ['java', 'node'];
const tablets = [];

async function setUp(cluster) {
  for (const kind of KINDS) {
    for (const isFull of [true, false]) {
      const directory = mountDisk(8);
      tablets.push({
        kind,
        isFull,
        directory,
        ...(await cluster.createFixture(kind, { storePath: `${directory}/store.db` })),
      });
    }
  }
  await cluster.restoreDisksAfter(async () => {
    for (const { device, patient, directory, isFull } of tablets) {
      await cluster.callAdmin('PUT', `patients/${patient}/teams`, { teams: [] });
      if (isFull) {
        fs.rmSync(`${directory}/store.db-reserve`, { force: true });
        fillDisk(directory);
      }
      await getOutcome(device.sync());
      assertTrue(!(await device.isVisible(patient)), 'the removal has not arrived');
      fs.rmSync(`${directory}/filler`, { force: true });
    }
  });
  await cluster.callAdmin('POST', 'cluster/restores', { name: 'drill' });
  await cluster.callAdmin('POST', 'cluster/open');
}

const createScenario = (isFull) => async (_, kind) => {
  const { device, patient } = tablets.find(
    (tablet) => tablet.kind === kind && tablet.isFull === isFull,
  );
  await device.sync();
  await device.sync();
  assertEqual(await device.listPatients(), [patient], 'patients after two successful syncs');
};

enterMountNamespace();
await runScenarios(
  {
    'the removal has arrived on a full disk': createScenario(true),
    'control: the disk has space': createScenario(false),
  },
  { kinds: KINDS, setUp },
);
