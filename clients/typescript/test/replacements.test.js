// The requests of replaceWrite. The fixtures cover the stored states.
import assert from 'node:assert/strict';
import { join } from 'node:path';
import { it } from 'node:test';
import { getWriteState } from '@epochsync/client';
import { openSqliteStore } from '@epochsync/client/sqlite';
import { createEdit, waitUntil } from './support/cluster.js';
import { createTemporaryDirectory } from './support/files.js';
import {
  blockForever,
  createStatusHandler,
  openClient,
  PATIENT,
} from './support/scripted-client.js';

const HELD = { status: 'held', reason: 'conflict' };
const EDIT = createEdit(PATIENT, 'visit', { note: 'edited' });

const answerWithdrawal = () =>
  Response.json({ results: [{ status: 'rejected', reason: 'discarded' }] });
const createRefusal = (status, code) => () =>
  code ? Response.json({ code }, { status }) : new Response("a proxy's page", { status });
const listStates = async (client) => (await client.listWrites()).map(getWriteState);

/** Returns a client with one held write. The server holds each later write too, and adds it to `pushedKeys`. */
async function holdWrite(context, withdraw, options) {
  const pushedKeys = [];
  const handlers = {
    withdraw,
    status: createStatusHandler(HELD, [PATIENT]),
    push: ({ body }) => {
      const keys = JSON.parse(body).mutations.map(({ key }) => key);
      pushedKeys.push(...keys);
      return Response.json({ results: keys.map((key) => ({ key, ...HELD })) });
    },
  };
  const client = await openClient(context, handlers, options);
  await client.sync();
  const heldKey = await client.write(createEdit(PATIENT, 'visit', { note: 'held' }));
  await client.sync();
  pushedKeys.length = 0;
  return { client, handlers, heldKey, pushedKeys };
}

function storeUnansweredReplacement({ client, handlers, heldKey }) {
  const controller = new AbortController();
  handlers.withdraw = () => (controller.abort(), blockForever());
  return client.replaceWrite(heldKey, EDIT, { signal: controller.signal });
}

it("repeats the withdrawal after a restart, before the patient's writes", async (context) => {
  const path = join(createTemporaryDirectory(), 'store.db');
  const { client, handlers, heldKey, pushedKeys } = await holdWrite(context, blockForever, {
    store: await openSqliteStore(path),
  });
  const replacement = client.replaceWrite(heldKey, EDIT);
  const laterKey = await client.write(createEdit(PATIENT, 'other', {}));
  await client.close();
  const requests = [];
  handlers.withdraw = ({ body }) => {
    requests.push([JSON.parse(body).keys, [...pushedKeys]]);
    return answerWithdrawal();
  };

  const restartedClient = await openClient(context, handlers, {
    store: await openSqliteStore(path),
  });
  await restartedClient.sync();

  assert.deepEqual(requests, [[[heldKey], []]]);
  assert.deepEqual(pushedKeys, [await replacement, laterKey]);
  assert.deepEqual(
    (await restartedClient.listWrites()).map(({ key }) => key),
    pushedKeys,
  );
});

it('returns the key after an abort, and leaves the withdrawal to following', async (context) => {
  const { client, handlers, heldKey, pushedKeys } = await holdWrite(context);
  client.startFollowing();
  const controller = new AbortController();
  handlers.withdraw = () => {
    handlers.withdraw = answerWithdrawal;
    controller.abort();
    return blockForever();
  };

  const key = await client.replaceWrite(heldKey, EDIT, { signal: controller.signal });

  await waitUntil(() => assert.deepEqual(pushedKeys, [key]));
});

for (const [status, code, expected] of [
  [403, 'forbidden', 'queued'],
  [409, 'conflict', 'rejected'],
  [404, 'not_found', 'rejected'],
  [401, 'unauthenticated', 'replacing'],
  [403, undefined, 'replacing'],
  [404, undefined, 'replacing'],
]) {
  it(`keeps the edit as ${expected} after ${status} ${code ?? 'of a proxy'}`, async (context) => {
    const { client, heldKey } = await holdWrite(context, createRefusal(status, code), {
      retryTimeoutMillis: 200,
    });

    const [{ reason }] = await Promise.allSettled([client.replaceWrite(heldKey, EDIT)]);

    assert.deepEqual(await listStates(client), ['held', expected]);
    assert.equal(reason?.status, expected === 'rejected' ? status : undefined);
  });
}

it('rejects the edit if a repeated withdrawal gets 409', async (context) => {
  const state = await holdWrite(context);
  await storeUnansweredReplacement(state);
  state.handlers.withdraw = createRefusal(409, 'conflict');
  const reasons = [];
  state.client.addListener('result', ({ result }) => reasons.push(result.reason));

  await state.client.sync();

  assert.deepEqual(reasons, ['withdrawal_refused']);
  assert.deepEqual(state.pushedKeys, []);
});

it("fails a sync for a refused withdrawal, after other patients' writes", async (context) => {
  const state = await holdWrite(context);
  const { client, handlers, pushedKeys } = state;
  await storeUnansweredReplacement(state);
  const otherKey = await client.write({
    ...createEdit('new', 'chart', {}),
    newPatientTeam: 'north',
  });
  handlers.withdraw = createRefusal(400, 'invalid_request');

  await assert.rejects(client.sync(), { status: 400 });

  assert.deepEqual(pushedKeys, [otherKey]);
  await assert.rejects(client.wipe(), { name: 'UnsentWritesError' });
});

it('withdraws nothing if the edit is not stored', async (context) => {
  const withdraw = context.mock.fn(answerWithdrawal);
  const store = await openSqliteStore(':memory:');
  const { client, heldKey } = await holdWrite(context, withdraw, { store });
  const fields = { photo: 'x'.repeat(600_000), scan: 'y'.repeat(600_000) };

  await assert.rejects(
    client.replaceWrite(heldKey, createEdit(PATIENT, 'visit', fields)),
    RangeError,
  );
  store.commit = () => Promise.reject(new Error('disk is full'));
  await assert.rejects(client.replaceWrite(heldKey, EDIT), { name: 'StoreError' });

  assert.equal(withdraw.mock.callCount(), 0);
});

it('fails the call at a forced wipe', async (context) => {
  const { client, handlers, heldKey } = await holdWrite(context);
  let wipe;
  handlers.withdraw = () => ((wipe = client.wipe({ force: true })), blockForever());

  await assert.rejects(client.replaceWrite(heldKey, EDIT), { name: 'AbortError' });

  await wipe;
  assert.deepEqual(await client.listWrites(), []);
});
