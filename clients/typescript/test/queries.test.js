// Queries and watches. The fixture runner also compares a query with a scan after each step.
import assert from 'node:assert/strict';
import { it } from 'node:test';
import { openSqliteStore } from '@epochsync/client/sqlite';
import { encodeKey } from '../dist/query/index-values.js';
import { validateQuery } from '../dist/query/query.js';
import { SortedList } from '../dist/query/sorted-list.js';
import { createEdit, waitUntil } from './support/cluster.js';
import { createPageResponse, createUnsignedToken, encodePage } from './support/responses.js';
import { blockForever, openClient } from './support/scripted-client.js';
import { Random } from './write-rules/random.js';

const DAY_MILLIS = 24 * 3600 * 1000;
const INDEXES = { visits: { recordPrefix: 'visit-', fields: ['clinician', 'start'] } };
const VISITS = { index: 'visits' };
const failCall = () => Promise.reject(new Error('disk full'));
const listPatients = (rows) => rows.map(({ patient }) => patient);

function createVisit(clinician, start) {
  return { 'visit-1': { clinician: `"${clinician}"`, start: String(start) } };
}

function createVisits(patientCount) {
  return Object.fromEntries(
    Array.from({ length: patientCount }, (_, index) => [`q${index}`, createVisit('a', index)]),
  );
}

/** Returns a client that has synced `states`, and functions that use it. */
async function openSyncedClient(context, states, options = {}) {
  const store = await openSqliteStore(':memory:');
  const handlers = {};
  const client = await openClient(context, handlers, { store, indexes: INDEXES, ...options });
  let pageCount = 0;
  const pullPage = (page) => {
    const cursor = `c${++pageCount}`;
    handlers.pull = ({ body }) =>
      createPageResponse(encodePage({ cursor, ...(JSON.parse(body).cursor !== cursor && page) }));
    return client.sync();
  };
  const [results, errors] = [[], []];
  const watchVisits = () =>
    client.watchQuery(VISITS, (rows, error) => {
      results.push(listPatients(rows));
      errors.push(...(error ? [error.name] : []));
    });
  const waitForResults = (...expected) => waitUntil(() => assert.deepEqual(results, expected));
  await pullPage({ states });
  return { client, store, handlers, pullPage, watchVisits, waitForResults, results, errors };
}

it('orders values of all types', async (context) => {
  const ordered =
    '[1] null {} false true -1e999 -2 -0 0.0 9 10 "" "\\"" "10" "9" "\\u00e9" "Ａ" "😀"';
  const states = ordered
    .split(' ')
    .map((json, index) => [`q${10 + index}`, createVisit('a', json)]);
  const { client } = await openSyncedClient(context, Object.fromEntries(states.toReversed()));

  const rows = await client.query(VISITS);

  assert.deepEqual(listPatients(rows), Object.keys(Object.fromEntries(states)));
  assert.deepEqual(
    rows.map(({ values }) => values[1]),
    [
      null,
      null,
      null,
      false,
      true,
      -Infinity,
      -2,
      -0,
      0,
      9,
      10,
      '',
      '"',
      '10',
      '9',
      'é',
      'Ａ',
      '😀',
    ],
  );
  const select = async (start) =>
    listPatients(await client.query({ ...VISITS, equals: ['a', start] }));
  assert.deepEqual(await select(0), ['q17', 'q18']);
  assert.deepEqual(await select(null), ['q10', 'q11', 'q12']);
});

it('selects a range, patients and a limit', async (context) => {
  const other = { ...createVisit('b', 3), chart: { clinician: '"b"' } };
  const { client } = await openSyncedClient(context, { ...createVisits(6), other });
  for (const [query, expected] of [
    [{ equals: ['a'], from: 2, to: 4 }, ['q2', 'q3']],
    [{ equals: ['a'], from: 5 }, ['q5']],
    [{ equals: ['a'], to: null }, []],
    [{ equals: ['a'], limit: 2 }, ['q0', 'q1']],
    [{ from: 'b' }, ['other']],
    [{ patients: ['other', 'unknown', 'q4'] }, ['q4', 'other']],
  ]) {
    assert.deepEqual(listPatients(await client.query({ ...VISITS, ...query })), expected);
  }
});

it('reads only the named and the changed patients', async (context) => {
  const { client, store } = await openSyncedClient(context, createVisits(5));
  const { mock } = context.mock.method(store, 'readSegments');
  await client.query({ ...VISITS, patients: ['q1'] });
  (await client.query(VISITS))[0].values[1] = 'changed by the application';
  await client.query(VISITS);
  await client.write(createEdit('q2', 'visit-2', { clinician: 'a', start: -1 }));

  assert.deepEqual(await client.query({ ...VISITS, limit: 2 }), [
    { patient: 'q2', record: 'visit-2', values: ['a', -1] },
    { patient: 'q0', record: 'visit-1', values: ['a', 0] },
  ]);
  assert.deepEqual(
    mock.calls.map((call) => call.arguments[0].length),
    [1, 4, 1],
  );
});

it('returns no row of a patient that is purged during the build', async (context) => {
  const states = createVisits(1000);
  const { client, store, pullPage } = await openSyncedClient(context, states);
  // After its first read, the build makes no progress until the purge has arrived.
  const readSegments = store.readSegments.bind(store);
  let [readCount, isPurged] = [0, false];
  client.addListener('change', () => (isPurged = true));
  store.readSegments = (keys) => (readCount++, readSegments(keys));
  const { index } = client.queries;
  const runQueryStep = index.runQueryStep.bind(index);
  index.runQueryStep = async (...parameters) =>
    readCount === 0 || isPurged ? runQueryStep(...parameters) : undefined;
  const query = client.query(VISITS);
  await waitUntil(() => assert.equal(readCount, 1));

  const removedPatients = Object.keys(states).slice(1, -1);
  await pullPage({ removedPatients, removeReason: 'purged', purgedRecords: [['q0', 'visit-1']] });

  assert.deepEqual(listPatients(await query), ['q999']);
});

it('lets a write commit between the steps of a build', async (context) => {
  const { client } = await openSyncedClient(context, createVisits(1000));
  const query = client.query({ ...VISITS, limit: 1 });
  await client.write(createEdit('q0', 'visit-1', { start: -1 }));
  assert.deepEqual((await query)[0].values, ['a', -1]);
});

it('takes a removed row from a watch before it reads the other changes', async (context) => {
  const { store, pullPage, watchVisits, waitForResults, errors } = await openSyncedClient(
    context,
    createVisits(2),
    { storeTimeoutMillis: 500 },
  );
  watchVisits();
  await waitForResults(['q0', 'q1']);
  store.readSegments = blockForever;

  pullPage({ removedPatients: ['q0'], states: { q2: createVisit('a', 2) } }).catch(() => undefined);

  await waitForResults(['q0', 'q1'], ['q1'], []);
  assert.deepEqual(errors, ['StoreError']);
});

it('takes the rows of a removal on a full disk from a watch', async (context) => {
  const { store, pullPage, watchVisits, waitForResults } = await openSyncedClient(
    context,
    createVisits(3),
    { retryTimeoutMillis: 50 },
  );
  watchVisits();
  await waitForResults(['q0', 'q1', 'q2']);
  store.commit = failCall;

  await assert.rejects(pullPage({ removedPatients: ['q0'], purgedRecords: [['q1', 'visit-1']] }));

  await waitForResults(['q0', 'q1', 'q2'], ['q2']);
});

it('takes the rows from a watch when the offline duration expires', async (context) => {
  let offsetMillis = 0;
  const { watchVisits, waitForResults } = await openSyncedClient(context, createVisits(1), {
    getNowMillis: () => Date.now() + offsetMillis,
    maxOfflineDurationMillis: 6000,
  });
  watchVisits();
  await waitForResults(['q0']);
  offsetMillis = DAY_MILLIS;
  await waitForResults(['q0'], []);
});

it('returns no row of a team that expires during the read', async (context) => {
  let offsetMillis = 0;
  const getNowMillis = () => Date.now() + offsetMillis;
  const { client, store } = await openSyncedClient(context, createVisits(1), { getNowMillis });
  const readSegments = store.readSegments.bind(store);
  store.readSegments = (keys) => {
    offsetMillis = 8 * DAY_MILLIS;
    return readSegments(keys);
  };
  assert.deepEqual(await client.query(VISITS), []);
});

it('takes the rows of a held write and of its dependent from a watch', async (context) => {
  const { client, handlers, watchVisits, waitForResults } = await openSyncedClient(context, {
    p1: { chart: {} },
  });
  const key = await client.write(createEdit('p1', 'visit-1', { start: 1 }));
  let respond;
  handlers.push = () => {
    handlers.push = blockForever;
    return new Promise((resolve) => (respond = resolve));
  };
  client.sync().catch(() => undefined);
  await waitUntil(() => assert.ok(respond));
  await client.write({
    patient: 'p1',
    operations: [
      { op: 'update', record: 'visit-1', set: { start: 2 } },
      { op: 'create', record: 'visit-2', set: { start: 3 } },
    ],
  });
  watchVisits();
  await waitForResults(['p1', 'p1']);

  respond(Response.json({ results: [{ key, status: 'held', reason: 'conflict' }] }));

  await waitForResults(['p1', 'p1'], []);
  assert.equal((await client.listWrites())[1].result, undefined);
});

it('refuses another user until the owner returns', async (context) => {
  let token = createUnsignedToken();
  const { client, watchVisits, waitForResults, errors } = await openSyncedClient(
    context,
    createVisits(1),
    { getToken: () => token },
  );
  watchVisits();
  await waitForResults(['q0']);
  token = createUnsignedToken({ sub: 'other', device: 'tablet' });
  await assert.rejects(client.sync());
  await assert.rejects(client.query(VISITS), { name: 'IdentityError' });
  await waitForResults(['q0'], []);

  token = createUnsignedToken();
  await client.sync();

  await waitForResults(['q0'], [], ['q0']);
  assert.deepEqual(errors, ['IdentityError']);
});

it('repeats a watch after a failure of the store, until it is cancelled', async (context) => {
  const { client, store, watchVisits, waitForResults, errors } = await openSyncedClient(
    context,
    createVisits(1),
  );
  context.mock.method(store, 'readSegments', failCall, { times: 1 });
  const cancelWatch = watchVisits();
  await waitForResults([], ['q0']);

  cancelWatch();
  await client.wipe();

  assert.deepEqual(await client.query(VISITS), []);
  await waitForResults([], ['q0']);
  assert.deepEqual(errors, ['StoreError']);
});

it('refuses more than 10,000 rows without a limit', async (context) => {
  const visits = Array.from({ length: 10_001 }, (_, index) => [`visit-${index}`, {}]);
  const { client } = await openSyncedClient(context, { q: Object.fromEntries(visits) });
  await assert.rejects(client.query(VISITS), { name: 'QueryError', reason: 'too_many_rows' });
  assert.equal((await client.query({ ...VISITS, limit: 10_000 })).length, 10_000);
});

it('refuses a large index until it shrinks', async (context) => {
  const visit = createVisit('x'.repeat(1_000_000), 1);
  const states = Array.from({ length: 34 }, (_, index) => [`q${index}`, visit]);
  const { client, pullPage } = await openSyncedClient(context, Object.fromEntries(states));
  await assert.rejects(client.query(VISITS), { name: 'QueryError', reason: 'index_too_large' });
  await pullPage({ removedPatients: ['q0'] });
  assert.equal((await client.query(VISITS)).length, 33);
});

it('refuses invalid queries and indexes', async (context) => {
  const { client } = await openSyncedClient(context, {});
  for (const members of [
    { index: 'toString' },
    { equals: ['a', 1], to: 2 },
    { equals: ['a', 1, 2] },
    { equals: 'a' },
    { equals: [undefined] },
    { from: NaN },
    { to: new Date() },
    { limit: 0 },
    { limit: 10_001 },
    { patients: 'q1' },
    { patients: ['a b'] },
    { order: 'descending' },
  ]) {
    await assert.rejects(client.query({ ...VISITS, ...members }), TypeError);
    assert.throws(() => client.watchQuery({ ...VISITS, ...members }, () => undefined), TypeError);
  }
  assert.throws(() => client.watchQuery(VISITS), TypeError);
  for (const indexes of [
    [],
    { a: { fields: ['a'] } },
    { a: { recordPrefix: '', fields: [] } },
    { a: { recordPrefix: '', fields: [...'abcde'] } },
    Object.fromEntries(Array.from({ length: 17 }, (_, index) => [index, INDEXES.visits])),
  ]) {
    await assert.rejects(openClient(context, {}, { indexes }), TypeError);
  }
});

it('keeps a SortedList equal to a sorted array', () => {
  const random = new Random(1);
  const list = new SortedList();
  // Two elements have each key.
  const elements = Array.from({ length: 5000 }, (_, index) => ({
    key: String(10_000 + (index >> 1)),
  }));
  const present = new Set();
  for (let step = 1; step <= 40_000; step++) {
    const element = random.pickElement(elements);
    const isDeleted = present.delete(element) || !present.add(element);
    list[isDeleted ? 'delete' : 'insert'](element);
    if (step % 4000 === 0) {
      const isKept = ({ key }) => Math.abs(key - element.key) > 350;
      Array.from(list.retain(isKept));
      present.forEach((other) => isKept(other) || present.delete(other));
      const { key: startKey } = random.pickElement(elements);
      const visited = [];
      list.visitFrom(startKey, ({ key }) => visited.push(key));
      assert.deepEqual(
        visited,
        [...present]
          .map(({ key }) => key)
          .filter((key) => key >= startKey)
          .sort(),
      );
    }
  }
});

it('orders keys as their values', () => {
  const numbers = [-Infinity, -1e300, -2.5, -2, -5e-324, 0, 5e-324, 1, 256, 2 ** 53, Infinity];
  const strings = [
    '',
    '\0',
    '\0\0',
    '\x01',
    '\x02',
    'a',
    'a\0',
    'a0',
    '\ud7ff',
    '\ue000',
    '\uffff',
    '😀',
  ];
  const values = [null, false, true, ...numbers, ...strings];
  const keys = values.flatMap((first) => values.map((second) => encodeKey([first, second])));
  assert.deepEqual([...new Set(keys)].sort(), keys);
});

it('returns no dropped row during a sweep, and then keeps none', async (context) => {
  const states = createVisits(2000);
  const { client, pullPage } = await openSyncedClient(context, states);
  await client.query(VISITS);
  // Each reading of the clock ends the time slice.
  let nowMillis = performance.now();
  const { mock } = context.mock.method(performance, 'now', () => (nowMillis += 20));
  const { index } = client.queries;
  const query = validateQuery(VISITS, INDEXES);
  let rowsDuringSweep;
  client.addListener(
    'change',
    () => (rowsDuringSweep ??= index.unsweptCount && index.selectRows(query)),
  );

  await pullPage({ removedPatients: Object.keys(states).slice(1) });

  mock.restore();
  assert.deepEqual(listPatients(rowsDuringSweep), ['q0']);
  await waitUntil(() => assert.equal(index.indexes.get('visits').entries.chunks.flat().length, 1));
});
