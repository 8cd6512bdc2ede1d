import { isDeepStrictEqual } from 'node:util';
import { listWrittenValues } from './chart.js';

/** Decides on held writes with only what a review shows. A review can stay open while the chart changes. */
export class Reviewer {
  #pendingReview;

  constructor(ward) {
    Object.assign(this, { ward, random: ward.random, report: ward.report });
  }

  async openReview() {
    this.#pendingReview = await this.#readReview();
  }

  async decideReview() {
    const isFresh = !this.#pendingReview;
    const review = this.#pendingReview ?? (await this.#readReview());
    this.#pendingReview = undefined;
    if (!review) {
      return;
    }
    const { group, write } = review;
    const choice = this.random.pickWeighted({
      confirm: 5,
      releaseUnconfirmed: 1,
      releaseOne: 2,
      discard: 3,
    });
    if (choice === 'discard') {
      await this.#sendDecision(review, 'discard', [write.key], false);
    } else if (choice === 'releaseOne') {
      await this.#sendDecision(review, 'release', [write.key], true);
    } else {
      const decision = group.some(({ action }) => action === 'copy') ? 'copy' : 'release';
      const keys = group.map(({ key }) => key);
      const response = await this.#sendDecision(review, decision, keys, choice === 'confirm');
      if (isFresh && choice === 'confirm') {
        this.#checkRecords(review, 'result', response);
      }
    }
  }

  async #readReview() {
    const write = this.random.pickElement(
      this.ward.writes.filter(
        ({ outcome, chart, operations }) =>
          outcome === 'held' && chart.excludePurged(operations).length > 0,
      ),
    );
    if (!write) {
      return undefined;
    }
    const review = { ...(await this.ward.readHeldWrite(write)), write };
    if (!review.group) {
      throw new Error(`${write.name} is held, but has no review`);
    }
    const group = review.group.map(({ key, action, conflicts }) => [
      this.ward.findWrite(key).name,
      action,
      conflicts.map(({ record, field }) => `${record}.${field}`),
    ]);
    this.report.addStep(`reviewer opens ${write.name}: ${JSON.stringify(group)}`);
    this.#checkRecords(review, 'current');
    return review;
  }

  /** Checks that the chart has the `member` of each of the review's records. */
  #checkRecords({ write, records }, member, response) {
    const chartRecords = write.chart.computeRecords();
    const actual = records.map(({ record }) => chartRecords[record] ?? null);
    const expected = records.map((record) => record[member]);
    if (response?.code || !isDeepStrictEqual(actual, expected)) {
      this.report.addViolation('true_reviews', {
        write: write.name,
        member,
        actual,
        expected,
        response,
      });
    }
  }

  async #sendDecision(
    { write: { chart }, group, records, version, history },
    decision,
    keys,
    confirmsConflicts,
  ) {
    const { ward } = this;
    const overwrites = confirmsConflicts && group.some(({ conflicts }) => conflicts.length > 0);
    const response = await ward.callAdmin(
      'POST',
      `patients/${chart.patient}/held/${decision}`,
      {
        keys,
        ...(decision !== 'discard' && { version, history }),
        ...(overwrites && { onConflict: 'overwrite' }),
      },
      [404, 409],
    );
    const names = keys.map((key) => ward.findWrite(key).name);
    this.report.addStep(
      `reviewer: ${decision} ${names}, overwrite ${overwrites}: ${response.code ?? response.results.map(({ status }) => status)}`,
    );
    this.report.countEvent(response.code ? 'refused decision' : decision);
    const values = [
      ...records.flatMap(({ current }) => Object.values(current ?? {})),
      ...group.flatMap(({ operations }) => listWrittenValues(operations)),
    ];
    for (const [index, result] of (response.results ?? []).entries()) {
      const { key, action, conflicts } = group.find(({ key }) => key === keys[index]);
      const write = ward.findWrite(key);
      if (result.status === 'applied' && result.version > chart.version) {
        const isCopy = decision === 'copy' && action === 'copy';
        ward.applyWrite(write, { conflicts: overwrites ? conflicts : [], values, isCopy });
      } else if (result.reason === 'discarded') {
        write.outcome = 'discarded';
      }
    }
    await ward.checkChart(chart);
    return response;
  }
}
