// A following client during a `sync`, with a `fetch` that has a browser's six connections.
import assert from 'node:assert/strict';
import { it } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { Semaphore } from '../dist/semaphore.js';
import { createEdit, waitUntil } from './support/cluster.js';
import { createPageResponse, encodePage } from './support/responses.js';
import { DEFAULT_HANDLERS, FIRST_PAGE, openClient, PATIENT } from './support/scripted-client.js';

const CONNECTION_COUNT = 6;
const BACKLOG_TEAMS = ['t0', 't1', 't2', 't3'];

/** Occupies all connections with four downloads and two uploads, and then removes `PATIENT`. */
async function removePatientDuringTransfers(context) {
  const connections = new Semaphore(CONNECTION_COUNT);
  const downloads = new Set();
  const counts = { page: 0, upload: 0, waitingPoll: 0 };
  let hasBacklog = false;
  let isRemoved = false;
  const encodeNextPage = () => encodePage({ cursor: `c${counts.page++}`, hasMore: true });
  /** Keeps a connection until `signal` is aborted. */
  const holdConnection = async (signal) => {
    await connections.acquirePermit();
    if (signal.aborted) {
      connections.releasePermit();
      throw signal.reason;
    }
    signal.addEventListener('abort', () => connections.releasePermit());
  };
  const pull = async ({ body, signal }, url) => {
    const { cursor } = JSON.parse(body);
    if (!BACKLOG_TEAMS.includes(url.split('/').at(-2))) {
      counts.waitingPoll++;
      await connections.runWithPermit(async () => counts.waitingPoll--);
      const removedPatients = isRemoved ? [PATIENT] : [];
      return cursor === null
        ? DEFAULT_HANDLERS.pull()
        : createPageResponse(encodePage({ cursor: 'next', removedPatients }));
    }
    if (!hasBacklog) {
      return createPageResponse(encodePage({ cursor: 'next' }));
    }
    await holdConnection(signal);
    const start = (controller) => {
      downloads.add(controller);
      signal.addEventListener('abort', () => downloads.delete(controller));
      controller.enqueue(encodeNextPage());
    };
    return createPageResponse(new ReadableStream({ start }));
  };
  const push = async ({ signal }) => {
    await holdConnection(signal);
    counts.upload++;
    return new Promise((_, reject) =>
      signal.addEventListener('abort', () => reject(signal.reason)),
    );
  };
  const teams = () =>
    Response.json({ teams: [FIRST_PAGE.team, ...BACKLOG_TEAMS].map((team) => ({ team })) });
  const client = await openClient(
    context,
    { teams, pull, push },
    { pollIntervalMillis: 1, requestTimeoutMillis: 3_600_000 },
  );
  await client.sync();
  hasBacklog = true;
  const startedTeams = new Set();
  client.addListener('progress', ({ team }) => startedTeams.add(team));
  client.sync().catch(() => undefined);
  await waitUntil(() => assert.equal(startedTeams.size, BACKLOG_TEAMS.length + 1));
  client.startFollowing();
  for (const team of BACKLOG_TEAMS.slice(0, 2)) {
    await client.write({
      ...createEdit(`new-${team}`, 'photo', { data: 'x'.repeat(100_000) }),
      newPatientTeam: team,
    });
  }
  await waitUntil(() => assert.deepEqual([counts.upload, counts.waitingPoll], [2, 1]));
  isRemoved = true;
  const sendPages = () => downloads.forEach((controller) => controller.enqueue(encodeNextPage()));
  return { client, downloads, sendPages };
}

it('ends a download after a page if a poll waits behind large pushes', async (context) => {
  const { client, downloads, sendPages } = await removePatientDuringTransfers(context);

  await waitUntil(async () => {
    sendPages();
    assert.equal(await client.getPatient(PATIENT), undefined);
  });

  await waitUntil(() => assert.equal(downloads.size, BACKLOG_TEAMS.length));
});

// Expected to fail: see docs/operations/known-issues.md.
it('does not yet poll while each connection has an incomplete page or an upload', async (context) => {
  const { client } = await removePatientDuringTransfers(context);

  await sleep(500);

  const patient = await client.getPatient(PATIENT);
  assert.throws(() => assert.equal(patient, undefined), assert.AssertionError);
});
