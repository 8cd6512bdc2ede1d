// A following client whose upload is open when a `sync` starts.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { it } from 'node:test';
import { createEdit, waitUntil } from './support/cluster.js';
import { createPageResponse, encodePage } from './support/responses.js';
import { openClient, PATIENT } from './support/scripted-client.js';

// Expected to fail: see the known issues in the README.
it('does not yet keep the upload of a following client open across a sync', async (context) => {
  const handlers = {};
  const client = await openClient(context, handlers);
  await client.sync();
  const pushSignals = [];
  handlers.pull = () => createPageResponse(encodePage({ cursor: 'next' }));
  handlers.push = async ({ signal }) => {
    pushSignals.push(signal);
    signal.throwIfAborted();
    await once(signal, 'abort');
    throw signal.reason;
  };
  await client.write(createEdit(PATIENT, 'photo', { data: 'x'.repeat(100_000) }));
  client.startFollowing();
  await waitUntil(() => assert.ok(pushSignals.length > 0));
  const controller = new AbortController();

  const sync = assert.rejects(client.sync({ signal: controller.signal }));
  await waitUntil(() => assert.ok(pushSignals.length > 1));
  controller.abort();
  await sync;

  assert.throws(() => assert.equal(pushSignals[0].aborted, false), assert.AssertionError);
  assert.equal((await client.listWrites()).length, 1);
});
