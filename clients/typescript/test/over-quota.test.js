// The client on a store that commits only transactions without a put, as Chromium does over its quota.
import assert from 'node:assert/strict';
import { copyFileSync } from 'node:fs';
import { join } from 'node:path';
import { it } from 'node:test';
import { openSqliteStore } from '@epochsync/client/sqlite';
import { createEdit } from './support/cluster.js';
import { createTemporaryDirectory, readFixture } from './support/files.js';
import { getReleasedFile } from './support/released-content.js';
import { freezeUptime } from './support/released-store.js';
import { createPageResponse, decodeBase64, encodePage } from './support/responses.js';
import {
  createRemovalResponse,
  DEFAULT_HANDLERS,
  openClient,
  PATIENT,
} from './support/scripted-client.js';

const RELEASED_OPTIONS = { getNowMillis: () => Date.UTC(2027, 0, 1) };

const refuseCommit = () => Promise.reject(new Error('quota exceeded'));
const hasFirstSegment = async (store) => (await store.readSegments(['0/0']))[0] !== undefined;

/** Syncs a client, and removes `PATIENT` while its store refuses each put for which `isOverQuota(store)`. */
async function removePatientOverQuota(context, isOverQuota, handlers = {}) {
  const path = join(createTemporaryDirectory(), 'store.db');
  const store = await openSqliteStore(path);
  const client = await openClient(context, handlers, { store });
  await client.sync();
  assert.ok(await hasFirstSegment(store));
  const commit = store.commit.bind(store);
  store.commit = async (batch) => {
    const values = [...batch.metadata.values(), ...batch.segments.values()];
    if (values.some((value) => value !== null) && (await isOverQuota(store))) {
      throw new Error('quota exceeded');
    }
    await commit(batch);
  };
  handlers.pull = createRemovalResponse;
  await assert.rejects(client.sync(), { name: 'StoreError' });
  assert.equal(await client.getPatient(PATIENT), undefined);
  return { client, store, path, handlers };
}

async function openReleasedStore() {
  const path = join(createTemporaryDirectory(), 'store.db');
  copyFileSync(getReleasedFile('0.4.0', 'sqlite.db'), path);
  return { store: freezeUptime(await openSqliteStore(path)), path };
}

/** Answers as a server whose restore has lost the removal of `PATIENT`. */
function pullAfterRestore({ body }) {
  return JSON.parse(body).cursor === null
    ? DEFAULT_HANDLERS.pull()
    : createPageResponse(encodePage({ cursor: 'next' }));
}

async function listPatientsAfterRestartAndRestore(context, client, path) {
  await client.close();
  const store = await openSqliteStore(path);
  const restartedClient = await openClient(context, { pull: pullAfterRestore }, { store });
  await restartedClient.sync();
  return restartedClient.listPatients();
}

it('deletes a removed patient over the quota, and keeps only the hash of its ID', async (context) => {
  const { client, store, path } = await removePatientOverQuota(context, hasFirstSegment);

  assert.equal(await hasFirstSegment(store), false);
  assert.doesNotMatch(
    JSON.stringify([...(await store.readMetadata())]),
    new RegExp(`\\b${PATIENT}\\b`),
  );
  assert.deepEqual(await listPatientsAfterRestartAndRestore(context, client, path), [PATIENT]);
});

for (const isRestarted of [false, true]) {
  it(`undoes a lost removal once the store has space${isRestarted ? ', after a restart' : ''}`, async (context) => {
    const { client, store, path, handlers } = await removePatientOverQuota(context, () => true);
    assert.equal(await hasFirstSegment(store), false);
    const edit = { ...createEdit('new', 'chart', {}), newPatientTeam: 'north' };
    await assert.rejects(client.write(edit), { name: 'StoreError' });
    delete store.commit;

    if (isRestarted) {
      assert.deepEqual(await listPatientsAfterRestartAndRestore(context, client, path), [PATIENT]);
    } else {
      handlers.pull = pullAfterRestore;
      await client.sync();
      assert.deepEqual(await client.listPatients(), [PATIENT]);
    }
  });
}

it('undoes a lost removal after a restart over the quota', async (context) => {
  const { client, path } = await removePatientOverQuota(context, () => true);

  const patients = await listPatientsAfterRestartAndRestore(context, client, path);

  assert.deepEqual(patients, [PATIENT]);
});

it('downloads nothing again if the removal is repeated after a restart over the quota', async (context) => {
  const { client, path } = await removePatientOverQuota(context, () => true);
  await client.close();
  const pull = context.mock.fn(createRemovalResponse);
  const restartedClient = await openClient(
    context,
    { pull },
    { store: await openSqliteStore(path) },
  );

  await restartedClient.sync();

  assert.equal(pull.mock.callCount(), 1);
  assert.deepEqual(await restartedClient.listPatients(), []);
});

it('undoes a lost removal in a store of release 0.4.0, which has no hashes', async (context) => {
  const { store, path } = await openReleasedStore();
  const commit = store.commit.bind(store);
  store.commit = (batch) => (batch.metadata.has('team/north') ? refuseCommit() : commit(batch));
  const handlers = { pull: createRemovalResponse };
  const client = await openClient(context, handlers, { store, ...RELEASED_OPTIONS });
  await assert.rejects(client.sync());
  await client.close();

  const restartedStore = await openSqliteStore(path);
  assert.equal(await hasFirstSegment(restartedStore), false);
  const options = { store: freezeUptime(restartedStore), ...RELEASED_OPTIONS };
  const restartedClient = await openClient(context, { pull: pullAfterRestore }, options);
  await restartedClient.sync();

  assert.ok((await restartedClient.listPatients()).includes(PATIENT));
});

it('wipes a store of release 0.4.0 over the quota', async (context) => {
  const { store } = await openReleasedStore();
  const commit = store.commit.bind(store);
  store.commit = (batch) => (batch.hasPuts() ? refuseCommit() : commit(batch));
  const client = await openClient(context, {}, { store, ...RELEASED_OPTIONS });

  await client.wipe({ force: true });

  assert.equal(await hasFirstSegment(store), false);
});

// Expected to fail: see docs/operations/known-issues.md.
it('does not yet delete a patient over the quota if another stays in its index row', async (context) => {
  const page = decodeBase64(readFixture('base-version.json').steps[0].page.binary);
  const { client, store } = await removePatientOverQuota(context, hasFirstSegment, {
    pull: () => createPageResponse(page),
  });

  assert.deepEqual(await client.listPatients(), ['p2']);
  const hasSegment = await hasFirstSegment(store);
  assert.throws(() => assert.equal(hasSegment, false), assert.AssertionError);
});
