// K11 (T5): a move between the author's teams keeps a held write's operations, also if the token was renewed after the
// last request for the team list.
import fs from 'node:fs';
import {
  assertEqual,
  assertTrue,
  buildEdit,
  generateId,
  retryCheck,
  runScenarios,
  sleep,
  startBlockingProxies,
} from '../harness/index.mjs';

const MARKER = 'HELD_TEXT';

const createScenario =
  ({ hasExpiredToken }) =>
  async (cluster, kind) => {
    const user = generateId('user');
    const teams = [await cluster.createTeam(user), await cluster.createTeam(user)];
    const [patient] = await cluster.createPatients([teams[0]]);
    const link = {};
    const storeDirectory = fs.mkdtempSync(`${cluster.directory}/store-`);
    const options = {
      proxyUrls: await startBlockingProxies(cluster, link),
      storePath: `${storeDirectory}/tablet.db`,
    };
    const device = await cluster.openDevice(kind, user, options);
    await device.sync();
    await device.write(buildEdit(patient, 'update', 'chart', { dose: MARKER }));
    await cluster.writeOperations(patient, {
      op: 'update',
      record: 'chart',
      set: { dose: '2 mg' },
    });
    await device.sync();
    if (hasExpiredToken) {
      await device.setToken(cluster.signToken({ sub: user, device: device.deviceId, exp: 1000 }));
    }
    await device.startFollowing();
    await sleep(2000);

    // The pull is retried before the team list. Without the proxy, the random backoff decides that order.
    link.blockedPath = /^\/v1\/teams$/;
    await device.setToken(device.token);
    await cluster.writeOperations(patient, {
      op: 'create',
      record: 'visit',
      set: { note: 'Dressing changed.' },
    });
    await retryCheck(async () =>
      assertTrue(
        (await device.getRecords(patient)).visit,
        'no pull with the valid token has delivered the note',
      ),
    );
    await cluster.callAdmin('PUT', `patients/${patient}/teams`, { teams: [teams[1]] });
    await sleep(2000);

    link.blockedPath = undefined;
    await device.sync();
    assertEqual(
      [await device.listPatients(), await device.listWrites()],
      [[patient], ['held:conflict']],
      'patients and writes',
    );
    await device.close();
    const hasText = fs
      .readdirSync(storeDirectory)
      .some((name) => fs.readFileSync(`${storeDirectory}/${name}`).includes(MARKER));
    assertTrue(
      hasText,
      'the held write has lost its operations, although its author had access and a valid token',
    );
  };

await runScenarios(
  {
    'the token was expired for 2 s before the move': createScenario({ hasExpiredToken: true }),
    'control: the token was always valid': createScenario({ hasExpiredToken: false }),
  },
  { kinds: ['java', 'node'] },
);
