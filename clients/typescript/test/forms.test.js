// What a write states about its form, beyond the shared fixtures: restarts, restores and long queues.
import assert from 'node:assert/strict';
import { join } from 'node:path';
import { it } from 'node:test';
import { openSqliteStore } from '@epochsync/client/sqlite';
import Database from 'better-sqlite3';
import { ShownWrites } from '../dist/local/shown-writes.js';
import { UploadQueue } from '../dist/local/upload-queue.js';
import { createEdit } from './support/cluster.js';
import { createTemporaryDirectory } from './support/files.js';
import { createPageResponse, encodePage } from './support/responses.js';
import { DEFAULT_HANDLERS, FIRST_PAGE, openClient, PATIENT } from './support/scripted-client.js';

/** Returns handlers that collect the pushed `mutations`, and answer each with `getResult(mutation)`. */
function createHandlers(getResult = () => ({ status: 'applied', version: 9 })) {
  const mutations = [];
  const handlers = {
    pull: (request) =>
      JSON.parse(request.body).cursor
        ? createPageResponse(encodePage({ cursor: FIRST_PAGE.cursor }))
        : DEFAULT_HANDLERS.pull(),
    push: ({ body }) => {
      const push = JSON.parse(body);
      const results = push.mutations.map((mutation) => {
        mutations.push({ ...mutation, history: push.histories[mutation.history] });
        return { key: mutation.key, ...getResult(mutation) };
      });
      return Response.json({ results });
    },
  };
  return { handlers, mutations };
}

async function openFileClient(context, handlers, path) {
  return openClient(context, handlers, { store: await openSqliteStore(path) });
}

it("refuses the version of another patient's view", async (context) => {
  const client = await openClient(context);
  await client.sync();
  const { version: baseVersion } = await client.getPatient(PATIENT);

  await assert.rejects(
    client.write({ ...createEdit('other', 'chart', {}), baseVersion }),
    /baseVersion is that of patient p1, expected other/,
  );
});

it('keeps a form across a restart, and has it held if it may have been saved before', async (context) => {
  const path = join(createTemporaryDirectory(), 'store.db');
  let client = await openFileClient(context, {}, path);
  await client.sync();
  // These names are members of every object.
  const edit = createEdit(PATIENT, 'constructor', new Map([['__proto__', 1]]));
  const shownKey = await client.write(edit);
  const baseVersion = JSON.parse(JSON.stringify((await client.getPatient(PATIENT)).version));
  for (let index = 0; index < 2; index++) {
    await client.close();
    client = await openFileClient(context, {}, path);
    await client.write({ ...edit, baseVersion });
  }

  const writes = await client.listWrites();

  assert.deepEqual(
    writes[1].after.map(({ key, fields }) => [key, fields]),
    [[shownKey, [['constructor', '__proto__']]]],
  );
  assert.equal(writes[2].after.filter(({ key }) => !writes.some((w) => w.key === key)).length, 1);
});

it('keeps a form across a restart that followed only saves of other records', async (context) => {
  const path = join(createTemporaryDirectory(), 'store.db');
  let client = await openFileClient(context, {}, path);
  await client.sync();
  await client.write(createEdit(PATIENT, 'earlier', {}));
  const { version: baseVersion } = await client.getPatient(PATIENT);
  await client.write(createEdit(PATIENT, 'visit', {}));
  await client.close();
  client = await openFileClient(context, {}, path);

  await client.write({ ...createEdit(PATIENT, 'chart', { pulse: 61 }), baseVersion });

  assert.deepEqual((await client.listWrites()).at(-1).after, []);
});

it('lets the notes before an admission create its patient', async (context) => {
  const { handlers, mutations } = createHandlers(() => ({ status: 'held', reason: 'conflict' }));
  handlers.status = () => Response.json({ code: 'invalid_request' }, { status: 400 });
  const client = await openClient(context, handlers);
  await client.write(createEdit('new', 'visit', {}));
  await client.write({ ...createEdit('new', 'chart', {}), newPatientTeam: 'north' });

  await assert.rejects(client.sync(), { status: 400 });

  assert.deepEqual(
    mutations.slice(0, 2).map(({ team, createPatient }) => [team, createPatient]),
    [
      ['north', true],
      ['north', true],
    ],
  );
});

it('pushes an acknowledged write that a pull lacks once more, and then stops showing it', async (context) => {
  const { handlers, mutations } = createHandlers(() => ({
    status: 'applied',
    version: 9,
    duplicate: mutations.length > 1,
  }));
  const client = await openClient(context, handlers);
  await client.sync();
  const expected = (await client.getPatient(PATIENT)).records;
  const key = await client.write(createEdit(PATIENT, 'lost', {}));

  await client.sync();

  assert.deepEqual(
    mutations.map((mutation) => mutation.key),
    [key, key],
  );
  assert.deepEqual((await client.getPatient(PATIENT)).records, expected);
});

it('pushes a lost dependency and its dependent again without a delay', async (context) => {
  let version = 9;
  const { handlers, mutations } = createHandlers(({ after }) =>
    after.some((entry) => entry.version)
      ? { status: 'retry', reason: 'dependency_lost' }
      : { status: 'applied', version: version++ },
  );
  const client = await openClient(context, handlers, { initialDelayMillis: 600_000 });
  await client.sync();
  handlers.pull = DEFAULT_HANDLERS.tokenless;
  const keys = [];

  for (const dose of [1, 2]) {
    keys.push(await client.write(createEdit(PATIENT, 'order', { dose })));
    await assert.rejects(client.sync(), { status: 401 });
  }

  assert.deepEqual(
    mutations.map(({ key }) => keys.indexOf(key)),
    [0, 1, 0, 1],
  );
  assert.deepEqual(await client.listWrites(), []);
});

it("hides an earlier release's queued write behind its held one, and chains them after a restore", async (context) => {
  const path = join(createTemporaryDirectory(), 'store.db');
  let isRestored = false;
  const { handlers, mutations } = createHandlers(() => ({ status: 'held', reason: 'conflict' }));
  handlers.status = ({ body }) =>
    Response.json({
      results: JSON.parse(body).writes.map(({ key }) => ({
        key,
        ...(isRestored && mutations.length === 1
          ? { status: 'unknown' }
          : { status: 'held', reason: 'conflict' }),
      })),
    });
  let client = await openFileClient(context, handlers, path);
  await client.sync();
  const firstKey = await client.write(createEdit(PATIENT, 'order', { drug: 1 }));
  await client.write(createEdit(PATIENT, 'order', { dose: 1 }));
  await client.close();
  new Database(path)
    .exec(
      `UPDATE metadata SET value = json_remove(value, '$.after', '$.history') WHERE key LIKE 'mutation/%';
       UPDATE metadata SET value = json_set(value, '$.result.status', 'held', '$.result.reason', 'conflict')
         WHERE key = 'mutation/0'`,
    )
    .close();
  client = await openFileClient(context, handlers, path);
  assert.equal((await client.getPatient(PATIENT)).records.has('order'), false);

  await client.sync();
  isRestored = true;
  await client.sync();

  const history = { team: FIRST_PAGE.team, cursor: FIRST_PAGE.cursor };
  assert.deepEqual(
    mutations.map((mutation) => [mutation.after, mutation.history]),
    [
      [undefined, history],
      [[], history],
      [[{ key: firstKey }], history],
    ],
  );
});

it('does work and stores dependencies in proportion to the queue', async (context) => {
  const writeCount = 300;
  const client = await openClient(context);
  await client.sync();
  const { version } = await client.getPatient(PATIENT);
  const add = context.mock.method(ShownWrites.prototype, 'add');
  const listForPatient = context.mock.method(UploadQueue.prototype, 'listForPatient');

  for (let index = 0; index < writeCount; index++) {
    const edit = createEdit(PATIENT, 'order', { [`field-${index % 50}`]: index });
    await client.write({ ...edit, baseVersion: index % 2 ? version : undefined });
  }

  assert.ok(add.mock.callCount() <= 2 * writeCount && listForPatient.mock.callCount() <= 2);
  assert.equal(Math.max(...(await client.listWrites()).map(({ after }) => after.length)), 2);
  assert.equal((await client.getPatient(PATIENT)).pendingMutationCount, writeCount);
});
