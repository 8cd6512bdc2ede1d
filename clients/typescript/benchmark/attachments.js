// Times attachments through the TypeScript client. See docs/reference/performance.md.
import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { SyncClient } from '@epochsync/client';
import { openSqliteStore } from '@epochsync/client/sqlite';
import { createEdit, TestCluster } from '../test/support/cluster.js';
import { createTemporaryDirectory } from '../test/support/files.js';
import { ThrottledLink } from './throttled-link.js';

const BITS_PER_SECOND = 1e6;
const ROUND_TRIP_MILLIS = 150;
const NOTE_INTERVAL_MILLIS = 1700;

const cluster = await TestCluster.start();
await cluster.addMember('north', 'nurse');
await cluster.assignPatient('p1', ['north']);

async function openClient(device, baseUrls) {
  const client = await SyncClient.open({
    baseUrls,
    getToken: () => cluster.createToken({ sub: 'nurse', device }),
    store: await openSqliteStore(join(createTemporaryDirectory(), 'store.db')),
  });
  await client.sync();
  return client;
}

async function measureMillis(action) {
  const startMillis = performance.now();
  await action();
  return Math.round(performance.now() - startMillis);
}

function writePhoto(client, record, bytes) {
  return client.write({ patient: 'p1', attachments: [{ record, mediaType: 'image/jpeg', bytes }] });
}

async function pushNote(client, record) {
  const result = new Promise((resolve) =>
    client.addListener(
      'result',
      ({ mutation }) => mutation.operations[0].record === record && resolve(),
    ),
  );
  await client.write(createEdit('p1', record, { text: 'urgent' }));
  await result;
}

const direct = await openClient('direct', cluster.urls);
for (const [index, size] of [3e6, 3e6, 3e6, 64 << 20, 64 << 20, 64 << 20].entries()) {
  const [record, bytes] = [`photo-${index}`, randomBytes(size)];
  console.log({
    size,
    writeMillis: await measureMillis(() => writePhoto(direct, record, bytes)),
    syncMillis: await measureMillis(() => direct.sync()),
    downloadMillis: await measureMillis(async () =>
      assert.ok(bytes.equals((await direct.downloadAttachment('p1', record)).bytes)),
    ),
  });
}
await direct.close();

const link = await ThrottledLink.start(cluster.urls, BITS_PER_SECOND, ROUND_TRIP_MILLIS);
const tablet = await openClient('tablet', link.urls);
const noteMillis = [];
tablet.startFollowing();
const uploadMillis = await measureMillis(async () => {
  await writePhoto(tablet, 'slow', randomBytes(3e6));
  await sleep(NOTE_INTERVAL_MILLIS);
  while ((await tablet.listUploads()).length > 0) {
    noteMillis.push(await measureMillis(() => pushNote(tablet, `note-${noteMillis.length}`)));
    await sleep(NOTE_INTERVAL_MILLIS);
  }
});
console.log({ uploadMillis, noteMillis });
await tablet.close();
await link.close();
await cluster.stop();
