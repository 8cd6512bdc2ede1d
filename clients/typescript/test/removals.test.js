// The requests of a client after a removal. The fixtures have the rules for its writes.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import { it } from 'node:test';
import { openSqliteStore } from '@epochsync/client/sqlite';
import { createEdit, waitUntil } from './support/cluster.js';
import { readFixture } from './support/files.js';
import {
  createPageResponse,
  createUnsignedToken,
  decodeBase64,
  encodePage,
} from './support/responses.js';
import {
  blockForever,
  createOpenStream,
  createRemovalResponse,
  createStatusHandler,
  DEFAULT_HANDLERS,
  FIRST_PAGE,
  openClient,
  PATIENT,
} from './support/scripted-client.js';

const APPLIED = { status: 'applied', version: 1 };
const HELD = { status: 'held', reason: 'conflict' };

function createPushHandler(result) {
  return ({ body }) =>
    Response.json({ results: JSON.parse(body).mutations.map(({ key }) => ({ key, ...result })) });
}

/** Returns a client that has retained the record `retained`, and whose write of `held` is held. */
async function openClientWithWrites(context, options = {}) {
  const store = await openSqliteStore(':memory:');
  const handlers = {};
  const client = await openClient(context, handlers, { store, ...options });
  await client.sync();
  for (const [record, result] of Object.entries({ retained: APPLIED, held: HELD })) {
    Object.assign(handlers, {
      push: createPushHandler(result),
      status: createStatusHandler(result),
      pull: () => createPageResponse(encodePage({ cursor: record })),
    });
    await client.write(createEdit(PATIENT, record, { note: 'text' }));
    await client.sync();
  }
  const listStoredRecords = async () =>
    [...(await store.readMetadata())]
      .filter(([key]) => key.startsWith('mutation/'))
      .flatMap(([, json]) => JSON.parse(json).operations.map(({ record }) => record))
      .sort();
  return { client, handlers, listStoredRecords };
}

it('erases the writes of a removed patient only when it is lost, and then confirms that', async (context) => {
  const { client, handlers, listStoredRecords } = await openClientWithWrites(context);
  handlers.pull = context.mock.fn(createRemovalResponse);
  handlers.status = createStatusHandler(HELD, [PATIENT]);
  await client.sync();
  assert.deepEqual(await listStoredRecords(), ['held', 'retained']);
  assert.deepEqual((await client.listHeldWrites(PATIENT))[0].operations, []);

  handlers.status = createStatusHandler(HELD);
  await client.sync();

  assert.deepEqual(await listStoredRecords(), []);
  const { cursor, isErasurePending } = JSON.parse(
    handlers.pull.mock.calls.at(-1).arguments[0].body,
  );
  assert.deepEqual([cursor, isErasurePending], ['removed', false]);
});

it('erases in the same sync a write that is held after its removal and status call', async (context) => {
  const { client, handlers, listStoredRecords } = await openClientWithWrites(context);
  await client.write(createEdit(PATIENT, 'late', { note: 'text' }));
  let endPush;
  const pushEnd = new Promise((resolve) => (endPush = resolve));
  handlers.pull = context.mock.fn(() => createPageResponse(encodePage({ cursor: 'removed' })));
  handlers.pull.mock.mockImplementationOnce(createRemovalResponse);
  handlers.push = (request) => pushEnd.then(() => createPushHandler(HELD)(request));
  const sync = client.sync();
  await waitUntil(async () => assert.deepEqual(await listStoredRecords(), ['late']));

  endPush();
  await sync;

  assert.deepEqual(await listStoredRecords(), []);
});

it('fails a sync while removed text stays in the files', async (context) => {
  const store = await openSqliteStore(':memory:');
  const handlers = {};
  const client = await openClient(context, handlers, { store });
  await client.sync();
  handlers.pull = createRemovalResponse;
  const { mock } = context.mock.method(store, 'runRewriteStep', () => {
    throw new Error('the disk has no space');
  });

  await assert.rejects(client.sync(), { name: 'StoreError', message: /no space/ });

  assert.equal(await client.getPatient(PATIENT), undefined);
  mock.restore();
  await client.sync();
  assert.equal(store.isErasureComplete(), true);
});

it('keeps a held write of a removed patient after a status call has accepted the token again', async (context) => {
  const { client, handlers, listStoredRecords } = await openClientWithWrites(context);
  const status = context.mock.fn(createStatusHandler(HELD, [PATIENT]));
  status.mock.mockImplementationOnce(DEFAULT_HANDLERS.tokenless);
  let resolvePull;
  const firstPull = new Promise((resolve) => (resolvePull = resolve));
  const pull = context.mock.fn(blockForever);
  pull.mock.mockImplementationOnce(() => firstPull);
  Object.assign(handlers, { status, pull });
  client.startFollowing();
  await waitUntil(() => assert.ok(status.mock.callCount() >= 2));

  const callCount = status.mock.callCount();
  resolvePull(createOpenStream(encodePage({ cursor: 'removed', removedPatients: [PATIENT] })));
  await waitUntil(() => assert.ok(status.mock.callCount() > callCount));
  await client.stopFollowing();

  assert.deepEqual(await listStoredRecords(), ['held', 'retained']);
});

it('erases a held write and keeps a retained one after a resync without a token', async (context) => {
  const { client, handlers, listStoredRecords } = await openClientWithWrites(context);
  const refuseToken = DEFAULT_HANDLERS.tokenless;
  Object.assign(handlers, { teams: refuseToken, pull: refuseToken, status: refuseToken });
  handlers.tokenless = () =>
    createPageResponse(
      encodePage({ cursor: 'resync', hasMore: true, resyncReason: 'membership_changed' }),
    );

  await assert.rejects(client.sync(), { status: 401 });

  assert.deepEqual(await listStoredRecords(), ['retained']);
});

for (const [path, status] of [
  ['teams', 401],
  ['teams', 403],
  ['status', 403],
]) {
  it(`keeps a held write of a removed patient if only ${path} gets ${status}`, async (context) => {
    const { client, handlers, listStoredRecords } = await openClientWithWrites(context);
    Object.assign(handlers, {
      pull: createRemovalResponse,
      status: createStatusHandler(HELD, [PATIENT]),
      [path]: () => Response.json({ code: 'refused' }, { status }),
    });

    await assert.rejects(client.sync(), { status });

    assert.equal(await client.getPatient(PATIENT), undefined);
    assert.deepEqual(await listStoredRecords(), ['held', 'retained']);
  });
}

it('keeps a held write after the refusal of a status call from before the removal', async (context) => {
  const { client, handlers, listStoredRecords } = await openClientWithWrites(context);
  const removal = new Promise((resolve) =>
    client.addListener('notice', ({ notice }) => notice.patient === PATIENT && resolve()),
  );
  const status = context.mock.fn(createStatusHandler(HELD, [PATIENT]));
  const firstCall = new Promise((resolve) =>
    status.mock.mockImplementationOnce(() => {
      resolve();
      return removal.then(DEFAULT_HANDLERS.tokenless);
    }),
  );
  Object.assign(handlers, { status, pull: () => firstCall.then(createRemovalResponse) });

  await client.sync();

  assert.deepEqual(await listStoredRecords(), ['held', 'retained']);
});

for (const [status, body] of [
  [401, '{"code":"unauthenticated"}'],
  [401, '<html>'],
  [413, '{"code":"too_large"}'],
]) {
  it(`erases a held write if each request has another token and gets ${status} ${body}`, async (context) => {
    let tokenCount = 0;
    const { client, handlers, listStoredRecords } = await openClientWithWrites(context, {
      getToken: () => `${createUnsignedToken()}${tokenCount++}`,
    });
    const refuseToken = () => new Response(body, { status });
    const removal = encodePage({ cursor: 'removed', removedPatients: [PATIENT] });
    Object.assign(handlers, {
      teams: refuseToken,
      pull: refuseToken,
      status: refuseToken,
      tokenless: () => createPageResponse(removal),
    });

    if (body === '<html>') {
      // A sync would retry a proxy's refusal until its timeout.
      client.startFollowing();
      await waitUntil(async () => assert.equal((await listStoredRecords()).length, 1));
    } else {
      await assert.rejects(client.sync(), { status });
    }

    assert.deepEqual(await listStoredRecords(), ['retained']);
  });
}

it('shows an older copy if a later pull lacks the version of the removed one', async (context) => {
  const [northPage, southPage, changePage] = readFixture(
    'older-copy-of-shared-patient.json',
  ).steps.flatMap(({ page }) => (page ? [decodeBase64(page.binary)] : []));
  const pagesByCursor = {
    north: northPage,
    south: southPage,
    n1: changePage,
    n2: encodePage({ cursor: 'n3', removedPatients: ['p2'] }),
  };
  const client = await openClient(context, {
    teams: () => Response.json({ teams: [{ team: 'north' }, { team: 'south' }] }),
    pull: ({ body }, url) => {
      const cursor = JSON.parse(body).cursor ?? url.split('/').at(-2);
      return createPageResponse(pagesByCursor[cursor] ?? encodePage({ cursor }));
    },
  });
  await client.sync();
  await client.sync();
  const listings = [];
  client.addListener('notice', () => listings.push(client.listPatients()));

  await client.sync();

  assert.deepEqual(await Promise.all(listings), [['p1']]);
  assert.equal((await client.getPatient('p2')).version.number, 3);
});

it('hides an admitted patient that a stream never delivers', async (context) => {
  const pages = [{ cursor: 'first' }, { cursor: 'heartbeat' }];
  const handlers = { status: createStatusHandler(APPLIED) };
  const client = await openClient(context, handlers, { requestTimeoutMillis: 3_600_000 });
  await client.sync();
  await client.write({ ...createEdit('admitted', 'chart', {}), newPatientTeam: FIRST_PAGE.team });
  const result = new Promise((resolve) => client.addListener('result', resolve));
  const firstPull = new Promise((resolve) => {
    handlers.pull = async () => {
      resolve();
      await result;
      return createOpenStream(Buffer.concat(pages.map(encodePage)));
    };
  });
  handlers.push = (request) => firstPull.then(() => createPushHandler(APPLIED)(request));

  client.startFollowing();

  await waitUntil(async () => assert.equal(await client.getPatient('admitted'), undefined));
});

it("follows a 421 with the platform's fetch", async (context) => {
  const listen = async (handleRequest) => {
    const server = createServer(handleRequest).listen(0, '127.0.0.1');
    await once(server, 'listening');
    context.after(() => server.close().closeAllConnections());
    return `http://127.0.0.1:${server.address().port}`;
  };
  const replicaUrl = await listen((_, response) =>
    response
      .writeHead(200, { 'Content-Type': createPageResponse().headers.get('Content-Type') })
      .end(decodeBase64(FIRST_PAGE.binary)),
  );
  const otherUrl = await listen(({ method }, response) =>
    response
      .writeHead(method === 'GET' ? 200 : 421, { 'Content-Type': 'application/json' })
      .end(
        JSON.stringify(
          method === 'GET'
            ? { teams: [{ team: FIRST_PAGE.team }] }
            : { code: 'wrong_node', replicas: [replicaUrl] },
        ),
      ),
  );
  const client = await openClient(context, {}, { baseUrls: [otherUrl], fetch });

  await client.sync();

  assert.ok(await client.getPatient(PATIENT));
});

for (const [status, body] of [
  [413, '{"code":"too_large"}'],
  [431, '<html>'],
]) {
  it(`gets its removals if its token is refused with ${status}`, async (context) => {
    const handlers = {};
    const client = await openClient(context, handlers, { retryTimeoutMillis: 1 });
    await client.sync();
    const refuseToken = () => new Response(body, { status });
    const removal = encodePage({ cursor: 'removed', removedPatients: [PATIENT] });
    Object.assign(handlers, { pull: refuseToken, tokenless: () => createPageResponse(removal) });

    await assert.rejects(client.sync(), { status });

    assert.equal(await client.getPatient(PATIENT), undefined);
  });
}

it('gets its removals if a browser hides the refusal of its token', async (context) => {
  globalThis.crossOriginIsolated = false;
  context.after(() => delete globalThis.crossOriginIsolated);
  const handlers = {};
  const client = await openClient(context, handlers, { retryTimeoutMillis: 1 });
  await client.sync();
  const removal = encodePage({ cursor: 'removed', removedPatients: [PATIENT] });
  Object.assign(handlers, {
    pull: () => Promise.reject(new TypeError('Failed to fetch')),
    tokenless: () => createPageResponse(removal),
  });

  await assert.rejects(client.sync(), { name: 'NetworkError' });

  assert.equal(await client.getPatient(PATIENT), undefined);
});
