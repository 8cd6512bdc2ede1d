import { randomUUID } from 'node:crypto';
import { waitUntil } from '../support/cluster.js';
import { createTemporaryDirectory } from '../support/files.js';
import { Chart, listWrittenValues } from './chart.js';
import { getRole } from './policy.js';
import { Random } from './random.js';
import { Report } from './report.js';

/** The teams, patients and writes of one seed, and what the server has said about them. */
export class Ward {
  directory = createTemporaryDirectory();
  charts = [];
  tablets = [];
  /** @type {import('./chart.js').Write[]} */
  writes = [];
  revokedDevices = new Set();
  accessChangeCount = 0;
  #memberships = new Set();
  #writeCount = 0;
  #backup;

  constructor(seed, cluster) {
    Object.assign(this, { seed, cluster, random: new Random(seed), report: new Report(seed) });
    this.isRestoreDeclared = seed % 4 !== 0;
    this.teams = ['north', 'south', 'east'].map((name) => this.createId(name));
  }

  get isRestorePending() {
    return this.#backup !== undefined;
  }

  createId(name) {
    return `${name}@${this.seed}`;
  }

  createWriteName() {
    return `w${++this.#writeCount}`;
  }

  createValue(writeName) {
    // A block stores each word and the digits apart, so only letters can be found in a file.
    const letters = this.random.nextHex().replace(/\d/g, (digit) => 'ghijklmnop'[digit]);
    return `${writeName}:${letters}`;
  }

  createToken({ user, device }) {
    return this.cluster.createToken({ sub: user, device, roles: [getRole(user)] });
  }

  /** Returns the JSON of the response, whose status must be 200 or in `acceptedStatuses`. */
  async callAdmin(method, path, body, acceptedStatuses = []) {
    const key = randomUUID();
    const { status, text } = await waitUntil(async () => {
      const response = await fetch(`${this.cluster.adminUrl}/v1/admin/${path}`, {
        method,
        headers: {
          Authorization: `Bearer ${this.cluster.createAdminToken()}`,
          'Idempotency-Key': key,
          'Request-Expires': new Date(Date.now() + 60_000).toISOString(),
        },
        body: JSON.stringify(body),
      });
      const text = await response.text();
      if (response.status === 503) {
        throw new Error(`${method} ${path} got ${text}`);
      }
      return { status: response.status, text };
    });
    if (![200, ...acceptedStatuses].includes(status)) {
      throw new Error(`${method} ${path} got ${text}`);
    }
    return JSON.parse(text);
  }

  async setMembership(user, team, isMember) {
    await this.callAdmin(isMember ? 'PUT' : 'DELETE', `teams/${team}/members/${user}`);
    this.#memberships[isMember ? 'add' : 'delete'](`${user}/${team}`);
  }

  listTeams({ user, device }) {
    return this.teams.filter(
      (team) =>
        this.#memberships.has(`${user}/${team}`) && !this.revokedDevices.has(`${user}/${device}`),
    );
  }

  hasAccess(identity, teams = []) {
    return this.listTeams(identity).some((team) => teams.includes(team));
  }

  addChart() {
    this.charts.push(new Chart(this.createId(`p${this.charts.length}`), this.report));
    return this.charts.at(-1);
  }

  async importPatient(teams) {
    const chart = this.addChart();
    const name = this.createWriteName();
    const fields = { drug: this.createValue(name), dose: this.createValue(name) };
    await this.callAdmin('POST', 'import', {
      patient: chart.patient,
      teams,
      records: [{ record: 'order', fields }],
    });
    const operations = [{ op: 'create', record: 'order', set: fields }];
    this.addWrite({ name, chart, operations, screen: {}, seenWrites: [] });
    this.applyWrite(this.writes.at(-1));
    this.report.addStep(`administrator imports ${chart.patient} into ${teams} as ${name}`);
    await this.checkChart(chart, { isVersionUnknown: true });
  }

  addWrite(write) {
    write.earlierPurges = new Set(write.chart.purgedRecords);
    this.writes.push(write);
  }

  findWrite(key) {
    return this.writes.find((write) => write.key === key);
  }

  findAuthoringWrite(value) {
    const write = this.writes.find(({ operations }) =>
      listWrittenValues(operations).includes(value),
    );
    if (!write) {
      throw new Error(`nobody wrote ${value}`);
    }
    return write;
  }

  listAllValues() {
    return this.writes.flatMap(({ operations }) => listWrittenValues(operations));
  }

  listPurgedValues() {
    const keptValues = new Set(this.writes.flatMap((write) => this.#listUnpurgedValues(write)));
    return this.listAllValues().filter((value) => !keptValues.has(value));
  }

  applyWrite(write, approval) {
    write.chart.addAppliedWrite(write, approval);
    write.outcome = approval?.isCopy ? 'discarded' : 'applied';
    write.wasEverInChart = true;
  }

  /** Checks the results that the server gave to `tablet`'s pushes, in their order. */
  async addPushResults(tablet, results) {
    const charts = new Set();
    for (const { key, status, reason, version, token } of results) {
      const write = this.findWrite(key);
      const { chart } = write;
      this.report.addStep(`  ${write.name}: ${status} ${reason ?? version}`);
      if (token !== `Bearer ${tablet.ownerToken}`) {
        this.report.addViolation(
          'one_identity',
          `${write.name} was pushed with another user's token`,
        );
      }
      if (status === 'applied' && version > chart.version) {
        this.report.countEvent(write.lostOutcome ? 'applied replay' : 'applied');
        if (write.lostOutcome === 'discarded' && this.isRestoreDeclared) {
          this.report.addViolation(
            'discards_stay',
            `${write.name} was discarded, and its replay is applied`,
          );
        }
        this.applyWrite(write);
      } else if (['held', 'rejected'].includes(status) && !write.outcome) {
        this.report.countEvent(`${status} ${reason}`);
        const wasUnconfirmed = reason === 'unconfirmed_replay' && write.mayBeUnconfirmed;
        if (!wasUnconfirmed && this.hasAccess(tablet.owner, chart.teams ?? [chart.admissionTeam])) {
          chart.checkRefusedWrite(write, reason);
        }
        write.outcome = status === 'held' ? 'held' : undefined;
        write.wasHeld ||= status === 'held';
      }
      charts.add(chart);
    }
    for (const chart of charts) {
      await this.checkChart(chart);
    }
    // A tablet that connects without access to a patient erases its answered writes to it.
    for (const write of this.writes.filter((write) => write.tablet === tablet && write.outcome)) {
      write.hasLeftTablet ||= !this.hasAccess(tablet.owner, write.chart.teams);
    }
  }

  /** @param isVersionUnknown whether an import or a purge has set the version */
  async checkChart(chart, { isVersionUnknown = false } = {}) {
    const serverChart = await this.#readChart(chart);
    if (isVersionUnknown) {
      chart.version = serverChart?.version ?? 0;
    }
    chart.checkServerChart(serverChart);
  }

  readHeldWrite({ chart, key }) {
    return this.callAdmin('GET', `patients/${chart.patient}/held/${key}`, undefined, [404]);
  }

  /** Checks that each unpurged text entered the chart, or that a reviewer or its tablet can read it. */
  async checkTextsAreReadable() {
    for (const write of this.writes) {
      if (!write.mayBeLost && !write.awaitsReplay && !write.chart.includesWrite(write)) {
        const { operations = [] } = await this.readHeldWrite(write);
        const listed = (await write.tablet.listWrites()).find(({ key }) => key === write.key);
        const readableValues = [...listWrittenValues(operations), ...(listed?.values ?? [])];
        const value = this.#listUnpurgedValues(write).find(
          (value) => !readableValues.includes(value),
        );
        if (value) {
          this.report.addViolation(
            'readable_texts',
            `${value} is gone; the outcome of its write is ${write.outcome}`,
          );
        }
      }
    }
  }

  /** Remembers what the server has at a backup of its disks. */
  recordBackup() {
    this.report.addStep('BACKUP');
    this.#backup = {
      charts: this.charts.map(({ log, version, purgedRecords, isPurged }) => ({
        log: [...log],
        version,
        purgedRecords: new Set(purgedRecords),
        isPurged,
      })),
      writes: this.writes.map(({ outcome, isPurged }) => ({ outcome, isPurged })),
    };
    this.tablets.forEach((tablet) => (tablet.isCopySuspect = true));
  }

  /** Returns to the backup. A write that the server had only afterwards is replayed, unless it has left its tablet. */
  async recordRestore() {
    this.report.addStep('RESTORE');
    for (const [index, write] of this.writes.entries()) {
      const { outcome, isPurged } = this.#backup.writes[index] ?? {};
      const isLost = !outcome && write.outcome !== undefined;
      write.mayBeLost ||= isLost && write.hasLeftTablet;
      write.awaitsReplay = isLost;
      write.mayBeUnconfirmed =
        write.outcome !== 'applied' || write.wasHeld || (await write.tablet?.isQueued(write));
      write.lostOutcome = isLost ? write.outcome : undefined;
      Object.assign(write, { outcome, isPurged });
    }
    for (const [index, chart] of this.charts.entries()) {
      const saved = this.#backup.charts[index] ?? {
        log: [],
        version: 0,
        purgedRecords: new Set(),
        isPurged: false,
      };
      chart.hasLostChanges ||=
        chart.version !== saved.version || (chart.teams && !(await this.#readChart(chart)));
      await this.checkChart(Object.assign(chart, saved));
    }
    this.tablets.forEach((tablet) => tablet.recordRestore());
    this.#backup = undefined;
  }

  async #readChart({ patient }) {
    const response = await this.callAdmin('GET', `patients/${patient}`, undefined, [404]);
    return response.records && response;
  }

  #listUnpurgedValues({ chart, operations, isPurged }) {
    return isPurged ? [] : listWrittenValues(chart.excludePurged(operations));
  }
}
