import { openIndexedDbStore, SyncClient } from '../../dist/index.js';
import { TABLES, WriteBatch } from '../../dist/store/store.js';
import { createApplication, serveCalls } from './platform-application.js';
import { inspectStore, restoreIndexedDb } from './released-store.js';

const application = {
  ...createApplication(openIndexedDbStore),
  /** Returns the removal marker of a reopened store, and then writes `isSet`. */
  swapMarker: async (isSet) => {
    const store = await openIndexedDbStore('markers');
    const wasSet = await store.removalMarker.read();
    await store.removalMarker.write(isSet);
    await store.close();
    return wasSet;
  },
  /** Sets the marker, reverts `localStorage` as a power loss does, and returns the marker. */
  setMarkerBeforePowerLoss: async () => {
    let store = await openIndexedDbStore('power-loss');
    await store.removalMarker.write(false);
    await store.close();
    store = await openIndexedDbStore('power-loss');
    const items = { ...localStorage };
    await store.removalMarker.write(true);
    await store.close();
    localStorage.clear();
    Object.assign(localStorage, items);
    store = await openIndexedDbStore('power-loss');
    return store.removalMarker.read().finally(() => store.close());
  },
  /** Returns the marker after a page that has written `isSet` was unloaded with its store open. */
  writeMarkerBeforeUnload: async (isSet) => {
    const frame = document.body.appendChild(document.createElement('iframe'));
    await new Promise((resolve) => Object.assign(frame, { src: '/', onload: resolve }));
    await frame.contentWindow.writeMarker('unloaded', isSet);
    frame.remove();
    await navigator.locks.request('epochsync:unloaded', () => undefined);
    const store = await openIndexedDbStore('unloaded');
    return store.removalMarker.read().finally(() => store.close());
  },
  /** Writes in a client, in a second one while the first one's page is cached, and in the first again. */
  writeAroundPageCache: async () => {
    const openClient = async () =>
      SyncClient.open({
        baseUrls: [location.origin],
        getToken: () => '',
        store: await openIndexedDbStore('cached'),
      });
    const writeNote = (client, record) =>
      client.write({ patient: 'p1', operations: [{ op: 'create', record }] });
    const dispatchTransition = (type) =>
      globalThis.dispatchEvent(new PageTransitionEvent(type, { persisted: true }));
    const first = await openClient();
    await writeNote(first, 'before');
    dispatchTransition('pagehide');
    await navigator.locks.request(
      'epochsync:cached',
      { signal: AbortSignal.timeout(30_000) },
      () => undefined,
    );
    const second = await openClient();
    await writeNote(second, 'between');
    dispatchTransition('pageshow');
    const errorName = await writeNote(first, 'refused').catch(({ name }) => name);
    await second.close();
    await writeNote(first, 'after');
    await first.close();
    const third = await openClient();
    const writes = await third.listWrites().finally(() => third.close());
    return { errorName, records: writes.map(({ operations }) => operations[0].record) };
  },
  /** Returns the marker that the next page reads while a page with a clear one is cached. */
  readMarkerOfCachedPage: async () => {
    const cached = await openIndexedDbStore('cached-marker');
    await cached.removalMarker.write(false);
    globalThis.dispatchEvent(new PageTransitionEvent('pagehide', { persisted: true }));
    await navigator.locks.request(
      'epochsync:cached-marker',
      { signal: AbortSignal.timeout(30_000) },
      () => undefined,
    );
    const store = await openIndexedDbStore('cached-marker');
    return store.removalMarker.read().finally(() => Promise.all([store.close(), cached.close()]));
  },
  /** Returns the marker of a reopened store whose page and workers may not use the origin private file system. */
  readMarkerWithoutFileSystem: async () => {
    const { Worker } = globalThis;
    const refuseAccess = () => Promise.reject(new DOMException('private window', 'SecurityError'));
    const storage = { value: { getDirectory: refuseAccess }, configurable: true };
    Object.defineProperty(navigator, 'storage', storage);
    globalThis.Worker = undefined;
    try {
      let store = await openIndexedDbStore('private');
      await store.removalMarker.write(false);
      await store.close();
      store = await openIndexedDbStore('private');
      return await store.removalMarker.read().finally(() => store.close());
    } finally {
      delete navigator.storage;
      globalThis.Worker = Worker;
    }
  },
  /** Returns the number of rows after a page was cached during a commit, and returned with an early listener. */
  commitAroundPageCache: async () => {
    let resumption;
    const resumeStore = () => (resumption = store.resume());
    globalThis.addEventListener('pageshow', resumeStore, { capture: true, once: true });
    const store = await openIndexedDbStore('cached-commit');
    const batch = new WriteBatch();
    batch.metadata.set('unfinished', '');
    const commit = store.commit(batch).catch(() => undefined);
    for (const type of ['pagehide', 'pageshow']) {
      globalThis.dispatchEvent(new PageTransitionEvent(type, { persisted: true }));
    }
    await resumption;
    await commit;
    return (await store.readMetadata().finally(() => store.close())).size;
  },
  /** Returns the statuses of a store's calls that another connection blocked when the page was cached. */
  blockCallsBeforePageCache: async () => {
    const store = await openIndexedDbStore('cached-blocked');
    const request = indexedDB.open('cached-blocked');
    await new Promise((resolve) => (request.onsuccess = resolve));
    const table = request.result.transaction(TABLES, 'readwrite').objectStore('metadata');
    let isBlocking = true;
    const repeatRequest = () => isBlocking && (table.count().onsuccess = repeatRequest);
    repeatRequest();
    const batch = new WriteBatch();
    batch.metadata.set('unfinished', '');
    const calls = [store.readMetadata(), store.readSegments(['key']), store.commit(batch)];
    globalThis.dispatchEvent(new PageTransitionEvent('pagehide', { persisted: true }));
    const results = await Promise.allSettled(calls);
    isBlocking = false;
    request.result.close();
    await store.close();
    return results.map(({ status }) => status);
  },
  /**
   * Returns whether a commit resolved, and whether its row exists, if the page was cached in the task after its last request.
   *
   * @param ignoresAbort whether `abort` returns without an effect, as Chromium's does once it has sent the commit
   */
  commitBeforePageCache: async (ignoresAbort) => {
    const store = await openIndexedDbStore('cached-outcome');
    const key = crypto.randomUUID();
    const batch = new WriteBatch();
    batch.metadata.set(key, '');
    const { put } = IDBObjectStore.prototype;
    let lastRequest;
    IDBObjectStore.prototype.put = function (...parameters) {
      return (lastRequest = put.apply(this, parameters));
    };
    const commit = Promise.allSettled([store.commit(batch)]);
    IDBObjectStore.prototype.put = put;
    const { port1, port2 } = new MessageChannel();
    lastRequest.addEventListener('success', () => port1.postMessage(''));
    await new Promise((resolve) => (port2.onmessage = resolve));
    const { abort } = IDBTransaction.prototype;
    IDBTransaction.prototype.abort = ignoresAbort ? () => undefined : abort;
    for (const type of ['pagehide', 'pageshow']) {
      globalThis.dispatchEvent(new PageTransitionEvent(type, { persisted: true }));
    }
    IDBTransaction.prototype.abort = abort;
    const [{ status }] = await commit;
    await store.resume();
    const metadata = await store.readMetadata().finally(() => store.close());
    return { isResolved: status === 'fulfilled', isStored: metadata.has(key) };
  },
  inspectDump: async (name, dump) => {
    await restoreIndexedDb(name, dump);
    return inspectStore(await openIndexedDbStore(name));
  },
};

if (globalThis.frameElement) {
  globalThis.writeMarker = async (name, isSet) =>
    (await openIndexedDbStore(name)).removalMarker.write(isSet);
} else {
  serveCalls(location.origin, application);
}
