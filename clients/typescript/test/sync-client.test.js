// The client against scripted responses, for failures that a real cluster does not produce on demand.
import assert from 'node:assert/strict';
import { join } from 'node:path';
import { it } from 'node:test';
import { ApiError, JsonText, SyncClient } from '@epochsync/client';
import { openSqliteStore } from '@epochsync/client/sqlite';
import { Route } from '../dist/sync/route.js';
import { createEdit, waitUntil } from './support/cluster.js';
import { createTemporaryDirectory, readFixture } from './support/files.js';
import { createPageResponse } from './support/responses.js';

const FIRST_PAGE = readFixture('operations.json').steps[0].page;
const PATIENT = FIRST_PAGE.events.find(({ patient }) => patient).patient;

/** Opens a client whose requests go to the member of `handlers` that the URL's last segment names. */
async function openClient(context, handlers = {}, options = {}) {
  const defaultHandlers = {
    teams: () => Response.json({ teams: [{ team: FIRST_PAGE.team, replicas: [] }] }),
    pull: () => createPageResponse(Buffer.from(FIRST_PAGE.binary, 'base64')),
  };
  const client = await SyncClient.open({
    baseUrls: ['http://127.0.0.1'],
    getToken: () => 'token',
    fetch: async (url, request) =>
      ({ ...defaultHandlers, ...handlers })[url.split('/').at(-1)](request),
    initialDelayMillis: 1,
    ...options,
    store: options.store ?? (await openSqliteStore(':memory:')),
  });
  context.after(() => client.close());
  return client;
}

it('names the invalid member of an edit and queues nothing', async (context) => {
  const client = await openClient(context);
  const edit = createEdit('p1', 'chart', { pulse: 1 });
  for (const [invalidEdit, expectedMessage] of [
    [{ ...edit, patient: 'a/b' }, /patient must be a string that matches/],
    [{ ...edit, onConflict: 'hold' }, /unknown member "onConflict"/],
    [{ ...edit, baseVersion: -1 }, /baseVersion is -1/],
    [{ ...edit, operations: [] }, /at least one element/],
    [{ ...edit, operations: [{ op: 'upsert', record: 'chart' }] }, /operations\[0\].op/],
    [createEdit('p1', 'chart', { '': 1 }), /field name/],
    [createEdit('p1', 'chart', { pulse: NaN }), /NaN has no JSON representation/],
    [createEdit('p1', 'chart', { time: new Date() }), /Date\] has no JSON representation/],
    [createEdit('p1', 'chart', { note: 'x'.repeat(1 << 20) }), /expected at most 1048576/],
  ]) {
    await assert.rejects(client.write(invalidEdit), expectedMessage);
  }
  assert.throws(() => JsonText.parse('1,"other":2'), /not one JSON value/);
  assert.deepEqual(await client.listWrites(), []);
});

it('refuses invalid options', async (context) => {
  await assert.rejects(openClient(context, {}, { baseUrls: ['http://sync.invalid'] }), /https/);
  await assert.rejects(openClient(context, {}, { maxPageBytes: 1 }), /maxPageBytes is 1/);
  await assert.rejects(openClient(context, {}, { maxOfflineDuration: 1 }), /unknown member/);
  await assert.rejects(openClient(context, {}, { store: Promise.resolve() }), /awaited result/);
});

it('refuses a second client on one file', async () => {
  const path = join(createTemporaryDirectory(), 'store.db');
  const store = await openSqliteStore(path);
  await assert.rejects(openSqliteStore(path), /already open/);
  await store.close();
});

it('reports the patients of a team that exceeds maxOfflineDurationMillis', async (context) => {
  let nowMillis = Date.now();
  const client = await openClient(
    context,
    {},
    { maxOfflineDurationMillis: 20, getNowMillis: () => nowMillis },
  );
  await client.sync();
  const changes = [];
  client.addListener('change', ({ patients }) => changes.push(...patients));

  nowMillis += 21;

  await waitUntil(() => assert.ok(changes.includes(PATIENT)));
  assert.equal(await client.getPatient(PATIENT), undefined);
});

for (const [description, push] of [
  ['the 400 of a proxy', () => new Response('Bad Request', { status: 400 })],
  ['the page of a captive portal', () => new Response('<html>')],
  [
    'a result for another key',
    () => Response.json({ results: [{ key: 'other', status: 'applied' }] }),
  ],
  [
    'a timeout',
    ({ signal }) => new Promise((_, reject) => signal.addEventListener('abort', reject)),
  ],
]) {
  it(`keeps a write queued after ${description}`, async (context) => {
    const client = await openClient(
      context,
      { push },
      { retryTimeoutMillis: 1, requestTimeoutMillis: 50 },
    );
    await client.write(createEdit(PATIENT, 'chart', { pulse: 1 }));

    await assert.rejects(client.sync(), { name: /NetworkError|MalformedDataError/ });

    assert.deepEqual(
      (await client.listWrites()).map(({ result }) => result),
      [undefined],
    );
  });
}

it('rejects only the mutation for which the server refuses a whole push', async (context) => {
  const appliedRecords = [];
  const push = ({ body }) => {
    const { mutations } = JSON.parse(body);
    if (body.includes('refused')) {
      return Response.json({ code: 'too_large', detail: 'too large' }, { status: 413 });
    }
    appliedRecords.push(...mutations.map(({ operations }) => operations[0].record));
    return Response.json({
      results: mutations.map(({ key }) => ({ key, status: 'applied', version: 1 })),
    });
  };
  const client = await openClient(context, { push });
  for (const record of ['first', 'refused', 'second', 'third']) {
    await client.write(createEdit(PATIENT, record, {}));
  }

  await client.sync();

  assert.deepEqual(appliedRecords, ['first', 'second', 'third']);
  assert.deepEqual(
    (await client.listWrites()).map(({ result }) => result.reason),
    ['too_large'],
  );
});

it('shows nothing of a transaction whose commit failed', async (context) => {
  const store = await openSqliteStore(':memory:');
  const client = await openClient(context, {}, { store });
  store.commit = () => Promise.reject(new Error('disk full'));

  await assert.rejects(client.sync(), /disk full/);
  await assert.rejects(client.write(createEdit(PATIENT, 'chart', {})), /disk full/);
  assert.deepEqual([await client.listPatients(), await client.listWrites()], [[], []]);

  delete store.commit;
  await client.sync();
  assert.ok(await client.getPatient(PATIENT));
});

it('fails a running sync and later calls when it is closed', async (context) => {
  const client = await openClient(context, { teams: () => Promise.reject(new Error('offline')) });
  client.addListener('error', () => client.close());

  await assert.rejects(client.sync(), { name: 'ClientClosedError' });
  await client.close();
  await assert.rejects(client.listTeams(), { name: 'ClientClosedError' });
});

it('follows one 421 at once, and otherwise backs off with jitter after Retry-After', () => {
  const route = new Route(['a', 'b'], { initialDelayMillis: 100, maxDelayMillis: 300 }, () => 1);
  const recordFailure = (error) => [
    route.recordFailure(route.getBaseUrl(), error),
    route.getBaseUrl(),
  ];

  assert.deepEqual(recordFailure(new Error()), [100, 'b']);
  assert.deepEqual(recordFailure(new ApiError(421, 'misdirected', '', ['c'])), [0, 'c']);
  assert.deepEqual(recordFailure(new ApiError(421, 'misdirected', '', ['b'])), [200, 'b']);
  assert.deepEqual(recordFailure(new ApiError(503, 'unavailable', '', [], 1000)), [1650, 'b']);
});
