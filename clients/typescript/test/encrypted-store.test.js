// The platform suite also opens an encrypted store in each browser, in Hermes and on expo-sqlite.
import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { it } from 'node:test';
import { openSqliteStore } from '@epochsync/client/sqlite';
import Database from 'better-sqlite3';
import { createWebCipher, encryptStore } from '../dist/store/encrypted-store.js';
import { createPortableCipher } from '../dist/store/portable-cipher.js';
import { createEdit } from './support/cluster.js';
import { FIXTURE_NAMES, readFixture } from './support/files.js';
import { runFixture } from './support/fixture-runner.js';
import { assertChecks } from './support/platform-suite.js';
import { createPageResponse, encodePage } from './support/responses.js';
import { openClient } from './support/scripted-client.js';
import { createBatch, createPath, hasText, listFiles } from './support/sqlite-suite.js';

const encryptionKey = randomBytes(32);
const STATES = { p1: { chart: { note: '"secret chart"' } }, p2: { chart: { note: '"secret"' } } };
const INVALID_KEY = { name: 'StoreError', reason: 'invalid_key' };

async function openStoreClient(context, path, options, page = { cursor: 'c1', states: STATES }) {
  const pull = ({ body }) => {
    const { cursor } = page;
    return createPageResponse(encodePage(JSON.parse(body).cursor === cursor ? { cursor } : page));
  };
  return openClient(context, { pull }, { store: await openSqliteStore(path, options) });
}

/** Returns the path of a closed store with two patients and a queued write. */
async function createStore(context, options = { encryptionKey }) {
  const path = createPath();
  const client = await openStoreClient(context, path, options);
  await client.sync();
  await client.write(createEdit('p1', 'visit', { note: 'secret visit' }));
  await client.close();
  return path;
}

function queryFile(path, sql) {
  const database = new Database(path);
  try {
    return database.prepare(sql).pluck().all();
  } finally {
    database.close();
  }
}

it('stores no text, and a readable format version that release 0.4.0 refuses', async (context) => {
  assert.equal(hasText(await createStore(context, {}), 'secret'), true);
  const path = await createStore(context);
  assert.deepEqual(
    ['secret', 'chart', 'visit', 'p1'].filter((text) => hasText(path, text)),
    ['p1'],
  );
  assert.deepEqual(queryFile(path, "SELECT value FROM metadata WHERE key = 'formatVersion'"), [
    '5',
  ]);
});

it('encrypts the bytes of a pending attachment', async (context) => {
  const path = await createStore(context);
  const bytes = new TextEncoder().encode('secret pixels '.repeat(30_000));
  const writer = await openStoreClient(context, path, { encryptionKey });
  const key = await writer.write({
    patient: 'p1',
    attachments: [{ record: 'photo', mediaType: 'image/png', bytes }],
  });
  await writer.close();

  assert.equal(hasText(path, 'secret pixels'), false);
  const reader = await openStoreClient(context, path, { encryptionKey });
  assert.deepEqual(await reader.readUpload(key, 'photo'), bytes);
});

it('changes no file for a wrong or a missing key', async (context) => {
  const path = await createStore(context);
  const readFiles = () => listFiles(path).map((file) => readFileSync(file));
  const expectedFiles = readFiles();

  for (const options of [{ encryptionKey: randomBytes(32) }, {}]) {
    await assert.rejects(openStoreClient(context, path, options), INVALID_KEY);
  }

  assert.deepEqual(readFiles(), expectedFiles);
  const client = await openStoreClient(context, path, { encryptionKey });
  assert.equal((await client.listWrites())[0].operations[0].set.get('note').text, '"secret visit"');
});

it('refuses a key for a store without one, and invalid options', async (context) => {
  const path = await createStore(context, {});
  await assert.rejects(openStoreClient(context, path, { encryptionKey }), INVALID_KEY);
  for (const options of [
    { encryptionKey: undefined },
    { encryptionKey: randomBytes(16) },
    { encryptionKey: 'x'.repeat(32) },
    { key: encryptionKey },
    encryptionKey,
  ]) {
    await assert.rejects(openSqliteStore(createPath(), options), TypeError);
  }
});

it('refuses the row of another patient', async (context) => {
  const path = await createStore(context);
  queryFile(
    path,
    "UPDATE segments SET value = (SELECT value FROM segments WHERE key = '1/0') WHERE key = '0/0' RETURNING key",
  );
  const client = await openStoreClient(context, path, { encryptionKey });
  await assert.rejects(client.getPatient('p1'), /segments\/0\/0 is corrupt/);
});

it('erases the ciphertext of a purged patient, and keeps its key after a wipe', async (context) => {
  const path = await createStore(context);
  const [row] = queryFile(path, "SELECT value FROM segments WHERE key = '1/0'");
  const hasRow = () => listFiles(path).some((file) => readFileSync(file).includes(row));
  assert.equal(hasRow(), true);
  const page = { cursor: 'c2', removedPatients: ['p2'], removeReason: 'purged' };
  const client = await openStoreClient(context, path, { encryptionKey }, page);

  await client.sync();

  assert.equal(hasRow(), false);
  await client.wipe({ force: true });
  await client.close();
  await assert.rejects(openStoreClient(context, path, {}), INVALID_KEY);
  await openStoreClient(context, path, { encryptionKey });
});

it('does not commit a batch that has timed out during its encryption', async () => {
  const controller = new AbortController();
  const cipher = createWebCipher(encryptionKey);
  const store = encryptStore(await openSqliteStore(':memory:'), (...parameters) => {
    controller.abort();
    return cipher(...parameters);
  });
  await assert.rejects(store.commit(createBatch(['a'], Buffer.of(1)), controller.signal));
  assert.deepEqual(await store.readSegments(['a']), [undefined]);
  await store.close();
});

it('has the same format with and without Web Crypto', async (context) => {
  const parameters = [randomBytes(12), Buffer.from('segments/a'), randomBytes(1000)];
  const expected = await createWebCipher(encryptionKey)('encrypt', ...parameters);
  context.mock.getter(globalThis, 'crypto', () => ({}));
  assert.deepEqual(createPortableCipher(encryptionKey)('encrypt', ...parameters), expected);
});

it('passes the fixtures', async () => {
  for (const name of FIXTURE_NAMES) {
    const path = createPath();
    const openStore = () => openSqliteStore(path, { encryptionKey });
    assertChecks(await runFixture(readFixture(name).steps, openStore));
  }
});
