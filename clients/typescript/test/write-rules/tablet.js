import { mkdirSync } from 'node:fs';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { isDeepStrictEqual } from 'node:util';
import { FIELDS, listDependencies, listValues } from './chart.js';
import { findValuesInFiles } from './file-search.js';
import { ALL_CALLS, Proxy } from './proxy.js';
import { Random } from './random.js';

const SYNC_TIMEOUT_MILLIS = 60_000;
const REMOVAL_ATTEMPT_COUNT = 7;
const WATCH_ATTEMPT_COUNT = 12;
const INDEXES = { records: { recordPrefix: '', fields: [...FIELDS.slice(0, 3), 'text'] } };

const NETWORK_FAULTS = {
  none: { blockedCalls: [] },
  offline: { blockedCalls: ALL_CALLS },
  blockedPull: { blockedCalls: ['pull'], passesPriorityPulls: true },
  blockedPush: { blockedCalls: ['push', 'status'] },
  lostResponse: { blockedCalls: ['status'], losesPushResponse: true },
  lostResponseAndBlockedPull: { blockedCalls: ['pull', 'status'], losesPushResponse: true },
};

/** Returns the rows of the index for `screens`. Their values are ASCII strings, which follow null. */
function listIndexRows(screens) {
  const getKey = ({ patient, record, values }) => [...values, patient, record].join('\0');
  return Object.entries(screens)
    .flatMap(([patient, screen]) =>
      Object.entries(screen ?? {}).map(([record, fields]) => ({
        patient,
        record,
        values: INDEXES.records.fields.map((field) => fields[field] ?? null),
      })),
    )
    .sort((left, right) => (getKey(left) < getKey(right) ? -1 : 1));
}

/** One store and its application, with the checks of what it shows and keeps in its files. */
export class Tablet {
  /** The forms that are open; see `Nurse`. */
  forms = [];
  /** `owner`, `other` or `none`: whose token the application supplies. */
  tokenKind = 'owner';
  /** Whether its copies can be from a history that is restored away. */
  isCopySuspect = false;
  /** The number of access changes that its last complete sync has delivered. */
  syncedAccessChangeCount = 0;
  /** The charts that its last complete sync has delivered, in the current history. */
  #syncedCharts = [];
  #priorityRandom;

  constructor(ward, name, application, owner) {
    Object.assign(this, { ward, name, application, owner, report: ward.report });
    this.directory = join(ward.directory, name);
    this.#priorityRandom = new Random(`${name}/${owner.user}`);
  }

  async start(getNodeUrl) {
    mkdirSync(this.directory);
    this.proxy = await Proxy.start(getNodeUrl, !this.ward.isRestoreDeclared);
    await this.#openStore();
    await this.signInOwner('none');
  }

  async stop() {
    this.proxy?.close();
    await this.application.runCommand('close');
  }

  /** Returns the visible records or `null`. Under another user's token, a read may also throw. */
  async readPatient(chart, form) {
    const read = this.application.runCommand('readPatient', { patient: chart.patient, form });
    if (this.tokenKind !== 'other') {
      return read;
    }
    if (await read.catch(() => null)) {
      this.report.addViolation(
        'one_identity',
        `${this.name} shows ${chart.patient} to another user`,
      );
    }
    return null;
  }

  /** Returns the queued, held and rejected writes, each with its `write`. */
  async listWrites() {
    return (await this.application.runCommand('listWrites')).map((listed) => ({
      ...listed,
      write: this.ward.findWrite(listed.key),
    }));
  }

  async isQueued({ key }) {
    return (await this.listWrites()).some(
      (listed) => listed.key === key && listed.status === 'queued',
    );
  }

  async signInOwner(fault) {
    this.ownerToken ??= this.ward.createToken(this.owner);
    await this.#setToken('owner', this.ownerToken);
    await this.sync(fault);
  }

  /** Another user syncs, which lets the client see that user's token. */
  async signInOtherUser(user) {
    await this.#setToken('other', this.ward.createToken({ ...this.owner, user }));
    await this.sync('none');
  }

  async restartWithoutToken() {
    await this.#setToken('none');
    await this.restart();
    await this.sync('none');
  }

  async restart() {
    this.report.addStep(`${this.name} restarts`);
    const expected = await this.#readAllPatients();
    await this.application.runCommand('close');
    await this.#openStore();
    const actual = await this.#readAllPatients();
    if (!isDeepStrictEqual(actual, expected)) {
      this.report.addViolation('same_after_restart', { tablet: this.name, actual, expected });
    }
  }

  /** Wipes the store, and gives it to `newOwner` unless the client refuses. */
  async wipe(force, newOwner) {
    const runWipe = () =>
      this.application.runCommand('wipe', { force }).then(() => undefined, String);
    let listedWrites = await this.listWrites();
    let error = await runWipe();
    if (error?.includes('no sync has succeeded')) {
      this.report.addStep(`${this.name} syncs before its wipe`);
      this.proxy.connect(NETWORK_FAULTS.none);
      await this.application.runCommand('sync', { timeoutMillis: SYNC_TIMEOUT_MILLIS });
      listedWrites = await this.listWrites();
      error = await runWipe();
      await this.ward.addPushResults(this, await this.proxy.disconnect());
    }
    this.report.addStep(
      `${this.name} wipes, force ${force}: ${error ?? `owner is ${newOwner.user}`}`,
    );
    this.report.countEvent(error ? 'refused wipe' : 'wipe');
    if (error) {
      if (force || listedWrites.length === 0) {
        throw new Error(`${this.name} cannot be wiped: ${error}`);
      }
      return;
    }
    for (const { write } of force ? listedWrites : []) {
      write.mayBeLost ||= !write.outcome;
    }
    for (const write of this.#listOwnWrites()) {
      // Until a response shows the restore, a forced wipe erases unlisted only copies too.
      write.mayBeLost ||=
        force &&
        write.awaitsReplay &&
        !write.outcome &&
        !this.proxy.hasShownRestore &&
        !(write.lostOutcome === 'applied' && this.proxy.unknownKeys.has(write.key)) &&
        !listedWrites.some(({ key, status }) => key === write.key && status === 'queued');
      write.hasLeftTablet = true;
    }
    this.#checkFiles(this.ward.listAllValues(), 'wiped');
    Object.assign(this, { owner: newOwner, ownerToken: undefined, forms: [] });
    await this.signInOwner('none');
  }

  async dismissWrite({ key, write }) {
    this.report.addStep(`${this.name} dismisses ${write.name}`);
    write.mayBeLost ||= !write.outcome;
    write.hasLeftTablet = true;
    await this.application.runCommand('dismissWrite', { key });
  }

  /** Syncs with one of `NETWORK_FAULTS`, and checks what the tablet shows afterwards. */
  async sync(fault) {
    this.report.addStep(`${this.name} syncs, fault ${fault}`);
    await this.#selectPriorityPatients();
    const error = await this.#runSync(NETWORK_FAULTS[fault], 0);
    if (fault === 'none' && this.tokenKind === 'owner') {
      if (error) {
        throw new Error(`the sync of ${this.name} failed: ${error}`);
      }
      await this.#checkCurrentState();
    } else if (!NETWORK_FAULTS[fault].blockedCalls.includes('pull')) {
      await this.#checkRemovalsArrive(NETWORK_FAULTS[fault]);
    }
    if (this.tokenKind === 'owner') {
      await this.#checkHeldWritesAreHidden();
    }
  }

  /** Runs `action` while the client pushes and receives changes by itself. */
  async followDuring(action) {
    this.report.addStep(`${this.name} starts following`);
    this.proxy.connect(NETWORK_FAULTS.none);
    await this.application.runCommand('startFollowing');
    await action();
    await this.application.runCommand('stopFollowing');
    this.report.addStep(`${this.name} stops following`);
    await this.ward.addPushResults(this, await this.proxy.disconnect());
  }

  recordRestore() {
    this.#syncedCharts = [];
  }

  /** Half of the syncs have none. */
  async #selectPriorityPatients() {
    const percent = this.#priorityRandom.pickElement([0, 0, 50, 100]);
    const patients = this.ward.charts
      .filter(() => this.#priorityRandom.nextBoolean(percent))
      .map(({ patient }) => patient);
    if (patients.length > 0) {
      this.report.addStep(`${this.name} has priority patients: ${patients}`);
      this.report.countEvent('sync with priority patients');
    }
    await this.application.runCommand('setPriorityPatients', { patients });
  }

  #listOwnWrites() {
    return this.ward.writes.filter(({ tablet }) => tablet === this);
  }

  async #openStore() {
    this.forms = [];
    const path = join(this.directory, 'store.db');
    await this.application.runCommand('open', { url: this.proxy.url, path, indexes: INDEXES });
    await this.application.runCommand('watchQuery', { index: 'records' });
  }

  async #setToken(tokenKind, token) {
    this.report.addStep(`${this.name} has token: ${tokenKind}`);
    Object.assign(this, { tokenKind, token });
    await this.application.runCommand('setToken', { token });
  }

  /** Returns the error of the sync, if any. A later `attempt` gives the client more time. */
  async #runSync(faults, attempt) {
    this.proxy.connect({ ...faults, idleMillis: 25 << attempt });
    const timeoutMillis = this.tokenKind === 'owner' ? SYNC_TIMEOUT_MILLIS : 200 << attempt;
    const error = await this.application
      .runCommand('sync', { timeoutMillis })
      .then(() => undefined, String);
    await this.ward.addPushResults(this, await this.proxy.disconnect());
    return error;
  }

  /** Returns the screens, after checking the query and the watch against them. */
  async #readAllPatients() {
    const screens = await this.#readScreens();
    const expected = listIndexRows(screens);
    const { rows } = await this.application
      .runCommand('query', { index: 'records' })
      .catch((error) => (this.tokenKind === 'other' ? { rows: [] } : Promise.reject(error)));
    let watchedRows;
    for (let attempt = 0; attempt < WATCH_ATTEMPT_COUNT; await sleep(1 << attempt++)) {
      watchedRows = await this.application.runCommand('readWatchedRows');
      if (isDeepStrictEqual(watchedRows, expected)) {
        break;
      }
    }
    // A response can still be in the client after its connection has ended.
    if (
      !isDeepStrictEqual([rows, watchedRows], [expected, expected]) &&
      isDeepStrictEqual(await this.#readScreens(), screens)
    ) {
      const detail = { tablet: this.name, rows, watchedRows, expected };
      this.report.addViolation('queries_equal_scan', detail);
    }
    return screens;
  }

  async #readScreens() {
    const screens = {};
    for (const chart of this.ward.charts) {
      screens[chart.patient] = await this.readPatient(chart);
    }
    return screens;
  }

  /** Removals arrive without a push and without the owner's token. */
  async #checkRemovalsArrive(faults) {
    for (let attempt = 1; ; attempt++) {
      const removedData = await this.#findRemovedData();
      if (!removedData) {
        return;
      }
      if (attempt === REMOVAL_ATTEMPT_COUNT || this.report.violations.has('removals_arrive')) {
        this.report.addViolation(
          'removals_arrive',
          `${this.name} shows ${removedData} with token: ${this.tokenKind}`,
        );
        return;
      }
      await this.#runSync(faults, attempt);
    }
  }

  async #findRemovedData() {
    const { tokenKind, token } = this;
    if (tokenKind === 'other') {
      // Only the owner can read, so the owner signs in offline, and then the other user again.
      await this.#readAllPatients();
      await this.signInOwner('offline');
    }
    const screens = await this.#readAllPatients();
    if (tokenKind === 'other') {
      await this.#setToken(tokenKind, token);
      await this.#runSync(NETWORK_FAULTS.offline, 0);
    }
    for (const chart of this.ward.charts) {
      const screen = screens[chart.patient];
      // A patient that this tablet admitted is visible before it has a team.
      if (
        screen &&
        !this.ward.hasAccess(this.owner, chart.teams) &&
        chart.admittingTablet !== this
      ) {
        return chart.patient;
      }
      const record = [...chart.purgedRecords].find((record) =>
        Object.values(screen?.[record] ?? {}).some((value) =>
          this.#mustPullHide(this.ward.findAuthoringWrite(value), record),
        ),
      );
      if (record) {
        return `${chart.patient}/${record}`;
      }
    }
    return undefined;
  }

  /**
   * Returns whether a pull names the purge of `record` after `write` was saved. Otherwise only a push
   * or a status call can tell this tablet that its own text is purged, because a state names no purge.
   */
  #mustPullHide(write, record) {
    const mayGetState =
      this.syncedAccessChangeCount !== this.ward.accessChangeCount ||
      !this.#syncedCharts.includes(write.chart);
    return write.tablet !== this || !(mayGetState || write.earlierPurges.has(record));
  }

  async #checkCurrentState() {
    this.#syncedCharts = this.ward.charts.filter(({ teams }) =>
      this.ward.hasAccess(this.owner, teams),
    );
    this.isCopySuspect = this.ward.isRestorePending;
    this.syncedAccessChangeCount = this.ward.accessChangeCount;
    this.#listOwnWrites().forEach((write) => (write.awaitsReplay = false));
    const screens = await this.#readAllPatients();
    for (const chart of this.ward.charts) {
      const actual = screens[chart.patient];
      const expected = this.ward.hasAccess(this.owner, chart.teams) ? chart.computeRecords() : null;
      if (!isDeepStrictEqual(actual, expected)) {
        const property = expected ? 'current_after_sync' : 'removals_arrive';
        this.report.addViolation(property, {
          tablet: this.name,
          patient: chart.patient,
          actual,
          expected,
        });
      }
    }
    for (const { status, reason, values, write } of await this.listWrites()) {
      const isDiscarded = reason === 'discarded' && this.ward.isRestoreDeclared;
      if (
        status === 'queued' ||
        (status === 'held' && values.length > 0 && write.outcome !== 'held') ||
        (isDiscarded && values.length > 0 && write.outcome !== 'discarded')
      ) {
        this.report.addViolation(
          'current_after_sync',
          `${write.name} is listed as ${status}, and is ${write.outcome} on the server`,
        );
      }
    }
    this.#checkFiles(this.ward.listPurgedValues(), 'purged');
    if (findValuesInFiles(this.directory, this.ward.listAllValues()).size > 0) {
      this.report.countEvent('text found in a store');
    }
  }

  #checkFiles(values, cause) {
    for (const [value, path] of findValuesInFiles(this.directory, values)) {
      this.report.addViolation('erased_files', `${cause} text ${value} in ${path}`);
    }
  }

  /** A screen that mixed the chart with the dependents of a held write would show what nobody wrote. */
  async #checkHeldWritesAreHidden() {
    const listedWrites = await this.listWrites();
    const hiddenWrites = listedWrites
      .filter(({ status }) => status === 'held')
      .map(({ write }) => write);
    for (const { status, write } of listedWrites) {
      if (
        status === 'queued' &&
        listDependencies(write, write.chart.excludePurged(write.operations)).some(
          (seen) => hiddenWrites.includes(seen) && !seen.wasEverInChart,
        )
      ) {
        hiddenWrites.push(write);
      }
    }
    for (const screen of Object.values(await this.#readAllPatients())) {
      const shownWrite = listValues(screen ?? {})
        .map((value) => this.ward.findAuthoringWrite(value))
        .find((write) => hiddenWrites.includes(write) && !write.wasEverInChart);
      if (shownWrite) {
        this.report.addViolation('held_writes_hidden', `${this.name} shows ${shownWrite.name}`);
      }
    }
  }
}
