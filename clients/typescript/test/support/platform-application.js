// The application that the tests of platform-suite.js control. It runs on every platform.
import { SyncClient } from '../../dist/index.js';
import { decodePages, formatRecords, runFixture } from './fixture-runner.js';

/** Returns the application's functions, whose arguments and results are JSON values. */
export function createApplication(openStore) {
  let client;
  let errors;
  return {
    runFixture: (name, steps) => runFixture(steps, () => openStore(name)),
    countPages: async (binary) => (await decodePages(binary)).length,
    /** With `keyByte`, the store has the key that repeats it. */
    openClient: async (name, token, { keyByte, ...options }) => {
      const store = await openStore(
        name,
        keyByte && { encryptionKey: new Uint8Array(32).fill(keyByte) },
      );
      client = await SyncClient.open({ ...options, getToken: () => token, store });
      errors = [];
      client.addListener('error', (error) => errors.push(String(error)));
    },
    callClient: (method, ...parameters) => client[method](...parameters),
    /** Returns why `openClient` fails. */
    async getOpenFailure(...parameters) {
      return this.openClient(...parameters).catch(({ reason }) => reason);
    },
    readRecords: async (patient) => {
      const view = await client.getPatient(patient);
      return view && formatRecords(view.records);
    },
    writeAttachment: (patient, record, text) =>
      client.write({
        patient,
        attachments: [{ record, mediaType: 'text/plain', bytes: new TextEncoder().encode(text) }],
      }),
    downloadAttachment: async (patient, record) =>
      new TextDecoder().decode((await client.downloadAttachment(patient, record)).bytes),
    /** Starts a sync, and aborts it or closes the client at its first page. */
    interruptSync: (action) => {
      const controller = new AbortController();
      const removeListener = client.addListener('progress', () =>
        action === 'abort' ? controller.abort() : client.close(),
      );
      return client.sync({ signal: controller.signal }).finally(removeListener);
    },
    listErrors: () => errors,
  };
}

/** Runs the calls of `application` that the `CallServer` at `origin` requests. */
export async function serveCalls(origin, application) {
  for (let outcome = {}; ;) {
    const response = await fetch(`${origin}/calls`, {
      method: 'POST',
      body: JSON.stringify(outcome),
    });
    const [name, ...parameters] = JSON.parse(
      new TextDecoder().decode(new Uint8Array(await response.arrayBuffer())),
    );
    try {
      outcome = { value: await application[name](...parameters) };
    } catch (error) {
      outcome = { error: { name: error?.name, message: `${error}\n${error?.stack}` } };
    }
  }
}
