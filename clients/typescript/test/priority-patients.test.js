// When the client asks for priority patients, and the status that it reports.
import assert from 'node:assert/strict';
import { it } from 'node:test';
import { ByteWriter } from '../dist/protocol/bytes.js';
import { waitUntil } from './support/cluster.js';
import { createPageResponse, encodeFrame, encodePage } from './support/responses.js';
import {
  blockForever,
  createOpenStream,
  DEFAULT_HANDLERS,
  FIRST_PAGE,
  openClient,
  PATIENT,
} from './support/scripted-client.js';

const [NOTICES_FRAME, STATE_FRAME, CHANGES_FRAME, PAGE_END_FRAME] = [0, 1, 2, 3];
const PRIORITY_TAG = 4;
const ROWS_FORMAT_VERSION = 3;
const LEASE_END_MILLIS = 1000;
const NO_OPERATIONS = Uint8Array.of(1, 1, 0);
const { team: TEAM, cursor: CURSOR } = FIRST_PAGE;

function encodeState(patient, version) {
  const state = new ByteWriter()
    .writeString(patient)
    .writeRaw(Uint8Array.of(version, 1, 1, version));
  return encodeFrame(STATE_FRAME, state.writeRaw(Uint8Array.of(3, 0)).writeRaw(NO_OPERATIONS));
}

function encodeChange(patient, version) {
  const row = new ByteWriter().writeVarint(0).writeString(patient).writeVarint(version);
  const frame = encodeFrame(
    CHANGES_FRAME,
    row.writeString('user').writeVarint(0).writeRaw(NO_OPERATIONS),
  );
  return frame.with(13, ROWS_FORMAT_VERSION);
}

function encodePriority(current, skipped = []) {
  const notices = new ByteWriter().writeVarint(1).writeVarint(PRIORITY_TAG);
  for (const patients of [current, skipped]) {
    notices.writeVarint(patients.length);
    patients.forEach((patient) => notices.writeString(patient));
  }
  return encodeFrame(NOTICES_FRAME, notices);
}

function encodeFrames(frames, { cursor = CURSOR, hasMore = true } = {}) {
  const end = new ByteWriter().writeString(cursor).writeVarint(Number(hasMore));
  return Uint8Array.of(
    ...frames.flat(),
    ...encodeFrame(PAGE_END_FRAME, end.writeVarint(LEASE_END_MILLIS)),
  );
}

function createResponse(frames, end) {
  return createPageResponse(encodeFrames(frames, end));
}

function createLastResponse() {
  return createPageResponse(encodePage({ cursor: CURSOR }));
}

/**
 * Returns a client that has synced. Its later pulls get the results of `responders` in order, and then
 * no answer. `requests` has the priority patients of each.
 */
async function openSyncedClient(context, responders, options) {
  const handlers = {
    teams: () =>
      Response.json({ teams: [{ team: TEAM, replicas: [] }], capabilities: ['priorityPatients'] }),
  };
  const client = await openClient(context, handlers, options);
  await client.sync();
  const requests = [];
  handlers.pull = ({ body }) => {
    const { priorityPatients = [], follow } = JSON.parse(body);
    requests.push(follow ? `follow${priorityPatients}` : priorityPatients.join());
    return (responders.shift() ?? blockForever)();
  };
  return { client, handlers, requests };
}

it('repeats for unlisted patients, and then pulls normally, once in each sync', async (context) => {
  const responders = [
    () => createResponse([encodePriority(['a'], ['c'])]),
    () => createResponse([encodePriority(['b'])]),
    createLastResponse,
  ];
  const { client, requests } = await openSyncedClient(context, [...responders, ...responders]);
  const errors = [];
  client.addListener('error', (error) => errors.push(error));
  client.setPriorityPatients(['a', 'b', 'c', 'a']);
  await client.sync();
  await client.sync();
  assert.deepEqual(requests, ['a,b,c', 'b', '', 'a,b,c', 'b', '']);
  assert.deepEqual(errors, []);
});

it('needs no second request if the priority page is the last one', async (context) => {
  const { client, requests } = await openSyncedClient(context, [
    () => createResponse([encodePriority([], ['a'])], { hasMore: false }),
  ]);
  client.setPriorityPatients(['a']);
  await client.sync();
  assert.deepEqual(requests, ['a']);
});

it('sends no priority patients to a node without the capability', async (context) => {
  const { client, handlers, requests } = await openSyncedClient(context, [createLastResponse]);
  handlers.teams = DEFAULT_HANDLERS.teams;
  client.setPriorityPatients(['a']);
  await client.sync();
  assert.deepEqual(requests, ['']);
});

it('finishes while every page is late and the patients keep changing', async (context) => {
  let nowMillis = Date.now();
  context.mock.method(Date, 'now', () => nowMillis);
  const views = [];
  const respondLate = (frames, end) => async () => {
    const view = await client.getPatient('a');
    views.push(view && [view.version.number, view.syncedAt.getTime()]);
    nowMillis += LEASE_END_MILLIS + 1;
    return createResponse(frames, end);
  };
  const { client, handlers, requests } = await openSyncedClient(context, [
    respondLate([encodeState('a', 5), encodePriority(['a'])]),
    respondLate([encodeState('a', 4)], { cursor: 'gained' }),
    respondLate([encodeChange('a', 5), encodeChange('a', 6)], { hasMore: false }),
  ]);
  handlers.tokenless = () => {
    requests.push('confirm');
    return DEFAULT_HANDLERS.tokenless();
  };
  const requestMillis = (nowMillis += 60_000);
  client.setPriorityPatients(['a']);
  await client.sync();
  assert.deepEqual(requests, ['a', 'confirm', '', 'confirm', '', 'confirm']);
  assert.deepEqual(views, [undefined, [5, requestMillis], [5, requestMillis]]);
  assert.equal((await client.getPatient('a')).version.number, 6);
});

it('interrupts a backlog only for a new patient', async (context) => {
  const { client, requests } = await openSyncedClient(context, [
    () => createResponse([encodePriority([], ['a', 'b'])]),
    blockForever,
    () => createResponse([encodePriority([], ['c'])]),
    createLastResponse,
  ]);
  const errors = [];
  client.addListener('error', (error) => errors.push(error));
  client.setPriorityPatients(['a', 'b']);
  const sync = client.sync();
  await waitUntil(() => assert.equal(requests.length, 2));
  client.setPriorityPatients(['b']);
  await client.listTeams();
  client.setPriorityPatients(['b', 'c']);
  await sync;
  assert.deepEqual(requests, ['a,b', '', 'c', '']);
  assert.deepEqual(errors, []);
});

it('starts a round at a reconnection unless the backlog had no turn', async (context) => {
  const skipPatient = () => createResponse([encodePriority([], ['a'])]);
  const failRequest = () => Promise.reject(new TypeError('fetch failed'));
  const { client, requests } = await openSyncedClient(context, [
    skipPatient,
    failRequest,
    () => createPageResponse(encodePage({ cursor: 'head' })),
    failRequest,
    skipPatient,
  ]);
  client.setPriorityPatients(['a']);
  client.startFollowing();
  await waitUntil(() => assert.equal(requests.length, 6));
  assert.deepEqual(requests, ['a', 'follow', 'follow', 'follow', 'a', 'follow']);
});

it('reports progress and freshness', async (context) => {
  let nowMillis = Date.now();
  const firstTime = new Date(nowMillis);
  const responders = [];
  const { client } = await openSyncedClient(context, responders, { getNowMillis: () => nowMillis });
  const { length } = await client.listPatients(TEAM);
  const assertStatus = async (syncedAt, isCurrent, patientCount, remainingChangeCount) =>
    assert.deepEqual(await client.getTeamStatus(TEAM), {
      syncedAt,
      isCurrent,
      patientCount,
      storedPatientCount: length,
      remainingChangeCount,
    });
  await assertStatus(firstTime, true, length, 0);
  assert.equal((await client.getTeamStatus('other')).syncedAt, undefined);

  nowMillis += 60_000;
  const { number } = (await client.getPatient(PATIENT)).version;
  responders.push(() => {
    const response = createOpenStream(encodeFrames([encodeChange(PATIENT, number + 1)]));
    response.headers.set('Epochsync-Backlog', 'patients=7, changes=10');
    return response;
  });
  const controller = new AbortController();
  client.addListener('progress', () => controller.abort());
  await assert.rejects(client.sync(controller));
  await assertStatus(firstTime, false, 7, 9);
  assert.deepEqual((await client.getPatient(PATIENT)).syncedAt, firstTime);

  const requestTime = new Date(nowMillis);
  responders.push(() => {
    nowMillis += 500;
    return createLastResponse();
  });
  await client.sync();
  await assertStatus(requestTime, true, length, 0);
});

it('ends isCurrent when a pull fails', async (context) => {
  const { client, requests } = await openSyncedClient(context, [
    () => Promise.reject(new TypeError('fetch failed')),
  ]);
  client.startFollowing();
  await waitUntil(() => assert.equal(requests.length, 2));
  assert.equal((await client.getTeamStatus(TEAM)).isCurrent, false);
});

it('ends isCurrent when a sync is aborted', async (context) => {
  const { client } = await openSyncedClient(context, []);
  const controller = new AbortController();
  setTimeout(() => controller.abort(), 20);
  await assert.rejects(client.sync(controller));
  assert.equal((await client.getTeamStatus(TEAM)).isCurrent, false);
});

it('refuses invalid lists', async (context) => {
  const client = await openClient(context);
  for (const patients of [
    'p1',
    ['a b'],
    [7],
    Array.from({ length: 65 }, (_, index) => `p${index}`),
  ]) {
    assert.throws(() => client.setPriorityPatients(patients), TypeError);
  }
});
