import assert from 'node:assert/strict';
import axe from 'axe-core';
import { launchBrowser } from '../../../clients/typescript/test/support/browser.js';
import { createTemporaryDirectory } from '../../../clients/typescript/test/support/files.js';

export const PHONE_VIEWPORT = { width: 375, height: 740 };

/**
 * Opens `url` in a new browser. `errors` collects the page's uncaught errors and policy violations,
 * and `changes` its administrator calls other than reads.
 */
export async function openPage(url, viewport) {
  const browser = await launchBrowser(createTemporaryDirectory(), { viewport });
  const page = await browser.newPage();
  const errors = [];
  const changes = [];
  page.on('pageerror', (error) => errors.push(error));
  page.on('console', (message) => {
    if (/Content.Security.Policy/.test(message.text())) {
      errors.push(message.text());
    }
  });
  page.on('request', (request) => {
    // While a test adds or removes a route, a CORS preflight can be reported too.
    if (request.url().includes('/v1/admin/') && !['GET', 'OPTIONS'].includes(request.method())) {
      changes.push(request);
    }
  });
  await page.goto(url);
  return { browser, page, errors, changes };
}

/** Returns a promise and the function that resolves it. Node.js 20 lacks `Promise.withResolvers`. */
export function createSignal() {
  let resolve;
  const promise = new Promise((resolvePromise) => (resolve = resolvePromise));
  return { promise, resolve };
}

export function getButton(parent, name) {
  return parent.getByRole('button', { name, exact: true });
}

/** Clicks the dialog's button `name`, waits for the `outcome`, and closes the dialog. */
export async function confirmDecision(page, name, outcome) {
  const dialog = page.getByRole('dialog');
  await getButton(dialog, name).click();
  await dialog.getByText(outcome).first().waitFor();
  await getButton(dialog, 'Close').click();
}

/** Clicks the dialog's button `name` and then its confirmation, and waits like `confirmDecision`. */
export async function confirmRiskyDecision(page, name, outcome) {
  await getButton(page.getByRole('dialog'), name).click();
  await confirmDecision(page, `Yes, ${name.toLowerCase()}`, outcome);
}

export function assertIdempotencyHeaders(changes) {
  assert.notEqual(changes.length, 0);
  for (const request of changes) {
    const headers = request.headers();
    assert.match(
      headers['idempotency-key'],
      /^[\da-f-]{36}$/,
      `${request.method()} ${request.url()}`,
    );
    assert.match(headers['request-expires'], /^\d{4}-.*Z$/);
  }
}

/** Asserts that the page does not scroll sideways, and that `locator` is within its width. */
export async function assertWithinViewport(page, locator) {
  const { width } = page.viewportSize();
  const box = await locator.boundingBox();
  assert.ok(box.x >= 0 && box.x + box.width <= width, `${JSON.stringify(box)} exceeds ${width} px`);
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width);
}

/** Asserts that axe-core finds no violation of WCAG 2.1 A or AA, at this size and at a phone's. */
export async function assertAccessible(page) {
  await page.evaluate(axe.source);
  for (const viewport of [PHONE_VIEWPORT, page.viewportSize()]) {
    await page.setViewportSize(viewport);
    const { violations } = await page.evaluate(() =>
      globalThis.axe.run({ runOnly: ['wcag2a', 'wcag2aa', 'wcag21a', 'wcag21aa'], preload: false }),
    );
    assert.deepEqual(
      violations.flatMap(({ id, nodes }) => nodes.map(({ html }) => `${id}: ${html}`)),
      [],
    );
    await assertWithinViewport(page, page.locator('main'));
  }
}

export function hasFocus(locator) {
  return locator.evaluate((element) => element === document.activeElement);
}

/** Presses Tab until `locator` has the focus, and fails if that takes more than `maxPressCount`. */
export async function moveFocus(locator, maxPressCount) {
  for (let pressCount = 0; !(await hasFocus(locator)); pressCount++) {
    assert.ok(
      pressCount < maxPressCount,
      `${maxPressCount} presses of Tab did not reach ${locator}`,
    );
    await locator.page().keyboard.press('Tab');
  }
}

/** Reaches `locator` like `moveFocus`, waits until it is enabled, and presses Enter. */
export async function activateByKeyboard(locator, maxPressCount) {
  await moveFocus(locator, maxPressCount);
  await locator.and(locator.page().locator(':not([aria-disabled=true])')).waitFor();
  await locator.page().keyboard.press('Enter');
}

/** Returns all text of the page, of its form controls, and of every kind of storage that it uses. */
export function readAllText(page) {
  return page.evaluate(async () => {
    const getResult = (request) =>
      new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
    const values = [document.body.textContent, { ...localStorage }, { ...sessionStorage }];
    values.push(Array.from(document.querySelectorAll('textarea'), ({ value }) => value));
    for (const { name } of await indexedDB.databases()) {
      const database = await getResult(indexedDB.open(name));
      for (const store of database.objectStoreNames) {
        values.push(await getResult(database.transaction(store).objectStore(store).getAll()));
      }
      database.close();
    }
    return JSON.stringify(values, (_, value) =>
      ArrayBuffer.isView(value) ? new TextDecoder().decode(value) : value,
    );
  });
}
