// After an undeclared restore has lost an acknowledged note, its tablet supplies it, also if that is then revoked.
import {
  assertEqual,
  assertTrue,
  buildEdit,
  getOutcome,
  retryCheck,
  runScenarios,
  startBlockingProxies,
} from '../harness/index.mjs';

const KINDS = ['java', 'node'];
const NOTE = 'Dressing changed.';
const fixtures = new Map();

async function restoreCluster(cluster) {
  const link = {};
  const proxyUrls = await startBlockingProxies(cluster, link);
  for (const kind of KINDS) {
    for (const isRevoked of [true, false]) {
      fixtures.set(`${kind} ${isRevoked}`, await cluster.createFixture(kind, { proxyUrls }));
    }
  }
  await cluster.restoreDisksAfter(async () => {
    // No pull follows the push, so no cursor shows the restore.
    link.blockedPath = /pull$/;
    for (const { device, patient } of fixtures.values()) {
      await device.write(buildEdit(patient, 'create', 'visit', { note: NOTE }));
      await device.startFollowing();
      await retryCheck(async () => assertEqual(await device.listWrites(), [], 'unapplied writes'));
      await device.stopFollowing();
    }
  });
  link.blockedPath = undefined;
}

const createScenario = (isRevoked) => async (cluster, kind) => {
  const { user, device, patient } = fixtures.get(`${kind} ${isRevoked}`);
  if (isRevoked) {
    await cluster.callAdmin('DELETE', `users/${user}/devices/${device.deviceId}`);
  }
  await retryCheck(async () => {
    await getOutcome(device.sync());
    const stored = JSON.stringify({
      chart: (await cluster.sendRequest('GET', `admin/patients/${patient}`)).body,
      held: await cluster.listHeldWrites(patient),
    });
    assertTrue(stored.includes(NOTE), 'the server lacks the note');
  }, 6000);
  await cluster.assertOpen();
};

await runScenarios(
  {
    'the device is revoked': createScenario(true),
    'control: it is not revoked': createScenario(false),
  },
  { kinds: KINDS, setUp: restoreCluster },
);
