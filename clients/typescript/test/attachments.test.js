import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { renameSync } from 'node:fs';
import { join } from 'node:path';
import { after, before, it } from 'node:test';
import { SyncClient } from '@epochsync/client';
import { openSqliteStore } from '@epochsync/client/sqlite';
import { createEdit, TestCluster, waitUntil } from './support/cluster.js';
import { createTemporaryDirectory, findTextInFiles } from './support/files.js';

const CHUNK_BYTES = 256 << 10;
const MARKER = 'pixels-of-a-wound';

let cluster;
let scenarioCount = 0;

before(async () => {
  cluster = await TestCluster.start();
});

after(() => cluster?.stop());

/** Creates a team with one patient, and a nurse's synced tablet. `hooks.fetch` and `hooks.commit` intercept its calls. */
async function createScenario(context) {
  const [team, user, patient] = ['team', 'nurse', 'patient'].map(
    (name) => `${name}|${scenarioCount}`,
  );
  scenarioCount++;
  await cluster.addMember(encodeURIComponent(team), encodeURIComponent(user));
  await cluster.importPatients([
    { patient, teams: [team], records: [{ record: 'chart', fields: {} }] },
  ]);
  const directory = createTemporaryDirectory();
  const hooks = {};
  const openDevice = async (device, options) => {
    const store = await openSqliteStore(
      join(device === 'tablet' ? directory : createTemporaryDirectory(), 'store.db'),
    );
    const commit = store.commit.bind(store);
    const deviceHooks = device === 'tablet' ? hooks : {};
    store.commit = async (...parameters) =>
      deviceHooks.commit?.(...parameters) ?? commit(...parameters);
    const client = await SyncClient.open({
      baseUrls: cluster.urls,
      getToken: () => cluster.createToken({ sub: user, device }),
      fetch: async (url, request) =>
        (await deviceHooks.fetch?.(url, request)) ?? fetch(url, request),
      store,
      ...options,
    });
    context.after(() => client.close());
    return client;
  };
  const bytes = new Uint8Array(Buffer.concat([Buffer.from(MARKER), randomBytes(2 * CHUNK_BYTES)]));
  const tablet = await openDevice('tablet');
  await tablet.sync();
  return {
    patient,
    team,
    bytes,
    tablet,
    hooks,
    openDevice,
    edit: { patient, attachments: [{ record: 'photo', mediaType: 'image/jpeg', bytes }] },
    isOnDisk: () => findTextInFiles(directory, [MARKER]) !== undefined,
    reassignPatient: async () => {
      await cluster.addMember('other', 'stranger');
      await cluster.assignPatient(encodeURIComponent(patient), ['other']);
    },
    revokeMembership: () =>
      cluster.sendRequest(
        'DELETE',
        `/v1/admin/teams/${encodeURIComponent(team)}/members/${encodeURIComponent(user)}`,
      ),
    download: async () => {
      const colleague = await openDevice('colleague');
      await colleague.sync();
      return (await colleague.downloadAttachment(patient, 'photo'))?.bytes;
    },
  };
}

/** Returns a `fetch` hook that lets `count` uploads of chunks pass, and then answers as a node without its store. */
function failUploadsAfter(count) {
  return (url, { method }) =>
    method === 'PUT' && count-- <= 0
      ? Response.json({ code: 'unavailable' }, { status: 503 })
      : undefined;
}

/** Returns a version that `patient` has not reached, so a write with that base is held as `base_lost`. */
async function createLostVersion(client, patient) {
  return { ...(await client.getPatient(patient)).version, number: 1000 };
}

function runWithoutFileStore(action) {
  const [files, unmounted] = ['files', 'unmounted'].map((name) => join(cluster.directory, name));
  renameSync(files, unmounted);
  return action().finally(() => renameSync(unmounted, files));
}

async function listFailures(client) {
  return (await client.listUploads()).map(({ failure }) => failure);
}

it('shows an offline photo, and resumes its upload after a restart', async (context) => {
  const { patient, bytes, tablet, hooks, edit, openDevice, download } =
    await createScenario(context);
  const operations = [{ op: 'create', record: 'photo', set: { caption: 'heel' } }];
  await tablet.write({ ...edit, operations });
  hooks.fetch = () => Promise.reject(new Error('offline'));
  assert.deepEqual(await tablet.downloadAttachment(patient, 'photo'), {
    mediaType: 'image/jpeg',
    bytes,
  });

  hooks.fetch = failUploadsAfter(1);
  await tablet.sync();
  await assert.rejects(download(), { code: 'attachment_pending' });
  await assert.rejects(tablet.wipe(), { name: 'UnsentWritesError' });
  await tablet.close();
  hooks.fetch = failUploadsAfter(2);
  const restarted = await openDevice('tablet');
  const progress = [];
  restarted.addListener('upload', ({ storedBytes }) => progress.push(storedBytes));
  await restarted.sync();

  assert.deepEqual(progress, [2 * CHUNK_BYTES, bytes.length]);
  assert.deepEqual(await restarted.listUploads(), []);
  assert.deepEqual(await download(), bytes);
  assert.equal(
    (await restarted.getPatient(patient)).records.get('photo').get('caption').toValue(),
    'heel',
  );
  assert.equal(await restarted.downloadAttachment(patient, 'chart'), undefined);
});

it('refuses invalid attachments and those beyond the limits, and stores nothing of them', async (context) => {
  const { patient, tablet, edit, isOnDisk } = await createScenario(context);
  const write = (changes) =>
    tablet.write({ patient, attachments: [{ ...edit.attachments[0], ...changes }] });
  await assert.rejects(write({ bytes: 'text' }), /attachments\[0\].bytes must be a Uint8Array/);
  await assert.rejects(write({ mediaType: 'jpeg' }), /mediaType/);
  await assert.rejects(write({ bytes: new Uint8Array((64 << 20) + 1) }), RangeError);
  await assert.rejects(
    tablet.write({ ...edit, operations: [{ op: 'delete', record: 'photo' }] }),
    /deletes record/,
  );
  const key = await write({ record: 'a', bytes: new Uint8Array(64 << 20) });
  await write({ record: 'b', bytes: new Uint8Array(64 << 20) });
  await assert.rejects(write({}), /would await their upload/);
  assert.equal((await tablet.listWrites()).length, 2);

  assert.equal(await tablet.dismissUpload(key), true);
  await write({});
  await tablet.wipe({ force: true });

  assert.deepEqual(await tablet.listUploads(), []);
  assert.equal(isOnDisk(), false);
});

it('uploads the photo of a patient that was reassigned meanwhile, for the reviewer', async (context) => {
  const { patient, bytes, tablet, edit, reassignPatient, isOnDisk } = await createScenario(context);
  const key = await tablet.write(edit);
  await reassignPatient();

  await tablet.sync();

  const path = `/v1/admin/patients/${encodeURIComponent(patient)}/attachments/photo/chunks/0?key=${key}`;
  const token = cluster.createToken({ sub: 'reviewer', scope: 'review:other' });
  const response = await fetch(cluster.adminUrl + path, {
    headers: { Authorization: `Bearer ${token}` },
  });
  assert.deepEqual(new Uint8Array(await response.arrayBuffer()), bytes.subarray(0, CHUNK_BYTES));
  assert.deepEqual(await tablet.listUploads(), []);
  await waitUntil(() => assert.equal(isOnDisk(), false));
});

for (const isLost of [false, true]) {
  for (const records of [undefined, ['photo']]) {
    it(`erases the pending bytes of a ${isLost ? 'lost' : 'visible'} patient at a ${records ? 'record' : 'patient'} purge`, async (context) => {
      const { patient, tablet, hooks, edit, reassignPatient, isOnDisk } =
        await createScenario(context);
      const key = await tablet.write(edit);
      hooks.fetch = failUploadsAfter(1);
      await tablet.sync();
      if (isLost) {
        await reassignPatient();
        await tablet.sync();
        assert.equal(await tablet.readUpload(key, 'photo'), undefined);
      }
      assert.equal(isOnDisk(), true);

      const { purge } = await cluster.purgeData(patient, records);
      const confirmations = [];
      hooks.fetch = (url, { body }) => {
        const { isErasurePending, uploadPatients } = url.endsWith('/pull')
          ? JSON.parse(body)
          : { isErasurePending: true };
        if (!isErasurePending && !uploadPatients?.includes(patient) && isLost) {
          confirmations.push(isOnDisk());
        }
      };
      await tablet.sync();

      assert.deepEqual(await tablet.listUploads(), []);
      assert.ok(!confirmations.includes(true));
      await waitUntil(async () => {
        await tablet.sync();
        assert.deepEqual(
          (await cluster.sendRequest('GET', `/v1/admin/purges/${purge}`)).pendingDevices,
          [],
        );
      });
      assert.equal(isOnDisk(), false);
    });
  }
}

for (const state of ['queued', 'held', 'discarded', 'dismissed']) {
  const isDiscarded = state === 'discarded' || state === 'dismissed';
  for (const scope of ['patient', 'records', ...(isDiscarded ? ['write'] : [])]) {
    it(`erases the pending bytes of a lost patient's ${state} write at a purge with the scope ${scope}`, async (context) => {
      const { patient, tablet, hooks, edit, reassignPatient, isOnDisk, openDevice } =
        await createScenario(context);
      const key = await tablet.write(edit);
      await reassignPatient();
      hooks.fetch = failUploadsAfter(0);
      if (state !== 'queued') {
        await tablet.sync();
      }
      if (isDiscarded) {
        const path = `/v1/admin/patients/${encodeURIComponent(patient)}/held/discard`;
        await cluster.sendRequest('POST', path, { keys: [key] });
        await tablet.sync();
      }
      if (state === 'dismissed') {
        assert.equal(await tablet.dismissWrite(key), true);
      }
      await tablet.close();
      const restarted = await openDevice('tablet');
      assert.equal(isOnDisk(), true);

      await (scope === 'write'
        ? cluster.sendRequest('POST', '/v1/admin/purges', { scope, patient, key })
        : cluster.purgeData(patient, scope === 'records' ? ['photo'] : undefined));
      await restarted.sync();

      assert.deepEqual(await restarted.listUploads(), []);
      assert.equal(isOnDisk(), false);
    });
  }
}

for (const successor of ['copy', 'applied replacement', 'held replacement']) {
  it(`uploads the photo of a purged write for its ${successor}`, async (context) => {
    const { patient, bytes, tablet, hooks, edit, openDevice } = await createScenario(context);
    const path = `/v1/admin/patients/${encodeURIComponent(patient)}`;
    const key = await tablet.write({
      ...edit,
      baseVersion: await createLostVersion(tablet, patient),
    });
    hooks.fetch = failUploadsAfter(0);
    await tablet.sync();
    let query = '';
    if (successor === 'copy') {
      await cluster.sendRequest('POST', `${path}/held/${key}/copy`);
    } else {
      const [{ operations }] = await tablet.listWrites();
      const isHeld = successor === 'held replacement';
      const newKey = await tablet.replaceWrite(key, {
        ...createEdit(patient, 'photo', Object.fromEntries(operations[0].set)),
        ...(isHeld && { baseVersion: await createLostVersion(tablet, patient) }),
      });
      query = isHeld ? `?key=${newKey}` : '';
    }
    await tablet.sync();
    await cluster.sendRequest('POST', '/v1/admin/purges', { scope: 'write', patient, key });
    await tablet.sync();
    await tablet.close();

    hooks.fetch = undefined;
    const restarted = await openDevice('tablet');
    await restarted.sync();

    assert.deepEqual(await restarted.listUploads(), []);
    const response = await fetch(`${cluster.adminUrl}${path}/attachments/photo/chunks/0${query}`, {
      headers: { Authorization: `Bearer ${cluster.createAdminToken()}` },
    });
    assert.equal(response.status, 200);
    assert.deepEqual(new Uint8Array(await response.arrayBuffer()), bytes.subarray(0, CHUNK_BYTES));
  });
}

it('erases the bytes of a purged write behind other uploads while the file store is down', async (context) => {
  const { patient, tablet, edit, isOnDisk } = await createScenario(context);
  const attachment = { mediaType: 'image/png', bytes: new Uint8Array(7) };
  await tablet.write({
    patient,
    attachments: ['a', 'b', 'c', 'd', 'e', 'f', 'g'].map((record) => ({ ...attachment, record })),
  });
  const key = await tablet.write({
    ...edit,
    baseVersion: await createLostVersion(tablet, patient),
  });

  await runWithoutFileStore(async () => {
    await tablet.sync();
    await tablet.withdrawWrite(patient, key);
    await cluster.sendRequest('POST', '/v1/admin/purges', { scope: 'write', patient, key });
    await tablet.sync();
  });

  assert.equal((await tablet.listUploads()).length, 7);
  assert.equal(isOnDisk(), false);
});

for (const loss of ['patient', 'team']) {
  it(`confirms the purges of other patients while the upload of a lost ${loss} fails`, async (context) => {
    const { patient, team, tablet, hooks, edit, reassignPatient, revokeMembership, isOnDisk } =
      await createScenario(context);
    const other = `other-${loss}`;
    await cluster.importPatients([{ patient: other, teams: [team], records: [] }]);
    await tablet.write(edit);
    hooks.fetch = failUploadsAfter(0);
    await tablet.sync();
    const { purge } = await cluster.purgeData(other);
    await (loss === 'patient' ? reassignPatient() : revokeMembership());
    const countPendingDevices = async (path) => {
      await tablet.sync();
      return (await cluster.sendRequest('GET', `/v1/admin/${path}`)).pendingDevices.length;
    };
    const patientPath = `patients/${encodeURIComponent(patient)}/pending-devices`;

    await waitUntil(async () => assert.equal(await countPendingDevices(`purges/${purge}`), 0));

    assert.equal(await countPendingDevices(patientPath), 1);
    hooks.fetch = undefined;
    await waitUntil(async () => assert.equal(await countPendingDevices(patientPath), 0));
    assert.equal(isOnDisk(), false);
  });
}

for (const removal of ['record purge', 'patient purge', 'reassignment', 'revoke']) {
  it(`leaves no byte of an uploaded and deleted photo in its files after a ${removal}`, async (context) => {
    const { patient, tablet, edit, reassignPatient, revokeMembership, isOnDisk } =
      await createScenario(context);
    await tablet.write(edit);
    await tablet.sync();
    await tablet.write({ patient, operations: [{ op: 'delete', record: 'photo' }] });
    await tablet.sync();

    await {
      'record purge': () => cluster.purgeData(patient, ['photo']),
      'patient purge': () => cluster.purgeData(patient),
      reassignment: reassignPatient,
      revoke: revokeMembership,
    }[removal]();
    await tablet.sync();

    assert.equal(isOnDisk(), false);
  });
}

it('returns no download that a purge has overtaken', async (context) => {
  const { patient, tablet, hooks, edit } = await createScenario(context);
  await tablet.write(edit);
  await tablet.sync();
  hooks.fetch = async (url, request) => {
    const response = await fetch(url, request);
    const buffered = new Response(await response.arrayBuffer(), response);
    if (url.includes('/chunks/2')) {
      await cluster.purgeData(patient, ['photo']);
    }
    return buffered;
  };

  await assert.rejects(tablet.downloadAttachment(patient, 'photo'), { code: 'not_found' });
});

it('keeps the bytes and reports the failure if a colleague deletes or replaces the record first', async (context) => {
  const { patient, bytes, tablet, hooks, edit, openDevice } = await createScenario(context);
  const key = await tablet.write({
    patient,
    attachments: [...edit.attachments, { ...edit.attachments[0], record: 'second' }],
  });
  hooks.fetch = failUploadsAfter(0);
  await tablet.sync();
  const colleague = await openDevice('colleague');
  await colleague.sync();
  await colleague.write({
    patient,
    operations: [{ op: 'delete', record: 'photo' }],
    attachments: [{ ...edit.attachments[0], record: 'second', bytes: randomBytes(bytes.length) }],
  });
  await colleague.sync();
  const events = [];
  tablet.addListener('upload', ({ upload }) => events.push(upload.failure));

  hooks.fetch = undefined;
  await tablet.sync();
  await tablet.sync();

  assert.deepEqual(events, ['not_found', 'not_found']);
  assert.deepEqual(await listFailures(tablet), ['not_found', 'not_found']);
  assert.deepEqual(await tablet.readUpload(key, 'photo'), bytes);
  assert.equal(await tablet.dismissUpload(key), true);
  assert.deepEqual(await tablet.listUploads(), []);
});

it('removes the uploads that own applied writes have replaced or deleted', async (context) => {
  const { patient, bytes, tablet, edit, openDevice, download } = await createScenario(context);
  const attachment = { mediaType: 'image/png', bytes: new Uint8Array(7) };
  const records = ['photo', 'deleted'];
  await tablet.write({
    patient,
    attachments: records.map((record) => ({ ...attachment, record })),
  });
  await tablet.write(edit);
  const descriptor = (await tablet.getPatient(patient)).records.get('photo').get('$attachment');
  await tablet.write({ patient, operations: records.map((record) => ({ op: 'delete', record })) });
  await tablet.write(createEdit(patient, 'photo', { $attachment: descriptor }));
  await tablet.close();
  const restarted = await openDevice('tablet');

  await restarted.sync();

  assert.deepEqual(await restarted.listUploads(), []);
  assert.deepEqual(await download(), bytes);
});

it('keeps a photo whose replacement is held', async (context) => {
  const { tablet, hooks, edit, reassignPatient } = await createScenario(context);
  await tablet.write(edit);
  hooks.fetch = failUploadsAfter(0);
  await tablet.sync();
  await tablet.write(edit);
  await reassignPatient();

  await tablet.sync();

  assert.deepEqual(await listFailures(tablet), [undefined, undefined]);
});

it('hides the pending bytes after the offline duration', async (context) => {
  const { patient, edit, openDevice } = await createScenario(context);
  const client = await openDevice('offline', { maxOfflineDurationMillis: 5000 });
  await client.sync();
  const key = await client.write(edit);

  await waitUntil(async () => assert.equal(await client.getPatient(patient), undefined));

  assert.ok((await client.readUpload(key, 'photo')) === undefined);
  assert.equal((await client.listUploads()).length, 1);
});

it('confirms no purge while a full disk keeps the pending bytes', async (context) => {
  const { patient, tablet, hooks, edit, isOnDisk } = await createScenario(context);
  const key = await tablet.write(edit);
  hooks.fetch = failUploadsAfter(0);
  await tablet.sync();
  const { purge } = await cluster.purgeData(patient, ['photo']);
  const countPendingDevices = async () =>
    (await cluster.sendRequest('GET', `/v1/admin/purges/${purge}`)).pendingDevices.length;
  await waitUntil(async () => assert.equal(await countPendingDevices(), 1));
  const pulls = [];
  hooks.fetch = (url, { body }) => void (url.endsWith('/pull') && pulls.push(JSON.parse(body)));
  hooks.commit = () => Promise.reject(new Error('the disk is full'));

  await assert.rejects(tablet.sync(), { name: 'StoreError' });
  pulls.length = 0;
  await assert.rejects(tablet.sync(), { name: 'StoreError' });

  assert.ok(pulls.length > 0 && pulls.every(({ isErasurePending }) => isErasurePending));
  assert.equal(await tablet.readUpload(key, 'photo'), undefined);
  assert.equal(isOnDisk(), true);
  hooks.commit = undefined;
  await waitUntil(async () => {
    await tablet.sync();
    assert.equal(await countPendingDevices(), 0);
  });
  assert.equal(isOnDisk(), false);
});

it('pushes a note and syncs while a following client uploads, without repeating a chunk', async (context) => {
  const { patient, bytes, tablet, hooks, edit, download } = await createScenario(context);
  const uploadUrls = [];
  let resumeUpload;
  hooks.fetch = async (url, { method }) => {
    if (method === 'PUT' && uploadUrls.push(url) === 1) {
      await new Promise((resolve) => (resumeUpload = resolve));
    }
  };
  tablet.startFollowing();
  await tablet.write(edit);
  await waitUntil(() => assert.ok(resumeUpload));

  await tablet.write(createEdit(patient, 'note', { text: 'urgent' }));
  await tablet.sync();
  assert.deepEqual(await tablet.listWrites(), []);
  resumeUpload();

  await waitUntil(async () => assert.deepEqual(await tablet.listUploads(), []));
  assert.equal(uploadUrls.length, 3);
  assert.deepEqual(await download(), bytes);
});

it('syncs records while the file store is down', async (context) => {
  const { bytes, tablet, edit, download } = await createScenario(context);
  await tablet.write(edit);
  await runWithoutFileStore(() => tablet.sync());
  assert.deepEqual(await tablet.listWrites(), []);
  assert.deepEqual(await listFailures(tablet), [undefined]);

  await tablet.sync();

  assert.deepEqual(await download(), bytes);
});

it('resumes an upload after a restore, and reports the one whose patient has left', async (context) => {
  const { team, bytes, tablet, hooks, edit, openDevice, download } = await createScenario(context);
  await cluster.importPatients([{ patient: 'moved', teams: [team], records: [] }]);
  await cluster.addMember('other', 'stranger');
  await tablet.sync();
  const backup = createTemporaryDirectory();
  await tablet.close();
  await cluster.copyNodes(cluster.directory, backup);
  const beforeRestore = await openDevice('tablet');
  await beforeRestore.write(edit);
  const movedKey = await beforeRestore.write({ ...edit, patient: 'moved' });
  hooks.fetch = failUploadsAfter(1);
  await beforeRestore.sync();
  await cluster.assignPatient('moved', ['other']);
  await beforeRestore.sync();
  await beforeRestore.close();
  await cluster.copyNodes(backup, cluster.directory);
  await cluster.sendRequest('POST', '/v1/admin/cluster/restores', { name: 'drill' });
  await cluster.assignPatient('moved', ['other']);
  await cluster.sendRequest('POST', '/v1/admin/cluster/open');

  hooks.fetch = failUploadsAfter(2);
  const afterRestore = await openDevice('tablet');
  const failedKeys = [];
  afterRestore.addListener('upload', ({ upload }) => upload.failure && failedKeys.push(upload.key));
  await afterRestore.sync();

  assert.deepEqual(await download(), bytes);
  assert.deepEqual(await listFailures(afterRestore), ['not_found']);
  assert.deepEqual(failedKeys, [movedKey]);
  await assert.rejects(afterRestore.wipe(), /attachment/);
});
