// Whom a store belongs to, and the removals that arrive without the owner's token.
import assert from 'node:assert/strict';
import { copyFileSync } from 'node:fs';
import { join } from 'node:path';
import { it } from 'node:test';
import { openSqliteStore } from '@epochsync/client/sqlite';
import Database from 'better-sqlite3';
import { createEdit } from './support/cluster.js';
import { createTemporaryDirectory } from './support/files.js';
import { createPageResponse, createUnsignedToken, encodePage } from './support/responses.js';
import {
  blockForever,
  DEFAULT_HANDLERS,
  FIRST_PAGE,
  openClient,
  PATIENT,
} from './support/scripted-client.js';

const OWNER = { sub: 'nurse', device: 'tablet' };
const OTHER_USER = { sub: 'other', device: 'tablet' };

/** Returns a device whose `open` starts a client on one file. A test can change its other members. */
function createDevice(context) {
  const device = {
    path: join(createTemporaryDirectory(), 'store.db'),
    claims: OWNER,
    handlers: { push: context.mock.fn(DEFAULT_HANDLERS.push) },
    async open(options) {
      await device.client?.close();
      device.client = await openClient(context, device.handlers, {
        getToken: () => createUnsignedToken(device.claims),
        store: await openSqliteStore(device.path),
        ...options,
      });
      return device.client;
    },
  };
  return device;
}

function createMigratedDevice(context) {
  const device = createDevice(context);
  copyFileSync(new URL('stores-0.1.0/sqlite.db', import.meta.url), device.path);
  device.handlers.teams = () => Response.json({ teams: [] });
  return device;
}

function listPushTokens({ handlers }) {
  return [
    ...new Set(handlers.push.mock.calls.map((call) => call.arguments[0].headers.Authorization)),
  ];
}

it('takes the owner from the configured claims', async (context) => {
  let claims = { sub: 'pairwise', oid: '_Ab3', deviceid: 'tablet' };
  const client = await openClient(
    context,
    {},
    {
      getToken: () => createUnsignedToken(claims),
      user: '_Ab3',
      userClaim: 'oid',
      deviceClaim: 'deviceid',
    },
  );
  await client.sync();

  claims = { ...claims, deviceid: 'other' };

  await assert.rejects(client.sync(), {
    name: 'IdentityError',
    message: /user _Ab3 on device tablet/,
  });
});

it('sends nothing under another identity, even before the first sync, until a wipe', async (context) => {
  const device = createDevice(context);
  const fetch = context.mock.fn((url, request) => DEFAULT_HANDLERS[url.split('/').at(-1)](request));
  const client = await device.open({ fetch });
  await client.write(createEdit(PATIENT, 'visit', {}));

  for (device.claims of [{}, { ...OWNER, device: 'other' }, OTHER_USER]) {
    await assert.rejects(client.sync(), {
      name: 'IdentityError',
      message: /user nurse on device tablet/,
    });
  }
  await assert.rejects(client.wipe(), { name: 'UnsentWritesError', writeCount: 1 });
  assert.equal(fetch.mock.callCount(), 0);

  await client.wipe({ force: true });
  assert.deepEqual(await client.listWrites(), []);
  await client.sync();
  assert.deepEqual(await client.listTeams(), [FIRST_PAGE.team]);
});

it("refuses reads and writes from another identity's token until the owner's, across a restart", async (context) => {
  const device = createDevice(context);
  let client = await device.open();
  await client.sync();
  const changedPatients = [];
  client.addListener('change', ({ patients }) => changedPatients.push(...patients));
  device.claims = OTHER_USER;
  await assert.rejects(client.sync(), { name: 'IdentityError' });
  assert.ok(changedPatients.includes(PATIENT));

  client = await device.open({ getToken: () => Promise.reject(new Error('offline')) });
  for (const call of [
    () => client.listTeams(),
    () => client.listPatients(),
    () => client.getPatient(PATIENT),
    () => client.listWrites(),
    () => client.listHeldWrites(PATIENT),
    () => client.dismissWrite('key'),
    () => client.write(createEdit(PATIENT, 'visit', {})),
  ]) {
    await assert.rejects(call(), { name: 'IdentityError', message: /got user other/ });
  }

  device.claims = OWNER;
  client = await device.open();
  assert.ok(await client.getPatient(PATIENT));
  assert.deepEqual(await client.listWrites(), []);
});

it('belongs to the user that the application names', async (context) => {
  const device = createDevice(context);
  device.claims = OTHER_USER;
  await assert.rejects((await device.open({ user: 'nurse' })).sync(), { name: 'IdentityError' });
  device.claims = OWNER;
  await (await device.open()).sync();

  await assert.rejects(device.open({ user: 'other' }), { name: 'IdentityError' });
  await assert.rejects(device.open({ user: 'a/b' }), /user must be a string/);
  assert.ok(await (await device.open({ user: 'nurse' })).getPatient(PATIENT));
});

for (const [description, options, errorName] of [
  ['no token', { getToken: blockForever, tokenTimeoutMillis: 20 }, 'TokenError'],
  ["another user's token", { getToken: () => createUnsignedToken(OTHER_USER) }, 'IdentityError'],
  ['a refused token', {}, 'ApiError'],
  [
    'a token that is no header value',
    { getToken: () => `${createUnsignedToken()}\nx` },
    'TokenError',
  ],
]) {
  it(`gets its removals after a restart with ${description}, which is no sync`, async (context) => {
    const device = createDevice(context);
    let nowMillis = Date.now();
    const clock = { getNowMillis: () => nowMillis, maxOfflineDurationMillis: 60_000 };
    await (await device.open(clock)).sync();
    const requests = [];
    device.handlers.pull = DEFAULT_HANDLERS.tokenless;
    device.handlers.tokenless = ({ body }) => {
      const { cursor, user, device } = JSON.parse(body);
      return requests.push([cursor, user, device]) === 1
        ? createPageResponse(encodePage({ cursor: 'removed', removedPatients: [PATIENT] }))
        : DEFAULT_HANDLERS.tokenless();
    };
    nowMillis += 40_000;

    await assert.rejects((await device.open({ ...clock, ...options })).sync(), { name: errorName });

    assert.deepEqual(requests, [
      [FIRST_PAGE.cursor, 'nurse', 'tablet'],
      ['removed', 'nurse', 'tablet'],
    ]);
    const client = await device.open(clock);
    assert.equal(await client.getPatient(PATIENT), undefined);
    assert.deepEqual(await client.listTeams(), [FIRST_PAGE.team]);
    nowMillis += 40_000;
    assert.deepEqual(await client.listTeams(), []);
  });
}

for (const [description, page] of [
  ['member', { cursor: 'new', resyncReason: 'cursor_invalid' }],
  ['non-member', {}],
]) {
  it(`keeps a migrated store from a ${description} to whom its cursor was not issued`, async (context) => {
    const device = createMigratedDevice(context);
    device.claims = OTHER_USER;
    device.handlers.pull = () => createPageResponse(encodePage(page));
    const client = await device.open();

    await assert.rejects(client.sync(), { name: 'IdentityError' });
    await assert.rejects(client.listWrites(), { name: 'IdentityError' });

    device.claims = OWNER;
    const cursors = [];
    device.handlers.pull = ({ body }) => {
      cursors.push(JSON.parse(body).cursor);
      return createPageResponse(encodePage({ cursor: 'next' }));
    };
    await client.sync();
    assert.equal(cursors[0], 'n3');
    assert.deepEqual(listPushTokens(device), [`Bearer ${createUnsignedToken(OWNER)}`]);
  });
}

it('pushes the queue of a migrated store whose owner has lost the team', async (context) => {
  const device = createMigratedDevice(context);
  device.handlers.pull = device.handlers.tokenless = () => createPageResponse(encodePage({}));
  const client = await device.open();

  await client.sync();

  assert.deepEqual([await client.listPatients(), listPushTokens(device).length], [[], 1]);
});

it('pushes the queue of a migrated store without cursors only for a named user', async (context) => {
  const device = createMigratedDevice(context);
  new Database(device.path).exec("DELETE FROM metadata WHERE key NOT LIKE 'mutation/%'").close();

  await assert.rejects((await device.open()).sync(), { name: 'OwnerUnknownError' });
  assert.deepEqual(listPushTokens(device), []);

  await (await device.open({ user: 'nurse' })).sync();
  assert.equal(listPushTokens(device).length, 1);
});

it('keeps a refusal that it could not commit after a restart, until the token of the owner', async (context) => {
  const device = createDevice(context);
  const store = await openSqliteStore(device.path);
  const client = await openClient(context, device.handlers, {
    getToken: () => createUnsignedToken(device.claims),
    store,
  });
  await client.sync();
  store.commit = () => Promise.reject(new Error('disk full'));
  device.claims = OTHER_USER;
  await assert.rejects(client.sync());
  await client.close();

  const getToken = () => Promise.reject(new Error('offline'));
  for (let restartCount = 0; restartCount < 2; restartCount++) {
    await device.open({ getToken });
    await assert.rejects(device.client.listWrites(), { name: 'IdentityError' });
    await assert.rejects(device.client.write(createEdit(PATIENT, 'visit', {})), {
      name: 'IdentityError',
    });
  }

  device.claims = OWNER;
  await (await device.open()).listWrites();
  assert.ok(await (await device.open({ getToken })).getPatient(PATIENT));
});

it("keeps refusing another user if an earlier call returns the owner's token late", async (context) => {
  let getToken = () => createUnsignedToken(OWNER);
  const client = await openClient(context, {}, { getToken: () => getToken() });
  await client.sync();
  const controller = new AbortController();
  let resolveLateToken;
  getToken = () => {
    controller.abort();
    return new Promise((resolve) => (resolveLateToken = resolve));
  };
  await assert.rejects(client.sync({ signal: controller.signal }));
  getToken = () => createUnsignedToken(OTHER_USER);
  await assert.rejects(client.sync(), { name: 'IdentityError' });

  resolveLateToken(createUnsignedToken(OWNER));
  getToken = () => Promise.reject(new Error('offline'));

  await assert.rejects(client.listPatients(), { name: 'IdentityError' });
});
