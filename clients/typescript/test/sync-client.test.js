// The client against scripted responses, for failures that a real cluster does not produce on demand.
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { it } from 'node:test';
import { fileURLToPath } from 'node:url';
import { JsonText } from '@epochsync/client';
import { openSqliteStore } from '@epochsync/client/sqlite';
import typescript from 'typescript';
import { WriteBatch } from '../dist/store/store.js';
import { createEdit, waitUntil } from './support/cluster.js';
import { createTemporaryDirectory } from './support/files.js';
import { createPageResponse, createUnsignedToken, encodePage } from './support/responses.js';
import {
  blockForever,
  createRemovalResponse,
  DEFAULT_HANDLERS,
  FIRST_PAGE,
  openClient,
  PATIENT,
} from './support/scripted-client.js';

function listPullMembers(pull, name) {
  return pull.mock.calls.map((call) => JSON.parse(call.arguments[0].body)[name]);
}

function createNestedText(depth) {
  return JsonText.parse(`${'['.repeat(depth)}"\\"[{"${']'.repeat(depth)}`);
}

it('names the invalid member of an edit and queues nothing', async (context) => {
  const client = await openClient(context);
  const edit = createEdit('p1', 'chart', { pulse: 1 });
  for (const [invalidEdit, expectedMessage] of [
    [{ ...edit, patient: 'a/b' }, /patient must be a string that matches/],
    [{ ...edit, onConflict: 'hold' }, /unknown member "onConflict"/],
    [{ ...edit, baseVersion: -1 }, /baseVersion must be the unchanged version of a view/],
    [{ ...edit, holdOnConflict: null }, /holdOnConflict is null/],
    [createEdit('p1', 'chart', { note: ['ab\ud83d'] }), /lone surrogate at index 2/],
    [{ ...edit, operations: [] }, /at least one element/],
    [{ ...edit, operations: [{ op: 'upsert', record: 'chart' }] }, /operations\[0\].op/],
    [createEdit('p1', 'chart', { '': 1 }), /field name/],
    [createEdit('p1', 'chart', { pulse: NaN }), /NaN has no JSON representation/],
    [createEdit('p1', 'chart', { list: createNestedText(65) }), /deeper than 64/],
    [createEdit('p1', 'chart', { list: [createNestedText(64)] }), /deeper than 64/],
    [createEdit('p1', 'chart', { time: new Date() }), /Date\] has no JSON representation/],
    [createEdit('p1', 'chart', { note: 'x'.repeat(1 << 20) }), /expected at most 1048576/],
  ]) {
    await assert.rejects(client.write(invalidEdit), expectedMessage);
  }
  assert.throws(() => JsonText.parse('1,"other":2'), /not one JSON value/);
  assert.deepEqual(await client.listWrites(), []);
  await client.write(createEdit('p1', 'chart', { list: createNestedText(64) }));
});

it('has declarations that compile without skipLibCheck', () => {
  const file = fileURLToPath(new URL('../dist/index.d.ts', import.meta.url));
  const { ModuleKind, ScriptTarget } = typescript;
  const options = { module: ModuleKind.NodeNext, target: ScriptTarget.ES2022, types: [] };
  const diagnostics = typescript.getPreEmitDiagnostics(typescript.createProgram([file], options));
  assert.deepEqual(
    diagnostics.map(({ messageText }) => messageText),
    [],
  );
});

it('refuses invalid options', async (context) => {
  await assert.rejects(openClient(context, {}, { baseUrls: ['http://sync.invalid'] }), /https/);
  await assert.rejects(openClient(context, {}, { maxPageBytes: 1 }), /maxPageBytes is 1/);
  for (const [conflictRules, message] of [
    [{ wholeRecord: [] }, /unknown member "wholeRecord"/],
    [{ overwriteFields: { chart: 'lastVisit' } }, /overwriteFields must map/],
  ]) {
    await assert.rejects(openClient(context, {}, { conflictRules }), message);
  }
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
  ['a timeout', blockForever],
  ['a 400', () => Response.json({ code: 'invalid_request' }, { status: 400 })],
  ['a 413 for its headers', () => Response.json({ code: 'too_large' }, { status: 413 })],
]) {
  it(`keeps a write queued after ${description}`, async (context) => {
    const client = await openClient(
      context,
      { push },
      { retryTimeoutMillis: 1, requestTimeoutMillis: 50 },
    );
    await client.write(createEdit(PATIENT, 'chart', { pulse: 1 }));

    await assert.rejects(client.sync(), { name: /ApiError|NetworkError|MalformedDataError/ });

    assert.deepEqual(
      (await client.listWrites()).map(({ result }) => result),
      [undefined],
    );
  });
}

it('pushes the writes of other patients past one that is always refused', async (context) => {
  const push = (request) =>
    request.body.includes('refused')
      ? Response.json({ code: 'too_large' }, { status: 413 })
      : DEFAULT_HANDLERS.push(request);
  const client = await openClient(context, { push });
  const keys = [];
  for (const [patient, record] of [
    ['a', 'first'],
    ['a', 'refused'],
    ['a', 'later'],
    ['b', 'first'],
    ['c', 'first'],
  ]) {
    keys.push(await client.write(createEdit(patient, record, {})));
  }

  await assert.rejects(client.sync(), { status: 413 });

  assert.deepEqual(
    (await client.listWrites()).map(({ key, result }) => [key, result]),
    [
      [keys[1], undefined],
      [keys[2], undefined],
    ],
  );
});

it('needs force to wipe a rejected write, unless the server keeps it', async (context) => {
  const results = [
    { status: 'rejected', reason: 'future_reason', futureMember: 1 },
    { status: 'rejected', reason: 'discarded' },
    { status: 'held', reason: 'future_reason' },
  ];
  const push = ({ body }) =>
    Response.json({
      results: JSON.parse(body).mutations.map(({ key }) => ({ key, ...results.shift() })),
      futureMember: 1,
    });
  const status = ({ body }) =>
    Response.json({ results: JSON.parse(body).writes.map(({ key }) => ({ key, status: 'held' })) });
  const client = await openClient(context, { push, status });
  const keys = [];
  for (const record of ['first', 'second', 'third']) {
    keys.push(await client.write(createEdit(PATIENT, record, {})));
  }
  await client.sync();

  await assert.rejects(client.wipe(), { name: 'UnsentWritesError', writeCount: 1 });
  await client.dismissWrite(keys[0]);
  await client.wipe();

  assert.deepEqual(await client.listWrites(), []);
});

it('needs force to wipe a write that release 0.2.0 discarded, because the server erased it', async (context) => {
  const path = join(createTemporaryDirectory(), 'store.db');
  const push = ({ body }) =>
    Response.json({
      results: [
        { key: JSON.parse(body).mutations[0].key, status: 'rejected', reason: 'discarded' },
      ],
    });
  const writer = await openClient(context, { push }, { store: await openSqliteStore(path) });
  await writer.write(createEdit(PATIENT, 'note', {}));
  await writer.sync();
  await writer.close();
  const store = await openSqliteStore(path);
  const batch = new WriteBatch();
  for (const [key, row] of await store.readMetadata()) {
    if (key.startsWith('mutation/')) {
      batch.metadata.set(key, JSON.stringify({ ...JSON.parse(row), after: undefined }));
    }
  }
  await store.commit(batch);

  const client = await openClient(context, {}, { store });

  await assert.rejects(client.wipe(), { name: 'UnsentWritesError', writeCount: 1 });
});

it('ends a running sync and following at a wipe', async (context) => {
  const handlers = {};
  const client = await openClient(context, handlers);
  await client.sync();
  const teams = (handlers.teams = context.mock.fn(blockForever));
  const sync = assert.rejects(client.sync(), { name: 'AbortError' });
  await waitUntil(() => assert.equal(teams.mock.callCount(), 1));
  client.startFollowing();

  await Promise.all([client.wipe(), sync]);

  assert.deepEqual(await client.listTeams(), []);
  assert.equal(teams.mock.callCount(), 1);
});

for (const [description, failingCallback] of [
  ['blocks', blockForever],
  ['throws', () => Promise.reject(new Error('offline'))],
]) {
  it(`uses the last token while getToken ${description}`, async (context) => {
    let getToken = failingCallback;
    const handlers = {};
    const client = await openClient(context, handlers, {
      getToken: () => getToken(),
      tokenTimeoutMillis: 20,
    });
    await assert.rejects(client.sync(), { name: 'TokenError' });
    getToken = createUnsignedToken;
    await client.sync();
    await client.write(createEdit(PATIENT, 'visit', {}));

    getToken = failingCallback;
    handlers.pull = createRemovalResponse;
    await client.sync();

    assert.deepEqual(
      [await client.getPatient(PATIENT), await client.listWrites()],
      [undefined, []],
    );
  });
}

for (const [description, isErasureComplete] of [
  ['has not finished an erasure', () => false],
  ['cannot promise an erasure', undefined],
]) {
  it(`confirms no removal while its store ${description}`, async (context) => {
    const store = await openSqliteStore(':memory:');
    const pull = context.mock.fn(DEFAULT_HANDLERS.pull);
    const client = await openClient(context, { pull }, { store });
    await client.sync();

    store.isErasureComplete = isErasureComplete;
    await client.sync();

    assert.deepEqual(listPullMembers(pull, 'isErasurePending'), [false, true]);
  });
}

it("confirms no removal while it has the text of a lost patient's write", async (context) => {
  const pull = context.mock.fn(() => createPageResponse(encodePage({ cursor: 'next' })));
  const push = ({ body }) =>
    Response.json({
      results: [{ key: JSON.parse(body).mutations[0].key, status: 'rejected', reason: 'invalid' }],
    });
  const client = await openClient(context, { pull, push });
  const key = await client.write(createEdit('lost', 'visit', { note: 'text' }));
  await client.sync();

  await client.dismissWrite(key);
  await client.sync();

  assert.deepEqual(listPullMembers(pull, 'isErasurePending'), [true, true, false]);
});

it('sends its version, and an ID that its store keeps across a wipe and a restart', async (context) => {
  const pull = context.mock.fn(DEFAULT_HANDLERS.pull);
  const path = join(createTemporaryDirectory(), 'store.db');
  for (const storePath of [path, path, ':memory:']) {
    const client = await openClient(context, { pull }, { store: await openSqliteStore(storePath) });
    await client.sync();
    await client.wipe();
    await client.close();
  }

  const [first, second, third] = listPullMembers(pull, 'store');
  assert.ok(first && first === second && first !== third);
  const { version } = JSON.parse(readFileSync(new URL('../package.json', import.meta.url)));
  assert.equal(
    pull.mock.calls[0].arguments[0].headers['Epochsync-Client'],
    `typescript/${version}`,
  );
});

it('fails a running sync and later calls when it is closed', async (context) => {
  const client = await openClient(context, { teams: () => Promise.reject(new Error('offline')) });
  client.addListener('error', () => client.close());

  await assert.rejects(client.sync(), { name: 'ClientClosedError' });
  await client.close();
  await assert.rejects(client.listTeams(), { name: 'ClientClosedError' });
});

it('keeps a write past a quota and delays no other patient', async (context) => {
  const push = ({ body }) =>
    Response.json({
      results: JSON.parse(body).mutations.map(({ key, patient }) =>
        patient === PATIENT
          ? { key, status: 'applied', version: 9 }
          : { key, status: 'retry', reason: 'created_patient_quota' },
      ),
    });
  const delays = { initialDelayMillis: 600_000, maxDelayMillis: 600_000 };
  const client = await openClient(context, { push }, delays);
  await client.sync();
  await client.write({
    ...createEdit('new', 'chart', {}),
    newPatientTeam: FIRST_PAGE.team,
  });
  await assert.rejects(client.sync(), { name: 'QuotaError', reason: 'created_patient_quota' });
  const errorNames = [];
  client.addListener('error', ({ name }) => errorNames.push(name));
  client.startFollowing();
  await waitUntil(() => assert.ok(errorNames.includes('QuotaError')));

  await client.write(createEdit(PATIENT, 'visit', {}));

  await waitUntil(async () =>
    assert.deepEqual(
      (await client.listWrites()).map(({ patient }) => patient),
      ['new'],
    ),
  );
});
