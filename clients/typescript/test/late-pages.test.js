// Pages that arrive after the end of their node's lease.
import assert from 'node:assert/strict';
import { it } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { ByteWriter } from '../dist/protocol/bytes.js';
import { waitUntil } from './support/cluster.js';
import { createPageResponse, encodeFrame, encodePage } from './support/responses.js';
import {
  blockForever,
  createOpenStream,
  DEFAULT_HANDLERS,
  FIRST_PAGE,
  openClient,
  PATIENT,
} from './support/scripted-client.js';

const [STATE_FRAME, PAGE_END_FRAME] = [1, 3];
const LEASE_END_MILLIS = 1000;
const GAINED_PATIENT = 'gained';

/** Returns a page with the state of `GAINED_PATIENT`, which has no records. */
function encodeGain(leaseEndMillis = LEASE_END_MILLIS, hasMore = false) {
  const versionsAndFlags = Uint8Array.of(1, 1, 1, 1);
  const emptySection = Uint8Array.of(3, 0, 1, 1, 0);
  const state = new ByteWriter()
    .writeString(GAINED_PATIENT)
    .writeRaw(versionsAndFlags)
    .writeRaw(emptySection);
  const pageEnd = new ByteWriter()
    .writeString('gain')
    .writeVarint(Number(hasMore))
    .writeVarint(leaseEndMillis);
  return Uint8Array.of(...encodeFrame(STATE_FRAME, state), ...encodeFrame(PAGE_END_FRAME, pageEnd));
}

/**
 * Returns a client that has `PATIENT`. Its next pull gets `createResponse()` after a second of
 * sleep, and the later ones get empty pages. `requests` describes them all.
 */
async function openClientBeforeGain(
  context,
  { createResponse = () => createPageResponse(encodeGain()), confirm = DEFAULT_HANDLERS.tokenless },
) {
  const handlers = {};
  const client = await openClient(context, handlers);
  await client.sync();
  const getWallMillis = Date.now;
  let sleepMillis = 0;
  context.mock.method(Date, 'now', () => getWallMillis() + sleepMillis);
  const requests = [];
  handlers.pull = ({ body }) => {
    const { cursor, isSinglePage, follow } = JSON.parse(body);
    const mode = isSinglePage ? ' single' : follow ? ' follow' : '';
    if (requests.push(`pull ${cursor === 'gain' ? cursor : 'old'}${mode}`) === 1) {
      sleepMillis = LEASE_END_MILLIS + 1;
      return createResponse();
    }
    const page = encodePage({ cursor: cursor ?? 'new' });
    return follow ? createOpenStream(page) : createPageResponse(page);
  };
  handlers.tokenless = async ({ body }) => {
    const { cursor, store } = JSON.parse(body);
    const isShown = (await client.listPatients()).includes(GAINED_PATIENT);
    requests.push(`confirm ${cursor}${store || isShown ? ' too late' : ''}`);
    return confirm();
  };
  const hasPatient = async (patient) => (await client.listPatients()).includes(patient);
  return { client, handlers, requests, hasPatient };
}

const respondWithPage = (page) => () => createPageResponse(encodePage({ hasMore: true, ...page }));

it('stores a punctual page without a further request', async (context) => {
  const { client, requests, hasPatient } = await openClientBeforeGain(context, {
    createResponse: () => createPageResponse(encodeGain(60_000)),
  });
  await client.sync();
  assert.deepEqual(requests, ['pull old']);
  assert.ok(await hasPatient(GAINED_PATIENT));
});

it('stores a late page after a pull without a removal', async (context) => {
  const { client, requests, hasPatient } = await openClientBeforeGain(context, {});
  await client.sync();
  assert.deepEqual(requests, ['pull old', 'confirm gain']);
  assert.ok(await hasPatient(GAINED_PATIENT));
});

for (const [name, page] of Object.entries({
  'its patient is removed': { cursor: 'next', removedPatients: [GAINED_PATIENT] },
  'its team is removed': {},
  'its team needs a resync': { cursor: 'next', resyncReason: 'membership_changed' },
  'further removals can follow': {
    cursor: 'next',
    removedPatients: Array.from({ length: 300 }, (_, index) => `other${index}`),
  },
})) {
  it(`pulls again instead of storing a late page if ${name}`, async (context) => {
    const { client, requests, hasPatient } = await openClientBeforeGain(context, {
      confirm: respondWithPage(page),
    });
    await client.sync();
    assert.deepEqual(requests.slice(0, 3), ['pull old', 'confirm gain', 'pull old single']);
    assert.equal(await hasPatient(GAINED_PATIENT), false);
  });
}

it('stores a late page and an unrelated removal', async (context) => {
  const { client, hasPatient } = await openClientBeforeGain(context, {
    confirm: respondWithPage({ cursor: 'next', removedPatients: [PATIENT] }),
  });
  await client.sync();
  assert.deepEqual([await hasPatient(GAINED_PATIENT), await hasPatient(PATIENT)], [true, false]);
});

for (const isRepeated of [true, false]) {
  it(`${isRepeated ? 'keeps its cursor if the server repeats' : 'resyncs if a restore has lost'} an early removal`, async (context) => {
    const { client, handlers, hasPatient } = await openClientBeforeGain(context, {
      confirm: respondWithPage({ cursor: 'next', removedPatients: [PATIENT] }),
    });
    await client.sync();
    const cursors = [];
    handlers.pull = ({ body }) => {
      const { cursor } = JSON.parse(body);
      cursors.push(cursor);
      const removedPatients = isRepeated && cursor === 'gain' ? [PATIENT] : [];
      return cursor === null
        ? DEFAULT_HANDLERS.pull()
        : createPageResponse(encodePage({ cursor: 'next', removedPatients }));
    };

    await client.sync();
    await client.sync();

    assert.deepEqual(cursors, isRepeated ? ['gain', 'next'] : ['gain', null, FIRST_PAGE.cursor]);
    assert.equal(await hasPatient(PATIENT), !isRepeated);
  });
}

it('resyncs for a lost early removal also if a late page has another one', async (context) => {
  const { client, handlers, hasPatient } = await openClientBeforeGain(context, {
    confirm: respondWithPage({ cursor: 'next', removedPatients: [PATIENT] }),
  });
  await client.sync();
  handlers.tokenless = respondWithPage({ cursor: 'next', removedPatients: ['other'] });
  handlers.pull = async ({ body }) => {
    await sleep(10);
    return JSON.parse(body).cursor ? createPageResponse(encodeGain(0)) : DEFAULT_HANDLERS.pull();
  };

  await client.sync();

  assert.ok(await hasPatient(PATIENT));
});

it('takes no keepalive as a confirmation, and finally pulls again', async (context) => {
  const { client, requests, hasPatient } = await openClientBeforeGain(context, {
    confirm: respondWithPage({ cursor: 'gain' }),
  });
  await client.sync();
  assert.deepEqual(requests, ['pull old', ...Array(4).fill('confirm gain'), 'pull old single']);
  assert.equal(await hasPatient(GAINED_PATIENT), false);
});

it('keeps a late page for the next sync, which pulls after it', async (context) => {
  const controller = new AbortController();
  const { client, requests, hasPatient } = await openClientBeforeGain(context, {
    confirm() {
      if (controller.signal.aborted) {
        return DEFAULT_HANDLERS.tokenless();
      }
      controller.abort();
      return blockForever();
    },
  });
  await assert.rejects(client.sync({ signal: controller.signal }), { name: 'AbortError' });
  await client.sync();
  assert.deepEqual(requests, ['pull old', 'confirm gain', 'confirm gain', 'pull gain single']);
  assert.ok(await hasPatient(GAINED_PATIENT));
});

it('replaces a followed stream after a late page', async (context) => {
  const { client, requests, hasPatient } = await openClientBeforeGain(context, {
    createResponse: () => createOpenStream(encodeGain()),
  });
  await client.startFollowing();
  await waitUntil(() =>
    assert.deepEqual(requests, ['pull old follow', 'confirm gain', 'pull gain follow']),
  );
  assert.ok(await hasPatient(GAINED_PATIENT));
});

it('stores a buffered removal behind a late page without a confirmation', async (context) => {
  const removal = encodePage({ cursor: 'next', removedPatients: [PATIENT] });
  const { client, hasPatient } = await openClientBeforeGain(context, {
    createResponse: () => createOpenStream(Uint8Array.of(...encodeGain(), ...removal)),
    confirm: blockForever,
  });
  await client.startFollowing();
  await waitUntil(async () => assert.equal(await hasPatient(PATIENT), false));
  assert.equal(await hasPatient(GAINED_PATIENT), false);
});

it('stores a late page if a proxy refuses pulls without a token', async (context) => {
  const { client, hasPatient } = await openClientBeforeGain(context, {
    confirm: () => new Response('<html>', { status: 400 }),
  });
  await client.sync();
  assert.ok(await hasPatient(GAINED_PATIENT));
});

it('doubles the size of quick single pages', async (context) => {
  const controller = new AbortController();
  const pageSizes = [];
  const pull = ({ body }) => {
    if (pageSizes.push(JSON.parse(body).maxBytes >> 10) === 1) {
      controller.abort();
      return blockForever();
    }
    return createPageResponse(encodeGain(0, pageSizes.length < 5));
  };
  const client = await openClient(context, { pull });
  await assert.rejects(client.sync({ signal: controller.signal }), { name: 'AbortError' });
  await client.sync();
  assert.deepEqual(pageSizes, [1024, 64, 64, 128, 256]);
});

it('discards a late page of a lost history', async (context) => {
  const setHistory = (response, history) => {
    response.headers.set('Epochsync-History', history);
    return response;
  };
  const { client, hasPatient } = await openClientBeforeGain(context, {
    createResponse: () => setHistory(createPageResponse(encodeGain()), 'old'),
    confirm: () => setHistory(DEFAULT_HANDLERS.tokenless(), 'new'),
  });
  await client.sync();
  assert.equal(await hasPatient(GAINED_PATIENT), false);
});
