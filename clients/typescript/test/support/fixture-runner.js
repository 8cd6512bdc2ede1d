// Runs in Node.js and in Chromium, so it returns what it observed instead of asserting.
import { Listeners } from '../../dist/listeners.js';
import { LocalDatabase } from '../../dist/local/local-database.js';
import { createMutation } from '../../dist/protocol/mutation.js';
import { readPages } from '../../dist/protocol/page-reader.js';
import { decodeBase64 } from './responses.js';

const MAX_OFFLINE_DURATION_MILLIS = 7 * 24 * 3600 * 1000;

export async function decodePages(base64, chunkLength = Infinity) {
  const bytes = decodeBase64(base64);
  const chunks = [];
  for (let start = 0; start < bytes.length; start += chunkLength) {
    chunks.push(bytes.subarray(start, start + chunkLength));
  }
  const pages = [];
  for await (const page of readPages(chunks)) {
    pages.push(page);
  }
  return pages;
}

/** Returns `{record: {field: JSON text}}`. */
export function formatRecords(records) {
  const formatFields = (fields) =>
    Object.fromEntries(Array.from(fields, ([name, { text }]) => [name, text]));
  return Object.fromEntries(
    Array.from(records, ([record, fields]) => [record, formatFields(fields)]),
  );
}

/** Runs `steps` on the store that `openStore` opens. Returns `{stepIndex, actual, expected}` for each check. */
export async function runFixture(steps, openStore) {
  const runner = new FixtureRunner(openStore);
  await runner.openDatabase();
  try {
    const checks = [];
    for (const [stepIndex, step] of steps.entries()) {
      for await (const [actual, expected] of runner.runStep(step)) {
        checks.push({ stepIndex, actual, expected });
      }
    }
    return checks;
  } finally {
    await runner.database.close();
  }
}

class FixtureRunner {
  nowMillis = Date.UTC(2027, 0, 1);
  namesByKey = new Map();

  constructor(openStore) {
    this.openStore = openStore;
  }

  async openDatabase() {
    const policy = {
      getNowMillis: () => this.nowMillis,
      maxOfflineDurationMillis: MAX_OFFLINE_DURATION_MILLIS,
    };
    this.database = new LocalDatabase(await this.openStore(), policy, new Listeners());
  }

  /** Yields pairs of an actual and an expected value. */
  async *runStep(step) {
    if (step.page) {
      yield* this.applyPage(step.page);
    } else if (step.write) {
      const { name, ...edit } = step.write;
      const mutation = createMutation(edit, this.nowMillis);
      this.namesByKey.set(mutation.key, name);
      await this.database.transact((state) => state.enqueue(mutation));
    } else if (step.push) {
      yield* this.recordResults(step.push);
    } else if (step.restart) {
      await this.database.close();
      await this.openDatabase();
    } else if (step.advanceMillis) {
      this.nowMillis += step.advanceMillis;
    } else {
      yield* this.compareState(step.expect);
    }
  }

  async *applyPage({ team, answers, binary, outcome, events, cursor, hasMore }) {
    const [page] = await decodePages(binary);
    const summarizeEvent = ({ type, scope, reason, patient, record, version }) =>
      [type, scope, reason, patient, record, version].join();
    yield [
      [page.events.map(summarizeEvent), page.cursor, page.hasMore],
      [events.map(summarizeEvent), cursor, hasMore],
    ];
    yield [
      (await this.database.transact((state) => state.applyPage(team, answers, page))).type,
      outcome,
    ];
  }

  async *recordResults({ expect, results }) {
    const queued = await this.database.transact(({ queue }) =>
      queue.listAll().filter(({ result }) => !result),
    );
    const summarizeWrite = ({ name, team = null, baseVersion = null }) => ({
      name,
      team,
      baseVersion,
    });
    yield [
      queued.map((mutation) =>
        summarizeWrite({ ...mutation, name: this.namesByKey.get(mutation.key) }),
      ),
      expect.map(summarizeWrite),
    ];
    await this.database.transact((state) =>
      queued.forEach(({ key }, index) => state.recordResult(key, results[index])),
    );
  }

  async *compareState({ cursors = {}, patients = {}, writes }) {
    for (const [team, cursor] of Object.entries(cursors)) {
      yield [await this.database.transact(({ replica }) => replica.getCursor(team)), cursor];
    }
    for (const [patient, expected] of Object.entries(patients)) {
      const view = await this.database.transact((state) => state.readPatient(patient));
      yield [
        view ? { version: view.version, records: formatRecords(view.records) } : null,
        expected,
      ];
    }
    if (writes) {
      const mutations = await this.database.transact(({ queue }) => queue.listUnapplied());
      yield [
        mutations.map(({ key, result, operations }) => ({
          name: this.namesByKey.get(key),
          status: result?.status ?? 'queued',
          ...(result && { reason: result.reason }),
          records: operations.map(({ record }) => record),
        })),
        writes,
      ];
    }
  }
}
