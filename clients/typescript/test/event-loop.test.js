// A large catch-up must leave time for the application.
import assert from 'node:assert/strict';
import { it } from 'node:test';
import { openSqliteStore } from '@epochsync/client/sqlite';
import { yieldToEventLoop } from '../dist/event-loop.js';
import { readPages } from '../dist/protocol/page-reader.js';
import { initializeZstd } from '../dist/protocol/zstd.js';
import { batchPages } from '../dist/sync/page-batches.js';
import { createPageResponse, encodePage } from './support/responses.js';
import { openClient } from './support/scripted-client.js';
import { createPath, hasText } from './support/sqlite-suite.js';

const PATIENT_COUNT = 600;

async function openLargeStore(context) {
  const path = createPath();
  const store = await openSqliteStore(path);
  const states = {};
  for (let index = 0; index < PATIENT_COUNT; index++) {
    states[`p${index}`] = { chart: { note: `"${`<p${index}>`.repeat(2000)}"` } };
  }
  const handlers = { pull: () => createPageResponse(encodePage({ cursor: 'all', states })) };
  return { path, store, handlers, client: await openClient(context, handlers, { store }) };
}

it('writes a large page in several tasks', async (context) => {
  const { store, client } = await openLargeStore(context);
  // Each reading of the clock ends the time slice.
  let nowMillis = performance.now();
  context.mock.method(performance, 'now', () => (nowMillis += 20));
  let [rowCount, maxRowCount] = [0, 0];
  const writeBatch = store.tables.writeBatch.bind(store.tables);
  store.tables.writeBatch = (batch, zeroesPages) => {
    maxRowCount = Math.max(maxRowCount, (rowCount += batch.segments.size));
    setImmediate(() => (rowCount = 0));
    writeBatch(batch, zeroesPages);
  };
  await client.sync();
  assert.equal((await client.listPatients()).length, PATIENT_COUNT);
  assert.ok(maxRowCount < PATIENT_COUNT / 4, `${maxRowCount} rows in one task`);
});

it('decodes large frames in several tasks, and still batches their pages', async () => {
  const chart = { note: `"${'x'.repeat(100_000)}"` };
  const states = Object.fromEntries(
    Array.from({ length: 8 }, (_, index) => [`p${index}`, { chart }]),
  );
  const page = encodePage({ cursor: 'c', hasMore: true, states });
  // Other work delays each task for longer than a batch waits for the network.
  let [taskCount, isRunning] = [0, true];
  const blockTasks = async () => {
    for (; isRunning; taskCount++) {
      await yieldToEventLoop();
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 10);
    }
  };
  await initializeZstd();
  const blocking = blockTasks();
  const batchLengths = [];
  for await (const batch of batchPages(readPages([page, page, page]), Infinity)) {
    batchLengths.push(batch.length);
  }
  isRunning = false;
  await blocking;
  assert.deepEqual(batchLengths, [3]);
  assert.ok(taskCount >= 24, `${taskCount} tasks for 24 frames`);
});

it('serves reads during an erasure, and confirms the removal in the same sync', async (context) => {
  const { path, store, handlers, client } = await openLargeStore(context);
  await client.sync();
  const requests = [];
  handlers.pull = ({ body }) => {
    const { cursor, isErasurePending } = JSON.parse(body);
    requests.push([cursor, isErasurePending, hasText(path, '<p7>')]);
    const hasMore = cursor === 'all';
    return createPageResponse(
      encodePage({ cursor: 'removed', hasMore, removedPatients: hasMore ? ['p7'] : [] }),
    );
  };
  const reads = [];
  client.addListener('change', async () => {
    reads.push([await client.getPatient('p7'), store.isErasureComplete()]);
  });
  await client.sync();
  assert.deepEqual(reads, [[undefined, false]]);
  assert.deepEqual(
    requests.slice(1).map(([, isPending]) => isPending),
    [true, false],
  );
  assert.deepEqual(requests.at(-1), ['removed', false, false]);
});

it('finishes the erasure of a large store before wipe resolves', async (context) => {
  const { path, client } = await openLargeStore(context);
  await client.sync();
  assert.equal(hasText(path, '<p7>'), true);

  await client.wipe();

  assert.equal(hasText(path, '<p7>'), false);
});

it('finishes a running erasure before close resolves', async (context) => {
  const { path, store, handlers, client } = await openLargeStore(context);
  await client.sync();
  handlers.pull = () =>
    createPageResponse(encodePage({ cursor: 'removed', removedPatients: ['p7'] }));
  const change = new Promise((resolve) => client.addListener('change', resolve));
  const syncFailure = assert.rejects(client.sync());
  await change;
  assert.equal(store.isErasureComplete(), false);

  await client.close();

  assert.deepEqual([store.isErasureComplete(), hasText(path, '<p7>')], [true, false]);
  await syncFailure;
});
