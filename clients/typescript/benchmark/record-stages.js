import assert from 'node:assert/strict';
import { PAGES_MEDIA_TYPE, readPages } from '../dist/protocol/page-reader.js';
import { TestCluster } from '../test/support/cluster.js';

// One team of average size in workloads/shift-change.yaml, with that workload's mix of updates.
const PATIENT_COUNT = 1500;
const RECORDS_PER_PATIENT = 30;
const FIELDS_PER_RECORD = 32;
const IMPORT_BATCH_SIZE = 100;
const PUSH_BATCH_SIZE = 1000;
const WORDS =
  'wound dressing pain stable pressure glucose walked dose morning reviewed swelling mild family sleep appetite left right improved'.split(
    ' ',
  );

let randomState = 1;

/** Returns an integer below `limit` from a seeded generator. A `skew` above 1 favors low values. */
function drawIndex(limit, skew = 1) {
  randomState = (randomState * 48271) % 0x7fffffff;
  return Math.floor((randomState / 0x7fffffff) ** skew * limit);
}

function createList(length, createElement) {
  return Array.from({ length }, (_, index) => createElement(index));
}

function drawValue() {
  const percentile = drawIndex(100);
  return percentile < 67
    ? drawIndex(1e9)
    : createList(percentile < 97 ? 7 : 110, () => WORDS[drawIndex(WORDS.length)]).join(' ');
}

async function importPatients(cluster) {
  const createRecord = (index) => ({
    record: `r${index}`,
    fields: Object.fromEntries(
      createList(FIELDS_PER_RECORD, (field) => [`f${field}`, drawIndex(1e9)]),
    ),
  });
  for (let start = 0; start < PATIENT_COUNT; start += IMPORT_BATCH_SIZE) {
    await cluster.importPatients(
      createList(IMPORT_BATCH_SIZE, (index) => ({
        patient: `p${start + index}`,
        teams: ['north'],
        records: createList(RECORDS_PER_PATIENT, createRecord),
      })),
    );
  }
}

/** Pushes changes whose patients are independent, so that each page touches as many as possible. */
async function pushChanges(cluster, changeCount) {
  for (let remaining = changeCount; remaining > 0; remaining -= PUSH_BATCH_SIZE) {
    await cluster.pushEdits(
      createList(Math.min(remaining, PUSH_BATCH_SIZE), () => ({
        patient: `p${drawIndex(PATIENT_COUNT, 2)}`,
        operations: [
          {
            op: 'update',
            record: `r${drawIndex(RECORDS_PER_PATIENT, 2)}`,
            set: { [`f${drawIndex(FIELDS_PER_RECORD, 2)}`]: drawValue() },
          },
        ],
      })),
    );
  }
}

/** Returns the responses that one device gets from a real cluster after each of a series of backlogs. */
export async function recordStages() {
  const cluster = await TestCluster.start();
  try {
    await cluster.addMember('north', 'nurse');
    const headers = {
      Authorization: `Bearer ${cluster.createToken({ sub: 'nurse', device: 'tablet' })}`,
      Accept: PAGES_MEDIA_TYPE,
    };
    const stages = [];
    let cursor = null;
    for (const [name, changeCount, prepare] of [
      [`first sync of ${PATIENT_COUNT} patients`, 0, () => importPatients(cluster)],
      ...[1, 1000, 30_000, 500_000].map((count) => [
        `backlog of ${count}`,
        count,
        () => pushChanges(cluster, count),
      ]),
      ['removal of 1 patient', 0, () => cluster.assignPatient('p7', [])],
    ]) {
      console.error(`recording: ${name}`);
      await prepare();
      const response = await fetch(`${cluster.adminUrl}/v1/teams/north/pull`, {
        method: 'POST',
        headers,
        body: JSON.stringify({ cursor }),
      });
      assert.equal(response.status, 200);
      const body = Buffer.from(await response.arrayBuffer());
      for await (const page of readPages([body])) {
        cursor = page.cursor;
      }
      stages.push({ name, changeCount, body });
    }
    return stages;
  } finally {
    await cluster.stop();
  }
}
