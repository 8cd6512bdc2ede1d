import { openIndexedDbStore } from '../../dist/index.js';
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
