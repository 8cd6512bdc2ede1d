// The page size on a link that cannot deliver a full page within one sync.
import assert from 'node:assert/strict';
import { it } from 'node:test';
import { readPages, SlowPageError } from '../dist/protocol/page-reader.js';
import { createEdit } from './support/cluster.js';
import { createPageResponse, encodePage } from './support/responses.js';
import { blockForever, DEFAULT_HANDLERS, openClient, PATIENT } from './support/scripted-client.js';

it('requests a slow page again once, with a smaller size', async (context) => {
  let nowMillis = performance.now();
  context.mock.method(performance, 'now', () => nowMillis);
  const pageSizes = [];
  const pull = ({ body }) => {
    pageSizes.push(JSON.parse(body).maxBytes);
    const bytes = [...encodePage({ cursor: 'first', resyncReason: 'initial_sync' })];
    const sendByte = (controller) => {
      nowMillis += 1000;
      return bytes.length > 0
        ? controller.enqueue(Uint8Array.of(bytes.shift()))
        : controller.close();
    };
    return createPageResponse(new ReadableStream({ pull: sendByte }, { highWaterMark: 0 }));
  };

  await (await openClient(context, { pull })).sync();

  assert.deepEqual(pageSizes, [1 << 20, 64 << 10]);
});

it('requests smaller pages after an aborted sync', async (context) => {
  const controller = new AbortController();
  const pageSizes = [];
  const pull = ({ body }) => {
    if (pageSizes.push(JSON.parse(body).maxBytes) > 1) {
      return DEFAULT_HANDLERS.pull();
    }
    controller.abort();
    return blockForever();
  };
  const client = await openClient(context, { pull });

  await assert.rejects(client.sync({ signal: controller.signal }), { name: 'AbortError' });
  await client.sync();

  assert.deepEqual(pageSizes, [1 << 20, 64 << 10]);
});

it('pushes a note without the large write that follows it, also with a grown limit', async (context) => {
  const batches = [];
  const push = (request) => {
    batches.push(JSON.parse(request.body).mutations.map(({ key }) => key));
    return DEFAULT_HANDLERS.push(request);
  };
  const client = await openClient(context, { push });
  await client.sync();
  const writeNote = (record, length) =>
    client.write(createEdit(PATIENT, record, { note: 'x'.repeat(length) }));
  for (const record of ['first', 'second']) {
    await writeNote(record, 40_000);
  }
  const noteKey = await writeNote('note', 10);
  const photoKey = await writeNote('photo', 70_000);

  await client.sync();

  assert.equal(batches.find((keys) => keys.includes(noteKey)).includes(photoKey), false);
  assert.ok(batches.flat().includes(photoKey));
});

it('reports a slow frame as soon as its rate is known', async (context) => {
  const removal = encodePage({ cursor: 'next', removedPatients: ['x'.repeat(100)] });
  let nowMillis = 0;
  context.mock.method(performance, 'now', () => nowMillis);
  function* sendSlowly() {
    yield removal.subarray(0, 13);
    nowMillis = 2000;
    yield removal.subarray(13, 14);
    yield removal.subarray(14);
  }

  await assert.rejects(readPages(sendSlowly(), 10_000).next(), SlowPageError);
});
