// The page size on a link that cannot deliver a full page within one sync.
import assert from 'node:assert/strict';
import { it } from 'node:test';
import { createPageResponse, encodePage } from './support/responses.js';
import { blockForever, DEFAULT_HANDLERS, openClient } from './support/scripted-client.js';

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
