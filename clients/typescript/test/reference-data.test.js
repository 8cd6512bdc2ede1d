import assert from 'node:assert/strict';
import { join } from 'node:path';
import { it } from 'node:test';
import { openSqliteStore } from '@epochsync/client/sqlite';
import { TestCluster, waitUntil } from './support/cluster.js';
import { createTemporaryDirectory, findTextInFiles } from './support/files.js';
import { DEFAULT_HANDLERS, openClient } from './support/scripted-client.js';

const OPTIONS = { referenceCollections: ['drugs'] };

function createHandlers(
  listedVersion,
  text = `{"version":${listedVersion},"content":[${listedVersion}.0]}`,
) {
  return {
    reference: () => Response.json({ collections: [{ name: 'drugs', version: listedVersion }] }),
    drugs: () => new Response(text, { headers: { 'Content-Type': 'application/json' } }),
  };
}

async function readDrugs(client) {
  const data = await client.getReferenceData('drugs');
  return data && `${data.version} ${data.content.text}`;
}

it('downloads a published collection from a cluster, keeps it across a restart, and wipes it', async (context) => {
  const cluster = await TestCluster.start();
  context.after(() => cluster.stop());
  await cluster.sendRequest('PUT', '/v1/admin/reference/drugs', {
    version: 3,
    content: ['warfarin-é'],
  });
  const directory = createTemporaryDirectory();
  const openTablet = async () =>
    openClient(
      context,
      {},
      {
        referenceCollections: ['drugs', 'unpublished'],
        baseUrls: [cluster.adminUrl],
        getToken: () => cluster.createToken({ sub: 'nurse', device: 'tablet' }),
        fetch,
        store: await openSqliteStore(join(directory, 'store.db')),
      },
    );
  const first = await openTablet();
  await first.sync();
  await first.close();

  const second = await openTablet();
  assert.equal(await readDrugs(second), '3 ["warfarin-é"]');
  assert.equal(await second.getReferenceData('unpublished'), undefined);
  await second.wipe();
  assert.equal(await readDrugs(second), undefined);
  assert.equal(findTextInFiles(directory, ['warfarin']), undefined);
});

it('keeps its version when a lagging node lists or sends an older one', async (context) => {
  const handlers = createHandlers(5);
  const client = await openClient(context, handlers, OPTIONS);
  const events = [];
  client.addListener('reference', (event) => events.push(event));
  await client.sync();

  for (const lagging of [createHandlers(4), createHandlers(6, '{"version":4,"content":1}')]) {
    Object.assign(handlers, lagging);
    await client.sync();
  }

  assert.equal(await readDrugs(client), '5 [5.0]');
  assert.deepEqual(events, [{ name: 'drugs', version: 5 }]);
});

it('keeps the previous version after a full disk, a truncated response and an outage', async (context) => {
  const handlers = createHandlers(1);
  const store = await openSqliteStore(':memory:');
  const client = await openClient(context, handlers, { ...OPTIONS, store });
  await client.sync();
  const errors = new Set();
  client.addListener('error', ({ name }) => errors.add(name));
  const commit = store.commit.bind(store);
  store.commit = (batch) =>
    batch.segments.has('reference/drugs') ? Promise.reject(new Error('full')) : commit(batch);

  for (const failing of [
    createHandlers(2),
    createHandlers(2, '{"version":2,"content":[{}'),
    { reference: () => Response.json({ code: 'unavailable' }, { status: 503 }) },
  ]) {
    Object.assign(handlers, failing);
    await client.sync();
    assert.equal(await readDrugs(client), '1 [1.0]');
  }

  assert.deepEqual([...errors], ['StoreError', 'MalformedDataError', 'ApiError']);
  store.commit = commit;
  Object.assign(handlers, createHandlers(2));
  await client.sync();
  assert.equal(await readDrugs(client), '2 [2.0]');
});

it('follows new versions, but only after its teams are current', async (context) => {
  let finishPull;
  let listCount = 0;
  const handlers = {
    ...createHandlers(1),
    teams: () => (listCount++, DEFAULT_HANDLERS.teams()),
    pull: () => new Promise((resolve) => (finishPull = resolve)).then(DEFAULT_HANDLERS.pull),
  };
  const client = await openClient(context, handlers, { ...OPTIONS, teamRefreshIntervalMillis: 10 });
  client.startFollowing();
  await waitUntil(() => assert.ok(finishPull && listCount > 3));
  assert.equal(await readDrugs(client), undefined);

  handlers.pull = DEFAULT_HANDLERS.pull;
  finishPull();

  await waitUntil(async () => assert.equal(await readDrugs(client), '1 [1.0]'));
  Object.assign(handlers, createHandlers(2));
  await waitUntil(async () => assert.equal(await readDrugs(client), '2 [2.0]'));
});
