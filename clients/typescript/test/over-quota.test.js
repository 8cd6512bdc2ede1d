// The client on a store that commits only transactions without a put, as Chromium does over its quota.
import assert from 'node:assert/strict';
import { join } from 'node:path';
import { it } from 'node:test';
import { openSqliteStore } from '@epochsync/client/sqlite';
import { createEdit } from './support/cluster.js';
import { createTemporaryDirectory, readFixture } from './support/files.js';
import { createPageResponse, decodeBase64, encodePage } from './support/responses.js';
import {
  createRemovalResponse,
  DEFAULT_HANDLERS,
  openClient,
  PATIENT,
} from './support/scripted-client.js';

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

it('deletes a removed patient over the quota, and then stores the hash of its ID', async (context) => {
  const { client, store, path } = await removePatientOverQuota(context, hasFirstSegment);

  assert.equal(await hasFirstSegment(store), false);
  assert.match((await store.readMetadata()).get('team/north'), /hash-/);
  assert.deepEqual(await listPatientsAfterRestartAndRestore(context, client, path), [PATIENT]);
});

for (const isRestarted of [false, true]) {
  it(`keeps the hash in memory until the store accepts it${isRestarted ? ' in close' : ''}`, async (context) => {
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

// Expected to fail: see the known issues in the README.
it('does not yet undo a lost removal after a restart over the quota', async (context) => {
  const { client, path } = await removePatientOverQuota(context, () => true);

  const patients = await listPatientsAfterRestartAndRestore(context, client, path);

  assert.throws(() => assert.deepEqual(patients, [PATIENT]), assert.AssertionError);
});

// Expected to fail: see the known issues in the README.
it('does not yet delete a patient over the quota if another stays in its index row', async (context) => {
  const page = decodeBase64(readFixture('base-version.json').steps[0].page.binary);
  const { client, store } = await removePatientOverQuota(context, hasFirstSegment, {
    pull: () => createPageResponse(page),
  });

  assert.deepEqual(await client.listPatients(), ['p2']);
  const hasSegment = await hasFirstSegment(store);
  assert.throws(() => assert.equal(hasSegment, false), assert.AssertionError);
});
