import assert from 'node:assert/strict';
import { waitUntil } from '../support/cluster.js';
import { listValues } from './chart.js';

/** Changes access and purges data. After a restore, it repeats these changes as a system of record would. */
export class Administrator {
  /** The latest change of each target, by a description of the target. */
  #changes = new Map();
  #purges = [];

  constructor(ward) {
    Object.assign(this, { ward, random: ward.random, report: ward.report });
  }

  async reassignPatient() {
    const { teams } = this.ward;
    const chart = this.#pickChart();
    const newTeams = this.random.pickElement([
      [teams[0]],
      [teams[1]],
      teams,
      [teams[0]],
      [teams[2]],
    ]);
    if (chart) {
      await this.#makeChange(`teams of ${chart.patient}`, String(newTeams), async () => {
        await this.ward.callAdmin(
          'PUT',
          `patients/${chart.patient}/teams`,
          { teams: newTeams },
          [409],
        );
        chart.hasLostChanges ||= this.ward.isRestorePending;
        await this.ward.checkChart(chart);
      });
    }
  }

  toggleMembership() {
    const { ward, random } = this;
    const [user, team] = [
      random.pickElement(ward.tablets).owner.user,
      random.pickElement(ward.teams.slice(0, 2)),
    ];
    const isMember = !ward.listTeams({ user }).includes(team);
    return this.#makeChange(`${user} in ${team}`, isMember, () =>
      ward.setMembership(user, team, isMember),
    );
  }

  revokeDevice() {
    const { user, device } = this.random.pickElement(this.ward.tablets).owner;
    return this.#makeChange(`${user}/${device}`, 'revoked', async () => {
      await this.ward.callAdmin('DELETE', `users/${user}/devices/${device}`);
      this.ward.revokedDevices.add(`${user}/${device}`);
    });
  }

  async purgeRecord() {
    const chart = this.#pickChart();
    const record = this.random.pickElement(
      this.ward.writes
        .filter(
          (write) => write.chart === chart && (write.wasEverInChart || this.random.nextBoolean(30)),
        )
        .flatMap(({ operations }) => operations.map(({ record }) => record))
        .filter((record) => record !== 'order' || this.random.nextBoolean(10)),
    );
    if (record) {
      await this.#purgeData(chart, { scope: 'records', records: [record] }, () =>
        chart.purgedRecords.add(record),
      );
    }
  }

  async purgePatient() {
    const chart = this.#pickChart();
    if (chart && chart !== this.ward.charts[0]) {
      await this.#purgeData(chart, { scope: 'patient' }, () => (chart.isPurged = true));
    }
  }

  async purgeDiscardedWrite() {
    const write = this.random.pickElement(
      this.ward.writes.filter(
        ({ outcome, wasEverInChart, isPurged, chart, operations }) =>
          outcome === 'discarded' &&
          !wasEverInChart &&
          !isPurged &&
          chart.excludePurged(operations).length > 0,
      ),
    );
    if (write) {
      this.report.countEvent('write purge');
      await this.#makeChange(write.name, 'purged', async () => {
        await this.ward.callAdmin(
          'POST',
          'purges',
          { scope: 'write', patient: write.chart.patient, key: write.key },
          [409],
        );
        Object.assign(write, { isPurged: true, outcome: 'discarded' });
        await this.ward.checkChart(write.chart, { isVersionUnknown: true });
      });
    }
  }

  async repeatChanges() {
    for (const change of this.#changes.values()) {
      await change();
    }
  }

  /** Checks that a device is pending while one of its stores shows purged values that it has pulled. */
  async checkPendingDevices() {
    const purgedValues = this.ward.listPurgedValues();
    for (const tablet of this.ward.tablets) {
      for (const { purge, chart, records } of this.#purges) {
        const screen = (await tablet.readPatient(chart)) ?? {};
        const value = listValues(
          records ? records.map((record) => screen[record] ?? {}) : screen,
        ).find(
          (value) =>
            purgedValues.includes(value) && this.ward.findAuthoringWrite(value).tablet !== tablet,
        );
        if (value) {
          this.report.countEvent('pending device');
          const { user, device } = tablet.owner;
          await waitUntil(async () => {
            const { pendingDevices } = await this.ward.callAdmin('GET', `purges/${purge}`);
            assert.ok(
              pendingDevices.some((pending) => pending.user === user && pending.device === device),
            );
          }).catch(() =>
            this.report.addViolation(
              'true_confirmations',
              `${tablet.name} shows ${value}, but is not pending`,
            ),
          );
        }
      }
    }
  }

  #pickChart() {
    return this.random.pickElement(this.ward.charts.filter(({ teams }) => teams));
  }

  #purgeData(chart, target, updateChart) {
    const { ward } = this;
    const body = { patient: chart.patient, ...target };
    this.report.countEvent('purge');
    return this.#makeChange(JSON.stringify(body), 'purged', async () => {
      const { purge } = await ward.callAdmin('POST', 'purges', body, [409]);
      if (purge) {
        this.#purges.push({ purge, chart, records: target.records });
      }
      updateChart();
      chart.hasLostChanges ||= ward.isRestorePending;
      await ward.checkChart(chart, { isVersionUnknown: true });
    });
  }

  #makeChange(target, state, change) {
    this.report.addStep(`administrator sets ${target}: ${state}`);
    this.#changes.set(target, change);
    this.ward.accessChangeCount += state === 'purged' ? 0 : 1;
    return change();
  }
}
