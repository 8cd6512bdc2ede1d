// Uploads photos at 1 Mbit/s each to a cluster with TLS, beside a storm. See docs/reference/performance.md.
import assert from 'node:assert/strict';
import { createHash, randomBytes, randomUUID } from 'node:crypto';
import { once } from 'node:events';
import { readFileSync } from 'node:fs';
import { Agent, request } from 'node:https';
import { join } from 'node:path';
import { text } from 'node:stream/consumers';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { TestCluster } from '../test/support/cluster.js';

const CHUNK_BYTES = 256 << 10;
const CHUNKS_PER_PHOTO = 12;
const BYTES_PER_MILLISECOND = 125;
const SLICE_BYTES = 16 << 10;
const UPLOADS_PER_TEAM = 5;
const RETRY_DELAY_MILLIS = 1000;

const { values: options } = parseArgs({
  options: {
    'data-dir': { type: 'string' },
    urls: { type: 'string' },
    uploads: { type: 'string', default: '200' },
    seconds: { type: 'string', default: '60' },
  },
});
assert.ok(options['data-dir'] && options.urls, '--data-dir and --urls are required');
const urls = options.urls.split(',');
const tokens = Object.assign(new TestCluster(), { directory: options['data-dir'] });
const authority = readFileSync(join(options['data-dir'], 'tls/authority.pem'));
const chunks = Array.from({ length: CHUNKS_PER_PHOTO }, () => randomBytes(CHUNK_BYTES));
const chunkHashes = chunks.map((chunk) => createHash('sha256').update(chunk).digest('hex'));
const endMillis = Date.now() + 1000 * Number(options.seconds);
/** Several processes can load one cluster. */
const processId = randomBytes(4).toString('hex');
const counts = { storedChunks: 0, refusals: 0 };

/** Sends `body` at the speed of the link, and repeats the request after a 503. */
async function sendRequest({ url, agent, token }, method, path, body = Buffer.alloc(0)) {
  for (;;) {
    const call = request(url + path, {
      method,
      agent,
      headers: { Authorization: `Bearer ${token}`, 'Content-Length': body.length },
    });
    const responded = once(call, 'response');
    const startMillis = performance.now();
    for (let start = 0; start < body.length; start += SLICE_BYTES) {
      const slice = body.subarray(start, start + SLICE_BYTES);
      await sleep(startMillis + (start + slice.length) / BYTES_PER_MILLISECOND - performance.now());
      call.write(slice);
    }
    call.end();
    const [response] = await responded;
    const document = await text(response);
    if (response.statusCode !== 503) {
      assert.equal(response.statusCode, 200, `${method} ${path}: ${document}`);
      return JSON.parse(document || '{}');
    }
    counts.refusals++;
    await sleep(RETRY_DELAY_MILLIS);
  }
}

function encodeJson(value) {
  return Buffer.from(JSON.stringify(value));
}

async function uploadPhoto(tablet, patient) {
  const [key, record] = [randomUUID(), `photo-${randomUUID()}`];
  const $attachment = {
    size: CHUNKS_PER_PHOTO * CHUNK_BYTES,
    mediaType: 'image/jpeg',
    encryptionKey: randomBytes(32).toString('hex'),
    chunkHashes,
  };
  const operations = [{ op: 'create', record, set: { $attachment } }];
  const push = encodeJson({ mutations: [{ key, patient, operations }] });
  let status = 'retry';
  while (status === 'retry') {
    [{ status }] = (await sendRequest(tablet, 'POST', '/v1/push', push)).results;
  }
  assert.equal(status, 'applied');
  const path = `/v1/patients/${patient}/attachments/${record}`;
  await sendRequest(tablet, 'GET', `${path}?key=${key}`);
  for (let index = 0; index < chunks.length && Date.now() < endMillis; index++) {
    await sendRequest(tablet, 'PUT', `${path}/chunks/${index}?key=${key}`, chunks[index]);
    counts.storedChunks++;
  }
}

async function runTablet(index) {
  const id = `upload-${processId}-${index}`;
  const team = `uploads-${processId}-${Math.floor(index / UPLOADS_PER_TEAM)}`;
  const connection = {
    url: urls[index % urls.length],
    agent: new Agent({ ca: authority, keepAlive: true }),
  };
  const administrator = { ...connection, token: tokens.createAdminToken() };
  // The chunks of the tablets must not arrive together.
  await sleep((Math.random() * CHUNK_BYTES) / BYTES_PER_MILLISECOND);
  await sendRequest(administrator, 'PUT', `/v1/admin/teams/${team}`);
  await sendRequest(administrator, 'PUT', `/v1/admin/teams/${team}/members/${id}`);
  const assignment = encodeJson({ teams: [team] });
  await sendRequest(administrator, 'PUT', `/v1/admin/patients/${id}/teams`, assignment);
  const tablet = { ...connection, token: tokens.createToken({ sub: id, device: id }) };
  while (Date.now() < endMillis) {
    await uploadPhoto(tablet, id);
  }
  connection.agent.destroy();
}

await Promise.all(Array.from({ length: Number(options.uploads) }, (_, index) => runTablet(index)));
console.log(JSON.stringify(counts));
