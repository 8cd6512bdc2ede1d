// The tests are the steps of one session with the five example patients, and run in order.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { get } from 'node:http';
import { after, before, it } from 'node:test';
import { waitForTexts } from '../../clients/typescript/test/support/browser.js';
import {
  startCommand,
  TestCluster,
  waitUntil,
} from '../../clients/typescript/test/support/cluster.js';
import {
  activateByKeyboard,
  assertAccessible,
  assertIdempotencyHeaders,
  assertWithinViewport,
  confirmDecision,
  confirmRiskyDecision,
  getButton,
  hasFocus,
  openPage,
  PHONE_VIEWPORT,
  readAllText,
} from './support/page.js';

const HELD_NOTE = 'Wound is healing. No redness today.';
let demo, browser, page, errors, changes, north, south, administrator;

before(async () => {
  demo = await startCommand(['demo', '--port=0', '--patients-per-team=0']);
  ({ browser, page, errors, changes } = await openPage(demo.urls[0], { width: 1440, height: 820 }));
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
  await saveNote(tablet, note);
}

async function saveNote(tablet, note) {
  await tablet.getByRole('textbox').fill(note);
  await getButton(tablet, 'Save').click();
  await tablet.getByLabel('Chart').getByText(note).waitFor();
}

function getPatientButton(patient, name) {
  return getButton(page.locator('#assignments li', { hasText: patient }), name);
}

async function assignPatient(patient, team, buttonName = team) {
  await getPatientButton(patient, buttonName).click();
  await administrator.getByText(`${patient} is now assigned to ${team}.`).waitFor();
}

async function purgePatient(patient) {
  await getPatientButton(patient, 'Purge').click();
  await confirmDecision(page, 'Purge permanently', `${patient} is purged.`);
}

/** Returns the fields that the server stores for the note that contains `text`. */
async function readNoteFields(patient, text) {
  const { records } = await sendAdminRequest(`patients/${patient}`);
  return records.find(({ fields }) => fields.note?.includes(text)).fields;
}

function waitForErasure(pattern) {
  return waitUntil(async () =>
    assert.equal((await readAllText(page)).match(pattern)?.[0], undefined),
  );
}

function waitForPatients(tablet, patients) {
  return waitForTexts(tablet.getByLabel('Patients').locator('code'), patients);
}

function waitForLogEntry(tablet, hasText) {
  return tablet.getByLabel('Sync log').locator('li', { hasText }).first().waitFor();
}

it("shows each tablet only its team's patients", async () => {
  await waitForPatients(north, ['p-101', 'p-102', 'p-103']);
  await waitForPatients(south, ['p-103', 'p-104', 'p-105']);
});

it('shows the time of an offline chart, and the progress of its catch-up', async () => {
  await selectPatient(north, 'p-103');
  await north.getByLabel('Chart').getByText('Live').waitFor();
  await setOnline(north, false);
  await north
    .getByLabel('Chart')
    .getByText(/As of \w+ \d+:\d\d/)
    .waitFor();
  await writeNote(south, 'p-103', 'Written while North was offline.');
  await waitForLogEntry(south, /note for p-103 is saved/);

  const delayedRoutes = [];
  const isNorthPull = ({ pathname }) => pathname === '/v1/teams/north/pull';
  await page.route(isNorthPull, (route) =>
    route.request().postData()?.includes('priorityPatients')
      ? route.continue()
      : delayedRoutes.push(route),
  );
  await setOnline(north, true);
  await north.getByLabel('Chart').getByText('Written while North was offline.').waitFor();
  await north.getByRole('progressbar', { name: '0 of 1 change' }).waitFor();

  await waitUntil(() => assert.equal(delayedRoutes.length, 1));
  await delayedRoutes[0].continue();
  await page.unroute(isNorthPull);
  await north.getByLabel('Chart').getByText('Live').waitFor();
  assert.equal(await north.getByRole('progressbar').count(), 0);
});

it('explains what was removed, gained and held after a reconnection', async () => {
  await setOnline(north, false);
  await writeNote(north, 'p-101', HELD_NOTE);
  await assignPatient('p-101', 'South');
  await assignPatient('p-104', 'North');
  await waitForPatients(south, ['p-101', 'p-103', 'p-105']);
  await waitForPatients(north, ['p-101', 'p-102', 'p-103']);

  await setOnline(north, true);

  await waitForPatients(north, ['p-102', 'p-103', 'p-104']);
  await waitForLogEntry(north, /Removed p-101 .* access_revoked/);
  await waitForLogEntry(north, /Gained p-104 .* access_gained/);
  await waitForLogEntry(north, /Held .* p-101 .* access_revoked/);
  await getButton(administrator, 'Review').waitFor();
  await selectPatient(south, 'p-101');
  assert.equal(await south.getByText(HELD_NOTE).count(), 0);
  await waitForErasure(HELD_NOTE);
});

it('still shows the reasons after a reload', async () => {
  await page.reload();

  await north.getByLabel('Chart').getByText('arrived after the reassignment').waitFor();
  await waitForLogEntry(north, /Removed p-101 .* access_revoked/);
});

it('logs no error of the requests that a reload has aborted', async () => {
  for (let reloadCount = 0; reloadCount < 3; reloadCount++) {
    await page.reload();
    await getButton(administrator, 'Review').waitFor();
  }

  assert.deepEqual(await page.getByLabel('Sync log').getByText('NetworkError').allInnerTexts(), []);
});

it('shows the tablets after a start without a reachable node, and reconnects', async () => {
  await page.route('**/v1/**', (route) => route.abort());
  await page.reload();

  await waitForPatients(north, ['p-102', 'p-103', 'p-104']);
  await waitForLogEntry(north, 'NetworkError');
  await administrator.getByText('No node is available').first().waitFor();
  await page.unrouteAll();
  await getButton(administrator, 'Review').waitFor();
});

it('delivers a released note to the new team', async () => {
  await getButton(administrator, 'Review').click();
  await confirmDecision(page, 'Release to the chart', 'Applied as');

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
  await north.getByRole('textbox').fill('Saved during the selection');
  await north.getByRole('button', { name: 'p-104' }).evaluate((button) => {
    button.closest('.tablet').querySelector('form').requestSubmit();
    button.click();
  });

  await south.getByLabel('Chart').getByText('Saved during the selection').waitFor();
  await waitForTexts(north.locator('[aria-current=true] code'), ['p-104']);
});

it('keeps a draft with its patient across selections and a reload', async () => {
  await north.getByRole('textbox').fill('Walked');

  await selectPatient(north, 'p-103');
  assert.equal(await north.getByRole('textbox').inputValue(), '');
  await page.reload();
  await selectPatient(north, 'p-104');

  assert.equal(await north.getByRole('textbox').inputValue(), 'Walked');
});

it('keeps a note with a patient that is reassigned during the typing', async () => {
  await north.getByRole('textbox').press('End');
  await getPatientButton('p-104', 'South').dispatchEvent('click');
  await page.keyboard.type(' 60 m');
  await north.getByText('p-104 is no longer on this tablet.').waitFor();
  await page.keyboard.type(' unaided');
  assert.equal(await north.getByText('Dev Fixture').count(), 0);

  await getButton(north, 'Save').click();

  await getButton(administrator, 'Review').click();
  await page
    .getByRole('dialog', { name: 'p-104' })
    .getByLabel('Result')
    .getByText('Walked 60 m unaided')
    .waitFor();
  await confirmDecision(page, 'Release to the chart', 'Applied as');
});

it("releases a note's offline saves together, and ends with the final text", async () => {
  await setOnline(south, false);
  await writeNote(south, 'p-104', 'Draft.');
  await getButton(south.getByLabel('Notes').locator('li', { hasText: 'Draft.' }), 'Edit').click();
  await saveNote(south, 'The final text.');
  await assignPatient('p-104', 'North');
  await setOnline(south, true);
  await waitUntil(async () => assert.equal(await getButton(administrator, 'Review').count(), 2));

  await getButton(administrator, 'Review').first().click();
  await confirmDecision(page, 'Release all 2 to the chart', 'Applied as versions');

  await selectPatient(north, 'p-104');
  await waitForTexts(north.getByLabel('Notes').getByText(/Draft\.|final text/), [
    'The final text.',
  ]);
  await waitForTexts(administrator.locator('.key'), []);
});

it('holds an edit of a note that changed after its form opened, beside the chart', async () => {
  for (const tablet of [north, south]) {
    await selectPatient(tablet, 'p-103');
    await getButton(tablet.locator('li', { hasText: 'Glucose 128' }), 'Edit').click();
  }
  await saveNote(north, 'Glucose 182');
  await south.getByLabel('Notes').getByText('Glucose 182').waitFor();

  await saveNote(south, 'Glucose 281');

  await south.getByLabel('Held and rejected writes').getByText('Glucose 281').waitFor();
  await waitForTexts(south.getByLabel('Notes').getByText('Glucose'), ['Glucose 182']);
});

it("keeps a note's author and time when it is edited", async () => {
  const getHint = (tablet, hasText) =>
    tablet.getByLabel('Notes').locator('li', { hasText }).locator('.hint');
  const original = (await getHint(north, 'Dose').innerText()).trim();
  const { author, writtenAt } = await readNoteFields('p-103', 'Dose');
  assert.ok(author && writtenAt);
  await getButton(north.locator('li', { hasText: 'Dose' }), 'Edit').click();

  await saveNote(north, 'Dose corrected');

  await getHint(south, 'Dose corrected').getByText(`${original} · edited by`).waitFor();
  const edited = await readNoteFields('p-103', 'Dose corrected');
  assert.deepEqual([edited.author, edited.writtenAt], [author, writtenAt]);
  assert.notEqual(edited.editor, author);
});

it('erases a discarded note from the tablet, and keeps it for reviewers until it is purged', async () => {
  const copyCount = (await readAllText(page)).match(/Glucose 281/g).length;
  assert.ok(copyCount >= 2, 'readAllText must find the note on the page and in IndexedDB');
  await getButton(administrator, 'Review').click();

  await confirmRiskyDecision(page, 'Discard', 'Discarded.');

  await waitForLogEntry(south, /Rejected .* p-103 .* discarded/);
  await waitForErasure('Glucose 281');
  await getButton(administrator, 'Discarded').click();
  await getButton(administrator, 'Read').click();
  await page.getByRole('dialog').getByText('Glucose 281').waitFor();
  await getButton(page.getByRole('dialog'), 'Purge').click();
  await confirmDecision(page, 'Purge permanently', 'Purged.');
  await administrator.getByText('No write is discarded.').waitFor();
  await getButton(administrator, 'Held').click();
});

/** Edits one note on both tablets, so that the edit of South is held. */
async function createConflict(appliedText, heldText) {
  for (const tablet of [north, south]) {
    await getButton(
      tablet.getByLabel('Notes').locator('li', { hasText: 'Glucose' }),
      'Edit',
    ).click();
  }
  await saveNote(north, appliedText);
  await south.getByLabel('Notes').getByText(appliedText).waitFor();
  await saveNote(south, heldText);
  await south.getByText(`In the chart now: ${appliedText}`).waitFor();
}

it('tells a teammate that a write awaits review, without its text', async () => {
  await createConflict('Glucose 140', 'Glucose 410');

  await north.getByText('Awaiting review, and not in this chart: 1 write of nurse-2.').waitFor();
  assert.equal(await north.getByText('Glucose 410').count(), 0);
  await assertAccessible(page);
});

it('withdraws a held write on the tablet, but not while it is offline', async () => {
  await setOnline(south, false);
  await getButton(south, 'Withdraw').click();
  await getButton(page, 'Yes, withdraw').click();
  await page.getByText('the tablet is offline').waitFor();
  await page.keyboard.press('Escape');
  await setOnline(south, true);

  await getButton(south, 'Withdraw').click();
  await confirmDecision(page, 'Yes, withdraw', 'Withdrawn.');

  await administrator.getByText('No write is held.').waitFor();
  await waitForErasure(/Glucose 410|Awaiting review/);
  await waitForLogEntry(south, /Withdrawn The held note for p-103/);
  assert.equal((await readNoteFields('p-103', 'Glucose')).note, 'Glucose 140');
});

it('replaces a held write on the tablet by keyboard, without a reviewer', async () => {
  await createConflict('Glucose 150', 'Glucose 155');
  await south.getByRole('switch').focus();

  await activateByKeyboard(getButton(south, 'Replace'), 5);
  await page.keyboard.press('End');
  await page.keyboard.type(', measured again');
  await activateByKeyboard(getButton(south, 'Save'), 2);

  await north.getByLabel('Notes').getByText('Glucose 155, measured again').waitFor();
  await administrator.getByText('No write is held.').waitFor();
  await waitForTexts(south.locator('.write'), []);
  assert.ok(await hasFocus(getButton(south, 'Save')));
  assert.equal((await readNoteFields('p-103', 'Glucose')).author, 'nurse-1');
});

it('holds a replacement if the note changed again after its form opened', async () => {
  await createConflict('Glucose 160', 'Glucose 165');
  await getButton(south, 'Replace').click();
  await getButton(north.locator('li', { hasText: 'Glucose' }), 'Edit').click();
  await saveNote(north, 'Glucose 170');
  await south.getByText('In the chart now: Glucose 170').waitFor();

  await saveNote(south, 'Glucose 166');

  await waitForTexts(south.getByLabel('Held and rejected').locator('li > .text'), ['Glucose 166']);
  assert.equal((await readNoteFields('p-103', 'Glucose')).note, 'Glucose 170');
});

async function saveReplacement(text) {
  await getButton(south, 'Replace').click();
  await south.getByRole('textbox').fill(text);
  await getButton(south, 'Save').click();
}

async function sendAdminRequest(path, body) {
  const { baseUrls, adminToken } = await (await fetch(`${demo.urls[0]}config.json`)).json();
  const cluster = Object.assign(new TestCluster(), { adminUrl: baseUrls[0] });
  return cluster.sendRequest(body ? 'POST' : 'GET', `/v1/admin/${path}`, body, adminToken);
}

/** Discards the oldest held write of `patient`, and returns its key. */
async function discardHeldWrite(patient) {
  const [{ key }] = (await sendAdminRequest(`held?patient=${patient}`)).held;
  await sendAdminRequest(`patients/${patient}/held/${key}/discard`, {});
  return key;
}

it('erases the unchanged copy of a held note from its form when the note is discarded', async () => {
  await getButton(south, 'Replace').click();

  await discardHeldWrite('p-103');

  await waitForErasure('Glucose 166');
});

it('keeps a replacement across a reload that loses the answer to its withdrawal', async () => {
  await createConflict('Glucose 171', 'Glucose 172');
  const countRejections = () => south.getByLabel('Sync log').getByText('Rejected').count();
  const rejectionCount = await countRejections();
  await page.route('**/held/withdraw', (route) => route.fetch());
  await saveReplacement('Glucose 173');
  await administrator.getByText('No write is held.').waitFor();
  await waitForTexts(south.getByLabel('Held and rejected').locator('li'), []);

  await page.reload();
  await south.getByLabel('Notes').getByText('Glucose 173').waitFor();
  await page.unrouteAll({ behavior: 'ignoreErrors' });
  await page.reload();

  await north.getByLabel('Notes').getByText('Glucose 173').waitFor();
  await waitForTexts(south.locator('.write'), []);
  assert.equal(await south.getByRole('textbox').inputValue(), '');
  assert.equal(await countRejections(), rejectionCount);
});

it('holds a replacement that is saved after a reassignment', async () => {
  await createConflict('Glucose 174', 'Glucose 175');
  await getButton(south, 'Replace').click();
  await south.getByRole('textbox').fill('Glucose 176');
  await assignPatient('p-103', 'North');
  await south.getByText('If you save this draft, it is held for review.').waitFor();

  await getButton(south, 'Save').click();

  await waitUntil(async () => assert.equal(await getButton(administrator, 'Review').count(), 2));
  assert.equal((await readNoteFields('p-103', 'Glucose')).note, 'Glucose 174');
  await discardHeldWrite('p-103');
  await discardHeldWrite('p-103');
  await assignPatient('p-103', 'North and South', 'Both');
  await waitForTexts(south.locator('.write'), []);
  await waitForPatients(south, ['p-101', 'p-103', 'p-105']);
  await selectPatient(south, 'p-103');
});

it('erases the edited copy of a held note when the note is discarded and purged', async () => {
  await createConflict('Glucose 180', 'Glucose 185');
  await getButton(south, 'Replace').click();
  await south.getByRole('textbox').fill('Glucose 185, edited');
  const key = await discardHeldWrite('p-103');
  await waitForTexts(south.locator('.write'), []);
  assert.equal(await south.getByRole('textbox').inputValue(), 'Glucose 185, edited');

  await sendAdminRequest('purges', { scope: 'write', patient: 'p-103', key });

  await waitForErasure('Glucose 185');
  await waitForLogEntry(south, /Removed The draft for p-103 is erased/);
});

it('tells the author that a reviewer has copied a note into the chart', async () => {
  await getButton(south.locator('li', { hasText: 'Glucose' }), 'Edit').click();
  await setOnline(south, false);
  await saveNote(south, 'Glucose 190');
  await getButton(south.getByLabel('Notes').locator('li', { hasText: 'Glucose' }), 'Edit').click();
  await saveNote(south, 'Glucose 195');
  await getButton(north.locator('li', { hasText: 'Glucose' }), 'Edit').click();
  await saveNote(north, 'Glucose 200');
  await waitUntil(() => readNoteFields('p-103', 'Glucose 200'));
  await setOnline(south, true);
  await waitUntil(async () => assert.equal(await getButton(administrator, 'Review').count(), 2));
  await discardHeldWrite('p-103');
  await waitUntil(async () => assert.equal(await getButton(administrator, 'Review').count(), 1));

  await getButton(administrator, 'Review').click();
  await confirmRiskyDecision(page, 'Copy and overwrite', 'Applied as');

  await waitForLogEntry(south, /Copied The note for p-103 was entered in the chart/);
  await waitForTexts(south.locator('.write'), []);
});

for (const [moment, isFrozenFirst] of [
  ['during', false],
  ['before', true],
]) {
  it(`keeps a saved note if localStorage has lost its writes from ${moment} the save`, async () => {
    const [first, second] = [`First, ${moment}`, `Second, ${moment}`];
    await setOnline(north, false);
    await north.getByRole('textbox').fill(first);
    await north.locator('form').evaluate((form, isFrozenFirst) => {
      const freezeStorage = () => (Storage.prototype.setItem = () => {});
      const steps = [() => form.requestSubmit(), freezeStorage];
      (isFrozenFirst ? steps.reverse() : steps).forEach((runStep) => runStep());
    }, isFrozenFirst);
    await north.getByLabel('Notes').getByText(first).waitFor();

    await page.reload();

    await north.getByLabel('Notes').getByText(first).waitFor();
    assert.equal(await north.getByRole('textbox').inputValue(), isFrozenFirst ? first : '');
    await saveNote(north, second);
    await setOnline(north, true);
    await south.getByLabel('Notes').getByText(second).waitFor();
    assert.equal(await south.getByLabel('Notes').getByText(first).count(), 1);
  });
}

it('applies an edit whose form outlives a save for another patient and a reload', async () => {
  await getButton(south.getByLabel('Notes').locator('li', { hasText: 'Glucose' }), 'Edit').click();
  await south.getByRole('textbox').fill('Glucose 210');
  await writeNote(south, 'p-101', 'Saved in between');
  await page.reload();
  await selectPatient(south, 'p-103');

  await getButton(south, 'Save').click();

  await north.getByLabel('Notes').getByText('Glucose 210').waitFor();
});

it('saves a long paste whole, and keeps one that is too long as a draft', async () => {
  await writeNote(south, 'p-101', `${'Long paste. '.repeat(500)}The end.`);

  const oversizedNote = 'Long paste. '.repeat(100_000);
  await south.getByRole('textbox').fill(oversizedNote);
  await getButton(south, 'Save').click();

  await south.getByRole('alert').getByText('expected at most').waitFor();
  assert.equal((await south.getByRole('textbox').inputValue()).length, oversizedNote.length);
  await getButton(south, 'Cancel').click();
  await getButton(page, 'Erase the draft').click();
  assert.equal(await south.getByRole('textbox').inputValue(), '');
});

it('says that an assignment changed nothing, and purges only after a confirmation', async () => {
  const changeCount = changes.length;

  await getPatientButton('p-102', 'North').dblclick({ delay: 100 });
  await administrator.getByText('Nothing changed for p-102: already assigned.').waitFor();
  await getPatientButton('p-102', 'Purge').dblclick();
  await getButton(page.getByRole('dialog', { name: 'Purge patient p-102' }), 'Cancel').click();

  assert.equal(changes.length, changeCount + 1);
});

it('erases a purged patient, its queued note and its draft', async () => {
  await setOnline(north, false);
  await writeNote(north, 'p-102', 'Written before the purge');
  await north.getByRole('textbox').fill('Drafted before the purge');
  await purgePatient('p-102');

  await setOnline(north, true);

  await waitForLogEntry(north, /Removed p-102 .* purged/);
  await waitForLogEntry(north, /Rejected .* p-102 .* purged/);
  await waitForErasure(/Boris|before the purge/);
});

it('erases the draft for a patient that is purged after the tablet has lost it', async () => {
  await selectPatient(south, 'p-105');
  await south.getByRole('textbox').fill('Draft of a lost patient');
  await assignPatient('p-105', 'North');
  await south.getByText('p-105 is no longer on this tablet.').waitFor();

  await purgePatient('p-105');

  await waitForErasure(/Elsa|Draft of a lost patient/);
  await waitForLogEntry(south, /Removed The draft for p-105 is erased.* purged/);
});

it('fits a phone, with a form of nearly its full width', async () => {
  await page.setViewportSize(PHONE_VIEWPORT);
  await selectPatient(south, 'p-103');

  await assertWithinViewport(page, getButton(south, 'Save'));
  assert.ok((await south.getByRole('textbox').boundingBox()).width > 0.8 * PHONE_VIEWPORT.width);
  await page.getByRole('link', { name: 'Administrator' }).click();
  assert.ok((await administrator.boundingBox()).y < PHONE_VIEWPORT.height / 2);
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
  await consolePage.getByRole('link', { name: 'Purges' }).click();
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

it('sends an idempotency key and an expiry time with each change', () =>
  assertIdempotencyHeaders(changes));

it('throws no uncaught error', () => assert.deepEqual(errors, []));
