import assert from 'node:assert/strict';
import { it } from 'node:test';
import { createEdit, waitUntil } from './support/cluster.js';
import { createUnsignedToken } from './support/responses.js';
import { blockForever, DEFAULT_HANDLERS, openClient, PATIENT } from './support/scripted-client.js';

/** Returns handlers whose responses name `history`. They add each pushed mutation to `mutations`. */
function createHandlers(history, mutations = []) {
  const push = (request) => {
    if ((request.headers['Epochsync-History'] ?? history) !== history) {
      return Response.json({ code: 'history_changed' }, { status: 409 });
    }
    mutations.push(...JSON.parse(request.body).mutations);
    return DEFAULT_HANDLERS.push(request);
  };
  const addHistory = (handler) => (request) => {
    const response = handler(request);
    response.headers.set('Epochsync-History', history);
    return response;
  };
  return Object.fromEntries(
    Object.entries({ ...DEFAULT_HANDLERS, push }).map(([name, handler]) => [
      name,
      addHistory(handler),
    ]),
  );
}

it('needs no review for a write that precedes the first response after a restore', async (context) => {
  const handlers = createHandlers('0');
  const client = await openClient(context, handlers);
  await client.sync();
  const mutations = [];
  Object.assign(handlers, createHandlers('a1', mutations), { teams: blockForever });

  await client.startFollowing();
  await client.write(createEdit(PATIENT, 'visit', { pulse: 70 }));

  await waitUntil(() => assert.equal(mutations.length, 1));
  assert.ok(!mutations[0].needsReview);
});

it('needs no review for a write that was not sent under the token of another user', async (context) => {
  const handlers = createHandlers('0');
  let user = 'nurse';
  const getToken = () => createUnsignedToken({ sub: user, device: 'tablet' });
  const client = await openClient(context, handlers, { getToken, retryTimeoutMillis: 100 });
  await client.sync();
  await client.write(createEdit(PATIENT, 'visit', { pulse: 70 }));
  user = 'other';
  handlers.teams = handlers.tokenless;
  await assert.rejects(client.sync());
  const mutations = [];
  Object.assign(handlers, createHandlers('a1', mutations));
  user = 'nurse';

  await client.sync();

  assert.ok(!mutations[0].needsReview);
});
