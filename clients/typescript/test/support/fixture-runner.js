// Runs on every platform, so it returns what it observed instead of asserting.
import { Listeners } from '../../dist/listeners.js';
import { LocalDatabase } from '../../dist/local/local-database.js';
import { getWriteState } from '../../dist/local/write-state.js';
import { getKeyMillis } from '../../dist/protocol/keys.js';
import { validateEdit } from '../../dist/protocol/mutation.js';
import { readPages } from '../../dist/protocol/page-reader.js';
import { validateQuery } from '../../dist/query/query.js';
import { RecordIndex } from '../../dist/query/record-index.js';
import { encodePush } from '../../dist/sync/pusher.js';
import { SizeLimit } from '../../dist/sync/size-limit.js';
import { encodeQuery } from '../../dist/sync/status-check.js';
import { decodeBase64 } from './responses.js';
import { decodePush } from './push-json.js';

const START_MILLIS = Date.UTC(2027, 0, 1);
const MAX_OFFLINE_DURATION_MILLIS = 7 * 24 * 3600 * 1000;
const INDEXES = { all: { recordPrefix: '', fields: ['pulse', 'dose', 'note', 'x'] } };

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

/**
 * Runs `steps` on the store that `openStore` opens. Returns `{stepIndex, actual, expected}` for each check.
 *
 * @param hasText searches the store's files. Without it, the store's rows are searched.
 */
export async function runFixture(steps, openStore, hasText) {
  const runner = new FixtureRunner(openStore, hasText);
  await runner.openDatabase();
  try {
    const checks = [];
    for (const [stepIndex, step] of steps.entries()) {
      for await (const [actual, expected] of runner.runStep(step)) {
        checks.push({ stepIndex, actual, expected });
      }
      checks.push({ stepIndex, ...(await runner.compareQueryWithScan()) });
    }
    return checks;
  } finally {
    await runner.database.close();
  }
}

function getErrorName(promise) {
  return promise.then(
    () => null,
    ({ name }) => name,
  );
}

function pairResults(mutations, results) {
  return mutations.map((mutation, index) => ({ mutation, result: results[index] }));
}

class FixtureRunner {
  nowMillis = START_MILLIS;
  lastKeyMillis = 0;
  namesByKey = new Map();
  formsByName = new Map();

  constructor(openStore, hasText = (text) => this.hasRowWithText(text)) {
    this.hasText = hasText;
    this.openStore = openStore;
  }

  async openDatabase() {
    const policy = {
      getNowMillis: () => this.nowMillis,
      getMonotonicMillis: () => 0,
      readBootTime: () => ({ bootId: '', uptimeMillis: 0 }),
      maxOfflineDurationMillis: MAX_OFFLINE_DURATION_MILLIS,
      storeTimeoutMillis: 60_000,
    };
    this.store = await this.openStore();
    const listeners = new Listeners();
    this.index = new RecordIndex(INDEXES);
    listeners.add('change', ({ patients }) => this.index.dropPatients(patients));
    this.database = new LocalDatabase(this.store, policy, listeners);
    await this.database.open();
  }

  /** The index stays built between the steps, so this finds each change that it misses. */
  compareQueryWithScan() {
    return this.database.read(async (state) => {
      const rows = await this.index.runQueryStep(state, validateQuery({ index: 'all' }, INDEXES));
      const expected = [];
      for (const patient of state.listVisiblePatients()) {
        for (const [record, fields] of (await state.readPatient(patient)).records) {
          const values = INDEXES.all.fields
            .map((field) => fields.get(field)?.toValue() ?? null)
            .map((value) => (typeof value === 'object' ? null : value));
          expected.push({ patient, record, values });
        }
      }
      const formatRows = (list) => list.map((row) => JSON.stringify(row)).sort();
      return { actual: formatRows(rows), expected: formatRows(expected) };
    });
  }

  findKey(expectedName) {
    return [...this.namesByKey].find(([, name]) => name === expectedName)[0];
  }

  async hasRowWithText(text) {
    return [...(await this.store.readMetadata()).values()].some((row) => row.includes(text));
  }

  /** Yields pairs of an actual and an expected value. */
  async *runStep(step) {
    if (step.page) {
      yield* this.applyPage(step.page);
    } else if (step.openForm) {
      const view = await this.database.read((state) => state.readPatient(step.openForm.patient));
      this.formsByName.set(step.openForm.name, JSON.parse(JSON.stringify(view.version)));
    } else if (step.dismiss) {
      const key = this.findKey(step.dismiss);
      yield [await this.database.transact(({ writes }) => writes.dismissMutation(key)), true];
    } else if (step.write) {
      yield* this.writeEdit(step.write);
    } else if (step.withdrawal) {
      const { name, outcome } = step.withdrawal;
      await this.database.transact(({ writes }) =>
        writes.recordWithdrawal(this.findKey(name), outcome),
      );
    } else if (step.push) {
      yield* this.recordResults(step.push);
    } else if (step.status) {
      yield* this.recordStatuses(step.status);
    } else if (step.history) {
      await this.database.transact(({ replayer }) => replayer.recordHistory(step.history));
    } else if (step.serverTime) {
      await this.database.read(({ retentionClock }) =>
        retentionClock.recordServerTime(START_MILLIS + step.serverTime.offsetMillis),
      );
    } else if (step.tokenMissing) {
      await this.database.transact(({ writes }) =>
        writes.eraseTextWithoutToken(writes.listUnconfirmed()),
      );
    } else if (step.identity) {
      const { outcome, ...identity } = step.identity;
      const binding = this.database.transact(({ device }) => {
        device.bindOwner(identity);
        device.checkOwner(identity);
      });
      yield [await getErrorName(binding), outcome === 'refused' ? 'IdentityError' : null];
    } else if (step.wipe) {
      const { outcome, force, isUnverified } = step.wipe;
      const errorName = isUnverified ? 'UnverifiedWritesError' : 'UnsentWritesError';
      yield [
        await getErrorName(this.database.wipe(force)),
        outcome === 'refused' ? errorName : null,
      ];
    } else if (step.syncSucceeded) {
      this.database.recordSyncSuccess();
    } else if (step.restart) {
      await this.database.close();
      await this.openDatabase();
    } else if (step.advanceMillis ?? step.shiftClockMillis) {
      this.nowMillis += step.advanceMillis ?? step.shiftClockMillis;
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
      (
        await this.database.transact((state) =>
          state.applyPage(team, answers, page, state.readRequestTime()),
        )
      ).type,
      outcome,
    ];
  }

  async *writeEdit({ name, form, replaces, onConflict, refused, ...edit }) {
    const enqueueEdit = (state) =>
      state.enqueue({
        replacedKey: replaces && this.findKey(replaces),
        ...validateEdit({
          ...edit,
          baseVersion: this.formsByName.get(form),
          ...(onConflict && { holdOnConflict: onConflict === 'hold' }),
        }),
      });
    if (refused) {
      yield [await getErrorName(this.database.transact(enqueueEdit)), 'TypeError'];
      return;
    }
    const key = await this.database.transact(enqueueEdit);
    this.namesByKey.set(key, name);
    yield [getKeyMillis(key) > this.lastKeyMillis, true];
    this.lastKeyMillis = getKeyMillis(key);
  }

  async *recordResults({ expect, results }) {
    const queued = await this.database.read(({ queue }) =>
      queue
        .listPatients()
        .flatMap((patient) => queue.listQueued(patient))
        .filter((mutation) => getWriteState(mutation) === 'queued'),
    );
    queued.sort((left, right) => (left.key < right.key ? -1 : 1));
    const push = decodePush(encodePush(queued, new SizeLimit(1, Infinity)).body);
    const actual = push.mutations.map(({ key, operations, history, after, ...members }, index) => {
      const sent = {
        name: this.namesByKey.get(key),
        records: operations.map(({ record }) => record),
        history: push.histories[history],
        after: after.map(({ key, ...entry }) => ({ name: this.namesByKey.get(key), ...entry })),
        createPatient: false,
        needsReview: false,
        ...members,
      };
      return Object.fromEntries(
        Object.keys(expect[index] ?? sent).map((member) => [member, sent[member] ?? null]),
      );
    });
    yield [actual, expect];
    await this.database.transact(({ writes, device }) => {
      writes.recordPush(queued);
      device.setHistory(
        device.history,
        Math.max(device.sentKeyMillis, ...queued.map(({ key }) => getKeyMillis(key))),
      );
    });
    await this.database.transact(({ writes }) =>
      writes.recordResults(pairResults(queued, results)),
    );
  }

  async *recordStatuses({ expect, results, accessiblePatients }) {
    const mutations = await this.database.read(({ writes }) => writes.listForStatusCheck());
    const queries = mutations.map((mutation) => JSON.parse(encodeQuery(mutation)));
    yield [
      queries.map(({ key, records = [] }) => ({ name: this.namesByKey.get(key), records })),
      expect,
    ];
    await this.database.transact(({ writes }) =>
      writes.recordStatuses(pairResults(mutations, results), new Set(accessiblePatients)),
    );
  }

  async *compareState({
    cursors = {},
    patients = {},
    heldWrites = {},
    storedTexts = {},
    syncAgeMillis = {},
    writes,
    isErasurePending,
  }) {
    for (const [text, isStored] of Object.entries(storedTexts)) {
      yield [
        [text, await this.hasText(text)],
        [text, isStored],
      ];
    }
    for (const [kind, method] of [
      ['teams', 'readTeamStatus'],
      ['patients', 'readPatient'],
    ]) {
      for (const [id, ageMillis] of Object.entries(syncAgeMillis[kind] ?? {})) {
        const { syncedAt } = await this.database.read((state) => state[method](id));
        yield [
          [id, syncedAt ? this.nowMillis - syncedAt.getTime() : null],
          [id, ageMillis],
        ];
      }
    }
    if (isErasurePending !== undefined) {
      yield [
        await this.database.read((state) => state.writes.hasUncheckedText()),
        isErasurePending,
      ];
    }
    for (const [patient, expected] of Object.entries(heldWrites)) {
      const mutations = await this.database.read(({ queue }) => queue.listHeld(patient));
      yield [mutations.map(({ key }) => this.namesByKey.get(key)), expected];
    }
    for (const [team, cursor] of Object.entries(cursors)) {
      yield [await this.database.read(({ replica }) => replica.getCursor(team)), cursor];
    }
    for (const [patient, expected] of Object.entries(patients)) {
      const view = await this.database.read((state) => state.readPatient(patient));
      yield [
        view ? { version: view.version.number, records: formatRecords(view.records) } : null,
        expected,
      ];
    }
    if (writes) {
      const mutations = await this.database.read((state) => state.listVisibleWrites());
      yield [
        mutations.map((mutation) => ({
          name: this.namesByKey.get(mutation.key),
          status: mutation.result?.status ?? getWriteState(mutation),
          ...(mutation.result && { reason: mutation.result.reason }),
          records: mutation.operations.map(({ record }) => record),
        })),
        writes,
      ];
    }
  }
}
