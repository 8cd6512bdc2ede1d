import assert from 'node:assert/strict';
import { once } from 'node:events';
import { existsSync } from 'node:fs';
import { createServer } from 'node:http';
import { delimiter, join } from 'node:path';
import { fileURLToPath } from 'node:url';
import { build } from 'esbuild';
import { chromium } from 'playwright-core';
import { waitUntil } from './cluster.js';
import { createTemporaryDirectory } from './files.js';

const PROGRAM_NAMES = ['chromium', 'chromium-browser', 'google-chrome'];
const ACTION_TIMEOUT_MILLIS = 60_000;

/** Returns the environment variable `variable`, or else the path of one of `names` on PATH. */
export function findProgram(names, variable) {
  const directories = process.env.PATH.split(delimiter);
  const path =
    process.env[variable] ??
    names.flatMap((name) => directories.map((directory) => join(directory, name))).find(existsSync);
  if (!path) {
    throw new Error(`none of ${names.join(', ')} is on PATH; install one or set ${variable}`);
  }
  return path;
}

/** Starts headless Chromium. Its profile is on disk, because IndexedDB is otherwise kept in memory. */
export async function launchBrowser(profileDirectory, options = {}) {
  const browser = await chromium.launchPersistentContext(profileDirectory, {
    executablePath: findProgram(PROGRAM_NAMES, 'CHROMIUM_PATH'),
    args: ['--disable-gpu', '--disable-quic'],
    ...options,
  });
  browser.setDefaultTimeout(ACTION_TIMEOUT_MILLIS);
  return browser;
}

/** Returns the response bodies, by path, of a page that runs the module at `moduleUrl`. */
export async function bundleModule(moduleUrl) {
  const { outputFiles } = await build({
    entryPoints: [fileURLToPath(moduleUrl)],
    bundle: true,
    globalName: 'bundle',
    write: false,
  });
  return {
    '/': '<!doctype html><script src="/bundle.js"></script>',
    '/bundle.js': outputFiles[0].text,
  };
}

/**
 * Serves a page on which the exports of the module at `moduleUrl` are `globalThis.bundle`.
 *
 * @param files further response bodies by path
 */
export async function serveModule(moduleUrl, files = {}) {
  const bodies = { ...files, ...(await bundleModule(moduleUrl)) };
  const server = createServer(({ url }, response) =>
    response.writeHead(url in bodies ? 200 : 404, { Connection: 'close' }).end(bodies[url]),
  );
  await once(server.listen(0, '127.0.0.1'), 'listening');
  return { origin: `http://127.0.0.1:${server.address().port}`, close: () => server.close() };
}

/** Opens a page with the exports of browser-bundle.js in a new browser, which `close` ends. */
export async function openBundlePage() {
  const browser = await launchBrowser(createTemporaryDirectory());
  const server = await serveModule(new URL('browser-bundle.js', import.meta.url));
  const page = await browser.newPage();
  await page.goto(server.origin);
  return { page, close: () => browser.close().finally(server.close) };
}

/** Waits until the elements of `locator` have exactly the texts `expected`. */
export function waitForTexts(locator, expected) {
  return waitUntil(async () => assert.deepEqual(await locator.allTextContents(), expected));
}

/** Saves a screenshot for the documentation if SCREENSHOT_DIRECTORY is set. */
export async function saveScreenshot(page, fileName) {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) {
    await page.screenshot({ path: join(directory, fileName), animations: 'disabled' });
  }
}
