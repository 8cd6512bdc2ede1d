// A cluster and its console in a browser, for one test file. The tablet has lost patient p2.
import assert from 'node:assert/strict';
import { waitForTexts } from '../../../clients/typescript/test/support/browser.js';
import { createEdit, TestCluster } from '../../../clients/typescript/test/support/cluster.js';
import { getButton, openPage } from './page.js';

export const VIEWPORT = { width: 1280, height: 800 };
export const MARKUP = '<b>dose</b> & more';
export let cluster, browser, page, errors, changes, dialog, deviceToken;

export async function openConsole(policy) {
  cluster = await TestCluster.start([], [], policy);
  deviceToken = cluster.createToken({ sub: 'nurse-1', device: 'tablet-1' });
  await cluster.addMember('north', 'nurse-1');
  for (const patient of ['p1', 'p2', 'p3']) {
    await cluster.assignPatient(patient, ['north']);
  }
  await cluster.assignPatient('p2', []);
  ({ browser, page, errors, changes } = await openPage(`${cluster.urls[0]}/console/`, VIEWPORT));
  assert.deepEqual(errors, []);
  dialog = page.getByRole('dialog');
}

export function closeConsole() {
  return Promise.all([browser?.close(), cluster?.stop()]);
}

export function getPanel(name) {
  return page.getByRole('region', { name, exact: true });
}

export function getSectionLink(name) {
  return page.getByRole('navigation').getByRole('link', { name });
}

export async function openSection(name) {
  await getSectionLink(name).click();
  await getSectionLink(name).and(page.locator('[aria-current]')).waitFor();
}

export async function signIn(token) {
  await page.getByLabel('token').fill(token);
  await page.getByRole('button', { name: 'Sign in' }).click();
}

export async function pullPage(cursor, waitSeconds = 0) {
  const body = { cursor, waitSeconds, store: 'store-1' };
  return (await cluster.sendRequest('POST', '/v1/teams/north/pull', body, deviceToken)).cursor;
}

/** Pushes an edit of p2, which the tablet has lost, for each key of `editsByKey`. */
export function pushHeldEdits(editsByKey) {
  return cluster.pushEdits(
    Object.entries(editsByKey).map(([key, [record, set]]) => ({
      key,
      ...createEdit('p2', record, set),
    })),
    { token: deviceToken, expectedStatus: 'held' },
  );
}

/** Each note has its key as its record ID. */
export function pushHeldNotes(...keys) {
  return pushHeldEdits(Object.fromEntries(keys.map((key) => [key, [key, { note: MARKUP }]])));
}

export async function readFields(record, patient = 'p2') {
  const { records } = await cluster.sendRequest('GET', `/v1/admin/patients/${patient}`);
  return records.find((entry) => entry.record === record)?.fields;
}

export function discardWrites(...keys) {
  return Promise.all(
    keys.map((key) => cluster.sendRequest('POST', `/v1/admin/patients/p2/held/${key}/discard`)),
  );
}

export function getReviewButton(key) {
  return getButton(
    getPanel('Held writes').locator('li', { has: page.getByText(key, { exact: true }) }),
    'Review',
  );
}

/** A search refreshes the list without waiting for the next poll. */
export async function openReview(key, groupKeys = [key]) {
  await searchPanel('Held writes', '');
  await getReviewButton(key).click();
  await waitForTexts(dialog.locator('.key'), groupKeys);
}

export async function searchPanel(name, text, sectionName = name) {
  await openSection(sectionName);
  await getPanel(name).getByRole('searchbox').fill(text);
  await page.keyboard.press('Enter');
}
