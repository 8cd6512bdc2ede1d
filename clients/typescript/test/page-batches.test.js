import assert from 'node:assert/strict';
import { it } from 'node:test';
import { batchPages } from '../dist/sync/page-batches.js';

const DATA_PAGE = { events: [{ type: 'change' }], hasMore: true, byteCount: 10 };
const REMOVAL_PAGE = { ...DATA_PAGE, events: [{ type: 'remove' }] };
const FINAL_PAGE = { ...DATA_PAGE, hasMore: false };

/** Batches `pages`, of which a function is called, and awaited, for its page. */
function createBatches(...pages) {
  async function* generatePages() {
    for (const page of pages) {
      yield typeof page === 'function' ? page() : page;
    }
  }
  return batchPages(generatePages(), 30);
}

it('ends a batch at maxBytes, at a removal, at a final page and at the end of the stream', async () => {
  const expected = [
    [DATA_PAGE, DATA_PAGE, DATA_PAGE],
    [DATA_PAGE, REMOVAL_PAGE],
    [FINAL_PAGE],
    [DATA_PAGE],
  ];
  const actual = [];
  for await (const batch of createBatches(...expected.flat())) {
    actual.push(batch);
  }
  assert.deepEqual(actual, expected);
});

it('yields a batch while the stream stalls, and the delayed page after it', async () => {
  let deliverPage;
  const batches = createBatches(DATA_PAGE, () => new Promise((resolve) => (deliverPage = resolve)));

  assert.deepEqual((await batches.next()).value, [DATA_PAGE]);
  deliverPage(FINAL_PAGE);
  assert.deepEqual((await batches.next()).value, [FINAL_PAGE]);
});

it('yields the pages that precede an error', async () => {
  const batches = createBatches(DATA_PAGE, () => Promise.reject(new Error('connection reset')));

  assert.deepEqual((await batches.next()).value, [DATA_PAGE]);
  await assert.rejects(batches.next(), /connection reset/);
});
