import { openIndexedDbStore } from '../../dist/index.js';
import { createApplication, serveCalls } from './platform-application.js';
import { inspectStore, restoreIndexedDb } from './released-store.js';

serveCalls(location.origin, {
  ...createApplication(openIndexedDbStore),
  /** Returns the removal marker of a reopened store, and then writes `isSet`. */
  swapMarker: async (isSet) => {
    const store = await openIndexedDbStore('markers');
    const wasSet = await store.removalMarker.read();
    await store.removalMarker.write(isSet);
    await store.close();
    return wasSet;
  },
  inspectDump: async (name, dump) => {
    await restoreIndexedDb(name, dump);
    return inspectStore(await openIndexedDbStore(name));
  },
});
