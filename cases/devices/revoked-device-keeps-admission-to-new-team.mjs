// K8, docs/applications/clients.md: a revoked device erases an applied admission to a team that it has never pulled.
import fs from 'node:fs';
import {
  DAY_MILLIS,
  assertEqual,
  assertTrue,
  buildEdit,
  generateId,
  getOutcome,
  retryCheck,
  runScenarios,
  startBlockingProxies,
} from '../harness/index.mjs';

const MARKER = 'ADMISSION_TEXT';

const createScenario =
  ({ isTeamNew }) =>
  async (cluster, kind) => {
    const link = {};
    const storeDirectory = fs.mkdtempSync(`${cluster.directory}/store-`);
    const options = {
      proxyUrls: await startBlockingProxies(cluster, link),
      storePath: `${storeDirectory}/tablet.db`,
    };
    const { user, team, device } = await cluster.createFixture(kind, options);
    const newPatientTeam = isTeamNew ? await cluster.createTeam(user) : team;
    await device.write(
      buildEdit(
        generateId('patient'),
        'create',
        'chart',
        { diagnosis: MARKER },
        { newPatientTeam },
      ),
    );

    // The push is acknowledged, and the link fails before the next pull.
    link.blockedPath = /^(?!\/v1\/(push|teams)$)/;
    await device.startFollowing();
    await retryCheck(async () => assertEqual(await device.listWrites(), [], 'unapplied writes'));
    await device.close();
    link.blockedPath = undefined;
    await device.open(device.options);

    await cluster.callAdmin('DELETE', `users/${user}/devices/${device.deviceId}`);
    await device.setToken(cluster.signToken({ sub: user, device: device.deviceId, exp: 1000 }));
    for (const dayCount of [0, 0, 30]) {
      await device.setClockOffset(dayCount * DAY_MILLIS);
      await getOutcome(device.sync(3000));
    }
    assertTrue(
      (await device.listEvents()).some((event) => event.includes('device_revoked')),
      'no notice has device_revoked',
    );
    await device.close();
    const hasText = fs
      .readdirSync(storeDirectory)
      .some((name) => fs.readFileSync(`${storeDirectory}/${name}`).includes(MARKER));
    assertTrue(
      !hasText,
      'the store has the text of the admission 30 days after it received device_revoked',
    );
  };

await runScenarios(
  {
    'the tablet has never pulled the team': createScenario({ isTeamNew: true }),
    'control: the tablet has pulled the team': createScenario({ isTeamNew: false }),
  },
  { kinds: ['java', 'node'] },
);
