// Runs on every platform, so it returns what it observed instead of asserting.
import { SyncClient } from '../../dist/index.js';
import { formatRecords } from './fixture-runner.js';
import { convertPushes } from './push-json.js';
import { createPageResponse, createUnsignedToken, decodeBase64, encodePage } from './responses.js';

/** Creates the IndexedDB database `name` from a dump whose segments are in base64. */
export function restoreIndexedDb(name, { version, tables }) {
  return new Promise((resolve, reject) => {
    const request = indexedDB.open(name, version);
    request.onupgradeneeded = () => {
      for (const [tableName, rows] of Object.entries(tables)) {
        const table = request.result.createObjectStore(tableName);
        for (const [key, value] of Object.entries(rows)) {
          table.put(tableName === 'segments' ? decodeBase64(value) : value, key);
        }
      }
    };
    request.onsuccess = () => resolve(request.result.close());
    request.onerror = () => reject(request.error);
  });
}

/**
 * Sets the uptime of `store`, if it has one, to that which the released stores have saved. With the
 * host's uptime, the fixed wall clock would look set back, and the client would hide the patients.
 */
export function freezeUptime(store) {
  store.readBootTime &&= () => ({ bootId: '', uptimeMillis: 0 });
  return store;
}

/** Returns what a client reads from `store`, and what its first sync sends. */
export async function inspectStore(store) {
  const requests = { teams: [], pull: [], push: [], status: [] };
  const appliedKeys = new Set();
  const applyMutation = (key) => {
    const duplicate = appliedKeys.has(key);
    appliedKeys.add(key);
    return { key, status: 'applied', version: 6, duplicate };
  };
  let resolvePush;
  const firstPush = new Promise((resolve) => (resolvePush = resolve));
  const client = await SyncClient.open({
    baseUrls: ['http://127.0.0.1'],
    getToken: () => createUnsignedToken(),
    getNowMillis: () => Date.UTC(2027, 0, 1),
    store: freezeUptime(store),
    fetch: convertPushes(async (url, request) => {
      const [name, body] = [url.split('/').at(-1), JSON.parse(request.body)];
      if (!request.headers.Authorization) {
        return Response.json({ code: 'unauthenticated' }, { status: 401 });
      }
      requests[name].push(body);
      if (name === 'push' && body.mutations.length > 0) {
        resolvePush(body);
      }
      if (name === 'pull') {
        // The page lacks the acknowledged write, so the client then pushes that again.
        await (requests.teams.length > 0 && firstPush);
        return createPageResponse(encodePage({ cursor: body.cursor }));
      }
      const results =
        name === 'push'
          ? body.mutations.map(({ key }) => applyMutation(key))
          : body?.writes.map(({ key }) => ({ key, status: 'held', reason: 'conflict' }));
      return Response.json({ teams: [], results });
    }),
  });
  try {
    const patients = {};
    for (const patient of await client.listPatients()) {
      patients[patient] = formatRecords((await client.getPatient(patient)).records);
    }
    const writes = await client.listWrites();
    const newKey = await client.write({
      patient: 'p2',
      operations: [{ op: 'create', record: 'a' }],
    });
    await client.sync();
    return {
      patients,
      writes: writes.map(({ key, result, operations: [operation] }) => ({
        key,
        summary: `${result?.status ?? 'queued'} ${operation ? [...operation.set.values()].join() : 'erased'}`,
      })),
      newKey,
      cursor: requests.pull[0].cursor,
      ...(await firstPush),
    };
  } finally {
    await client.close();
  }
}
