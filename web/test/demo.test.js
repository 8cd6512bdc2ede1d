// The tests are the steps of one session, and run in order.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { get } from 'node:http';
import { after, before, it } from 'node:test';
import {
  launchBrowser,
  saveScreenshot,
  waitForTexts,
} from '../../clients/typescript/test/support/browser.js';
import { startCommand } from '../../clients/typescript/test/support/cluster.js';
import { createTemporaryDirectory } from '../../clients/typescript/test/support/files.js';

const HELD_NOTE = 'Wound is healing. No redness today.';
const pageErrors = [];
let demo, browser, page, north, south, administrator;

before(async () => {
  demo = await startCommand(['demo', '--port=0']);
  browser = await launchBrowser(createTemporaryDirectory(), {
    viewport: { width: 1440, height: 780 },
  });
  page = await browser.newPage();
  page.on('pageerror', (error) => pageErrors.push(error));
  await page.goto(demo.urls[0]);
  [north, south, administrator] = ['Team North', 'Team South', 'Administrator'].map((name) =>
    page.getByRole('region', { name }),
  );
});

after(() => Promise.all([browser?.close(), demo?.stop()]));

async function setOnline(tablet, checked) {
  await tablet.getByRole('switch', { checked: !checked }).click();
  await tablet.getByRole('switch', { checked }).waitFor();
}

async function selectPatient(tablet, patient) {
  await tablet.getByRole('button', { name: patient }).click();
  await tablet.locator('[aria-current=true]', { hasText: patient }).waitFor();
}

async function writeNote(tablet, patient, note) {
  await selectPatient(tablet, patient);
  await tablet.getByLabel('Visit note').fill(note);
  await tablet.getByRole('button', { name: 'Save' }).click();
  await tablet.getByLabel('Chart').getByText(note).waitFor();
}

/** Clicks the administrator's button `name` for `patient`, and waits until the server has the change. */
async function changePatient(patient, name) {
  const row = page.locator('#assignments li', { hasText: patient });
  const acknowledgement = page.waitForResponse(
    (response) => response.url().includes('/admin/') && response.request().postData() !== null,
  );
  await row.getByRole('button', { name }).click();
  assert.equal((await acknowledgement).status(), 200);
}

function waitForPatients(tablet, patients) {
  return waitForTexts(tablet.getByLabel('Patients').locator('code'), patients);
}

function waitForLogEntry(tablet, hasText) {
  return tablet.getByLabel('Sync log').locator('li', { hasText }).waitFor();
}

it("shows each tablet only its team's patients", async () => {
  await waitForPatients(north, ['p-101', 'p-102', 'p-103']);
  await waitForPatients(south, ['p-103', 'p-104', 'p-105']);
});

it('explains what was removed, gained and held after a reconnection', async () => {
  await setOnline(north, false);
  await writeNote(north, 'p-101', HELD_NOTE);
  await changePatient('p-101', 'South');
  await changePatient('p-104', 'North');
  await waitForPatients(south, ['p-101', 'p-103', 'p-105']);
  await waitForPatients(north, ['p-101', 'p-102', 'p-103']);

  await setOnline(north, true);

  await waitForPatients(north, ['p-102', 'p-103', 'p-104']);
  await waitForLogEntry(north, /Removed p-101 .* access_revoked/);
  await waitForLogEntry(north, /Gained p-104 .* access_gained/);
  await waitForLogEntry(north, /Held .* p-101 .* access_revoked/);
  await administrator.getByRole('button', { name: 'Release' }).waitFor();
  await selectPatient(south, 'p-101');
  assert.equal(await south.getByText(HELD_NOTE).count(), 0);
  await saveScreenshot(page, 'demo.png');
});

it('delivers a released note to the new team', async () => {
  await administrator.getByRole('button', { name: 'Release' }).click();

  await south.getByLabel('Chart').getByText(HELD_NOTE).waitFor();
  await waitForLogEntry(north, /Applied .* p-101/);
  await waitForTexts(north.getByText(HELD_NOTE), []);
});

it('keeps a queued note across a reload, and shows its markup as text', async () => {
  const note = '<b>Dose</b> < 5 mg & "stable"';
  await setOnline(south, false);
  await writeNote(south, 'p-103', note);

  await page.reload();
  await south.getByText('Queued: note for p-103').waitFor();
  await setOnline(south, true);

  await selectPatient(north, 'p-103');
  await north.getByLabel('Chart').getByText(note).waitFor();
});

it('keeps a selection that is made while a change is stored', async () => {
  await selectPatient(south, 'p-103');
  await north.getByLabel('Visit note').fill('Saved during the selection');
  await north.getByRole('button', { name: 'p-104' }).evaluate((button) => {
    button.closest('.tablet').querySelector('form').requestSubmit();
    button.click();
  });

  await south.getByLabel('Chart').getByText('Saved during the selection').waitFor();
  await waitForTexts(north.locator('[aria-current=true] code'), ['p-104']);
});

it('deletes a purged patient and its queued note', async () => {
  await setOnline(north, false);
  await writeNote(north, 'p-102', 'Written before the purge');
  await changePatient('p-102', 'Purge');

  await setOnline(north, true);

  await waitForLogEntry(north, /Removed p-102 .* purged/);
  await waitForLogEntry(north, /Rejected .* p-102 .* purged/);
  await waitForTexts(page.getByText(/Boris|Written before the purge/), []);
});

it('tells a second tab that the store is in use', async () => {
  const secondPage = await browser.newPage();
  await secondPage.goto(demo.urls[0]);
  await secondPage.getByText('already open in this or another tab').waitFor();
});

it('links to a signed-in console', async () => {
  const [consolePage] = await Promise.all([
    browser.waitForEvent('page'),
    page.getByRole('link', { name: 'Operator console' }).click(),
  ]);
  await consolePage.getByLabel('Purges').getByText('p-102').first().waitFor();
  assert.doesNotMatch(consolePage.url(), /token/);
});

it('serves its tokens only to a loopback host name', async () => {
  const [response] = await once(
    get(`${demo.urls[0]}config.json`, { headers: { Host: 'other.invalid' } }),
    'response',
  );
  assert.equal(response.resume().statusCode, 403);
});

it('throws no uncaught error', () => assert.deepEqual(pageErrors, []));
