// When the client hides patients: after the offline duration, on a full disk, and for a wipe.
import assert from 'node:assert/strict';
import { it } from 'node:test';
import { openSqliteStore } from '@epochsync/client/sqlite';
import { createEdit, waitUntil } from './support/cluster.js';
import {
  createPageResponse,
  createUnsignedToken,
  decodeBase64,
  encodePage,
} from './support/responses.js';
import { blockForever, FIRST_PAGE, openClient, PATIENT } from './support/scripted-client.js';
import { createPath } from './support/sqlite-suite.js';

const DAY_MILLIS = 24 * 3600 * 1000;
const failCall = () => Promise.reject(new Error('disk full'));

function createClock() {
  const clock = { dayCount: 0, getNowMillis: () => Date.now() + clock.dayCount * DAY_MILLIS };
  return clock;
}

it('does not count a page that was buffered during sleep as a sync', async (context) => {
  const clock = createClock();
  const streams = [];
  const pull = () =>
    createPageResponse(new ReadableStream({ start: (controller) => streams.push(controller) }));
  const client = await openClient(context, { pull }, { getNowMillis: clock.getNowMillis });
  let pageCount = 0;
  client.addListener('progress', () => pageCount++);
  const sendPage = async (index, bytes) => {
    const expectedCount = pageCount + 1;
    await waitUntil(() => assert.ok(streams[index]));
    streams[index].enqueue(bytes);
    await waitUntil(() => assert.equal(pageCount, expectedCount));
    return (await client.getPatient(PATIENT)) !== undefined;
  };
  client.startFollowing();

  assert.equal(await sendPage(0, decodeBase64(FIRST_PAGE.binary)), true);
  clock.dayCount = 8;
  assert.equal(await sendPage(0, encodePage({ cursor: 'buffered' })), false);
  assert.equal(await sendPage(1, encodePage({ cursor: 'renewed' })), true);
});

it('counts the time while it is open although the clock is set back', async (context) => {
  const getMonotonicMillis = performance.now.bind(performance);
  let dayCount = 0;
  context.mock.method(performance, 'now', () => getMonotonicMillis() + dayCount * DAY_MILLIS);
  const client = await openClient(context);
  await client.sync();

  dayCount = 6;
  assert.ok(await client.getPatient(PATIENT));
  dayCount = 8;
  assert.equal(await client.getPatient(PATIENT), undefined);
});

it('counts the time before and after the clock is set back while it is closed', async (context) => {
  const [clock, path] = [createClock(), createPath()];
  const reopenClient = async () =>
    openClient(
      context,
      {},
      { getNowMillis: clock.getNowMillis, store: await openSqliteStore(path) },
    );
  let client = await reopenClient();
  await client.sync();
  clock.dayCount = 5;
  for (const dayCount of [1, 2]) {
    await client.close();
    clock.dayCount = dayCount;
    client = await reopenClient();
    assert.ok(await client.getPatient(PATIENT));
  }

  clock.dayCount = 4;
  assert.equal(await client.getPatient(PATIENT), undefined);
});

/** Returns a synced client, whose store has the uptime `clock.bootTime`, and a function that opens it again. */
async function syncWithUptime(context, clock) {
  const path = createPath();
  let client;
  const reopenClient = async () => {
    await client?.close();
    const store = await openSqliteStore(path);
    store.readBootTime = () => clock.bootTime;
    return (client = await openClient(context, {}, { getNowMillis: clock.getNowMillis, store }));
  };
  clock.bootTime = { bootId: 'first', uptimeMillis: DAY_MILLIS };
  await (await reopenClient()).sync();
  return { client, reopenClient };
}

it('reads the uptime as often for many teams as for one', async (context) => {
  const countReads = async (teamCount) => {
    const teams = Array.from({ length: teamCount }, (_, index) => ({
      team: `team-${index}`,
      replicas: [],
    }));
    const store = await openSqliteStore(':memory:');
    const readBootTime = context.mock.method(store, 'readBootTime');
    const pull = () => createPageResponse(encodePage({ cursor: 'head' }));
    const client = await openClient(
      context,
      { teams: () => Response.json({ teams }), pull },
      { store },
    );
    await client.sync();
    readBootTime.mock.resetCalls();
    await client.listPatients();
    return readBootTime.mock.callCount();
  };

  assert.equal(await countReads(20), await countReads(1));
});

for (const isClosed of [false, true]) {
  it(`counts the time ${isClosed ? 'closed' : 'asleep'} over which the clock is set back`, async (context) => {
    const clock = createClock();
    const { client, reopenClient } = await syncWithUptime(context, clock);
    let current = client;
    const visibilities = [];
    for (const dayCount of [3, 6, 8]) {
      if (isClosed) {
        await current.close();
      }
      clock.bootTime = { bootId: 'first', uptimeMillis: (1 + dayCount) * DAY_MILLIS };
      current = isClosed ? await reopenClient() : current;
      visibilities.push(Boolean(await current.getPatient(PATIENT)));
    }

    assert.deepEqual(visibilities, [true, true, false]);
  });
}

for (const [cause, bootTime, dayCount, isVisible] of [
  ['a reboot', { bootId: 'second', uptimeMillis: 1000 }, 1, true],
  ['a reboot and a clock that is set back', { bootId: 'second', uptimeMillis: 1000 }, -1, false],
  ['an uptime that the clock lacks', { bootId: 'second', uptimeMillis: 2 * DAY_MILLIS }, 0, false],
  ['a clock that is set back without an uptime', undefined, -1, false],
]) {
  it(`${isVisible ? 'shows' : 'hides'} its teams after ${cause}`, async (context) => {
    const clock = createClock();
    const { client, reopenClient } = await syncWithUptime(context, clock);
    await client.close();
    Object.assign(clock, { bootTime, dayCount });

    const reopened = await reopenClient();

    assert.equal(Boolean(await reopened.getPatient(PATIENT)), isVisible);
    await reopened.sync();
    assert.ok(await reopened.getPatient(PATIENT));
  });
}

for (const hasToken of [true, false]) {
  it(`gets one page of removals after another on a full disk, ${hasToken ? 'with' : 'without'} a token`, async (context) => {
    const store = await openSqliteStore(':memory:');
    const handlers = {};
    const client = await openClient(context, handlers, { store });
    await client.sync();
    store.commit = failCall;
    const pages = {
      [FIRST_PAGE.cursor]: { cursor: 'first', hasMore: true, removedPatients: ['other'] },
      first: { cursor: 'second', hasMore: true, removedPatients: ['another'] },
      second: { cursor: 'last', removedPatients: [PATIENT] },
    };
    const refuse = () => Response.json({ code: 'unauthenticated' }, { status: 401 });
    const confirmedCursors = new Set();
    const sendPage = ({ body }) => {
      const request = JSON.parse(body);
      if (request.store && !request.isErasurePending) {
        confirmedCursors.add(request.cursor);
      }
      const page = pages[request.cursor];
      return page ? createPageResponse(encodePage(page)) : refuse();
    };
    Object.assign(handlers, hasToken ? { pull: sendPage } : { pull: refuse, tokenless: sendPage });

    await assert.rejects(client.sync(), { name: 'StoreError' });

    assert.equal(await client.getPatient(PATIENT), undefined);
    assert.deepEqual([...confirmedCursors], hasToken ? [FIRST_PAGE.cursor] : []);
  });
}

it('fails every pending sync for a wipe', { timeout: 30_000 }, async (context) => {
  const handlers = {};
  const client = await openClient(context, handlers);
  await client.sync();
  handlers.teams = blockForever;
  const failures = [1, 2, 3].map(() => assert.rejects(client.sync(), { name: 'AbortError' }));

  await client.wipe({ force: true });

  await Promise.all(failures);
  assert.deepEqual(await client.listPatients(), []);
});

it('wipes a store that can only delete', async (context) => {
  const store = await openSqliteStore(':memory:');
  const client = await openClient(context, {}, { store });
  await client.sync();
  const commit = store.commit.bind(store);
  store.commit = (batch) =>
    [...batch.metadata.values(), ...batch.segments.values()].some((value) => value !== null)
      ? failCall()
      : commit(batch);

  await client.wipe({ force: true });

  assert.deepEqual([...(await store.readMetadata()).keys()], ['formatVersion', 'storeId']);
});

it('hides all patients if the store fails during a wipe', async (context) => {
  const store = await openSqliteStore(':memory:');
  const client = await openClient(context, {}, { store });
  await client.sync();
  store.commit = failCall;

  await assert.rejects(client.wipe({ force: true }), { name: 'StoreError' });

  assert.deepEqual(await client.listPatients(), []);
});

/** Returns a store, and a function in which another client wipes it while it is suspended. */
async function openSharedStore(context, path = ':memory:') {
  const store = await openSqliteStore(path);
  const wipeInOtherClient = async () => {
    await (await openClient(context, {}, { store })).wipe({ force: true });
    store.isSuspended = () => true;
  };
  store.resume = async () => delete store.isSuspended;
  return { store, wipeInOtherClient };
}

it('does not use its last token after another page has wiped the store', async (context) => {
  const { store, wipeInOtherClient } = await openSharedStore(context);
  const getToken = context.mock.fn(() => createUnsignedToken());
  const client = await openClient(context, {}, { store, getToken });
  await client.sync();
  getToken.mock.mockImplementation(failCall);
  await wipeInOtherClient();

  await assert.rejects(client.sync(), { name: 'TokenError' });

  assert.deepEqual(await client.listPatients(), []);
});

it('stores no page that was requested before another page wiped the store', async (context) => {
  const { store, wipeInOtherClient } = await openSharedStore(context);
  const getToken = context.mock.fn(() => createUnsignedToken());
  const pull = async () => {
    getToken.mock.mockImplementation(failCall);
    await wipeInOtherClient();
    return createPageResponse(decodeBase64(FIRST_PAGE.binary));
  };
  const client = await openClient(context, { pull }, { store, getToken });

  await assert.rejects(client.sync(), { name: 'TokenError' });

  assert.deepEqual(await client.listPatients(), []);
});

it('queues no edit of the former owner after another page has wiped the store', async (context) => {
  const { store, wipeInOtherClient } = await openSharedStore(context);
  const client = await openClient(context, {}, { store });
  await client.sync();
  const edit = { patient: PATIENT, operations: [{ op: 'create', record: 'visit' }] };
  await wipeInOtherClient();

  const results = await Promise.allSettled([client.write(edit), client.write(edit)]);

  assert.deepEqual(
    results.map(({ reason }) => reason?.name),
    ['AbortError', 'AbortError'],
  );
  assert.deepEqual(await client.listWrites(), []);
});

it('queues no replacement after another page has wiped the store', async (context) => {
  const { store, wipeInOtherClient } = await openSharedStore(context);
  const withdraw = () => wipeInOtherClient().then(() => Response.json({ results: [] }));
  const client = await openClient(context, { withdraw }, { store });
  const edit = { patient: PATIENT, operations: [{ op: 'create', record: 'visit' }] };

  await assert.rejects(client.replaceWrite('key', edit), { name: 'AbortError' });

  assert.deepEqual(await client.listWrites(), []);
});

const DISCARDED_RESULTS = { results: [{ status: 'rejected', reason: 'discarded' }] };

it('queues a replacement after a return to a store that lacks the held write', async (context) => {
  const { store } = await openSharedStore(context);
  const withdraw = () => {
    store.isSuspended = () => true;
    return Response.json(DISCARDED_RESULTS);
  };
  const client = await openClient(context, { withdraw }, { store });
  await client.sync();

  const newKey = await client.replaceWrite('key', createEdit(PATIENT, 'visit', {}));

  assert.deepEqual(
    (await client.listWrites()).map(({ key }) => key),
    [newKey],
  );
});

it('withdraws nothing for a replacement after another page has wiped the store', async (context) => {
  const { store, wipeInOtherClient } = await openSharedStore(context);
  const withdraw = context.mock.fn(() => Response.json(DISCARDED_RESULTS));
  const client = await openClient(context, { withdraw }, { store });
  await client.sync();
  await wipeInOtherClient();

  await assert.rejects(client.replaceWrite('key', createEdit(PATIENT, 'visit', {})), {
    name: 'AbortError',
  });

  assert.equal(withdraw.mock.callCount(), 0);
});

it('returns the key of a queued replacement if the store then fails', async (context) => {
  const store = await openSqliteStore(':memory:');
  const withdraw = () => Response.json(DISCARDED_RESULTS);
  const client = await openClient(context, { withdraw }, { store });
  await client.sync();
  client.addListener('change', () => (store.commit = failCall));

  const newKey = await client.replaceWrite('key', createEdit(PATIENT, 'visit', {}));

  assert.deepEqual(
    (await client.listWrites()).map(({ key }) => key),
    [newKey],
  );
});

for (const hasOtherWrite of [true, false]) {
  it(`${hasOtherWrite ? "keeps another page's write in" : 'completes'} a forced wipe that was pending in a cached page`, async (context) => {
    const { store } = await openSharedStore(context);
    const client = await openClient(context, {}, { store });
    await client.sync();
    const commit = store.commit.bind(store);
    store.commit = async (batch) => {
      store.commit = commit;
      await commit(batch);
      // The page is cached before it handles the commit's event.
      const otherClient = await openClient(context, {}, { store });
      if (hasOtherWrite) {
        await otherClient.write(createEdit(PATIENT, 'other', {}));
      }
      store.isSuspended = () => true;
    };

    const [, wipe] = await Promise.allSettled([
      client.write(createEdit(PATIENT, 'own', {})),
      client.wipe({ force: true }),
    ]);

    const records = (await client.listWrites()).map(({ operations }) => operations[0].record);
    assert.deepEqual(
      [wipe.reason?.name, records],
      hasOtherWrite ? ['UnsentWritesError', ['own', 'other']] : [undefined, []],
    );
  });
}

for (const [description, runCall] of [
  ['wipe', (client) => client.wipe({ force: true })],
  ['removal', (client) => client.sync()],
]) {
  it(`hides a patient after a return if the suspension has aborted its ${description}`, async (context) => {
    const { store } = await openSharedStore(context, createPath());
    const handlers = {};
    const client = await openClient(context, handlers, { store });
    await client.sync();
    const { commit, resume } = store;
    const { write } = store.removalMarker;
    const suspendStore = () => {
      Object.assign(store, { isSuspended: () => true, resume: failCall });
      store.removalMarker.write = failCall;
      return failCall();
    };
    store.commit = (batch) => (batch.isEmpty() ? Promise.resolve() : suspendStore());
    handlers.pull = () =>
      createPageResponse(encodePage({ cursor: 'removed', removedPatients: [PATIENT] }));
    await assert.rejects(runCall(client), { name: 'StoreError' });

    Object.assign(store, { commit, resume });
    store.removalMarker.write = write;

    assert.equal(await client.getPatient(PATIENT), undefined);
  });
}
