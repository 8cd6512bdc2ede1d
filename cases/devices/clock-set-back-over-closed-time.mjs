// A team is hidden after maxOfflineDuration, also if the clock is set back over the time for which the client was closed.
import { assertTrue, runScenarios, sleep } from '../harness/index.mjs';

const MAX_OFFLINE_MILLIS = 30_000;

const createScenario = (setsClockBack) => async (cluster, kind) => {
  const { patient, device } = await cluster.createFixture(kind, {
    maxOfflineDurationMillis: MAX_OFFLINE_MILLIS,
  });
  await device.close();
  const closeMillis = Date.now();
  await sleep(MAX_OFFLINE_MILLIS + 2000);
  if (setsClockBack) {
    await device.setClockOffset(closeMillis - Date.now());
  }
  await device.open(device.options);
  assertTrue(!(await device.isVisible(patient)), 'the patient is shown after maxOfflineDuration');
};

await runScenarios(
  {
    'the clock is set back': createScenario(true),
    'control: the clock runs': createScenario(false),
  },
  { kinds: ['java', 'node', 'browser'] },
);
