// Times the client in Node.js and Chromium. See docs/reference/performance.md.
import { existsSync, readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { parseArgs } from 'node:util';
import { deserialize, serialize } from 'node:v8';
import { openSqliteStore } from '@epochsync/client/sqlite';
import { launchBrowser, serveModule } from '../test/support/browser.js';
import { createTemporaryDirectory } from '../test/support/files.js';
import { recordStages } from './record-stages.js';
import { replayStages } from './replay-stages.js';

function measureNode(stages) {
  const path = join(createTemporaryDirectory(), 'store.db');
  return replayStages(stages, () => openSqliteStore(path));
}

async function measureChromium(stages) {
  const server = await serveModule(
    new URL('replay-stages.js', import.meta.url),
    Object.fromEntries(stages.map(({ body }, index) => [`/${index}`, body])),
  );
  const browser = await launchBrowser(createTemporaryDirectory());
  const page = await browser.newPage();
  await page.goto(server.origin);
  const durations = await page.evaluate(
    async (stages) => {
      for (const [index, stage] of stages.entries()) {
        stage.body = await (await fetch(`/${index}`)).arrayBuffer();
      }
      const { replayStages, openIndexedDbStore } = globalThis.bundle;
      return replayStages(stages, () => openIndexedDbStore('benchmark'));
    },
    stages.map(({ name, changeCount }) => ({ name, changeCount })),
  );
  await browser.close();
  server.close();
  return durations;
}

const { recording, runs } = parseArgs({
  options: {
    recording: { type: 'string', default: join(createTemporaryDirectory(), 'recording') },
    runs: { type: 'string', default: '3' },
  },
}).values;
if (!existsSync(recording)) {
  writeFileSync(recording, serialize(await recordStages()));
}
const stages = deserialize(readFileSync(recording));
const table = Object.fromEntries(
  stages.map(({ name, body }) => [name, { 'wire bytes': body.length }]),
);
for (const [environment, measure] of [
  ['Node.js', measureNode],
  ['Chromium', measureChromium],
]) {
  for (let run = 1; run <= Number(runs); run++) {
    for (const [name, durationMillis] of Object.entries(await measure(stages))) {
      (table[name] ??= {})[`${environment} ${run} (ms)`] = Math.round(durationMillis);
    }
  }
}
console.table(table);
