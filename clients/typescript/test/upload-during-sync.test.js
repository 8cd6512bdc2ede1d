// A following client's large push during syncs with a timeout.
import assert from 'node:assert/strict';
import { it } from 'node:test';
import { createEdit, waitUntil } from './support/cluster.js';
import { createPageResponse, encodePage } from './support/responses.js';
import { createStatusHandler, DEFAULT_HANDLERS, openClient } from './support/scripted-client.js';

const HELD_RESULT = { status: 'held', reason: 'conflict' };

/** Returns a following client with one open upload. No upload is answered before `finishUploads`. */
async function startUpload(context) {
  const uploadSignals = [];
  let finishUploads;
  const completion = new Promise((resolve) => (finishUploads = resolve));
  const teams = context.mock.fn(DEFAULT_HANDLERS.teams);
  const handlers = {
    teams,
    pull: () => createPageResponse(encodePage({ cursor: 'head' })),
    status: createStatusHandler(HELD_RESULT),
    async push({ body, signal }) {
      const { mutations } = JSON.parse(body);
      if (mutations.length > 0) {
        uploadSignals.push(signal);
        await completion;
      }
      return Response.json({ results: mutations.map(({ key }) => ({ key, ...HELD_RESULT })) });
    },
  };
  const client = await openClient(context, handlers, { requestTimeoutMillis: 3_600_000 });
  await client.sync();
  const [{ team }] = (await DEFAULT_HANDLERS.teams().json()).teams;
  const edit = createEdit('new-patient', 'photo', { data: 'x'.repeat(100_000) });
  await client.write({ ...edit, newPatientTeam: team });
  client.startFollowing();
  await waitUntil(() => assert.equal(uploadSignals.length, 1));
  return { client, teams, uploadSignals, finishUploads };
}

it("keeps a following client's upload open across aborted syncs", async (context) => {
  const { client, teams, uploadSignals, finishUploads } = await startUpload(context);

  for (let index = 0; index < 3; index++) {
    const listCount = teams.mock.callCount();
    const controller = new AbortController();
    const failure = assert.rejects(client.sync({ signal: controller.signal }), {
      name: 'AbortError',
    });
    await waitUntil(() => assert.ok(teams.mock.callCount() > listCount));
    controller.abort();
    await failure;
  }

  assert.equal(uploadSignals[0].aborted, false);
  const sync = client.sync();
  finishUploads();
  await sync;
  assert.equal(uploadSignals.length, 1);
  assert.equal((await client.listHeldWrites('new-patient')).length, 1);
});

it('aborts the upload at stopFollowing, and a running sync repeats it', async (context) => {
  const { client, uploadSignals, finishUploads } = await startUpload(context);
  const sync = client.sync();

  await client.stopFollowing();

  assert.equal(uploadSignals[0].aborted, true);
  finishUploads();
  await sync;
  assert.equal((await client.listHeldWrites('new-patient')).length, 1);
});

it('aborts the upload at a wipe', async (context) => {
  const { client, uploadSignals } = await startUpload(context);

  await client.wipe({ force: true });

  assert.equal(uploadSignals[0].aborted, true);
  assert.deepEqual(await client.listWrites(), []);
});
