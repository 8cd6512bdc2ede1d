// Syncs that end before each team has had a connection.
import assert from 'node:assert/strict';
import { it } from 'node:test';
import { createEdit, waitUntil } from './support/cluster.js';
import { createPageResponse, encodePage } from './support/responses.js';
import { blockForever, DEFAULT_HANDLERS, openClient } from './support/scripted-client.js';

const TEAMS = Array.from({ length: 20 }, (_, index) => `team-${index}`);
const listTeams = () => Response.json({ teams: TEAMS.map((team) => ({ team, replicas: [] })) });

/** Aborts a sync of `client` when `requests` has `requestCount` more elements. */
async function abortSync(client, requests, requestCount) {
  const expectedCount = requests.length + requestCount;
  const controller = new AbortController();
  const sync = client.sync({ signal: controller.signal });
  await waitUntil(() => assert.equal(requests.length, expectedCount));
  controller.abort();
  await assert.rejects(sync, { name: 'AbortError' });
}

function createBlockedPull(pulledUrls) {
  return (request, url) => {
    pulledUrls.push(url);
    return blockForever();
  };
}

it('continues with the pulls that the previous sync has not reached', async (context) => {
  const pulledUrls = [];
  const client = await openClient(context, {
    teams: listTeams,
    pull: createBlockedPull(pulledUrls),
  });
  for (let index = 0; index < 8; index++) {
    await abortSync(client, pulledUrls, 5);
  }
  assert.equal(new Set(pulledUrls).size, TEAMS.length);
});

it('starts with the pulls that the previous sync has aborted', async (context) => {
  const pulledUrls = [];
  const pull = (request, url) =>
    pulledUrls.push(url) <= TEAMS.length - 5
      ? createPageResponse(encodePage({ cursor: 'head' }))
      : blockForever();
  const client = await openClient(context, { teams: listTeams, pull });
  await abortSync(client, pulledUrls, TEAMS.length);
  await abortSync(client, pulledUrls, 5);
  assert.deepEqual(pulledUrls.slice(-5).sort(), pulledUrls.slice(-10, -5).sort());
});

it('starts with other pulls in a new process', async (context) => {
  const pulledUrls = [];
  const handlers = { teams: listTeams, pull: createBlockedPull(pulledUrls) };
  for (let index = 0; index < 8; index++) {
    await abortSync(await openClient(context, handlers), pulledUrls, 5);
  }
  // Eight random orders start with the same 5 of 20 teams with a probability below 1e-29.
  assert.ok(new Set(pulledUrls).size > 5);
});

it('continues with the pushes that the previous sync has not reached', async (context) => {
  const pushedPatients = [];
  const client = await openClient(context, {
    pull: () => createPageResponse(encodePage({ cursor: 'head' })),
    push(request) {
      const [mutation] = JSON.parse(request.body).mutations;
      if (!mutation) {
        return DEFAULT_HANDLERS.push(request);
      }
      pushedPatients.push(mutation.patient);
      return blockForever();
    },
  });
  for (const team of TEAMS) {
    await client.write({ ...createEdit(`of-${team}`, 'chart', {}), newPatientTeam: team });
  }
  for (let index = 0; index < 10; index++) {
    await abortSync(client, pushedPatients, 4);
  }
  assert.equal(new Set(pushedPatients).size, TEAMS.length);
});
