// The client's choice of nodes, connections and sizes, against scripted responses.
import assert from 'node:assert/strict';
import { it } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { ApiError, NetworkError } from '@epochsync/client';
import { PullScheduler } from '../dist/sync/pull-scheduler.js';
import { Route } from '../dist/sync/route.js';
import { Topology } from '../dist/sync/topology.js';
import { openBundlePage } from './support/browser.js';
import { createEdit, waitUntil } from './support/cluster.js';
import { createPageResponse, encodePage } from './support/responses.js';
import {
  blockForever,
  createOpenStream,
  createStatusHandler,
  DEFAULT_HANDLERS,
  FIRST_PAGE,
  openClient,
  PATIENT,
} from './support/scripted-client.js';

const NODE_URLS = ['http://127.0.0.1:1', 'http://127.0.0.1:2'];
const BACKOFF_POLICY = { initialDelayMillis: 100, maxDelayMillis: 300 };

function createTeamList(teamCount) {
  return Response.json({
    teams: Array.from({ length: teamCount }, (_, index) => ({ team: `t${index}` })),
  });
}

/** Returns `response` as React Native's `fetch` does. */
function removeStream(response) {
  const { ok, status, headers } = response;
  return { ok, status, headers, arrayBuffer: () => response.arrayBuffer() };
}

it('follows one 421 at once, and otherwise backs off with jitter after Retry-After', () => {
  const route = new Route(new Topology(['a', 'b']), undefined, BACKOFF_POLICY, () => 1);
  const recordFailure = (error) => [route.recordFailure(error), route.selectBaseUrl()];

  assert.equal(route.selectBaseUrl(), 'a');
  assert.deepEqual(recordFailure(new NetworkError('reset')), [100, 'b']);
  assert.deepEqual(recordFailure(new ApiError(421, 'wrong_node', '', ['c'])), [0, 'c']);
  assert.deepEqual(recordFailure(new ApiError(421, 'wrong_node', '', ['d'])), [200, 'd']);
  assert.deepEqual(recordFailure(new ApiError(503, 'unavailable', '', [], 1000)), [1650, 'a']);
});

it('returns to the node that has queued a request, without a backoff', () => {
  const route = new Route(new Topology(['a', 'b']), undefined, BACKOFF_POLICY, () => 0.5);

  for (let attempt = 0; attempt < 10; attempt++) {
    assert.equal(route.selectBaseUrl(), 'a');
    assert.equal(route.recordFailure(new ApiError(503, 'queued', '', [], 8000)), 8500);
  }
});

it('outlasts retryTimeoutMillis while it is queued, and names that time', async (context) => {
  const queries = [];
  const fetch = (url, request) => {
    const { pathname, search } = new URL(url);
    if (pathname.endsWith('/push') && queries.push(search) === 1) {
      return Response.json({ code: 'queued' }, { status: 503, headers: { 'Retry-After': '1' } });
    }
    return DEFAULT_HANDLERS[pathname.split('/').at(-1)](request);
  };
  const client = await openClient(context, {}, { fetch, retryTimeoutMillis: 1000 });
  await client.write(createEdit(PATIENT, 'visit', {}));

  await client.sync();

  assert.match(queries.join(), /^(,\?queuedSeconds=\d+)+$/);
});

for (const [description, headers] of [
  ['seconds', { 'Retry-After': '30' }],
  [
    'a date',
    { 'Retry-After': 'Fri, 01 Jan 2027 00:00:30 GMT', Date: 'Fri, 01 Jan 2027 00:00:00 GMT' },
  ],
]) {
  it(`waits for the Retry-After of a proxy, in ${description}`, async (context) => {
    const teams = () => new Response('<html>', { status: 503, headers });
    const client = await openClient(context, { teams });
    const errorEvent = new Promise((resolve) => client.addListener('error', resolve));
    client.startFollowing();

    const route = new Route(new Topology(['a']), undefined, BACKOFF_POLICY, () => 0);

    assert.equal(route.recordFailure(await errorEvent), 30_050);
  });
}

it('returns to a leader 60 s after it did not answer', () => {
  let nowMillis = 0;
  const topology = new Topology(['a'], () => nowMillis);
  topology.updateTeams([{ team: 'north', replicas: ['b', 'c'] }]);
  const selectBaseUrl = () => new Route(topology, 'north', BACKOFF_POLICY).selectBaseUrl();
  topology.recordNoAnswer('b');

  nowMillis = 59_999;
  assert.equal(selectBaseUrl(), 'c');
  nowMillis = 60_000;
  assert.equal(selectBaseUrl(), 'b');
});

it('waits only once for a paused node', async (context) => {
  const pausedNode = context.mock.fn(blockForever);
  const fetch = (url, request) =>
    url.startsWith(NODE_URLS[0]) ? pausedNode() : DEFAULT_HANDLERS[url.split('/').at(-1)](request);
  const client = await openClient(
    context,
    {},
    { baseUrls: NODE_URLS, fetch, requestTimeoutMillis: 50 },
  );

  await client.sync();
  await client.write(createEdit(PATIENT, 'visit', {}));
  await client.sync();

  assert.equal(pausedNode.mock.callCount(), 1);
});

for (const [status, expectedUrl] of [
  ['unreachable', NODE_URLS[1]],
  ['live', NODE_URLS[0]],
]) {
  it(`leaves a silent node only if a peer cannot reach it: ${status}`, async (context) => {
    let endSilence;
    const silence = new Promise((resolve) => (endSilence = resolve));
    const requestUrls = [];
    const fetch = async (url, request) => {
      requestUrls.push(url);
      if (url.includes('/health/peer')) {
        return Response.json({ status });
      }
      if (url.startsWith(NODE_URLS[0])) {
        await silence;
      }
      return DEFAULT_HANDLERS[url.split('/').at(-1)](request);
    };
    const client = await openClient(context, {}, { baseUrls: NODE_URLS, fetch });
    context.mock.timers.enable({ apis: ['setInterval'] });

    const sync = client.sync();
    await waitUntil(() => assert.equal(requestUrls.length, 1));
    context.mock.timers.tick(5_000);
    await waitUntil(() => assert.ok(requestUrls.length > 1));
    if (status === 'live') {
      endSilence();
    }
    await sync;

    assert.equal(
      requestUrls[1],
      `${NODE_URLS[1]}/health/peer?url=${encodeURIComponent(NODE_URLS[0])}`,
    );
    assert.equal(new URL(requestUrls.at(-1)).origin, expectedUrl);
  });
}

it('starts a watch only 3 s after the last keepalive, and reads the deferred response', async (context) => {
  const encoder = new TextEncoder();
  const watchUrls = [];
  let envelope;
  const fetch = async (url, request) => {
    if (url.includes('/health/peer')) {
      watchUrls.push(url);
      return Response.json({ status: 'live' });
    }
    if (url.endsWith('/pull') && envelope === undefined) {
      assert.match(request.headers.Accept, /application\/vnd\.epochsync\.deferred/);
      return new Response(new ReadableStream({ start: (controller) => (envelope = controller) }), {
        status: 202,
        headers: { 'Content-Type': 'application/vnd.epochsync.deferred' },
      });
    }
    assert.doesNotMatch(url, /pull$/);
    return DEFAULT_HANDLERS[url.split('/').at(-1)](request);
  };
  const client = await openClient(context, {}, { baseUrls: NODE_URLS, fetch });
  context.mock.timers.enable({ apis: ['setInterval'] });
  const sync = client.sync();
  await waitUntil(() => assert.ok(envelope));

  for (let count = 0; count < 4; count++) {
    context.mock.timers.tick(2_000);
    envelope.enqueue(encoder.encode('\n'));
    await sleep(1);
  }
  assert.deepEqual(watchUrls, []);
  context.mock.timers.tick(3_000);
  await waitUntil(() => assert.equal(watchUrls.length, 1));
  const page = DEFAULT_HANDLERS.pull();
  const head = `HTTP/1.1 200 OK\r\ncontent-type: ${page.headers.get('Content-Type')}\r\n\r\n`;
  envelope.enqueue(encoder.encode(head.slice(0, 20)));
  envelope.enqueue(
    Uint8Array.from([
      ...encoder.encode(head.slice(20)),
      ...new Uint8Array(await page.arrayBuffer()),
    ]),
  );
  envelope.close();
  await sync;

  assert.ok(await client.getPatient(PATIENT));
});

it('opens a stream at the leader, and cancels it when it is silent', async (context) => {
  const events = [];
  const handlers = {
    teams: () =>
      Response.json({ teams: [{ team: FIRST_PAGE.team, replicas: NODE_URLS.toReversed() }] }),
    pull: (_, url) => {
      events.push(new URL(url).origin);
      return createOpenStream(encodePage({ cursor: 'next' }), () => events.push('cancelled'));
    },
  };
  const client = await openClient(context, handlers, {
    baseUrls: NODE_URLS,
    requestTimeoutMillis: 50,
  });

  client.startFollowing();

  await waitUntil(() => assert.ok(events.length >= 3));
  assert.deepEqual(events.slice(0, 3), [NODE_URLS[1], 'cancelled', NODE_URLS[0]]);
});

it('gives a slow page more time if fetch does not stream', async (context) => {
  const handlers = {
    teams: () => removeStream(DEFAULT_HANDLERS.teams()),
    pull: () => sleep(300).then(() => removeStream(DEFAULT_HANDLERS.pull())),
  };
  const client = await openClient(context, handlers, {
    requestTimeoutMillis: 50,
    retryTimeoutMillis: 20_000,
  });

  await client.sync();

  assert.ok(await client.getPatient(PATIENT));
});

it('gives more time to only one of the pulls that share connections', async () => {
  const requests = [];
  const context = {
    config: { pollIntervalMillis: 1 },
    hasStreamingFetch: false,
    getTeamState: () => ({ pull: { downloadMillis: 20_000 } }),
  };
  const scheduler = new PullScheduler(
    context,
    { isRunning: () => false, startTask: (name, team, runAttempt) => runAttempt({}) },
    true,
  );
  scheduler.sendPull = (_, { team, isProbe = false }) => {
    requests.push([team, isProbe]);
    return blockForever();
  };

  scheduler.startPull('north');
  scheduler.startPull('south');

  await waitUntil(() => assert.equal(requests.length, 2));
  assert.deepEqual(requests, [
    ['north', false],
    ['south', true],
  ]);
});

/** Returns a client that has synced 7 teams, of which only the last has `PATIENT`. Then the other teams' pulls stall. */
async function openWithSlowTeams(context, convertResponse) {
  const server = { hasSynced: false, slowPullCount: 0, hasRemoval: false };
  const createRemoval = () =>
    createPageResponse(encodePage({ cursor: 'removed', removedPatients: [PATIENT] }));
  const isLastTeam = (url) => url.includes('/t6/');
  const handlers = {
    teams: () => convertResponse(createTeamList(7)),
    pull: (_, url) => {
      if (server.hasSynced && !isLastTeam(url)) {
        server.slowPullCount++;
        return blockForever();
      }
      if (!server.hasSynced && isLastTeam(url)) {
        return convertResponse(DEFAULT_HANDLERS.pull());
      }
      return convertResponse(
        server.hasRemoval ? createRemoval() : createPageResponse(encodePage({ cursor: 'next' })),
      );
    },
    tokenless: ({ body }, url) =>
      convertResponse(
        server.hasRemoval && isLastTeam(url) && JSON.parse(body).cursor !== 'removed'
          ? createRemoval()
          : DEFAULT_HANDLERS.tokenless(),
      ),
  };
  const client = await openClient(context, handlers, {
    pollIntervalMillis: 1,
    requestTimeoutMillis: 3_600_000,
  });
  await client.sync();
  assert.ok(await client.getPatient(PATIENT));
  server.hasSynced = true;
  return { client, server, handlers };
}

it('confirms the loss of a team while slow teams have all connections', async (context) => {
  const { client, server, handlers } = await openWithSlowTeams(context, (response) => response);
  client.startFollowing();
  await waitUntil(() => assert.equal(server.slowPullCount, 5));
  const confirmations = [];

  handlers.pull = ({ body }, url) => {
    const { cursor, isErasurePending } = JSON.parse(body);
    confirmations.push([url.includes('/t6/'), cursor, isErasurePending]);
    return Response.json({ code: 'forbidden' }, { status: 403 });
  };
  handlers.tokenless = (_, url) =>
    url.includes('/t6/') ? createPageResponse(encodePage({})) : DEFAULT_HANDLERS.tokenless();

  await waitUntil(() => assert.deepEqual(confirmations, [[true, null, false]]));
});

for (const [description, convertResponse, slowPullCount] of [
  ['streams', (response) => response, 5],
  ['does not stream', removeStream, 2],
]) {
  it(`gets a removal while slow teams have all connections, if fetch ${description}`, async (context) => {
    const { client, server } = await openWithSlowTeams(context, convertResponse);
    const errors = [];
    client.addListener('error', (error) => errors.push(error));
    client.startFollowing();
    await waitUntil(() => assert.equal(server.slowPullCount, slowPullCount));

    server.hasRemoval = true;

    await waitUntil(async () => assert.equal(await client.getPatient(PATIENT), undefined));
    assert.deepEqual([server.slowPullCount, errors], [slowPullCount, []]);
  });
}

it("gets removals and pushes for a follower while its sync waits for another team's backlog", async (context) => {
  let endBacklog;
  const backlog = new Promise((resolve) => (endBacklog = resolve));
  let removedPatients = [];
  const pull = async ({ body }, url) => {
    if (url.includes('/t1/')) {
      await backlog;
    } else if (!JSON.parse(body).cursor) {
      return DEFAULT_HANDLERS.pull();
    }
    return createPageResponse(encodePage({ cursor: 'next', removedPatients }));
  };
  const push = ({ body }) =>
    Response.json({
      results: JSON.parse(body).mutations.map(({ key }) => ({
        key,
        status: 'held',
        reason: 'conflict',
      })),
    });
  const status = createStatusHandler({ status: 'held', reason: 'conflict' });
  const client = await openClient(
    context,
    { teams: () => createTeamList(2), pull, push, status },
    { pollIntervalMillis: 1, requestTimeoutMillis: 3_600_000 },
  );
  const sync = client.sync();
  await waitUntil(async () => assert.ok(await client.getPatient(PATIENT)));
  client.startFollowing();

  await client.write(createEdit(PATIENT, 'visit', { note: 'text' }));
  await waitUntil(async () => assert.equal((await client.listHeldWrites(PATIENT)).length, 1));
  removedPatients = [PATIENT];
  await waitUntil(async () => assert.equal(await client.getPatient(PATIENT), undefined));

  removedPatients = [];
  endBacklog();
  await sync;
});

it("stops following without waiting for a sync's push", { timeout: 30_000 }, async (context) => {
  const push = context.mock.fn(blockForever);
  const pull = context.mock.fn(DEFAULT_HANDLERS.pull);
  const options = { pollIntervalMillis: 1, requestTimeoutMillis: 3_600_000 };
  const client = await openClient(context, { push, pull }, options);
  await client.sync();
  await client.write(createEdit(PATIENT, 'visit', { note: 'text' }));
  const failure = assert.rejects(client.sync(), { name: 'ClientClosedError' });
  await waitUntil(() => assert.equal(push.mock.callCount(), 1));
  const pullCount = pull.mock.callCount();
  client.startFollowing();
  await waitUntil(() => assert.ok(pull.mock.callCount() > pullCount + 2));

  await client.stopFollowing();

  await client.close();
  await failure;
  assert.equal(push.mock.callCount(), 1);
});

it('follows 50 teams on 5 connections, of which 3 are streams', async (context) => {
  const [pulledUrls, streamedUrls] = [new Set(), new Set()];
  let [openCount, maxOpenCount] = [0, 0];
  const pull = ({ body, signal }, url) => {
    (JSON.parse(body).follow ? streamedUrls : pulledUrls).add(url);
    maxOpenCount = Math.max(maxOpenCount, ++openCount);
    signal.addEventListener('abort', () => openCount--);
    return createOpenStream(encodePage({ cursor: 'next' }));
  };
  const client = await openClient(context, { teams: () => createTeamList(50), pull });

  client.startFollowing();

  await waitUntil(async () => assert.equal((await client.listTeams()).length, 50));
  assert.deepEqual([streamedUrls.size, pulledUrls.size, maxOpenCount], [3, 47, 5]);
});

it('closes one stream for each large push, so that polls keep their connections', async (context) => {
  const streams = new Set();
  const pull = ({ body, signal }) => {
    const page = encodePage({ cursor: 'next' });
    if (!JSON.parse(body).follow) {
      return createPageResponse(page);
    }
    const start = (controller) => {
      streams.add(controller);
      signal.addEventListener('abort', () => streams.delete(controller));
      controller.enqueue(page);
    };
    return createPageResponse(new ReadableStream({ start }));
  };
  let endUploads;
  const uploads = new Promise((resolve) => (endUploads = resolve));
  const push = (request) => uploads.then(() => DEFAULT_HANDLERS.push(request));
  const client = await openClient(
    context,
    { teams: () => createTeamList(4), pull, push },
    { pollIntervalMillis: 1, requestTimeoutMillis: 3_600_000 },
  );
  const waitForStreamCount = (expectedCount) =>
    waitUntil(() => {
      streams.forEach((controller) => controller.enqueue(encodePage({ cursor: 'next' })));
      assert.equal(streams.size, expectedCount);
    });
  client.startFollowing();
  await waitForStreamCount(3);

  for (const index of [0, 1, 2]) {
    await client.write({
      ...createEdit(`p${index}`, 'photo', { data: 'x'.repeat(100_000) }),
      newPatientTeam: `t${index}`,
    });
    await waitForStreamCount(2 - index);
  }

  endUploads();
  await waitForStreamCount(3);
});

it('opens 4 streams at one node for all clients of a browser', async (context) => {
  const { page, close } = await openBundlePage();
  context.after(close);
  await page.evaluate(async () => {
    const { bundle } = globalThis;
    globalThis.followByPull = {};
    for (const name of ['first', 'second']) {
      const client = await bundle.SyncClient.open({
        baseUrls: [location.origin],
        getToken: () => bundle.createUnsignedToken(),
        store: await bundle.openIndexedDbStore(name),
        fetch: async (url, { body }) => {
          if (!body) {
            return Response.json({ teams: ['a', 'b', 'c'].map((team) => ({ team })) });
          }
          globalThis.followByPull[name + url] = JSON.parse(body).follow;
          return bundle.createPageResponse(new ReadableStream());
        },
      });
      client.startFollowing();
    }
  });

  await waitUntil(async () =>
    assert.deepEqual(await page.evaluate(() => Object.values(globalThis.followByPull).sort()), [
      false,
      false,
      true,
      true,
      true,
      true,
    ]),
  );
});

it('gets the removals of every team while all backlogs stall', async (context) => {
  const backlogPage = Buffer.from(FIRST_PAGE.binary, 'base64');
  backlogPage[backlogPage.length - 1] = Number(true); // hasMore
  const client = await openClient(
    context,
    { teams: () => createTeamList(20), pull: () => createOpenStream(backlogPage) },
    { requestTimeoutMillis: 600_000 },
  );

  client.startFollowing();

  // A team is visible once it has all its removals.
  await waitUntil(async () => assert.equal((await client.listTeams()).length, 20));
});

it('shrinks pushes and pages until they get through', async (context) => {
  const maxBytes = 10_000;
  const client = await openClient(
    context,
    {
      push: (request) =>
        request.body.length > maxBytes
          ? Promise.reject(new Error('reset'))
          : DEFAULT_HANDLERS.push(request),
      pull: ({ body }) =>
        JSON.parse(body).maxBytes > maxBytes
          ? createPageResponse(Uint8Array.of(0))
          : DEFAULT_HANDLERS.pull(),
    },
    { maxDelayMillis: 1 },
  );
  for (let index = 0; index < 30; index++) {
    await client.write(createEdit(PATIENT, `visit-${index}`, { note: 'x'.repeat(4000) }));
  }

  await client.sync();

  assert.deepEqual(await client.listWrites(), []);
  assert.ok(await client.getPatient(PATIENT));
});

it('shrinks a push that the end of a sync has aborted', async (context) => {
  let controller;
  const push = (request) => {
    if (request.body.length <= 10_000) {
      return DEFAULT_HANDLERS.push(request);
    }
    controller.abort();
    return blockForever();
  };
  const client = await openClient(context, { push });
  for (let index = 0; index < 10; index++) {
    await client.write(createEdit(PATIENT, `visit-${index}`, { note: 'x'.repeat(4000) }));
  }

  for (let syncCount = 0; syncCount < 4; syncCount++) {
    controller = new AbortController();
    await client.sync(controller).catch(({ name }) => assert.equal(name, 'AbortError'));
  }

  assert.ok((await client.listWrites()).length < 10);
});

it('fails a sync whose Retry-After exceeds retryTimeoutMillis', async (context) => {
  const teams = () => new Response('', { status: 503, headers: { 'Retry-After': '3600' } });
  const client = await openClient(context, { teams });
  await assert.rejects(client.sync({ signal: AbortSignal.timeout(30_000) }), NetworkError);
});

it("pushes another patient's write while a large one stalls", async (context) => {
  const push = (request) =>
    request.body.length > 100_000 ? blockForever() : DEFAULT_HANDLERS.push(request);
  const client = await openClient(context, { push }, { requestTimeoutMillis: 3_600_000 });
  const newPatientTeam = FIRST_PAGE.team;
  await client.write({
    ...createEdit('a', 'photo', { data: 'x'.repeat(100_000) }),
    newPatientTeam,
  });
  await client.write({ ...createEdit('b', 'visit', { note: 'text' }), newPatientTeam });
  const patients = [];
  client.addListener('result', ({ mutation }) => patients.push(mutation.patient));

  client.startFollowing();

  await waitUntil(() => assert.equal(patients[0], 'b'));
});

it("pushes another patient's large write while a small one fails", async (context) => {
  const push = (request) =>
    request.body.includes('refused-text')
      ? new Response('', { status: 403 })
      : DEFAULT_HANDLERS.push(request);
  const options = { teamRefreshIntervalMillis: 3_600_000, requestTimeoutMillis: 3_600_000 };
  // A page or a status without the applied writes would start a replay, and with it a push.
  const handlers = { push, pull: blockForever, status: blockForever };
  const client = await openClient(context, handlers, options);
  const newPatientTeam = FIRST_PAGE.team;
  await client.write({ ...createEdit('a', 'visit', { note: 'refused-text' }), newPatientTeam });
  await client.write({ ...createEdit('b', 'visit', { note: 'text' }), newPatientTeam });
  await client.write(createEdit('b', 'photo', { data: 'x'.repeat(100_000) }));
  await client.write(createEdit('b', 'chart', { dose: 10 }));
  const patients = [];
  client.addListener('result', ({ mutation }) => patients.push(mutation.patient));

  client.startFollowing();

  await waitUntil(() => assert.deepEqual(patients, ['b', 'b', 'b']));
});
