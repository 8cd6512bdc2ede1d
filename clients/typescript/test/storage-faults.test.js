// The client on a store that is full, blocked, closed or evicted.
import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { existsSync, readdirSync, readFileSync, statSync } from 'node:fs';
import { join } from 'node:path';
import { after, before, describe, it } from 'node:test';
import { openSqliteStore } from '@epochsync/client/sqlite';
import Database from 'better-sqlite3';
import { DiskSpace } from '../dist/store/disk-space.js';
import { WriteBatch } from '../dist/store/store.js';
import { openBundlePage } from './support/browser.js';
import { createEdit, waitUntil } from './support/cluster.js';
import { createTemporaryDirectory } from './support/files.js';
import {
  blockForever,
  createRemovalResponse,
  DEFAULT_HANDLERS,
  FIRST_PAGE,
  openClient,
  PATIENT,
} from './support/scripted-client.js';

const failCall = () => Promise.reject(new Error('disk full'));

function createBatch(keys, value) {
  const batch = new WriteBatch();
  keys.forEach((key) => batch.segments.set(key, value));
  batch.erasesData = value === null;
  return batch;
}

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

for (const [description, faults] of [
  ['full', { commit: failCall }],
  ['blocked', { commit: blockForever, readMetadata: blockForever, readSegments: blockForever }],
]) {
  it(`hides a removed patient and pushes while the store is ${description}, and erases it later`, async (context) => {
    const store = await openSqliteStore(':memory:');
    const handlers = { push: context.mock.fn(DEFAULT_HANDLERS.push) };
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

it('zeroes erased rows without space for a rewrite, and rewrites the file later', async (context) => {
  const directory = createTemporaryDirectory();
  const path = join(directory, 'store.db');
  const store = await openSqliteStore(path);
  context.after(() => store.close());
  const value = randomBytes(100_000);
  await store.commit(createBatch(['key'], value));
  const getFreeBytes = context.mock.method(DiskSpace.prototype, 'getFreeBytes', () => 0);

  await store.commit(createBatch(['key'], null));

  const marker = value.subarray(50_000, 50_016);
  assert.ok(
    !readdirSync(directory).some((name) => readFileSync(join(directory, name)).includes(marker)),
  );
  assert.ok(statSync(path).size > value.length);
  getFreeBytes.mock.restore();
  await store.commit(new WriteBatch());
  assert.ok(statSync(path).size < value.length);
});

it('gives up the reserve file only for an erasure', async (context) => {
  const path = join(createTemporaryDirectory(), 'store.db');
  const store = await openSqliteStore(path);
  context.after(() => store.close());
  await store.commit(createBatch(['key'], Buffer.of(1)));
  const { writeBatch } = store;
  store.writeBatch = (batch) => {
    if (existsSync(`${path}-reserve`)) {
      throw new Database.SqliteError('disk full', 'SQLITE_FULL');
    }
    writeBatch(batch);
  };

  await assert.rejects(store.commit(createBatch(['other'], Buffer.of(2))), /disk full/);
  await store.commit(createBatch(['key'], null));

  assert.deepEqual(await store.readSegments(['key', 'other']), [undefined, undefined]);
});

it('deletes more segments than fit in one transaction, across a restart', async () => {
  const path = join(createTemporaryDirectory(), 'store.db');
  let store = await openSqliteStore(path);
  const keys = Array.from({ length: 20 }, (_, index) => `${index}/0`);
  await store.commit(createBatch(keys, Buffer.of(1)));
  const { writeBatch } = store;
  let remainingCommitCount = 3;
  store.writeBatch = (batch) => {
    if (batch.segments.size > 4 || remainingCommitCount-- <= 0) {
      throw new Database.SqliteError('disk full', 'SQLITE_FULL');
    }
    writeBatch(batch);
  };
  const countSegments = async () => (await store.readSegments(keys)).filter(Boolean).length;

  await store.commit(createBatch(keys, null));
  assert.equal(await countSegments(), 12);
  await store.close();
  store = await openSqliteStore(path);

  assert.equal(await countSegments(), 0);
  await store.close();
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

  it('reopens a closed connection', async () => {
    const records = await page.evaluate(() =>
      globalThis.writeAcrossFault('closed', (store) => store.database.close()),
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

  it('never applies a commit that was aborted while another transaction blocked it', async () => {
    const records = await page.evaluate(() =>
      globalThis.writeAcrossFault('blocked', async (store) => {
        let isBlocking = true;
        const table = store.database.transaction('metadata', 'readwrite').objectStore('metadata');
        const extendTransaction = () => isBlocking && (table.count().onsuccess = extendTransaction);
        extendTransaction();
        const batch = { isEmpty: () => false, metadata: [['mutation/0', null]], segments: [] };
        await store.commit(batch, AbortSignal.timeout(20)).catch(() => (isBlocking = false));
      }),
    );
    assert.deepEqual(records, ['before', 'after']);
  });
});
