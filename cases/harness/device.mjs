/** Controls the clients of drivers/: `java`, `node` (SQLite) and `browser` (IndexedDB). */
import { spawn } from 'node:child_process';
import fs from 'node:fs';
import http from 'node:http';
import { createRequire } from 'node:module';
import { createInterface } from 'node:readline';
import { CheckFailure } from './checks.mjs';
import { startServer } from './proxies.mjs';

const { CASE_DISTRIBUTION, CASE_DRIVERS, CHROMIUM_PATH, PATH } = process.env;
const METHODS = [
  'open',
  'setToken',
  'setClockOffset',
  'collectGarbage',
  'sync',
  'startFollowing',
  'stopFollowing',
  'recheckHeldWrites',
  'close',
  'wipe',
  'openForm',
  'write',
  'listEvents',
  'listWrites',
  'listPatients',
  'getRecords',
];
let browserPromise;

export const PAGE_URL = await startServer(
  http.createServer((request, response) => {
    const isScript = request.url === '/main.js';
    response.setHeader('Content-Type', isScript ? 'text/javascript' : 'text/html');
    response.end(
      isScript
        ? fs.readFileSync(`${CASE_DRIVERS}/browser-bundle.js`)
        : '<script type="module" src="/main.js"></script>',
    );
  }),
);

/** Returns a browser, or with `profileDirectory` a browser context that keeps its storage there. */
function launchBrowser(profileDirectory) {
  const { chromium } = createRequire(`${CASE_DRIVERS}/`)('playwright-core');
  const candidates = ['chromium', 'chromium-browser', 'google-chrome'].flatMap((name) =>
    PATH.split(':').map((directory) => `${directory}/${name}`),
  );
  const options = {
    executablePath: CHROMIUM_PATH ?? candidates.find((candidate) => fs.existsSync(candidate)),
    args: [
      '--disable-gpu',
      '--disable-quic',
      '--no-proxy-server',
      '--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1',
    ],
  };
  return profileDirectory
    ? chromium.launchPersistentContext(profileDirectory, options)
    : chromium.launch(options);
}

export async function closeBrowser() {
  await browserPromise?.then(
    (browser) => browser.close(),
    () => {},
  );
}

async function startPage(profileDirectory) {
  const context = profileDirectory
    ? await launchBrowser(profileDirectory)
    : await (await (browserPromise ??= launchBrowser())).newContext();
  const page = await context.newPage();
  await page.goto(PAGE_URL);
  const sendRequest = (request) =>
    page.evaluate((line) => globalThis.handleLine(line), JSON.stringify(request)).then(JSON.parse);
  return { page, sendRequest };
}

function startProcess(kind) {
  const commandArguments = [`${CASE_DRIVERS}/start-device.sh`, kind, CASE_DISTRIBUTION];
  const child = spawn('sh', commandArguments, { stdio: ['pipe', 'pipe', 'inherit'] });
  const resolvers = new Map();
  const exitPromise = new Promise((resolve, reject) => {
    child
      .on('error', reject)
      .on('exit', (code) => reject(new Error(`the ${kind} driver exited with ${code}`)));
  });
  child.stdin.on('error', () => {});
  createInterface({ input: child.stdout }).on('line', (line) => {
    const response = JSON.parse(line);
    resolvers.get(response.id)(response);
    resolvers.delete(response.id);
  });
  const sendRequest = (request) => {
    const line = JSON.stringify(request);
    // Jackson refuses lone surrogates in member names, so JavaDevice receives them as <d83d> and decodes them.
    child.stdin.write(
      `${kind === 'java' ? line.replace(/(?<!\\)\\u(d[89a-f]..)/g, '<$1>') : line}\n`,
    );
    return Promise.race([
      new Promise((resolve) => resolvers.set(request.id, resolve)),
      exitPromise,
    ]);
  };
  return { sendRequest };
}

function ignoreCheckFailure(error) {
  if (!(error instanceof CheckFailure)) {throw error;}
}

/** Returns an object with METHODS. An exception of the client becomes a CheckFailure. */
export async function startDevice(kind, profileDirectory) {
  const { sendRequest, ...device } =
    kind === 'browser' ? await startPage(profileDirectory) : startProcess(kind);
  let requestCount = 0;
  for (const method of METHODS) {
    device[method] = async (argument) => {
      const { value, error } = await sendRequest({ id: requestCount++, method, argument });
      if (error) {throw new CheckFailure(`${method} failed: ${error}`);}
      return value;
    };
  }
  device.listWriteStatuses = async () =>
    (await device.listWrites()).map((write) => write.split(':')[0]);
  // A read that the client refuses shows nothing.
  device.isVisible = async (patient) =>
    Boolean(
      (await device.getRecords(patient).catch(ignoreCheckFailure)) ||
      (await device.listPatients().catch(ignoreCheckFailure))?.includes(patient),
    );
  return device;
}
