import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { randomBytes } from 'node:crypto';
import { readFileSync, symlinkSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, before, it } from 'node:test';
import { promisify } from 'node:util';
import { JsonText, SyncClient } from '@epochsync/client';
import { openSqliteStore } from '@epochsync/client/sqlite';
import Database from 'better-sqlite3';
import { createEdit, TestCluster, waitUntil } from './support/cluster.js';
import { createTemporaryDirectory, findTextInFiles, ROOT_DIRECTORY } from './support/files.js';
import { formatRecords } from './support/fixture-runner.js';
import { pushVisits } from './support/platform-suite.js';

let cluster;
let scenarioCount = 0;

before(async () => {
  cluster = await TestCluster.start();
});

after(() => cluster?.stop());

/** Creates a team with one member and one patient. `openDevice` opens a client of that member. */
async function createScenario(context) {
  const [team, user, patient] = ['team', 'user', 'patient'].map(
    (name) => `${name}-${scenarioCount}`,
  );
  scenarioCount++;
  await cluster.addMember(team, user);
  await cluster.importPatients([
    { patient, teams: [team], records: [{ record: 'chart', fields: { pulse: 60 } }] },
  ]);
  const directory = createTemporaryDirectory();
  const openDevice = async (device = 'tablet', options = {}) => {
    const client = await SyncClient.open({
      baseUrls: cluster.urls,
      getToken: () => cluster.createToken({ sub: user, device }),
      store: await openSqliteStore(join(directory, `${device}.db`)),
      ...options,
    });
    context.after(() => client.close());
    return client;
  };
  const isOnDisk = (text) => findTextInFiles(directory, [text]) !== undefined;
  return { team, user, patient, openDevice, isOnDisk, directory };
}

function collectEvents(client, name, selectValue = (event) => event) {
  const values = [];
  client.addListener(name, (event) => values.push(selectValue(event)));
  return values;
}

function collectNotices(client) {
  return collectEvents(
    client,
    'notice',
    ({ notice }) => `${notice.type} ${notice.scope} ${notice.reason}`,
  );
}

async function readRecords(client, patient) {
  const view = await client.getPatient(patient);
  return view && formatRecords(view.records);
}

async function listOutcomes(client) {
  return (await client.listWrites()).map(({ result }) =>
    result ? `${result.status} ${result.reason}` : 'queued',
  );
}

it('keeps an offline write across a restart and delivers its exact values', async (context) => {
  const { patient, openDevice } = await createScenario(context);
  const offlineClient = await openDevice();
  await offlineClient.sync();
  await offlineClient.write(
    createEdit(patient, 'visit', {
      dose: JsonText.parse('1.00'),
      count: 2n ** 63n - 1n,
      note: 'é"\n🙂',
    }),
  );
  await offlineClient.close();
  const expected = {
    chart: { pulse: '60' },
    visit: { dose: '1.00', count: '9223372036854775807', note: '"é\\"\\n🙂"' },
  };

  const [client, reader] = [await openDevice(), await openDevice('reader')];
  assert.deepEqual(await readRecords(client, patient), expected);
  await client.sync();
  await reader.sync();

  assert.deepEqual(await listOutcomes(client), []);
  assert.deepEqual(await readRecords(reader, patient), expected);
});

it('holds a conflict by default, and reports one that it overwrites', async (context) => {
  const { patient, openDevice } = await createScenario(context);
  const [first, second] = [await openDevice('first'), await openDevice('second')];
  await Promise.all([first.sync(), second.sync()]);
  await first.write(createEdit(patient, 'chart', { pulse: 70, weight: 80 }));
  await second.write({
    ...createEdit(patient, 'chart', { pulse: 71, height: 170 }),
    holdOnConflict: false,
  });
  await second.write(createEdit(patient, 'chart', { weight: 81 }));
  const results = collectEvents(second, 'result', ({ result }) => result);

  await first.sync();
  await second.sync();

  assert.deepEqual(results[0].conflicts, [{ record: 'chart', field: 'pulse' }]);
  assert.deepEqual(await listOutcomes(second), ['held conflict']);
  assert.deepEqual(await second.listHeldWrites(patient), await second.listWrites());
  assert.deepEqual(await readRecords(second, patient), {
    chart: { pulse: '71', weight: '80', height: '170' },
  });
});

it('holds a write together with the save that it was built on, and applies a new form', async (context) => {
  const { patient, openDevice } = await createScenario(context);
  const client = await openDevice();
  await client.sync();
  const { version: baseVersion } = await client.getPatient(patient);
  for (const set of [{ drug: 'paracetamol', pulse: 61 }, { dose: 1000 }]) {
    await client.write({ ...createEdit(patient, 'chart', set), baseVersion });
  }
  await cluster.pushEdits([createEdit(patient, 'chart', { pulse: 62 })]);

  await client.sync();
  for (const set of [{ dose: 5 }, { dose: 10 }]) {
    await client.write(createEdit(patient, 'chart', set));
  }
  await client.sync();

  assert.deepEqual(await listOutcomes(client), ['held conflict', 'held depends_on_held']);
  assert.deepEqual(await readRecords(client, patient), { chart: { pulse: '62', dose: '10' } });
});

it('holds a write after a reassignment, erases its text and learns of its release', async (context) => {
  const { team, patient, openDevice, isOnDisk } = await createScenario(context);
  const client = await openDevice();
  await client.sync();
  const notices = collectNotices(client);
  const key = await client.write(createEdit(patient, 'visit', { note: 'late-marker' }));

  await cluster.assignPatient(patient, []);
  await client.sync();
  assert.deepEqual(await client.listPatients(), []);
  assert.deepEqual(await listOutcomes(client), ['held access_revoked']);
  assert.ok(!isOnDisk('late-marker'));

  await cluster.sendRequest('POST', `/v1/admin/patients/${patient}/held/${key}/release`);
  await cluster.assignPatient(patient, [team]);
  await client.sync();
  assert.deepEqual(await listOutcomes(client), []);
  assert.deepEqual((await readRecords(client, patient)).visit, { note: '"late-marker"' });
  assert.deepEqual(notices, ['remove patient access_revoked', 'resync patient access_gained']);
});

for (const [scope, records, expectedRecords] of [
  ['patient', undefined, undefined],
  ['record', ['visit'], { chart: { pulse: '60' } }],
]) {
  it(`erases a purged ${scope} and its queued write from the files`, async (context) => {
    const { patient, openDevice, isOnDisk } = await createScenario(context);
    const markers = ['stored-marker', 'queued-marker'];
    await cluster.pushEdits([createEdit(patient, 'visit', { note: markers[0] })]);
    const client = await openDevice();
    await client.sync();
    await client.write(createEdit(patient, 'visit', { note: markers[1] }));
    assert.deepEqual(markers.filter(isOnDisk), markers);

    const { purge } = await cluster.purgeData(patient, records);
    const waitForPendingDevices = (count) =>
      waitUntil(async () =>
        assert.equal(
          (await cluster.sendRequest('GET', `/v1/admin/purges/${purge}`)).pendingDevices.length,
          count,
        ),
      );
    await waitForPendingDevices(1);
    await client.sync();

    assert.deepEqual(markers.filter(isOnDisk), []);
    assert.deepEqual(await listOutcomes(client), ['rejected purged']);
    assert.deepEqual(await readRecords(client, patient), expectedRecords);
    await waitForPendingDevices(0);
  });
}

it("lists the author's device as pending for the purge of a discarded write", async (context) => {
  const { patient, openDevice, isOnDisk } = await createScenario(context);
  const [author, other] = [await openDevice('author'), await openDevice('other')];
  await other.sync();
  await author.sync();
  const operations = [{ op: 'update', record: 'missing', set: { note: 'discarded-marker' } }];
  const key = await author.write({ patient, operations });
  await author.sync();
  await cluster.sendRequest('POST', `/v1/admin/patients/${patient}/held/${key}/discard`);
  const body = { scope: 'write', patient, key };
  const { purge } = await cluster.sendRequest('POST', '/v1/admin/purges', body);
  const waitForPendingDevices = (expectedDevices) =>
    waitUntil(async () => {
      const { pendingDevices } = await cluster.sendRequest('GET', `/v1/admin/purges/${purge}`);
      assert.deepEqual(
        pendingDevices.map(({ device }) => device),
        expectedDevices,
      );
    });

  assert.ok(isOnDisk('discarded-marker'));
  await waitForPendingDevices(['author']);

  await cluster.assignPatient(patient, []);
  await waitForPendingDevices(['author']);
  await author.sync();
  await author.sync();
  await waitForPendingDevices([]);
  assert.ok(!isOnDisk('discarded-marker'));

  await cluster.purgeData(patient);
  await other.sync();
  await other.sync();
  await waitForPendingDevices([]);
});

it('confirms the removal of a team only after its erasure', async (context) => {
  const { team, user, patient, openDevice } = await createScenario(context);
  const store = await openSqliteStore(':memory:');
  const lagging = await openDevice('lagging', { store });
  const clients = [lagging, await openDevice('erasing')];
  const waitForPendingDevices = (expectedDevices) =>
    waitUntil(async () => {
      const path = `/v1/admin/patients/${patient}/pending-devices`;
      const { pendingDevices } = await cluster.sendRequest('GET', path);
      assert.deepEqual(
        pendingDevices.map(({ device }) => device),
        expectedDevices,
      );
    });
  await Promise.all(clients.map((client) => client.sync()));
  await cluster.sendRequest('DELETE', `/v1/admin/teams/${team}/members/${user}`);
  await waitForPendingDevices(['erasing', 'lagging']);

  const erasureCheck = context.mock.method(store, 'isErasureComplete', () => false);
  for (const client of clients) {
    await client.sync();
  }
  await waitForPendingDevices(['lagging']);

  erasureCheck.mock.restore();
  await lagging.sync();
  await waitForPendingDevices([]);
});

for (const [description, isReassigned] of [
  ['its own', false],
  ['a reassigned', true],
]) {
  it(`keeps the visit of a write that also amends a purged record of ${description} patient`, async (context) => {
    const { patient, openDevice, isOnDisk } = await createScenario(context);
    const client = await openDevice();
    await client.sync();
    const operations = [
      { op: 'update', record: 'chart', set: { note: 'purged-marker' } },
      { op: 'create', record: 'visit', set: { note: 'kept' } },
    ];
    const key = await client.write({ patient, operations });
    if (isReassigned) {
      await cluster.assignPatient(patient, []);
    }
    await cluster.purgeData(patient, ['chart']);
    await client.close();
    // The client learns of the purge before its push gets through.
    const blockedClient = await openDevice('tablet', {
      fetch: (url, request) =>
        url.endsWith('/push')
          ? Response.json({ code: 'too_large' }, { status: 413 })
          : fetch(url, request),
    });
    await assert.rejects(blockedClient.sync(), { status: 413 });
    assert.ok(!isOnDisk('purged-marker'));
    await blockedClient.close();

    await (await openDevice()).sync();

    const heldWrite = await cluster.sendRequest('GET', `/v1/admin/patients/${patient}/held/${key}`);
    assert.deepEqual(heldWrite.operations, operations.slice(1));
  });
}

it('keeps the queue under a token that exceeds the header limit, and wipes the files', async (context) => {
  const { user, patient, openDevice, isOnDisk } = await createScenario(context);
  const claims = { sub: user, device: 'tablet', groups: 'x'.repeat(8300) };
  const client = await openDevice('tablet', { getToken: () => cluster.createToken(claims) });
  await client.write(createEdit(patient, 'visit', { note: 'wiped-marker' }));

  await assert.rejects(client.sync(), { status: 413 });
  assert.deepEqual(await listOutcomes(client), ['queued']);

  delete claims.groups;
  await client.sync();
  assert.deepEqual((await readRecords(client, patient)).visit, { note: '"wiped-marker"' });
  await client.wipe();
  assert.deepEqual(['wiped-marker', patient, user].filter(isOnDisk), []);
});

it('applies a write once when the response to its push is lost', async (context) => {
  const { patient, openDevice } = await createScenario(context);
  let pushCount = 0;
  const client = await openDevice('tablet', {
    fetch: async (url, request) => {
      const response = await fetch(url, request);
      if (url.endsWith('/push') && pushCount++ === 0) {
        throw new Error('connection reset');
      }
      return response;
    },
  });
  await client.sync();
  const { version } = await client.getPatient(patient);
  const duplicates = collectEvents(client, 'result', ({ result }) => result.duplicate);

  await client.write(createEdit(patient, 'chart', { pulse: 61 }));
  await client.sync();

  assert.deepEqual(duplicates, [true]);
  assert.equal((await client.getPatient(patient)).version.number, version.number + 1);
});

it('resumes a split state after a restart', async (context) => {
  const { patient, openDevice } = await createScenario(context);
  await cluster.pushEdits(
    Array.from({ length: 100 }, (_, index) =>
      createEdit(patient, `visit-${index}`, { note: randomBytes(400).toString('hex') }),
    ),
  );
  const controller = new AbortController();
  const interruptedClient = await openDevice('tablet', { maxPageBytes: 1024 });
  interruptedClient.addListener(
    'progress',
    ({ byteCount }) => byteCount > 5000 && controller.abort(),
  );
  await assert.rejects(interruptedClient.sync({ signal: controller.signal }), {
    name: 'AbortError',
  });
  assert.equal(await interruptedClient.getPatient(patient), undefined);
  await interruptedClient.close();
  await cluster.pushEdits([createEdit(patient, 'chart', { pulse: 99 })]);

  const client = await openDevice('tablet', { maxPageBytes: 1024 });
  const notices = collectNotices(client);
  await client.sync();

  const records = await readRecords(client, patient);
  assert.equal(Object.keys(records).length, 101);
  assert.deepEqual(records.chart, { pulse: '99' });
  assert.deepEqual(notices, []);
});

it('syncs a backlog on a slow link through a fetch that does not stream', async (context) => {
  const { patient, openDevice } = await createScenario(context);
  const visits = await pushVisits(cluster, patient, 500);
  const client = await openDevice('tablet', {
    maxDelayMillis: 1,
    fetch: async (url, request) => {
      const response = await fetch(url, request);
      const { ok, status, headers } = response;
      const content = await response.arrayBuffer();
      if (content.byteLength > 100_000) {
        throw new Error('the connection was lost before the end of the response');
      }
      return { ok, status, headers, arrayBuffer: async () => content };
    },
  });

  await client.sync();

  assert.deepEqual(await readRecords(client, patient), { chart: { pulse: '60' }, ...visits });
});

it('equals the server after a backlog that is folded many times', async (context) => {
  const { patient, openDevice } = await createScenario(context);
  const client = await openDevice();
  await client.sync();
  const progress = collectEvents(client, 'progress');
  for (let round = 0; round < 20; round++) {
    const edits = Array.from({ length: 299 }, (_, index) =>
      createEdit(patient, `visit-${round + (index % 7)}`, {
        [`field-${(index + round) % 61}`]: `${round}/${index}`.repeat(10),
      }),
    );
    await cluster.pushEdits([
      ...edits,
      { patient, operations: [{ op: 'delete', record: `visit-${round}` }] },
    ]);
    await client.sync();
    assert.equal(progress.at(-1).changeCount, 300);
    const { records } = await cluster.sendRequest('GET', `/v1/admin/patients/${patient}`);
    const expected = records.map(({ record, fields }) => [
      record,
      Object.entries(fields).map(([name, value]) => [name, JsonText.of(value)]),
    ]);
    assert.deepEqual(await readRecords(client, patient), formatRecords(expected));
  }
});

it('restores many patients after removals and a restart', async (context) => {
  const { team, patient, openDevice } = await createScenario(context);
  const patients = Array.from({ length: 100 }, (_, index) => `${patient}-${100 + index}`);
  await cluster.importPatients(
    patients.map((id) => ({
      patient: id,
      teams: [team],
      records: [{ record: 'chart', fields: { id } }],
    })),
  );
  const firstClient = await openDevice('tablet', { maxPageBytes: 1024 });
  await firstClient.sync();
  await Promise.all(
    [patient, ...patients.splice(0, 40)].map((id) => cluster.assignPatient(id, [])),
  );
  await firstClient.sync();
  await firstClient.close();

  const client = await openDevice();

  assert.deepEqual(await client.listPatients(), patients);
  for (const id of patients) {
    assert.deepEqual(await readRecords(client, id), { chart: { id: `"${id}"` } });
  }
});

it('resyncs changed patients after the tombstone horizon has passed', async (context) => {
  const { patient, openDevice } = await createScenario(context);
  const client = await openDevice();
  await client.sync();
  const notices = collectNotices(client);
  await cluster.pushEdits([{ patient, operations: [{ op: 'delete', record: 'chart' }] }]);
  await cluster.sendRequest('POST', '/v1/admin/truncate', { before: new Date(Date.now() + 1) });

  await client.sync();

  assert.deepEqual(notices, ['resync changed_patients tombstone_horizon_passed']);
  assert.deepEqual(await readRecords(client, patient), {});
});

it('removes a revoked team after a restart without a token', async (context) => {
  const { user, openDevice } = await createScenario(context);
  const firstClient = await openDevice();
  await firstClient.sync();
  await firstClient.close();
  await cluster.sendRequest('DELETE', `/v1/admin/users/${user}/devices/tablet`);
  const client = await openDevice('tablet', { getToken: () => Promise.reject(new Error('401')) });

  await assert.rejects(client.sync(), { name: 'TokenError' });

  assert.deepEqual(await client.listTeams(), []);
});

for (const isOwnerRevoked of [false, true]) {
  it(`lets only its ${isOwnerRevoked ? 'revoked ' : ''}owner push the queue of a store that does not record one`, async (context) => {
    const { team, user, patient, openDevice, directory } = await createScenario(context);
    const firstClient = await openDevice();
    await firstClient.sync();
    await firstClient.write(createEdit(patient, 'visit', {}));
    await firstClient.close();
    new Database(join(directory, 'tablet.db'))
      .exec("DELETE FROM metadata WHERE key = 'owner'")
      .close();
    await cluster.addMember(team, 'colleague');
    if (isOwnerRevoked) {
      await cluster.sendRequest('DELETE', `/v1/admin/teams/${team}/members/${user}`);
    }
    const claims = { device: 'tablet' };
    const client = await openDevice('tablet', { getToken: () => cluster.createToken(claims) });
    const statuses = collectEvents(client, 'result', ({ result }) => result.status);

    for (claims.sub of ['colleague', 'non-member']) {
      await assert.rejects(client.sync(), { name: 'IdentityError' });
    }
    assert.deepEqual(statuses, []);
    claims.sub = user;
    await client.sync();

    assert.deepEqual(statuses, [isOwnerRevoked ? 'held' : 'applied']);
  });
}

it('removes a revoked team even with an expired token', async (context) => {
  const { team, user, openDevice } = await createScenario(context);
  const claims = { sub: user, device: 'tablet' };
  const client = await openDevice('tablet', { getToken: () => cluster.createToken(claims) });
  await client.sync();
  assert.deepEqual(await client.listTeams(), [team]);
  await cluster.sendRequest('DELETE', `/v1/admin/teams/${team}/members/${user}`);
  claims.exp = Math.floor(Date.now() / 1000) - 3600;

  await assert.rejects(client.sync(), { name: 'ApiError', status: 401 });

  assert.deepEqual(await client.listTeams(), []);
});

it('follows new teams, new patients and purges', async (context) => {
  const { team, user, patient, openDevice, isOnDisk } = await createScenario(context);
  const [writer, reader] = await Promise.all(
    ['writer', 'reader'].map((device) => openDevice(device, { teamRefreshIntervalMillis: 200 })),
  );
  const errors = collectEvents(reader, 'error');
  writer.startFollowing();
  reader.startFollowing();
  await reader.sync();
  const [newPatientTeam, newPatient] = [`${team}-new`, `${patient}-new`];

  await cluster.addMember(newPatientTeam, user);
  await writer.write({ ...createEdit(newPatient, 'chart', { note: 'marker' }), newPatientTeam });
  await waitUntil(async () =>
    assert.deepEqual(await readRecords(reader, newPatient), { chart: { note: '"marker"' } }),
  );
  await writer.sync();
  assert.ok(isOnDisk('marker'));

  await cluster.purgeData(newPatient);
  await waitUntil(() => assert.ok(!isOnDisk('marker')));
  assert.deepEqual(await reader.listPatients(), [patient]);
  assert.deepEqual(errors, []);
});

it('runs the documented example from the packed package in an empty project', async (context) => {
  const { team, user } = await createScenario(context);
  await cluster.assignPatient('p1', [team]);
  const cwd = createTemporaryDirectory();
  const env = {
    ...process.env,
    EPOCHSYNC_URL: cluster.adminUrl,
    EPOCHSYNC_TOKEN: cluster.createToken({ sub: user, device: 'example' }),
  };
  const runProgram = async (program, ...programArguments) =>
    (await promisify(execFile)(program, programArguments, { cwd, env })).stdout.trim();
  writeFileSync(join(cwd, 'package.json'), '{"type": "module"}');
  const archive = await runProgram(
    'npm',
    'pack',
    '--silent',
    '--ignore-scripts',
    join(ROOT_DIRECTORY, 'clients/typescript'),
  );
  await runProgram('npm', 'install', '--prefer-offline', `./${archive}`);
  // A link replaces the installation of this peer dependency, which can compile SQLite for minutes.
  symlinkSync(
    join(ROOT_DIRECTORY, 'node_modules/better-sqlite3'),
    join(cwd, 'node_modules/better-sqlite3'),
  );
  const manual = readFileSync(
    join(ROOT_DIRECTORY, 'docs/applications/typescript-client.md'),
    'utf8',
  );
  writeFileSync(join(cwd, 'example.js'), /```js\n(.*?)```/s.exec(manual)[1]);

  assert.equal(await runProgram('node', 'example.js'), 'Wound is healing.');

  const { records } = await cluster.sendRequest('GET', '/v1/admin/patients/p1');
  assert.deepEqual(records, [{ record: 'visit-9', fields: { note: 'Wound is healing.' } }]);
});

// This test is last, because the cluster keeps only two nodes.
it('keeps following after the leader is killed', async (context) => {
  const { user, patient, openDevice } = await createScenario(context);
  const [writer, reader] = [await openDevice('writer'), await openDevice('reader')];
  reader.startFollowing();
  await waitUntil(async () => assert.ok(await reader.getPatient(patient)));
  await writer.sync();
  const { teams } = await cluster.sendRequest(
    'GET',
    '/v1/teams',
    undefined,
    cluster.createToken({ sub: user, device: 'writer' }),
  );

  cluster.killNode(teams[0].replicas[0]);
  await writer.write(createEdit(patient, 'chart', { pulse: 62 }));
  await writer.sync();

  await waitUntil(async () =>
    assert.deepEqual(await readRecords(reader, patient), { chart: { pulse: '62' } }),
  );
});

it('erases a retained write whose record was purged between two memberships', async (context) => {
  const { team, user, patient, openDevice, isOnDisk } = await createScenario(context);
  const client = await openDevice();
  await client.sync();
  await client.write(createEdit(patient, 'purged', { note: 'text-of-purged-note' }));
  await client.write(createEdit(patient, 'deleted', { note: 'text-of-deleted-note' }));
  await client.sync();
  await cluster.sendRequest('DELETE', `/v1/admin/teams/${team}/members/${user}`);
  const { purge } = await cluster.purgeData(patient, ['purged']);
  await cluster.pushEdits([{ patient, operations: [{ op: 'delete', record: 'deleted' }] }]);
  await cluster.addMember(team, user);

  await client.sync();

  assert.deepEqual(['text-of-purged-note', 'text-of-deleted-note'].map(isOnDisk), [false, true]);
  await client.sync();
  await waitUntil(async () => {
    const { pendingDevices } = await cluster.sendRequest('GET', `/v1/admin/purges/${purge}`);
    assert.deepEqual(pendingDevices, []);
  });
});
