// The steps of one session of a team's reviewer, which run in order.
import assert from 'node:assert/strict';
import { after, before, it } from 'node:test';
import { waitForTexts } from '../../clients/typescript/test/support/browser.js';
import { createEdit } from '../../clients/typescript/test/support/cluster.js';
import {
  closeConsole,
  cluster,
  deviceToken,
  dialog,
  errors,
  getPanel,
  openConsole,
  openReview,
  page,
  pushHeldNotes,
  readFields,
  searchPanel,
  signIn,
} from './support/console.js';
import { confirmDecision, getButton } from './support/page.js';

const NOTE_KEYS = Array.from({ length: 9 }, (_, index) => `note-${index}`);
let panel;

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
  await signIn(cluster.createToken({ sub: 'lead-nurse', scope: 'openid review:north' }));
  panel = getPanel('Held writes');
});

after(closeConsole);

it("shows only the team's queue, with its total", async () => {
  await panel.getByText('11 writes.').waitFor();

  assert.equal(await page.getByRole('region').count(), 1);
  assert.match(
    (await panel.getByLabel('Team').textContent()).trim(),
    /^north: 11 held, since [^:]+:\d\d:\d\d.*$/,
  );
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

it('returns the focus to the queue after a decision', async () => {
  await openReview('note-0');
  await confirmDecision(page, 'Release to the chart', 'Applied as');

  await panel.getByText('10 writes.').waitFor();
  await page.keyboard.press('Tab');
  assert.match(await panel.locator('li:has(:focus)').textContent(), /missing/);
});

it('releases the groups of several patients, but no conflict', async () => {
  await getButton(panel, 'Release several…').click();
  await waitForTexts(dialog.locator('.key'), ['missing', ...NOTE_KEYS.slice(1)]);
  await confirmDecision(page, 'Release 9 groups', 'Released 9 groups.');

  await waitForTexts(panel.locator('.key'), ['conflicting']);
  assert.deepEqual(await readFields('chart', 'p1'), { dose: 1 });
  assert.deepEqual(await readFields('missing', 'p1'), { pulse: 60 });
});

it('has no uncaught error and no policy violation', () => assert.deepEqual(errors, []));
