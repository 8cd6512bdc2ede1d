// Times a tablet's day through both clients. See docs/reference/performance.md.
import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { cpSync, mkdirSync, rmSync } from 'node:fs';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { TestCluster } from '../test/support/cluster.js';
import { createTemporaryDirectory } from '../test/support/files.js';
import { LAUNCHERS, pageServer } from './platforms.js';
import { INDEXES, SyntheticTeam } from './synthetic-team.js';
import { ThrottledLink } from './throttled-link.js';

const BITS_PER_SECOND = 1e6;
const ROUND_TRIP_MILLIS = 150;
const PRIORITY_PATIENT_COUNT = 8;
const QUERY_COUNT = 20;
const SYNC_TIMEOUT_MILLIS = 1_200_000;
const POLL_INTERVAL_MILLIS = 20;

const { values: options } = parseArgs({
  options: {
    patients: { type: 'string', default: '1500,6000' },
    platforms: { type: 'string', default: Object.keys(LAUNCHERS).join() },
    measures: { type: 'string', default: 'priority,encryption,stall,watch,queries' },
    runs: { type: 'string', default: '3' },
    seed: { type: 'string', default: '1' },
    encrypted: { type: 'boolean', default: false },
    'without-priority': { type: 'boolean', default: false },
  },
});
const encryptionKey = randomBytes(32).toString('hex');
const directory = createTemporaryDirectory();
const cluster = await TestCluster.start([], [pageServer.origin]);
const table = {};

/** Runs `action` on a new application of `platform`, whose store is in `storeDirectory`. */
async function runApplication({ platform, team, storeDirectory }, action, settings = {}) {
  const { url = cluster.urls[0], isEncrypted = options.encrypted } = settings;
  mkdirSync(storeDirectory, { recursive: true });
  const { runCommand, stop, path } = await LAUNCHERS[platform](storeDirectory);
  try {
    const token = cluster.createToken({ sub: `nurse-${team.team}`, device: platform });
    await runCommand('setToken', { token });
    await runCommand('open', {
      url,
      path,
      indexes: INDEXES,
      ...(isEncrypted && { encryptionKey }),
    });
    const result = await action(runCommand);
    await runCommand('close');
    return result;
  } finally {
    await stop();
  }
}

/** Returns the duration in milliseconds. */
async function runSync(runCommand) {
  const startMillis = performance.now();
  await runCommand('sync', { timeoutMillis: SYNC_TIMEOUT_MILLIS });
  return performance.now() - startMillis;
}

async function checkPatients(runCommand, patients) {
  for (const patient of patients) {
    const { records } = await cluster.sendRequest('GET', `/v1/admin/patients/${patient}`);
    assert.deepEqual(
      await runCommand('readPatient', { patient }),
      Object.fromEntries(records.map(({ record, fields }) => [record, fields])),
    );
  }
}

/** Times the call of `sync` until the application shows today's patients as current, on the slow link. */
async function measurePriorityPatients(run) {
  const link = await ThrottledLink.start(cluster.urls, BITS_PER_SECOND, ROUND_TRIP_MILLIS);
  const patients = run.team.selectPatients(PRIORITY_PATIENT_COUNT);
  const measure = async (runCommand) => {
    await runCommand('setPriorityPatients', {
      patients: options['without-priority'] ? [] : patients,
    });
    const startMillis = Date.now();
    let failure;
    runSync(runCommand).catch((error) => (failure = error));
    while (Math.min(...(await runCommand('readSyncTimes', { patients }))) < startMillis) {
      assert.ifError(failure);
      await sleep(POLL_INTERVAL_MILLIS);
    }
    const figures = {
      'priority patients': Date.now() - startMillis,
      'kB until then': link.getDownloadedBytes() / 1000,
    };
    await checkPatients(runCommand, patients);
    return figures;
  };
  return runApplication(run, measure, { url: link.urls[0] }).finally(() => link.close());
}

/** Times first syncs without the throttle, which would hide the cost of encryption. */
async function measureEncryption(run) {
  const figures = {};
  // The second sync meets the disk's writeback of the first, so the order alternates.
  for (const name of run.number % 2 ? ['plain', 'encrypted'] : ['encrypted', 'plain']) {
    const storeDirectory = join(run.storeDirectory, name);
    figures[`${name} sync`] = await runApplication({ ...run, storeDirectory }, runSync, {
      isEncrypted: name === 'encrypted',
    });
  }
  return figures;
}

/** Finds the longest stall while a watch rebuilds the indexes during a sync. Without a throttle, the transactions are largest. */
function measureStall(run) {
  if (run.platform === 'Java') {
    return {};
  }
  return runApplication(run, async (runCommand) => {
    const { query, expected } = run.team.createVisitQuery();
    await runCommand('startStallMonitor');
    await runCommand('query', query);
    await runCommand('watchQuery', query);
    const syncMillis = await runSync(runCommand);
    assert.deepEqual((await runCommand('query', query)).rows, expected);
    const stallMillis = await runCommand('stopStallMonitor');
    await checkPatients(runCommand, run.team.selectPatients(PRIORITY_PATIENT_COUNT));
    return { 'sync with a watch': syncMillis, 'longest stall': stallMillis };
  });
}

/** Times a sync of the Java client without and with a watch. The CPU time includes a query after it. */
async function measureWatch(run) {
  const figures = {};
  const { query, expected } = run.team.createVisitQuery();
  for (const name of run.platform === 'Java' ? ['without a watch', 'with a watch'] : []) {
    const storeDirectory = join(directory, 'copy');
    cpSync(run.storeDirectory, storeDirectory, { recursive: true });
    await runApplication({ ...run, storeDirectory }, async (runCommand) => {
      await runCommand('query', query);
      if (name === 'with a watch') {
        await runCommand('watchQuery', query);
      }
      const startCpuMillis = await runCommand('readCpuMillis');
      figures[`sync ${name}`] = await runSync(runCommand);
      assert.deepEqual((await runCommand('query', query)).rows, expected);
      figures[`CPU ${name}`] = (await runCommand('readCpuMillis')) - startCpuMillis;
    });
    rmSync(storeDirectory, { recursive: true });
  }
  return figures;
}

/** Times queries after a start, and checks their rows. */
function measureQueries(run) {
  const { team } = run;
  return runApplication(run, async (runCommand) => {
    const timeQuery = async ({ query, expected }) => {
      const { rows, durationMillis } = await runCommand('query', query);
      assert.deepEqual(rows, expected);
      return durationMillis;
    };
    const figures = {
      'named patients after a start': await timeQuery(
        team.createVisitQuery(team.selectPatients(PRIORITY_PATIENT_COUNT)),
      ),
      'index build': await timeQuery(team.createVisitQuery()),
      "today's visits, slowest": 0,
      'name search, slowest': 0,
    };
    for (let count = 0; count < QUERY_COUNT; count++) {
      for (const [name, testCase] of [
        ["today's visits, slowest", team.createVisitQuery()],
        ['name search, slowest', team.createNameQuery()],
      ]) {
        figures[name] = Math.max(figures[name], await timeQuery(testCase));
      }
    }
    return figures;
  });
}

/** Runs each selected one of `measures` on copies of the stores that `getSourceDirectory` names, or on new ones. */
async function measureStage(stage, team, measures, getSourceDirectory) {
  const storeDirectory = join(directory, 'run');
  for (const name of options.measures.split(',').filter((name) => name in measures)) {
    for (let run = 1; run <= Number(options.runs); run++) {
      for (const platform of options.platforms.split(',')) {
        if (getSourceDirectory) {
          cpSync(getSourceDirectory(platform), storeDirectory, { recursive: true });
        }
        const figures = await measures[name]({ platform, team, storeDirectory, number: run });
        rmSync(storeDirectory, { recursive: true, force: true });
        console.error(stage, platform, JSON.stringify(figures));
        for (const [figure, value] of Object.entries(figures)) {
          (table[`${stage}, ${platform}: ${figure}`] ??= {})[`run ${run}`] = Number(
            value.toPrecision(3),
          );
        }
      }
    }
  }
}

async function measureTeam(patientCount) {
  const team = new SyntheticTeam(cluster, `team-${patientCount}`, Number(options.seed));
  const getSyncedDirectory = (platform) => join(directory, `${team.team}-${platform}`);
  const syncStores = async () => {
    for (const platform of options.platforms.split(',')) {
      await runApplication(
        { platform, team, storeDirectory: getSyncedDirectory(platform) },
        runSync,
      );
    }
  };
  const catchUpMeasures = { priority: measurePriorityPatients, stall: measureStall };
  await cluster.addMember(team.team, `nurse-${team.team}`);
  await team.importPatients(patientCount);
  await measureStage(`${patientCount}, first sync`, team, {
    ...catchUpMeasures,
    encryption: measureEncryption,
  });
  await syncStores();
  await team.createBacklog();
  await measureStage(
    `${patientCount}, after 72 hours`,
    team,
    { ...catchUpMeasures, watch: measureWatch },
    getSyncedDirectory,
  );
  await syncStores();
  await measureStage(
    `${patientCount}, current`,
    team,
    { queries: measureQueries },
    getSyncedDirectory,
  );
}

try {
  for (const patientCount of options.patients.split(',').map(Number)) {
    await measureTeam(patientCount);
  }
} finally {
  pageServer.close();
  await cluster.stop();
}
console.log('Times are in milliseconds.');
console.table(table);
