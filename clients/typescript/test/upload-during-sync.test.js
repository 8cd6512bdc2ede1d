// A following client whose large push is open when a `sync` starts.
import assert from 'node:assert/strict';
import { it } from 'node:test';
import { createEdit, waitUntil } from './support/cluster.js';
import { createPageResponse, encodePage } from './support/responses.js';
import { createStatusHandler, FIRST_PAGE, openClient } from './support/scripted-client.js';

const HELD = { status: 'held', reason: 'conflict' };

/** Returns a following client with one upload. Each of `uploads` stays open until its `answer` or `fail`. */
async function startUpload(context) {
  const uploads = [];
  const handlers = {
    pull: () => createPageResponse(encodePage({ cursor: 'head' })),
    status: createStatusHandler(HELD),
    async push({ body, signal }) {
      const { mutations } = JSON.parse(body);
      if (mutations.length > 0) {
        await new Promise((answer, fail) => uploads.push({ signal, answer, fail }));
      }
      return Response.json({ results: mutations.map(({ key }) => ({ key, ...HELD })) });
    },
  };
  const client = await openClient(context, handlers, { requestTimeoutMillis: 3_600_000 });
  await client.sync();
  const edit = createEdit('new', 'photo', { data: 'x'.repeat(100_000) });
  await client.write({ ...edit, newPatientTeam: FIRST_PAGE.team });
  client.startFollowing();
  await waitForUploads(uploads, 1);
  return { client, uploads };
}

function waitForUploads(uploads, expectedCount) {
  return waitUntil(() => assert.equal(uploads.length, expectedCount));
}

function listOpenIndexes(uploads) {
  return uploads.flatMap(({ signal }, index) => (signal.aborted ? [] : index));
}

async function assertAnswered(client, uploads) {
  assert.equal((await client.listHeldWrites('new')).length, 1);
  assert.deepEqual(listOpenIndexes(uploads), []);
}

it('keeps the first upload open across aborted syncs, with at most one more', async (context) => {
  const { client, uploads } = await startUpload(context);
  for (let index = 0; index < 3; index++) {
    const controller = new AbortController();
    const failure = assert.rejects(client.sync({ signal: controller.signal }), {
      name: 'AbortError',
    });
    await waitForUploads(uploads, 2 * index + 2);
    controller.abort();
    await failure;
    await waitForUploads(uploads, 2 * index + 3);
    assert.deepEqual(listOpenIndexes(uploads), [0, uploads.length - 1]);
  }
  const sync = client.sync();
  await waitForUploads(uploads, 8);

  uploads[0].answer();

  await sync;
  await assertAnswered(client, uploads);
});

it('does not wait for an upload whose connection is silent', async (context) => {
  const { client, uploads } = await startUpload(context);
  const sync = client.sync();
  await waitForUploads(uploads, 2);

  uploads[1].answer();

  await sync;
  await assertAnswered(client, uploads);
});

it("keeps a sync's upload open if the first one fails", async (context) => {
  const { client, uploads } = await startUpload(context);
  const sync = client.sync();
  await waitForUploads(uploads, 2);

  uploads[0].fail(new Error('connection reset'));
  await waitUntil(() => assert.deepEqual(listOpenIndexes(uploads), [1]));
  uploads[1].answer();

  await sync;
  await assertAnswered(client, uploads);
});

for (const [method, options] of [['stopFollowing'], ['close'], ['wipe', { force: true }]]) {
  it(`aborts the upload at ${method}`, async (context) => {
    const { client, uploads } = await startUpload(context);
    const controller = new AbortController();
    const failure = assert.rejects(client.sync({ signal: controller.signal }));
    await waitForUploads(uploads, 2);
    controller.abort();
    await failure;

    await client[method](options);

    assert.deepEqual(listOpenIndexes(uploads), []);
  });
}
