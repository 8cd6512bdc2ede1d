// The tests are the steps of one session, and run in order.
import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { after, before, it } from 'node:test';
import { saveScreenshot, waitForTexts } from '../../clients/typescript/test/support/browser.js';
import { createEdit, waitUntil } from '../../clients/typescript/test/support/cluster.js';
import {
  changes,
  closeConsole,
  cluster,
  deviceToken,
  dialog,
  discardWrites,
  errors,
  getPanel,
  getReviewButton,
  MARKUP,
  openConsole,
  openReview,
  openSection,
  page,
  pushHeldEdits,
  pushHeldNotes,
  readFields,
  searchPanel,
  signIn,
  VIEWPORT,
} from './support/console.js';
import {
  assertAccessible,
  assertIdempotencyHeaders,
  assertWithinViewport,
  confirmDecision,
  confirmRiskyDecision,
  createSignal,
  getButton,
  PHONE_VIEWPORT,
} from './support/page.js';

let colleagueToken;

before(async () => {
  await openConsole();
  colleagueToken = cluster.createToken({ sub: 'doctor-1', scope: 'admin' });
  await signIn(cluster.createAdminToken());
  await openSection('Held writes');
});

after(closeConsole);

async function readVersion(patient) {
  return (await cluster.sendRequest('GET', `/v1/admin/patients/${patient}`)).version;
}

function pushHeldMutations(mutations) {
  return cluster.pushEdits(mutations, { token: deviceToken, expectedStatus: 'held' });
}

/** Pushes a held write for each key of `setsByKey`. Each was built on all earlier ones. */
function pushSaves(patient, record, baseVersion, setsByKey) {
  const saves = Object.entries(setsByKey);
  return pushHeldMutations(
    saves.map(([key, set], index) => ({
      key,
      baseVersion,
      after: saves.slice(0, index).map(([earlierKey], earlierIndex) => {
        const isSupplied = (name) =>
          saves.slice(0, index).findLastIndex(([, fields]) => name in fields) === earlierIndex;
        const names = Object.keys(set).filter(isSupplied);
        return { key: earlierKey, fields: names.length > 0 ? { [record]: names } : undefined };
      }),
      ...createEdit(patient, record, set),
    })),
  );
}

/** Delays the page's next request to `urlPattern` until `action` has finished. */
function runBeforeRequest(urlPattern, action) {
  return page.route(urlPattern, (route) => action().then(() => route.continue()), { times: 1 });
}

/** Returns the current and the resulting value of each field that the review shows. */
async function readResultRows() {
  const rows = await dialog.getByLabel('Result').locator('tbody tr').all();
  const cells = await Promise.all(rows.map((row) => row.locator('th, .value').allTextContents()));
  return Object.fromEntries(cells.map(([name, ...values]) => [name, values]));
}

it('releases only the reviewed write, at the reviewed version, after double clicks and a refresh', async () => {
  await pushHeldNotes('first', 'second', 'third');
  await getReviewButton('second').dblclick();
  await dialog.getByText(MARKUP).first().waitFor();
  const { version } = await cluster.sendRequest('GET', '/v1/admin/patients/p2');
  await cluster.pushEdits([createEdit('p2', 'chart', { pulse: 60 })]);
  await discardWrites('first');
  await getPanel('Held writes').getByText('first').waitFor({ state: 'detached' });

  await getButton(dialog, 'Release to the chart').click({ clickCount: 3, delay: 150 });

  await dialog.getByText('Applied as').waitFor();
  const bodies = changes.map((request) => request.postDataJSON());
  assert.match(bodies[0].history, /./);
  assert.deepEqual(bodies, [{ keys: ['second'], version, history: bodies[0].history }]);
  await getButton(dialog, 'Review the next').click();
  await waitForTexts(dialog.locator('.key'), ['third']);
  await getButton(dialog, 'Cancel').click();
  await waitForTexts(getPanel('Held writes').locator('.key'), ['third']);
  assert.deepEqual(await readFields('second'), { note: MARKUP });
});

it('does not confirm a discard by a key repeat, or by a click as the step appears', async () => {
  await openReview('third');
  await getButton(dialog, 'Discard').click({ trial: true });
  await getButton(dialog, 'Discard').evaluate(async (button) => {
    button.click();
    await new Promise((resolve) => setTimeout(resolve));
    document.querySelector('dialog footer .danger').click();
  });
  await getButton(dialog, 'Yes, discard').click({ trial: true });
  await page.keyboard.down('Enter');
  await getButton(dialog, 'Yes, discard').focus();
  await page.keyboard.down('Enter');
  await page.keyboard.up('Enter');
  assert.ok(await getButton(dialog, 'Yes, discard').isEnabled());

  await confirmDecision(page, 'Yes, discard', 'Discarded. The chart is unchanged.');

  assert.equal(changes.length, 2);
  assert.equal(await readFields('third'), undefined);
  assert.equal(await page.getByText(MARKUP).count(), 0);
});

it('shows a group in order with whole records and their last authors, and confirms an overwrite', async () => {
  await cluster.pushEdits([
    createEdit('p1', 'order', { drug: 'paracetamol', dose: '1 g', route: 'oral' }),
  ]);
  const baseVersion = await readVersion('p1');
  await cluster.pushEdits([createEdit('p1', 'order', { drug: 'ibuprofen', dose: '400 mg' })], {
    token: colleagueToken,
  });
  await pushSaves('p1', 'order', baseVersion, {
    'new-drug': { drug: 'morphine' },
    'new-dose': { dose: '10 mg' },
  });

  await openReview('new-dose', ['new-drug', 'new-dose']);

  assert.deepEqual(await readResultRows(), {
    drug: ['ibuprofen', 'morphine'],
    dose: ['400 mg', '10 mg'],
    route: ['oral', 'oral'],
  });
  assert.equal(await dialog.getByText(/Last changed by doctor-1, \w+ \d+, 20\d\d/).count(), 2);
  await dialog
    .getByText(/^\s*1\. Written by nurse-1 on device tablet-1, and\s+received \w+ \d+, 20/)
    .waitFor();
  await dialog.getByText('It builds on a write that was not in the chart.').waitFor();
  assert.deepEqual(await dialog.getByRole('button').allInnerTexts(), [
    'Cancel',
    'Discard all 2',
    'Release all 2 and overwrite',
  ]);
  assert.equal(await dialog.locator('.primary').count(), 0);
  await getButton(dialog, 'Discard all 2').click({ trial: true });
  await saveScreenshot(dialog, 'review.png');
  await assertAccessible(page);
  await page.setViewportSize(PHONE_VIEWPORT);
  await assertWithinViewport(page, dialog.locator('td.changed').first());
  await assertWithinViewport(page, getButton(dialog, 'Release all 2 and overwrite'));
  await page.setViewportSize(VIEWPORT);
  const changeCount = changes.length;
  await getButton(dialog, 'Release all 2 and overwrite').click();
  await dialog.getByRole('alert').getByText('This overwrites each change').waitFor();
  assert.equal(changes.length, changeCount);
  await confirmDecision(page, 'Yes, release all 2 and overwrite', 'Applied as versions');
  assert.deepEqual(await readFields('order', 'p1'), {
    drug: 'morphine',
    dose: '10 mg',
    route: 'oral',
  });
});

it("ends with a note's final text after the highlighted button", async () => {
  await pushSaves('p2', 'visit', await readVersion('p2'), {
    'save-1': { note: 'Draft.' },
    'save-2': { note: 'Final text.' },
    'save-3': { signed: true },
  });
  await openReview('save-1', ['save-1', 'save-2', 'save-3']);

  await dialog.locator('.primary').click();

  await dialog.getByText('Applied as versions').waitFor();
  await getButton(dialog, 'Close').click();
  assert.deepEqual(await readFields('visit'), { note: 'Final text.', signed: true });
});

it('highlights no release of a save that a write outside its group may correct', async () => {
  await pushHeldEdits({
    'unlinked-1': ['letter', { note: 'Draft.' }],
    'unlinked-2': ['letter', { note: 'Final text.' }],
  });
  await openReview('unlinked-1');
  await dialog.getByText('may not be the final one: unlinked-2.').waitFor();
  assert.equal(await dialog.locator('.primary').count(), 0);

  for (const name of ['Release to the chart', 'Yes, release to the chart', 'Review the next']) {
    await getButton(dialog, name).click();
  }
  await confirmRiskyDecision(page, 'Release and overwrite', 'Applied as');

  assert.deepEqual(await readFields('letter'), { note: 'Final text.' });
});

it('warns of a correction that is held outside the group during the review', async () => {
  await pushHeldEdits({ 'early-1': ['summary', { note: 'Draft.' }] });
  await openReview('early-1');
  await dialog.locator('.primary').waitFor();

  await pushHeldEdits({ 'early-2': ['summary', { note: 'Final text.' }] });

  await dialog.getByText('may not be the final one: early-2.').waitFor();
  await getButton(dialog, 'Continue').click();
  await getButton(dialog, 'Discard').waitFor();
  assert.equal(await dialog.locator('.primary').count(), 0);
  await getButton(dialog, 'Cancel').click();
  await discardWrites('early-1', 'early-2');
});

it('confirms before an overwrite field replaces a value that its author has not seen', async () => {
  const baseVersion = await readVersion('p2');
  await cluster.pushEdits([createEdit('p2', 'schedule', { lastVisit: 'Tuesday' })]);
  await pushHeldMutations([
    {
      key: 'last-visit',
      baseVersion,
      overwriteFields: { schedule: ['lastVisit'] },
      ...createEdit('p2', 'schedule', { lastVisit: 'Monday' }),
    },
  ]);
  await openReview('last-visit');
  assert.equal(await dialog.locator('.primary').count(), 0);

  await getButton(dialog, 'Release to the chart').click();

  await dialog.getByText('had not seen: lastVisit of record schedule.').waitFor();
  await confirmDecision(page, 'Yes, release to the chart', 'Applied as');
});

it('names the record of an overwrite for which the review has no field', async () => {
  await pushHeldEdits({ unnamed: ['handover', { note: 'Call the family.' }] });
  // A server omits the fields only beyond 50,000 conflicts.
  const isReview = ({ pathname }) => pathname.endsWith('/held/unnamed');
  await page.route(isReview, async (route) => {
    const response = await route.fetch();
    const json = await response.json();
    json.group[0].overwrites = [{ record: 'handover' }];
    await route.fulfill({ response, json });
  });
  await openReview('unnamed');

  await getButton(dialog, 'Release to the chart').click();

  await dialog.getByText('had not seen: fields of record handover.').waitFor();
  await confirmDecision(page, 'Yes, release to the chart', 'Applied as');
  await page.unroute(isReview);
});

it('overwrites only the values that the review has shown', async () => {
  await pushHeldEdits({ racing: ['order', { dose: '20 mg' }] });
  await openReview('racing');
  for (const [names, dose] of [
    [['Release to the chart'], '30 mg'],
    [['Release and overwrite', 'Yes, release and overwrite'], '40 mg'],
  ]) {
    await runBeforeRequest('**/release', () =>
      cluster.pushEdits([createEdit('p2', 'order', { dose })]),
    );
    for (const name of names) {
      await getButton(dialog, name).click();
    }
    await dialog.getByText('Your decision was not applied. The records have changed').waitFor();
    assert.deepEqual(await readResultRows(), { dose: [dose, '20 mg'] });
    assert.equal((await readFields('order')).dose, dose);
    await getButton(dialog, 'Continue').click();
  }

  await confirmRiskyDecision(page, 'Release and overwrite', 'Applied as');

  assert.equal((await readFields('order')).dose, '20 mg');
});

it('does not release into a record that has changed without a conflict', async () => {
  await pushHeldEdits({ merged: ['order', { dose: '5 mg' }] });
  await openReview('merged');
  await getButton(dialog, 'Release to the chart').click({ trial: true });
  const edited = createSignal();
  await page.route('**/held/merged', (route) => edited.promise.then(() => route.continue()));

  await getButton(dialog, 'Release to the chart').click();
  await cluster.pushEdits([createEdit('p2', 'order', { route: 'iv' })]);
  edited.resolve();

  await dialog.getByText('Your decision was not applied.').waitFor();
  assert.deepEqual(await readResultRows(), { dose: ['20 mg', '5 mg'], route: ['iv', 'iv'] });
  await page.unrouteAll({ behavior: 'wait' });
  await getButton(dialog, 'Continue').click();
  await confirmDecision(page, 'Release to the chart', 'Applied as');
});

it('confirms before it removes a field, deletes a record or undoes its deletion', async () => {
  for (const [operation, warning, expectedFields] of [
    [
      { op: 'update', unset: ['route'] },
      'This removes 1 field from record order.',
      { dose: '5 mg' },
    ],
    [{ op: 'delete' }, 'This deletes record order.', undefined],
    [
      { op: 'create', set: { dose: '5 mg' } },
      'This undoes the deletion of record order.',
      { dose: '5 mg' },
    ],
  ]) {
    const previousFields = await readFields('order');
    const key = `${operation.op}-order`;
    await pushHeldMutations([
      { key, patient: 'p2', operations: [{ record: 'order', ...operation }] },
    ]);
    await openReview(key);
    assert.equal(await dialog.locator('.primary').count(), 0);

    await getButton(dialog, 'Release to the chart').click();

    await dialog.getByText(warning).waitFor();
    assert.deepEqual(await readFields('order'), previousFields);
    await confirmDecision(page, 'Yes, release to the chart', 'Applied as');
    assert.deepEqual(await readFields('order'), expectedFields);
  }
});

it('says that a further write has arrived, during a review and during its release', async () => {
  const baseVersion = await readVersion('p2');
  const saves = { 'part-1': { note: 'One.' } };
  const pushSave = (key, note) =>
    pushSaves('p2', 'parts', baseVersion, Object.assign(saves, { [key]: { note } }));
  await pushSave('part-1', 'One.');
  await openReview('part-1');

  await pushSave('part-2', 'Two.');
  await dialog.getByText(/^A further write of this group has arrived/).waitFor();
  await getButton(dialog, 'Continue').click();
  await runBeforeRequest('**/release', () => pushSave('part-3', 'Three.'));
  await getButton(dialog, 'Release all 2 to the chart').click();

  await dialog.getByText('Your decision was not applied. A further write').waitFor();
  assert.equal(await readFields('parts'), undefined);
  await getButton(dialog, 'Continue').click();
  await confirmDecision(page, 'Release all 3 to the chart', 'Applied as');
  assert.deepEqual(await readFields('parts'), { note: 'Three.' });
});

for (const [decision, verb] of [
  ['release', 'released'],
  ['discard', 'discarded'],
]) {
  for (const [moment, buttonNames] of [
    ['review', []],
    ['release', ['Release to the chart']],
    ['discard', ['Discard', 'Yes, discard']],
  ]) {
    it(`says that a colleague ${verb} the write first, during its ${moment}`, async () => {
      const key = `${verb}-during-${moment}`;
      await pushHeldNotes(key);
      await openReview(key);
      const sendDecision = () =>
        cluster.sendRequest(
          'POST',
          `/v1/admin/patients/p2/held/${key}/${decision}`,
          {},
          colleagueToken,
        );

      await (moment === 'review'
        ? sendDecision()
        : runBeforeRequest(`**/held/${moment}`, sendDecision));
      for (const name of buttonNames) {
        await getButton(dialog, name).click();
      }

      await dialog.getByText(`A colleague decided first: doctor-1 ${verb} this write`).waitFor();
      assert.equal(await dialog.locator('.success, .primary').count(), 0);
      await getButton(dialog, /^(Cancel|Close)$/).click();
    });
  }
}

it('copies the dependents of a discarded write together, after a confirmation', async () => {
  await pushSaves('p2', 'plan', await readVersion('p2'), {
    'plan-1': { goal: 'Walk.' },
    'plan-2': { aid: 'frame' },
    'plan-3': { metres: 50 },
  });
  await discardWrites('plan-1');
  await openReview('plan-3', ['plan-2', 'plan-3']);
  await dialog
    .getByText(/builds on 1 write that the chart lacks.*plan-1/)
    .first()
    .waitFor();
  assert.equal(await dialog.getByRole('button', { name: 'Release' }).count(), 0);

  await confirmRiskyDecision(page, 'Copy all 2 to the chart', 'Applied as versions');

  assert.deepEqual(await readFields('plan'), { aid: 'frame', metres: 50 });
});

it('says that a colleague has copied a write into the chart, also under Discarded', async () => {
  const panel = getPanel('Held writes');
  const edit = createEdit('p3', 'copied-order', { drug: 'warfarin' });
  await pushHeldMutations([{ key: 'copied', after: [{ key: 'unknown' }], ...edit }]);
  await openReview('copied');

  await cluster.sendRequest('POST', '/v1/admin/patients/p3/held/copied/copy', {}, colleagueToken);

  await dialog.getByText('A colleague decided first: doctor-1 copied this write').waitFor();
  await getButton(dialog, 'Cancel').click();
  await getButton(panel, 'Discarded').click();
  await searchPanel('Held writes', 'p3');
  await waitForTexts(panel.locator('.key'), ['copied']);
  await panel.getByText('Discarded or copied').waitFor();
  await getButton(panel, 'Read').click();
  await dialog.getByText('Copied into the chart by doctor-1').waitFor();
  await getButton(dialog, 'Purge').click();
  await dialog.getByText('The copy stays in the chart').waitFor();
  assert.doesNotMatch(await dialog.textContent(), /not in the chart|Discarded/);
  await confirmDecision(page, 'Purge permanently', 'The copy stays in the chart');
  await getButton(panel, 'Held').click();
});

it('opens a review whose download takes longer than the read timeout', async () => {
  await pushHeldEdits({ large: ['photo', { data: randomBytes(150_000).toString('base64') }] });
  const session = await page.context().newCDPSession(page);
  // The review has the value three times, which takes 8 s.
  await session.send('Network.emulateNetworkConditions', {
    offline: false,
    latency: 0,
    downloadThroughput: 75_000,
    uploadThroughput: -1,
  });

  await openReview('large').finally(() => session.detach());

  await confirmRiskyDecision(page, 'Discard', 'Discarded.');
});

it('explains a lost base, and shows the digits of numbers', async () => {
  const mutation = {
    key: 'restored',
    baseVersion: 1e6,
    ...createEdit('p1', 'vitals', { weight: 7777 }),
  };
  const result = await waitUntil(async () => {
    const response = await fetch(`${cluster.urls[0]}/v1/push`, {
      method: 'POST',
      headers: { Authorization: `Bearer ${deviceToken}`, 'Content-Type': 'application/json' },
      body: JSON.stringify({ mutations: [mutation] }).replace('7777', '70.50'),
    });
    const answer = (await response.json()).results?.[0];
    assert.ok(response.status !== 503 && answer?.status !== 'retry');
    return answer;
  });
  assert.equal(result.reason, 'base_lost');

  await openReview('restored');

  await dialog.getByText('that the server has lost in a restore').waitFor();
  assert.deepEqual(await readResultRows(), { weight: ['not set', '70.50'] });
  await confirmRiskyDecision(page, 'Copy to the chart', 'Applied as');
});

it('discards a whole group, and then lists, shows and purges its writes', async () => {
  const panel = getPanel('Held writes');
  await cluster.assignPatient('p3', []);
  await pushSaves('p3', 'misplaced', 0, {
    'wrong-1': { [MARKUP]: 'Wrong patient.' },
    'wrong-2': { note: MARKUP },
  });
  await openReview('wrong-1', ['wrong-1', 'wrong-2']);
  await confirmRiskyDecision(page, 'Discard all 2', 'Discarded.');

  await getButton(panel, 'Discarded').click();
  await searchPanel('Held writes', 'p3');
  await waitForTexts(panel.locator('.key'), ['wrong-1', 'wrong-2']);
  await getButton(panel, 'Read').first().click();
  await dialog.getByText(/Discarded by administrator, \w+ \d+, 20/).waitFor();
  await waitForTexts(dialog.locator('th, .value'), [MARKUP, 'Wrong patient.']);
  await getButton(dialog, 'Purge').click();
  await dialog.getByLabel('Reference').fill('Request 12');
  await confirmDecision(page, 'Purge permanently', 'Purged.');

  await waitForTexts(panel.locator('.key'), ['wrong-2']);
  await getButton(panel, 'Held').click();
  await openSection('Purges');
  const item = getPanel('Purges').locator('details', { hasText: 'Request 12' });
  await item.getByText('A discarded write of p3').waitFor();
  assert.equal(await item.locator('dt:text("Write key") + dd').textContent(), 'wrong-1');
});

it('says that a release admits a new patient', async () => {
  await cluster.addMember('south', 'nurse-1');
  await cluster.sendRequest('DELETE', '/v1/admin/teams/south/members/nurse-1');
  const edit = {
    key: 'admission',
    team: 'south',
    createPatient: true,
    ...createEdit('p5', 'chart', { pulse: 60 }),
  };
  await cluster.pushEdits([edit], { token: deviceToken, expectedStatus: 'held' });

  await openReview('admission');

  await dialog.getByText('admits this new patient to team south').waitFor();
  await confirmDecision(page, 'Release to the chart', 'Applied as');
});

it('repeats a call whose response was lost on another node, with the same key', async () => {
  await pushHeldNotes('unanswered');
  await openReview('unanswered');
  // The route stays for the repeat, whose event Playwright can omit while it ends an interception.
  const attempts = [];
  await page.route('**/release', (route) =>
    attempts.push(route.request()) === 1
      ? route.fetch().then(() => route.abort())
      : route.continue(),
  );

  await confirmDecision(page, 'Release to the chart', 'You have already released this write');

  await page.unroute('**/release');
  const [first, second] = attempts;
  assert.notEqual(first.url(), second.url());
  assert.equal(first.headers()['idempotency-key'], second.headers()['idempotency-key']);
});

it('corrects the expiry time if the clock is an hour behind', async () => {
  await pushHeldNotes('late');
  await page.evaluate(() => (Date.now = () => new Date().getTime() - 3_600_000));
  await openReview('late');

  await confirmDecision(page, 'Release to the chart', 'Applied as');

  assert.equal((await changes.at(-2).response()).status(), 409);
});

it('erases an open review when its record is purged', async () => {
  await pushHeldNotes('misfiled');
  await openReview('misfiled');

  await cluster.purgeData('p2', ['misfiled']);

  await page.getByText(MARKUP).first().waitFor({ state: 'detached' });
  await getButton(dialog, 'Close').click();
});

it('sends an idempotency key and an expiry time with each change', () =>
  assertIdempotencyHeaders(changes));

it('has no uncaught error and no policy violation', () => assert.deepEqual(errors, []));
