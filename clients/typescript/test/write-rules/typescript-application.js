import { SyncClient } from '@epochsync/client';

/** The specifier is not a literal, so that a bundle for a browser omits the module. */
const SQLITE_MODULE = '@epochsync/client/sqlite';

async function openSqliteStore(path, options) {
  return (await import(SQLITE_MODULE)).openSqliteStore(path, options);
}

/** An application of the TypeScript client. `JavaApplications.java` has the same commands. */
export class TypeScriptApplication {
  #client;
  #token;
  #watchedRows = [];
  #versionsByForm = new Map();

  constructor(openStore = openSqliteStore) {
    this.openStore = openStore;
  }

  runCommand(name, parameters = {}) {
    return this[name](parameters);
  }

  /** Without `token`, the token supplier throws. */
  async setToken({ token }) {
    this.#token = token;
  }

  async open({ url, path, conflictRules, indexes, encryptionKey }) {
    this.#client = await SyncClient.open({
      baseUrls: [url],
      getToken: () => this.#token ?? Promise.reject(new Error('no user is signed in')),
      store: await this.openStore(
        path,
        encryptionKey && {
          encryptionKey: Uint8Array.from(encryptionKey.match(/../g), (hex) => parseInt(hex, 16)),
        },
      ),
      conflictRules,
      indexes,
      initialDelayMillis: 1,
      maxDelayMillis: 20,
    });
  }

  close() {
    return this.#client.close();
  }

  sync({ timeoutMillis }) {
    return this.#client.sync({ signal: AbortSignal.timeout(timeoutMillis) });
  }

  startFollowing() {
    return this.#client.startFollowing();
  }

  stopFollowing() {
    return this.#client.stopFollowing();
  }

  async setPriorityPatients({ patients }) {
    this.#client.setPriorityPatients(patients);
  }

  /** Returns the `syncedAt` of each of `patients` in Unix milliseconds, or 0. */
  readSyncTimes({ patients }) {
    return Promise.all(
      patients.map(
        async (patient) => (await this.#client.getPatient(patient))?.syncedAt?.getTime() ?? 0,
      ),
    );
  }

  /** Returns the visible records or `null`, and remembers the view's version for `form`. */
  async readPatient({ patient, form }) {
    const view = await this.#client.getPatient(patient);
    if (!view) {
      return null;
    }
    this.#versionsByForm.set(form, view.version);
    return Object.fromEntries(
      [...view.records].map(([record, fields]) => [
        record,
        Object.fromEntries([...fields].map(([field, value]) => [field, value.toValue()])),
      ]),
    );
  }

  /** Returns the rows, and the duration of the call. */
  async query(query) {
    const startMillis = performance.now();
    const rows = await this.#client.query(query);
    return { rows, durationMillis: performance.now() - startMillis };
  }

  /** Watches `query` until the client closes. */
  async watchQuery(query) {
    this.#client.watchQuery(query, (rows) => (this.#watchedRows = rows));
  }

  async readWatchedRows() {
    return this.#watchedRows;
  }

  write(edit) {
    return this.#client.write(this.#createEdit(edit));
  }

  fetchAwaitingWrites({ patient }) {
    return this.#client.fetchAwaitingWrites(patient);
  }

  withdrawWrite({ patient, key }) {
    return this.#client.withdrawWrite(patient, key);
  }

  replaceWrite({ key, ...edit }) {
    return this.#client.replaceWrite(key, this.#createEdit(edit));
  }

  #createEdit({ patient, operations, form, overwrites, newPatientTeam }) {
    return {
      patient,
      operations,
      baseVersion: form && this.#versionsByForm.get(form),
      holdOnConflict: !overwrites,
      newPatientTeam,
    };
  }

  async listWrites() {
    return (await this.#client.listWrites()).map(({ key, result, operations }) => ({
      key,
      status: result?.status ?? 'queued',
      reason: result?.reason,
      values: operations.flatMap(({ set }) => [...set.values()].map((value) => value.toValue())),
    }));
  }

  dismissWrite({ key }) {
    return this.#client.dismissWrite(key);
  }

  wipe({ force }) {
    return this.#client.wipe({ force });
  }
}
