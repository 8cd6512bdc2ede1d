/** The imports and the exit code of a Node.js case. runner.py describes the environment. */
import { randomBytes } from 'node:crypto';
import { CheckFailure } from './checks.mjs';
import { Cluster } from './cluster.mjs';
import { closeBrowser } from './device.mjs';

export { setTimeout as sleep } from 'node:timers/promises';
export { assertEqual, assertTrue, getOutcome, retryCheck } from './checks.mjs';
export { generateId } from './cluster.mjs';
export { enterMountNamespace, fillDisk, mountDisk } from './disks.mjs';
export { startBlockingProxies, startHttpProxies, startTcpProxies } from './proxies.mjs';

export const DAY_MILLIS = 86_400_000;
export const generateText = (length) => randomBytes(length).toString('base64url').slice(0, length);
export const buildEdit = (patient, op, record, text, options) => ({
  patient,
  operations: [{ op, record, text }],
  ...options,
});

/**
 * Starts a cluster and calls `setUp(cluster)`. Then calls each function of `scenarios`, an object by name, with
 * `(cluster, kind, logValues)` for each client kind in `kinds`, all concurrently.
 * Exits with 2 after an error, else with 1 after a failure.
 */
export async function runScenarios(scenarios, { kinds = ['java', 'node', 'browser'], setUp } = {}) {
  const cluster = new Cluster();
  let exitCode = 0;
  const reportError = (label, error) => {
    console.log(`ERROR ${label}: ${error.stack}`);
    exitCode = 2;
  };
  const runScenario = async (name, kind) => {
    const label = `${name} [${kind}]`;
    try {
      await scenarios[name](cluster, kind, (values) =>
        console.log(`${label}: ${JSON.stringify(values)}`),
      );
      console.log(`PASS ${label}`);
    } catch (error) {
      if (!(error instanceof CheckFailure)) {return reportError(label, error);}
      console.log(`FAIL ${label}: ${error.message}`);
      exitCode ||= 1;
    }
  };
  try {
    await cluster.start();
    await setUp?.(cluster);
    await Promise.all(
      Object.keys(scenarios).flatMap((name) => kinds.map((kind) => runScenario(name, kind))),
    );
  } catch (error) {
    reportError('setup', error);
  }
  await closeBrowser();
  await cluster.stop();
  process.exit(exitCode);
}
