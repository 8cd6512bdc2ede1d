import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { it } from 'node:test';
import { createEdit, waitUntil } from './cluster.js';
import { FIXTURE_NAMES, readFixture } from './files.js';

export function assertChecks(checks) {
  assert.notEqual(checks.length, 0);
  for (const { stepIndex, actual, expected } of checks) {
    assert.deepEqual({ stepIndex, value: actual }, { stepIndex, value: expected });
  }
}

let scenarioCount = 0;

/** Creates a team, its member and its patient, which all have the ID `id`, and opens a client. */
export async function createScenario(context, cluster, call, options = {}) {
  const id = `scenario-${scenarioCount++}`;
  await cluster.addMember(id, id);
  await cluster.importPatients([
    { patient: id, teams: [id], records: [{ record: 'chart', fields: { pulse: 60 } }] },
  ]);
  const token = cluster.createToken({ sub: id, device: 'tablet' });
  const openClient = () =>
    call('openClient', id, token, { baseUrls: cluster.urls, pollIntervalMillis: 100, ...options });
  await openClient();
  context.after(() => call('callClient', 'close'));
  return {
    id,
    token,
    openClient,
    restartClient: () => call('callClient', 'close').then(openClient),
  };
}

/** Pushes `count` visits of 400 random bytes each. Returns their expected records. */
export async function pushVisits(cluster, patient, count) {
  const notes = Array.from({ length: count }, () => `é🙂 ${randomBytes(400).toString('hex')}`);
  await cluster.pushEdits(
    notes.map((note, index) => createEdit(patient, `visit-${index}`, { note })),
  );
  return Object.fromEntries(notes.map((note, index) => [`visit-${index}`, { note: `"${note}"` }]));
}

/**
 * Defines the tests that the client must pass on each platform.
 *
 * @param call calls a function of platform-application.js on that platform
 */
export function definePlatformTests(getCluster, call) {
  const chart = { pulse: '60' };

  for (const name of FIXTURE_NAMES) {
    it(name, async () => assertChecks(await call('runFixture', name, readFixture(name).steps)));
  }

  it('refuses each malformed stream', async () => {
    for (const { description, binary } of readFixture('malformed/streams.json')) {
      await assert.rejects(call('countPages', binary), { name: 'MalformedDataError' }, description);
    }
  });

  it('shows its data and an offline write after a restart, and then syncs a backlog', async (context) => {
    const { id, restartClient } = await createScenario(context, getCluster(), call);
    await call('callClient', 'sync');
    await call('callClient', 'write', createEdit(id, 'own', { note: 'é"\n🙂' }));
    const own = { note: '"é\\"\\n🙂"' };
    const visits = await pushVisits(getCluster(), id, 500);

    await restartClient();
    assert.deepEqual(await call('readRecords', id), { chart, own });
    await call('callClient', 'sync');

    assert.deepEqual(await call('readRecords', id), { chart, own, ...visits });
    assert.deepEqual(await call('callClient', 'listWrites'), []);
    const { records } = await getCluster().sendRequest('GET', `/v1/admin/patients/${id}`);
    assert.deepEqual(records.find(({ record }) => record === 'own').fields, { note: 'é"\n🙂' });
  });

  it('keeps the queue of an encrypted store after a wrong and a missing key', async (context) => {
    const indexes = { notes: { recordPrefix: '', fields: ['note'] } };
    const { id, token, openClient } = await createScenario(context, getCluster(), call, {
      keyByte: 1,
      indexes,
    });
    const visits = await pushVisits(getCluster(), id, 100);
    await call('callClient', 'sync');
    await call('callClient', 'write', createEdit(id, 'own', { note: 'é🙂' }));
    await call('callClient', 'close');

    for (const keyByte of [2, undefined]) {
      const options = { baseUrls: getCluster().urls, keyByte };
      assert.equal(await call('getOpenFailure', id, token, options), 'invalid_key');
    }

    await openClient();
    assert.deepEqual(await call('readRecords', id), { chart, ...visits, own: { note: '"é🙂"' } });
    assert.deepEqual(await call('callClient', 'query', { index: 'notes', equals: ['é🙂'] }), [
      { patient: id, record: 'own', values: ['é🙂'] },
    ]);
    assert.equal((await call('callClient', 'listWrites')).length, 1);
  });

  it('follows a change, a purge and a revocation', async (context) => {
    const { id, restartClient } = await createScenario(context, getCluster(), call);
    const waitForRecords = (expected) =>
      waitUntil(async () => assert.deepEqual(await call('readRecords', id), expected));
    await call('callClient', 'startFollowing');
    await waitForRecords({ chart });

    await waitForRecords({ chart, ...(await pushVisits(getCluster(), id, 1)) });
    await getCluster().purgeData(id, ['visit-0']);
    await waitForRecords({ chart });
    await getCluster().assignPatient(id, []);
    await waitForRecords(undefined);

    assert.deepEqual(await call('listErrors'), []);
    await restartClient();
    assert.deepEqual(await call('callClient', 'listPatients'), []);
  });

  for (const [action, name] of [
    ['abort', 'AbortError'],
    ['close', 'ClientClosedError'],
  ]) {
    it(`ends a sync with ${name} after ${action}`, async (context) => {
      await createScenario(context, getCluster(), call);
      await assert.rejects(call('interruptSync', action), { name });
    });
  }
}
