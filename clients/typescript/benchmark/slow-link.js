// Times today's patients through both clients on a slow link. See docs/priority-patients.md.
import assert from 'node:assert/strict';
import { cpSync, mkdirSync, rmSync } from 'node:fs';
import { join } from 'node:path';
import { monitorEventLoopDelay } from 'node:perf_hooks';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { TestCluster } from '../test/support/cluster.js';
import { createTemporaryDirectory } from '../test/support/files.js';
import { JavaProcess } from '../test/write-rules/java-process.js';
import { TypeScriptApplication } from '../test/write-rules/typescript-application.js';
import { SyntheticTeam } from './synthetic-team.js';
import { ThrottledLink } from './throttled-link.js';

const BITS_PER_SECOND = 1e6;
const ROUND_TRIP_MILLIS = 150;
const PRIORITY_PATIENT_COUNT = 8;
const SYNC_TIMEOUT_MILLIS = 1_200_000;
const POLL_INTERVAL_MILLIS = 20;
const CLIENTS = ['Java', 'TypeScript'];

const { values: options } = parseArgs({
  options: {
    patients: { type: 'string', default: '1500,6000' },
    runs: { type: 'string', default: '3' },
    seed: { type: 'string', default: '1' },
    'without-priority': { type: 'boolean', default: false },
  },
});
const directory = createTemporaryDirectory();
const cluster = await TestCluster.start();
const table = {};

/** Runs `action` on an application whose store is in `storeDirectory`. Each Java one has a new JVM. */
async function runApplication(client, { team }, url, storeDirectory, action) {
  const javaProcess = client === 'Java' ? new JavaProcess() : undefined;
  const application = javaProcess?.createApplication() ?? new TypeScriptApplication();
  mkdirSync(storeDirectory, { recursive: true });
  const token = cluster.createToken({ sub: `nurse-${team}`, device: client });
  await application.runCommand('setToken', { token });
  await application.runCommand('open', { url, path: join(storeDirectory, 'store.db') });
  try {
    return await action(application);
  } finally {
    await application.runCommand('close');
    await javaProcess?.stop();
  }
}

function runSync(application) {
  return application.runCommand('sync', { timeoutMillis: SYNC_TIMEOUT_MILLIS });
}

async function checkPatients(application, patients) {
  for (const patient of patients) {
    const { records } = await cluster.sendRequest('GET', `/v1/admin/patients/${patient}`);
    assert.deepEqual(
      await application.runCommand('readPatient', { patient }),
      Object.fromEntries(records.map(({ record, fields }) => [record, fields])),
    );
  }
}

/** Returns the time from the call of `sync` until the application shows today's patients as current. */
async function measurePriorityPatients(client, team, storeDirectory) {
  const link = await ThrottledLink.start(cluster.urls, BITS_PER_SECOND, ROUND_TRIP_MILLIS);
  const patients = team.selectPatients(PRIORITY_PATIENT_COUNT);
  const result = await runApplication(
    client,
    team,
    link.urls[0],
    storeDirectory,
    async (application) => {
      await application.runCommand('setPriorityPatients', {
        patients: options['without-priority'] ? [] : patients,
      });
      const startMillis = Date.now();
      const listSyncTimes = () => application.runCommand('readSyncTimes', { patients });
      let failure;
      runSync(application).catch((error) => (failure = error));
      while (Math.min(...(await listSyncTimes())) < startMillis) {
        assert.ifError(failure);
        await sleep(POLL_INTERVAL_MILLIS);
      }
      const durationMillis = Date.now() - startMillis;
      const kilobytes = Math.round(link.getDownloadedBytes() / 1000);
      await checkPatients(application, patients);
      return `${durationMillis} ms, ${kilobytes} kB`;
    },
  );
  link.close();
  return result;
}

/** Returns the longest stall of a whole sync. Without a throttle, the transactions are largest. */
function measureStall(team, storeDirectory) {
  return runApplication(
    'TypeScript',
    team,
    cluster.urls[0],
    storeDirectory,
    async (application) => {
      const histogram = monitorEventLoopDelay({ resolution: 1 });
      const startMillis = Date.now();
      histogram.enable();
      await runSync(application);
      await sleep(POLL_INTERVAL_MILLIS);
      histogram.disable();
      const result = `${Math.round(histogram.max / 1e6)} ms of ${Date.now() - startMillis} ms`;
      await checkPatients(application, team.selectPatients(PRIORITY_PATIENT_COUNT));
      return result;
    },
  );
}

/** Runs `measure` on copies of `sourceDirectory`, or on new stores. */
async function addRow(name, sourceDirectory, measure) {
  const storeDirectory = join(directory, 'run');
  table[name] = {};
  for (let run = 1; run <= Number(options.runs); run++) {
    if (sourceDirectory) {
      cpSync(sourceDirectory, storeDirectory, { recursive: true });
    }
    table[name][`run ${run}`] = await measure(storeDirectory);
    rmSync(storeDirectory, { recursive: true });
  }
  console.error(name, table[name]);
}

async function measureStage(name, team, getSourceDirectory) {
  for (const client of CLIENTS) {
    await addRow(`${name}, ${client}`, getSourceDirectory(client), (storeDirectory) =>
      measurePriorityPatients(client, team, storeDirectory),
    );
  }
  await addRow(`${name}, longest stall`, getSourceDirectory('TypeScript'), (storeDirectory) =>
    measureStall(team, storeDirectory),
  );
}

try {
  for (const patientCount of options.patients.split(',').map(Number)) {
    const team = new SyntheticTeam(cluster, `team-${patientCount}`, Number(options.seed));
    const getSyncedDirectory = (client) => join(directory, `${team.team}-${client}`);
    await cluster.addMember(team.team, `nurse-${team.team}`);
    await team.importPatients(patientCount);
    await measureStage(`${patientCount} patients, first sync`, team, () => undefined);
    for (const client of CLIENTS) {
      await runApplication(client, team, cluster.urls[0], getSyncedDirectory(client), runSync);
    }
    await team.createBacklog();
    await measureStage(`${patientCount} patients, after 72 hours`, team, getSyncedDirectory);
  }
} finally {
  await cluster.stop();
}
console.table(table);
