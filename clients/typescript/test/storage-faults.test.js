// The client on a store that is full, blocked, closed or evicted.
import assert from 'node:assert/strict';
import { copyFileSync, readdirSync, readFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, before, describe, it } from 'node:test';
import { openSqliteStore } from '@epochsync/client/sqlite';
import Database from 'better-sqlite3';
import { openBundlePage } from './support/browser.js';
import { createEdit, waitUntil } from './support/cluster.js';
import { createTemporaryDirectory, readFixture } from './support/files.js';
import { getReleasedFile } from './support/released-content.js';
import { createPageResponse, decodeBase64, encodePage } from './support/responses.js';
import {
  blockForever,
  createRemovalResponse,
  createStatusHandler,
  DEFAULT_HANDLERS,
  FIRST_PAGE,
  openClient,
  PATIENT,
} from './support/scripted-client.js';
import { createPath } from './support/sqlite-suite.js';

const failCall = () => Promise.reject(new Error('disk full'));

it('shows nothing of a transaction whose commit failed', async (context) => {
  const store = await openSqliteStore(':memory:');
  const client = await openClient(context, {}, { store });
  store.commit = failCall;

  await assert.rejects(client.sync(), /disk full/);
  await assert.rejects(client.write(createEdit(PATIENT, 'chart', {})), /disk full/);
  assert.deepEqual([await client.listPatients(), await client.listWrites()], [[], []]);

  delete store.commit;
  await client.sync();
  assert.ok(await client.getPatient(PATIENT));
});

/** Makes the next commit that changes rows fail after it has reached the disk. */
function failAfterCommit(store) {
  store.commit = async (batch) => {
    await Object.getPrototypeOf(store).commit.call(store, batch);
    if (!batch.isEmpty()) {
      delete store.commit;
      throw new Error('timeout');
    }
  };
}

it('pushes no write that has thrown, although its commit has reached the disk', async (context) => {
  const store = await openSqliteStore(':memory:');
  const client = await openClient(context, {}, { store });
  await client.sync();
  failAfterCommit(store);

  await assert.rejects(client.write(createEdit(PATIENT, 'failed', {})), { name: 'StoreError' });
  const key = await client.write(createEdit(PATIENT, 'repeated', {}));

  assert.deepEqual(
    (await client.listWrites()).map((write) => write.key),
    [key],
  );
});

it('reports the changes of a failed commit that has reached the disk', async (context) => {
  const store = await openSqliteStore(':memory:');
  const [firstPage, changePage] = readFixture('draft-after-restart.json').steps.flatMap(
    ({ page }) => (page ? [decodeBase64(page.binary)] : []),
  );
  const handlers = { pull: () => createPageResponse(firstPage) };
  const client = await openClient(context, handlers, { store });
  await client.sync();
  handlers.pull = () => createPageResponse(changePage);
  failAfterCommit(store);
  const patients = new Set();
  client.addListener('change', (event) =>
    event.patients.forEach((patient) => patients.add(patient)),
  );

  await assert.rejects(client.sync(), { name: 'StoreError' });

  assert.deepEqual([...patients], ['p1']);
});

for (const [description, faults] of [
  ['full', { commit: failCall }],
  ['blocked', { commit: blockForever, readMetadata: blockForever, readSegments: blockForever }],
]) {
  it(`hides a removed patient and pushes while the store is ${description}, and erases it later`, async (context) => {
    const store = await openSqliteStore(':memory:');
    const handlers = {
      push: context.mock.fn(DEFAULT_HANDLERS.push),
      status: createStatusHandler({ status: 'applied', version: 9 }),
    };
    const client = await openClient(context, handlers, { store, storeTimeoutMillis: 20 });
    await client.sync();
    for (const record of ['first', 'second']) {
      await client.write(createEdit(PATIENT, record, { note: 'x'.repeat(100_000) }));
    }
    Object.assign(store, faults);
    handlers.pull = context.mock.fn(createRemovalResponse);

    await assert.rejects(client.sync(), { name: 'StoreError' });
    await assert.rejects(client.sync(), { name: 'StoreError' });

    assert.deepEqual(
      [await client.getPatient(PATIENT), await client.listWrites()],
      [undefined, []],
    );
    assert.equal(handlers.push.mock.callCount(), 2);
    // A newer cursor would confirm a removal that is not on disk.
    assert.equal(
      JSON.parse(handlers.pull.mock.calls.at(-1).arguments[0].body).cursor,
      FIRST_PAGE.cursor,
    );

    Object.keys(faults).forEach((method) => delete store[method]);
    assert.notDeepEqual(await store.readSegments(['0/0']), [undefined]);
    await waitUntil(() => client.dismissWrite('missing'));
    assert.deepEqual(await store.readSegments(['0/0']), [undefined]);
    assert.ok(![...(await store.readMetadata()).values()].join().includes(`"${PATIENT}"`));
  });
}

for (const isRepeated of [true, false]) {
  for (const isRestarted of [true, false]) {
    it(`${isRepeated ? 'keeps its cursor if the server repeats' : 'resyncs if a restore has lost'} an uncommitted removal${isRestarted ? ' after a restart' : ''}`, async (context) => {
      const path = join(createTemporaryDirectory(), 'store.db');
      const store = await openSqliteStore(path);
      const handlers = {};
      let client = await openClient(context, handlers, { store });
      await client.sync();
      store.commit = failCall;
      handlers.pull = createRemovalResponse;
      await assert.rejects(client.sync(), { name: 'StoreError' });
      await assert.rejects(client.sync(), { name: 'StoreError' });
      delete store.commit;
      if (isRestarted) {
        await client.close();
        client = await openClient(context, handlers, { store: await openSqliteStore(path) });
      }
      const cursors = [];
      handlers.pull = ({ body }) => {
        const { cursor } = JSON.parse(body);
        cursors.push(cursor);
        // The removal of another patient must not count as the repetition.
        const removedPatients = [isRepeated ? PATIENT : 'other'];
        return cursor === null
          ? DEFAULT_HANDLERS.pull()
          : createPageResponse(encodePage({ cursor: 'next', removedPatients }));
      };

      await client.sync();

      assert.equal(cursors.includes(null), !isRepeated);
      assert.equal((await client.listPatients()).includes(PATIENT), !isRepeated);
    });
  }
}

it('hides all teams after a restart with an uncommitted removal, until they are pulled', async (context) => {
  const path = join(createTemporaryDirectory(), 'store.db');
  const openStore = async (handlers, faults) =>
    openClient(context, handlers, { store: Object.assign(await openSqliteStore(path), faults) });
  let client = await openStore();
  await client.sync();
  for (const expectedTeams of [[FIRST_PAGE.team], []]) {
    await client.close();
    client = await openStore({ pull: createRemovalResponse }, { commit: failCall });
    assert.deepEqual(await client.listTeams(), expectedTeams);

    await assert.rejects(client.sync(), /disk full/);

    assert.deepEqual(await client.listTeams(), [FIRST_PAGE.team]);
    assert.equal(await client.getPatient(PATIENT), undefined);
  }
});

it('keeps an expired team hidden after the clock is set back, also on a full disk', async (context) => {
  for (const faults of [{}, { commit: failCall }]) {
    const path = join(createTemporaryDirectory(), 'store.db');
    let nowMillis = Date.now();
    const options = { maxOfflineDurationMillis: 60_000, getNowMillis: () => nowMillis };
    const store = await openSqliteStore(path);
    let client = await openClient(context, {}, { ...options, store });
    await client.sync();
    Object.assign(store, faults);
    nowMillis += 60_001;
    assert.deepEqual(await client.listTeams(), []);

    nowMillis -= 60_001;

    assert.deepEqual(await client.listTeams(), []);
    await client.close();
    client = await openClient(context, {}, { ...options, store: await openSqliteStore(path) });
    assert.deepEqual(await client.listTeams(), []);
    await client.sync();
    assert.deepEqual(await client.listTeams(), [FIRST_PAGE.team]);
  }
});

it('refuses a store of a newer format, and leaves its files unchanged', async (context) => {
  const directory = createTemporaryDirectory();
  const path = join(directory, 'store.db');
  const client = await openClient(context, {}, { store: await openSqliteStore(path) });
  await client.sync();
  await client.close();
  const database = new Database(path);
  const update = "UPDATE metadata SET value = value + 1 WHERE key = 'formatVersion'";
  assert.equal(database.prepare(update).run().changes, 1);
  database.exec('PRAGMA user_version = 1').close();
  const readFiles = () => readdirSync(directory).map((name) => readFileSync(join(directory, name)));
  const expected = readFiles();

  await assert.rejects(openClient(context, {}, { store: await openSqliteStore(path) }), {
    name: 'StoreError',
    reason: 'newer_format',
  });

  assert.deepEqual(readFiles(), expected);
});

describe('IndexedDB in Chromium', () => {
  let page, close;

  before(async () => {
    ({ page, close } = await openBundlePage());
    await page.evaluate(() => {
      const { SyncClient, openIndexedDbStore, createUnsignedToken } = globalThis.bundle;
      /** Writes before and after `injectFault`, and returns the records that the reopened store has. */
      globalThis.writeAcrossFault = async (name, injectFault) => {
        const options = { baseUrls: [location.origin], getToken: () => createUnsignedToken() };
        const store = await openIndexedDbStore(name);
        let client = await SyncClient.open({ ...options, store });
        await client.write({ patient: 'p1', operations: [{ op: 'create', record: 'before' }] });
        await injectFault(store);
        await client.write({ patient: 'p1', operations: [{ op: 'create', record: 'after' }] });
        await client.close();
        client = await SyncClient.open({ ...options, store: await openIndexedDbStore(name) });
        return (await client.listWrites()).map(({ operations }) => operations[0].record);
      };
    });
  });

  after(() => close?.());

  it('hides all teams after a restart with an uncommitted removal, without adding data', async () => {
    const counts = await page.evaluate(async (binary) => {
      const { bundle } = globalThis;
      let body = bundle.decodeBase64(binary);
      const openClient = (store) =>
        bundle.SyncClient.open({
          baseUrls: [location.origin],
          getToken: () => bundle.createUnsignedToken(),
          store,
          fetch: async (url) =>
            url.endsWith('pull')
              ? bundle.createPageResponse(body)
              : Response.json({ teams: [{ team: 'north' }] }),
        });
      const store = await bundle.openIndexedDbStore('full');
      let client = await openClient(store);
      await client.sync();
      const removedPatients = await client.listPatients();
      const teamCountBefore = (await client.listTeams()).length;
      store.commit = () => Promise.reject(new Error('disk full'));
      body = bundle.encodePage({ cursor: 'removed', removedPatients });
      await client.sync().catch(() => client.close());
      localStorage.clear();
      const directory = await navigator.storage.getDirectory();
      const marker = await directory.getFileHandle('epochsync-removals%3Afull');
      const markerBytes = (await marker.getFile()).size;
      client = await openClient(await bundle.openIndexedDbStore('full'));
      return { teamCountBefore, markerBytes, teamCountAfter: (await client.listTeams()).length };
    }, FIRST_PAGE.binary);
    assert.deepEqual(counts, { teamCountBefore: 1, markerBytes: 0, teamCountAfter: 0 });
  });

  it('syncs the truncation of its marker before it reports the marker as set', async () => {
    const calls = await page.evaluate(async () => {
      const { Blob } = globalThis;
      const spy = `for (const name of ['truncate', 'flush']) {
        const method = FileSystemSyncAccessHandle.prototype[name];
        FileSystemSyncAccessHandle.prototype[name] = function (...values) {
          calls.push(name);
          return method.apply(this, values);
        };
      }
      const calls = [];
      const { postMessage: send } = MessagePort.prototype;
      MessagePort.prototype.postMessage = function (response) {
        new BroadcastChannel('calls').postMessage(calls);
        send.call(this, response);
      };`;
      globalThis.Blob = class extends Blob {
        constructor(parts, options) {
          super([spy, ...parts], options);
        }
      };
      const store = await globalThis.bundle.openIndexedDbStore('synced');
      globalThis.Blob = Blob;
      const channel = new BroadcastChannel('calls');
      const report = new Promise((resolve) => (channel.onmessage = ({ data }) => resolve(data)));
      await store.removalMarker.write(true);
      return report.finally(() => channel.close());
    });
    assert.deepEqual(calls, ['truncate', 'flush']);
  });

  it('opens with a set marker on a full disk without the origin private file system', async () => {
    const values = await page.evaluate(async () => {
      const readMarker = async () => {
        const store = await globalThis.bundle.openIndexedDbStore('sessions');
        return store.removalMarker.read().finally(() => store.close());
      };
      navigator.storage.getDirectory = undefined;
      await readMarker();
      const before = await readMarker();
      const { put } = IDBObjectStore.prototype;
      IDBObjectStore.prototype.put = function () {
        queueMicrotask(() => this.transaction.abort());
      };
      const onFullDisk = await readMarker();
      IDBObjectStore.prototype.put = put;
      const after = await readMarker();
      delete navigator.storage.getDirectory;
      return { before, onFullDisk, after };
    });
    assert.deepEqual(values, { before: false, onFullDisk: true, after: true });
  });

  it('asks the browser not to evict the store', async () => {
    const requestCount = await page.evaluate(async () => {
      let count = 0;
      navigator.storage.persist = () => Promise.reject(new Error(`request ${++count} failed`));
      await (await globalThis.bundle.openIndexedDbStore('persistent')).close();
      delete navigator.storage.persist;
      return count;
    });
    assert.equal(requestCount, 1);
  });

  it('reopens a closed connection', async () => {
    const records = await page.evaluate(() =>
      globalThis.writeAcrossFault('closed', (store) => store.connection.database.close()),
    );
    assert.deepEqual(records, ['before', 'after']);
  });

  it('stores the queued writes again after the database is deleted', async () => {
    const records = await page.evaluate(() =>
      globalThis.writeAcrossFault(
        'evicted',
        () => new Promise((resolve) => (indexedDB.deleteDatabase('evicted').onsuccess = resolve)),
      ),
    );
    assert.deepEqual(records, ['before', 'after']);
  });

  it('stores the queued writes again if the database is deleted before close', async () => {
    const writeCount = await page.evaluate(async () => {
      const { SyncClient, openIndexedDbStore, createUnsignedToken } = globalThis.bundle;
      const openClient = async () =>
        SyncClient.open({
          baseUrls: [location.origin],
          getToken: () => createUnsignedToken(),
          store: await openIndexedDbStore('idle'),
        });
      const client = await openClient();
      await client.write({ patient: 'p1', operations: [{ op: 'create', record: 'queued' }] });
      await new Promise((resolve) => (indexedDB.deleteDatabase('idle').onsuccess = resolve));
      await client.close();
      return (await (await openClient()).listWrites()).length;
    });
    assert.equal(writeCount, 1);
  });

  it('writes a large batch in several tasks, and none of it if a late row fails', async () => {
    const result = await page.evaluate(async () => {
      const store = await globalThis.bundle.openIndexedDbStore('large');
      const keys = Array.from({ length: 2000 }, (_, index) => `row-${index}`);
      const { put } = IDBObjectStore.prototype;
      let [putCount, maxPutCount] = [0, 0];
      IDBObjectStore.prototype.put = function (...parameters) {
        maxPutCount = Math.max(maxPutCount, ++putCount);
        queueMicrotask(() => (putCount = 0));
        return put.apply(this, parameters);
      };
      const countRowsAfterCommit = async (lastValue) => {
        const segments = new Map(keys.map((key) => [key, Uint8Array.of(1)])).set('last', lastValue);
        const batch = { metadata: new Map(), segments, isEmpty: () => false };
        const errorName = await store.commit(batch).catch(({ name }) => name);
        return [errorName, (await store.readSegments(keys)).filter(Boolean).length];
      };
      // IndexedDB cannot store a function.
      const outcomes = [await countRowsAfterCommit(() => 1), await countRowsAfterCommit(null)];
      IDBObjectStore.prototype.put = put;
      await store.close();
      return { outcomes, maxPutCount };
    });
    assert.deepEqual(result, {
      outcomes: [
        ['DataCloneError', 0],
        [undefined, 2000],
      ],
      maxPutCount: 256,
    });
  });

  it('never applies a commit that was aborted while another transaction blocked it', async () => {
    const records = await page.evaluate(() =>
      globalThis.writeAcrossFault('blocked', async (store) => {
        let isBlocking = true;
        const table = store.connection.database
          .transaction('metadata', 'readwrite')
          .objectStore('metadata');
        const extendTransaction = () => isBlocking && (table.count().onsuccess = extendTransaction);
        extendTransaction();
        const batch = { isEmpty: () => false, metadata: [['mutation/0', null]], segments: [] };
        await store.commit(batch, AbortSignal.timeout(20)).catch(() => (isBlocking = false));
      }),
    );
    assert.deepEqual(records, ['before', 'after']);
  });
});

it('marks a store of release 0.4.0 as newer at its first commit', async (context) => {
  const path = createPath();
  copyFileSync(getReleasedFile('0.4.0', 'sqlite.db'), path);
  const store = await openSqliteStore(path);
  const readVersion = async () => Number((await store.readMetadata()).get('formatVersion'));
  const releasedVersion = await readVersion();
  const client = await openClient(context, {}, { store });

  await client.write(createEdit(PATIENT, 'visit', {}));

  assert.ok((await readVersion()) > releasedVersion);
});
