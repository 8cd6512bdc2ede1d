// Runs in Node.js and in Chromium.
import { SyncClient } from '@epochsync/client';
import { createPageResponse, createUnsignedToken } from '../test/support/responses.js';

export { openIndexedDbStore } from '@epochsync/client';

const SAMPLE_SIZE = 100;

/** Syncs each stage from memory into an empty store. Returns milliseconds by operation name. */
export async function replayStages(stages, openStore) {
  const durations = {};
  const measureDuration = async (name, action) => {
    const startMillis = performance.now();
    const result = await action();
    durations[name] = performance.now() - startMillis;
    return result;
  };
  let stage, progress;
  const openClient = async () =>
    SyncClient.open({
      baseUrls: ['http://127.0.0.1'],
      getToken: () => createUnsignedToken(),
      store: await openStore(),
      fetch: async (url) =>
        url.endsWith('/pull')
          ? createPageResponse(stage.body)
          : Response.json({ teams: [{ team: 'north' }] }),
    });
  let client = await openClient();
  client.addListener('progress', (event) => (progress = event));
  for (stage of stages) {
    await measureDuration(stage.name, () => client.sync());
    if (progress.changeCount !== stage.changeCount) {
      throw new Error(
        `${stage.name} applied ${progress.changeCount} changes, expected ${stage.changeCount}`,
      );
    }
  }
  await client.close();
  client = await measureDuration('open', openClient);
  const patients = (await client.listPatients()).slice(0, SAMPLE_SIZE);
  await measureDuration(`read ${SAMPLE_SIZE} patients`, () =>
    Promise.all(patients.map((patient) => client.getPatient(patient))),
  );
  const operations = [{ op: 'update', record: 'r0', set: { f0: 1 } }];
  await measureDuration(`queue ${SAMPLE_SIZE} writes`, () =>
    Promise.all(patients.map((patient) => client.write({ patient, operations }))),
  );
  await client.close();
  return durations;
}
