// Drives the Java and the TypeScript client against a real cluster with seeded random steps, and checks
// the promises about writes against what each author's screen showed. docs/internals/testing.md lists the checks.
// FIRST_SEED and SEED_COUNT select the seeds. A failure of a single seed prints its steps.
import assert from 'node:assert/strict';
import { cpSync, renameSync, rmSync } from 'node:fs';
import { it } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { TestCluster, waitUntil } from './support/cluster.js';
import { createTemporaryDirectory } from './support/files.js';
import { listValues } from './write-rules/chart.js';
import { findValuesInFiles } from './write-rules/file-search.js';
import { JavaProcess } from './write-rules/java-process.js';
import { FIRST_POLICY_SEED, POLICY } from './write-rules/policy.js';
import { Scenario } from './write-rules/scenario.js';

const DEFAULT_SEED_COUNT = 12;
const FIRST_SEED = readPositiveInteger('FIRST_SEED', 1);
const SEED_COUNT = readPositiveInteger('SEED_COUNT', DEFAULT_SEED_COUNT);

/** A run without FIRST_SEED and SEED_COUNT adds this many seeds with write rules. */
const POLICY_SEED_COUNT = process.env.FIRST_SEED || process.env.SEED_COUNT ? 0 : 6;
const SEEDS_PER_CLUSTER = 60;
const CONCURRENT_SEED_COUNT = 12;

/** Nodes record pulls every 2 s. An earlier check would miss a false confirmation. */
const DEVICE_RECORDING_MILLIS = 2500;

/** A wipe trusts a sync for 10 s, which is less than a real restore takes. */
const MAX_SYNC_AGE_MILLIS = 10_100;

/** Without these, a run could pass because nothing was applied, held or reviewed. */
const REQUIRED_EVENTS = [
  'merge',
  'applied replay',
  'held conflict',
  'held depends_on_held',
  'release',
  'copy',
  'discard',
  'purge',
  'wipe',
  'write of another user',
  'text found in a store',
  ...(POLICY_SEED_COUNT > 0 ? ['held rule_violation', 'overridden rule'] : []),
];

function readPositiveInteger(name, defaultValue) {
  const text = process.env[name] ?? String(defaultValue);
  assert.match(text, /^[1-9]\d*$/, `${name} is "${text}", expected a positive integer`);
  return Number(text);
}

/** Runs `phase` for each scenario, except those that an error has ended. */
async function runPhase(scenarios, phase) {
  const remaining = scenarios.filter(({ report }) => !report.violations.has('no_errors')).values();
  const runWorker = async () => {
    for (const scenario of remaining) {
      try {
        await phase(scenario);
      } catch (error) {
        scenario.report.addViolation('no_errors', error.stack);
      }
    }
  };
  await Promise.all(Array.from({ length: CONCURRENT_SEED_COUNT }, runWorker));
}

async function waitUntilPurgesAreErased(cluster) {
  await cluster.sendRequest('POST', '/v1/admin/erasure-sweeps');
  await waitUntil(async () => {
    const { purges } = await cluster.sendRequest('GET', '/v1/admin/purges?limit=10000');
    assert.deepEqual(
      purges.filter(({ status }) => status !== 'erased'),
      [],
    );
  });
}

/** The scenarios share a cluster, whose disks are copied after their first steps and restored after their next. */
async function runScenarios(scenarios, cluster) {
  const backupDirectory = createTemporaryDirectory();
  await runPhase(scenarios, (scenario) => scenario.setUp());
  await runPhase(scenarios, (scenario) => scenario.runSteps());
  await runPhase(scenarios, (scenario) => scenario.purgeAndSyncOneTablet());
  await sleep(DEVICE_RECORDING_MILLIS);
  await runPhase(scenarios, (scenario) => scenario.administrator.checkPendingDevices());
  await cluster.restart(() => cpSync(cluster.directory, backupDirectory, { recursive: true }));
  await runPhase(scenarios, (scenario) => scenario.ward.recordBackup());
  await runPhase(scenarios, (scenario) => scenario.runSteps());

  const syncExpiry = sleep(MAX_SYNC_AGE_MILLIS);
  await cluster.restart(() => {
    rmSync(cluster.directory, { recursive: true });
    renameSync(backupDirectory, cluster.directory);
  });
  await cluster.sendRequest('POST', '/v1/admin/cluster/restores', { name: 'drill' });
  await runPhase(scenarios, (scenario) => scenario.handleRestore());
  await cluster.sendRequest('POST', '/v1/admin/cluster/open');
  await syncExpiry;
  await runPhase(scenarios, (scenario) => scenario.runSteps());
  await runPhase(scenarios, (scenario) => scenario.finish());
  await waitUntilPurgesAreErased(cluster);
  await cluster.stop();
  const pathsByValue = findValuesInFiles(
    cluster.directory,
    scenarios.flatMap(({ ward }) => ward.listAllValues()),
  );
  await runPhase(scenarios, ({ ward, report }) => {
    for (const value of ward.listPurgedValues().filter((value) => pathsByValue.has(value))) {
      report.addViolation('erased_files', `purged text ${value} in ${pathsByValue.get(value)}`);
    }
    const liveValues = ward.charts.flatMap((chart) => listValues(chart.computeRecords()));
    assert.deepEqual(
      liveValues.filter((value) => !pathsByValue.has(value)),
      [],
      "values of charts that the search does not find in the nodes' files",
    );
  });
}

async function runSeeds(seeds) {
  // The nodes restart before the optimizing compiler pays off.
  const cluster = await TestCluster.start(['-XX:TieredStopAtLevel=1'], [], POLICY);
  const javaProcess = new JavaProcess();
  const scenarios = seeds.map((seed) => new Scenario(seed, cluster, javaProcess));
  try {
    await runScenarios(scenarios, cluster);
  } finally {
    await Promise.allSettled(
      scenarios.flatMap(({ ward }) => ward.tablets.map((tablet) => tablet.stop())),
    );
    await Promise.all([javaProcess.stop(), cluster.stop()]);
    for (const directory of [cluster.directory, ...scenarios.map(({ ward }) => ward.directory)]) {
      rmSync(directory, { recursive: true });
    }
  }
  return scenarios.map(({ report }) => report);
}

function formatFailure({ seed, violations, steps }) {
  return [
    ...(SEED_COUNT === 1 ? steps : []),
    ...violations.values(),
    `Reproduce: FIRST_SEED=${seed} SEED_COUNT=1 node clients/typescript/test/write-rules.test.js`,
  ].join('\n');
}

it(`keeps the write rules for ${SEED_COUNT} seeds from ${FIRST_SEED}`, async (context) => {
  const seeds = [
    ...Array.from({ length: SEED_COUNT }, (_, index) => FIRST_SEED + index),
    ...Array.from({ length: POLICY_SEED_COUNT }, (_, index) => FIRST_POLICY_SEED + index),
  ];
  const reports = [];
  while (seeds.length > 0) {
    reports.push(...(await runSeeds(seeds.splice(0, SEEDS_PER_CLUSTER))));
  }
  const eventCounts = {};
  for (const [name, count] of reports.flatMap((report) => [...report.eventCounts]).sort()) {
    eventCounts[name] = (eventCounts[name] ?? 0) + count;
  }
  context.diagnostic(JSON.stringify(eventCounts));
  const failures = reports.filter(({ violations }) => violations.size > 0).map(formatFailure);
  assert.ok(failures.length === 0, `${failures.length} seeds failed:\n\n${failures.join('\n\n')}`);
  if (SEED_COUNT >= DEFAULT_SEED_COUNT) {
    assert.deepEqual(
      REQUIRED_EVENTS.filter((name) => !eventCounts[name]),
      [],
      'events that never occurred',
    );
  }
});
