// A move between the author's teams keeps a held write's operations, also if a proxy has refused one list of teams.
import fs from 'node:fs';
import {
  assertEqual,
  assertTrue,
  buildEdit,
  generateId,
  retryCheck,
  runScenarios,
  sleep,
  startHttpProxies,
} from '../harness/index.mjs';

const MARKER = 'HELD_TEXT';

const createScenario = (status) => async (cluster, kind) => {
  const user = generateId('user');
  const teams = [await cluster.createTeam(user), await cluster.createTeam(user)];
  const patients = await cluster.createPatients([teams[0]]);
  const [patient] = patients;
  let isRefusing = false;
  const proxyUrls = await startHttpProxies(cluster, (request, body, response) => {
    if (!isRefusing || request.url !== '/v1/teams') {
      return false;
    }
    response.writeHead(status, { 'Content-Type': 'text/html' }).end('<html>proxy error</html>');
    return true;
  });
  const storeDirectory = fs.mkdtempSync(`${cluster.directory}/store-`);
  const device = await cluster.openDevice(kind, user, {
    proxyUrls,
    storePath: `${storeDirectory}/tablet.db`,
  });
  await device.sync();
  await device.write(buildEdit(patient, 'update', 'chart', { dose: MARKER }));
  await cluster.writeOperations(patient, { op: 'update', record: 'chart', set: { dose: '2 mg' } });
  await device.sync();
  isRefusing = true;
  await device.startFollowing();
  await cluster.writeOperations(patient, {
    op: 'create',
    record: 'visit',
    set: { note: 'Dressing changed.' },
  });
  await retryCheck(async () =>
    assertTrue((await device.getRecords(patient)).visit, 'no pull has delivered the note'),
  );
  await cluster.callAdmin('PUT', `patients/${patient}/teams`, { teams: [teams[1]] });
  await sleep(2000);
  isRefusing = false;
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
    'a proxy answers 403': createScenario(403),
    'a proxy answers 404': createScenario(404),
    'control: a proxy answers 502': createScenario(502),
  },
  { kinds: ['java', 'node'] },
);
