// The steps of an administrator and then of a team's reviewer, which run in order.
import assert from 'node:assert/strict';
import { after, before, it } from 'node:test';
import { saveScreenshot, waitForTexts } from '../../clients/typescript/test/support/browser.js';
import { createEdit } from '../../clients/typescript/test/support/cluster.js';
import {
  closeConsole,
  cluster,
  deviceToken,
  dialog,
  errors,
  getPanel,
  getReviewButton,
  getSectionLink,
  openConsole,
  openReview,
  openSection,
  page,
  pushHeldNotes,
  readFields,
  searchPanel,
  signIn,
} from './support/console.js';
import {
  activateByKeyboard,
  assertAccessible,
  confirmDecision,
  getButton,
  hasFocus,
  moveFocus,
} from './support/page.js';

const NOTE_KEYS = Array.from({ length: 9 }, (_, index) => `note-${index}`);
const VISIT_COUNT = 288;
let panel, queues;

function pushHeldUpdate(patient, key, token) {
  const operations = [{ op: 'update', record: key, set: { pulse: 60 } }];
  return cluster.pushEdits([{ key, patient, operations }], { token, expectedStatus: 'held' });
}

before(async () => {
  await openConsole();
  await cluster.addMember('north', 'nurse-2');
  await cluster.addMember('south', 'nurse-2');
  await cluster.assignPatient('other-p1', ['south']);
  const token = cluster.createToken({ sub: 'nurse-2', device: 'tablet-2' });
  await pushHeldUpdate('other-p1', 'foreign', token);
  await pushHeldUpdate('p1', 'missing', token);
  await cluster.pushEdits([createEdit('p1', 'chart', { dose: 1 })]);
  await cluster.pushEdits(
    [{ key: 'conflicting', baseVersion: 0, ...createEdit('p1', 'chart', { dose: 2 }) }],
    { token: deviceToken, expectedStatus: 'held' },
  );
  await pushHeldNotes(...NOTE_KEYS);
  await cluster.addMember('east', 'nurse-2');
  const patients = Array.from({ length: VISIT_COUNT }, (_, index) => `MRN-${4000 + index}`);
  await cluster.importPatients(patients.map((patient) => ({ patient, teams: ['east'] })));
  await cluster.sendRequest('DELETE', '/v1/admin/teams/east/members/nurse-2');
  await cluster.pushEdits(
    patients.map((patient) => createEdit(patient, 'visit', { pulse: 60 })),
    { token, expectedStatus: 'held' },
  );
  [panel, queues] = ['Held writes', 'Queues by team'].map(getPanel);
});

after(closeConsole);

it('lists the count and the age of each queue, oldest first', async () => {
  await signIn(cluster.createAdminToken());
  await getSectionLink('Held writes').getByText('300').waitFor();
  await openSection('Held writes');

  await panel.getByText('300 writes.').waitFor();
  await waitForTexts(queues.locator('strong'), ['south', 'north', 'east']);
  await waitForTexts(queues.locator('.badge'), ['1 held', '11 held', '288 held']);
  await saveScreenshot(page, 'queue.png');
  await assertAccessible(page);
  await page.evaluate(() => (Date.now = () => new Date().getTime() + 3 * 86_400_000));
  await waitForTexts(queues.locator('time'), Array(3).fill('3 days ago'));
  await page.reload();
});

it('finds one patient among 300 writes, and counts the matches beyond a page', async () => {
  await searchPanel('Held writes', 'mrn-41');
  await panel.getByText(/^100 writes for "mrn-41"/).waitFor();
  await searchPanel('Held writes', 'n-4287');
  await waitForTexts(panel.locator('li strong'), ['MRN-4287']);
  await searchPanel('Held writes', '');
});

it("selects a team, and keeps the focus on its last page's button", async () => {
  await searchPanel('Queues by team', 'NOR', 'Held writes');
  await waitForTexts(queues.locator('strong'), ['north']);
  await activateByKeyboard(queues.getByRole('button', { name: 'north' }), 2);
  await panel.getByText('11 writes.').waitFor();

  await getButton(panel, 'Next').press('Enter');

  await panel.getByText('Page 2').waitFor();
  await panel.getByText('11 writes.').waitFor();
  assert.ok(await getButton(panel, 'Next').isDisabled());
  assert.ok(await hasFocus(getButton(panel, 'Next')));
  await getButton(panel, 'Show all teams').click();
  await panel.getByText('300 writes.').waitFor();
});

it("shows a reviewer only the team's queue, with its total", async () => {
  await getButton(page, 'Sign out').click();
  await page.keyboard.insertText(
    cluster.createToken({ sub: 'lead-nurse', scope: 'openid review:north' }),
  );
  await page.keyboard.press('Enter');

  await panel.getByText('11 writes.').waitFor();
  await waitForTexts(queues.locator('strong'), ['north']);
  assert.deepEqual(await page.getByRole('link').allInnerTexts(), ['Held writes 11']);
  assert.doesNotMatch(await page.content(), /south|east|other-p1|MRN-/);
});

it('filters by a part of the patient ID, by reason and by author', async () => {
  await searchPanel('Held writes', 'P1');
  await waitForTexts(panel.locator('.key'), ['missing', 'conflicting']);
  await panel.getByText('2 writes for "P1".').waitFor();
  await panel.getByLabel('Reason').selectOption('conflict');
  await waitForTexts(panel.locator('.key'), ['conflicting']);
  await panel.getByLabel('Reason').selectOption('');
  await panel.getByLabel('Author').fill('nurse-2');
  await page.keyboard.press('Enter');
  await waitForTexts(panel.locator('.key'), ['missing']);
  await panel.getByLabel('Author').fill('');
  await page.keyboard.press('Enter');
});

it('is operable by keyboard, and returns the focus to the queue after a decision', async () => {
  await searchPanel('Held writes', '');
  await activateByKeyboard(getReviewButton('note-0'), 4);
  await activateByKeyboard(getButton(dialog, 'Release to the chart'), 4);
  await dialog.getByText('Applied as').waitFor();
  await activateByKeyboard(getButton(dialog, 'Close'), 2);

  await panel.getByText('10 writes.').waitFor();
  await moveFocus(getReviewButton('missing'), 1);
});

for (const isOpen of [false, true]) {
  it(`keeps the focus in the queue if a colleague decides on the ${isOpen ? 'open' : 'focused'} write`, async () => {
    const key = `decided-${isOpen}`;
    await pushHeldUpdate('p1', key, deviceToken);
    await (isOpen ? openReview(key) : getReviewButton(key).focus());

    await cluster.sendRequest('POST', `/v1/admin/patients/p1/held/${key}/discard`);

    await panel.getByText(key).waitFor({ state: 'detached' });
    await page.keyboard.press('Escape');
    await panel.locator(':focus').waitFor();
    await moveFocus(getReviewButton('missing'), 1);
  });
}

it('releases the groups of several patients, but no conflict', async () => {
  await getButton(panel, 'Release several…').click();
  await waitForTexts(dialog.locator('.key'), ['missing', ...NOTE_KEYS.slice(1)]);
  await confirmDecision(page, 'Release 9 groups', 'Released 9 groups.');

  await waitForTexts(panel.locator('.key'), ['conflicting']);
  assert.deepEqual(await readFields('chart', 'p1'), { dose: 1 });
  assert.deepEqual(await readFields('missing', 'p1'), { pulse: 60 });
});

it('does not call a write released after its patient has moved to another team', async () => {
  await pushHeldUpdate('p3', 'moved', deviceToken);
  await openReview('moved');

  await cluster.assignPatient('p3', ['south']);

  await dialog.getByText('may still be held there').waitFor();
  assert.equal(await dialog.getByText('it was released').count(), 0);
  await getButton(dialog, 'Close').click();
});

it('offers a reviewer who reads all teams a decision only for the own team', async () => {
  await getButton(page, 'Sign out').click();
  await signIn(cluster.createToken({ sub: 'lead-nurse', scope: 'admin:read review:north' }));
  await searchPanel('Held writes', 'p1');
  await waitForTexts(panel.locator('.key'), ['foreign', 'conflicting']);

  await getReviewButton('foreign').click();
  await waitForTexts(dialog.locator('.key'), ['foreign']);
  assert.deepEqual(await dialog.getByRole('button').allInnerTexts(), ['Close']);
  await getButton(dialog, 'Close').click();
  await getButton(panel, 'Release several…').click();
  await dialog.getByText('No write of this page can be released').waitFor();
  await getButton(dialog, 'Close').click();
  await getReviewButton('conflicting').click();
  await getButton(dialog, 'Release and overwrite').waitFor();

  await getButton(dialog, 'Cancel').click();
  await getButton(page, 'Sign out').click();
  await signIn(cluster.createToken({ sub: 'lead-nurse', scope: 'review:north' }));
});

it("fails over with a reviewer's token, which cannot read the cluster's status", async () => {
  // The console learns of the other nodes from the response to its sign-in.
  await getSectionLink('Held writes').waitFor();
  cluster.killNode(cluster.urls[0]);
  await pushHeldNotes('after-failover');

  await openReview('after-failover');

  await confirmDecision(page, 'Release to the chart', /Applied as|no longer stored/);
  assert.ok(await readFields('after-failover'));
});

it('has no uncaught error and no policy violation', () => assert.deepEqual(errors, []));
