// The tests are the steps of one session, and run in order.
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { after, before, it } from 'node:test';
import { saveScreenshot, waitForTexts } from '../../clients/typescript/test/support/browser.js';
import {
  createEdit,
  TestCluster,
  waitUntil,
} from '../../clients/typescript/test/support/cluster.js';
import {
  assertIdempotencyHeaders,
  assertWithinViewport,
  confirmDecision,
  getButton,
  openPage,
  PHONE_VIEWPORT,
} from './support/page.js';

const VIEWPORT = { width: 1440, height: 1140 };
const MARKUP = '<b>dose</b> & more';
let cluster, browser, page, errors, changes, dialog, deviceToken;

before(async () => {
  cluster = await TestCluster.start();
  deviceToken = cluster.createToken({ sub: 'nurse-1', device: 'tablet-1' });
  await cluster.addMember('north', 'nurse-1');
  for (const patient of ['p1', 'p2', 'p3']) {
    await cluster.assignPatient(patient, ['north']);
  }
  await cluster.assignPatient('p2', []);
  ({ browser, page, errors, changes } = await openPage(`${cluster.urls[0]}/console/`, VIEWPORT));
  assert.deepEqual(errors, []);
  dialog = page.getByRole('dialog');
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

function getPanel(name) {
  return page.getByRole('region', { name });
}

async function signIn(token) {
  await page.getByLabel('Administrator token').fill(token);
  await page.getByRole('button', { name: 'Sign in' }).click();
}

async function pullPage(cursor, waitSeconds = 0) {
  return (
    await cluster.sendRequest('POST', '/v1/teams/north/pull', { cursor, waitSeconds }, deviceToken)
  ).cursor;
}

/** Pushes an edit of p2, which the tablet has lost, for each key of `editsByKey`. */
function pushHeldEdits(editsByKey) {
  return cluster.pushEdits(
    Object.entries(editsByKey).map(([key, [record, set]]) => ({
      key,
      ...createEdit('p2', record, set),
    })),
    { token: deviceToken, expectedStatus: 'held' },
  );
}

/** Each note has its key as its record ID. */
function pushHeldNotes(...keys) {
  return pushHeldEdits(Object.fromEntries(keys.map((key) => [key, [key, { note: MARKUP }]])));
}

async function readFields(record) {
  const { records } = await cluster.sendRequest('GET', '/v1/admin/patients/p2');
  return records.find((entry) => entry.record === record)?.fields;
}

function discardWrites(...keys) {
  return Promise.all(
    keys.map((key) => cluster.sendRequest('POST', `/v1/admin/patients/p2/held/${key}/discard`)),
  );
}

function getReviewButton(key) {
  return getButton(getPanel('Held writes').locator('li', { hasText: key }), 'Review');
}

/** A search refreshes the list without waiting for the next poll. */
async function openReview(key) {
  await searchPanel('Held writes', '');
  await getReviewButton(key).click();
  await waitForTexts(dialog.locator('.key'), [key]);
}

async function searchPanel(name, text) {
  await getPanel(name).getByRole('searchbox').fill(text);
  await page.keyboard.press('Enter');
}

it('serves the version of lit-html against which the pages are checked', async () => {
  const response = await fetch(`${cluster.urls[0]}/console/lit-html/lit-html.js`);
  const expectedFile = new URL('../../node_modules/lit-html/lit-html.js', import.meta.url);
  assert.equal(await response.text(), readFileSync(expectedFile, 'utf8'));
});

it('signs out with the reason if the token is refused or has expired', async () => {
  const expiredToken = cluster.createToken({ sub: 'administrator', scope: 'admin', exp: 1 });
  for (const [token, status] of [
    [deviceToken, 403],
    [expiredToken, 401],
  ]) {
    await signIn(token);
    await page.getByText(`The token was refused. ${status}`).waitFor();
    assert.equal(await getButton(page, 'Sign out').count(), 0);
    assert.equal(await page.evaluate(() => sessionStorage.length), 0);
  }
});

it('shows the panels that the scopes permit, and forgets the token at sign-out', async () => {
  await signIn(cluster.createToken({ sub: 'administrator', scope: 'admin:purge' }));
  await getPanel('Purges').getByText('Nothing has been purged.').waitFor();
  await getPanel('Held writes').getByText(/^403 /).waitFor();
  await getButton(page, 'Sign out').click();
  assert.equal(await page.evaluate(() => sessionStorage.length), 0);
});

it('shows the nodes and the replicas of a partition', async () => {
  await signIn(cluster.createAdminToken());
  await waitForTexts(getPanel('Cluster').locator('td .badge'), ['up', 'up', 'up']);
  await getPanel('Cluster').getByRole('radio', { name: '2' }).click();
  await getPanel('Cluster').getByText('Partition 2: 3 of 3 replicas serving').waitFor();
});

it('shows open pulls, the write rate and resyncs', async () => {
  const pull = pullPage(await pullPage(), 120);
  await waitForTexts(page.getByLabel('Open pulls').locator('strong'), ['1']);
  await waitUntil(async () => {
    await cluster.pushEdits(Array(100).fill(createEdit('p1', 'chart', { pulse: 60 })));
    await pullPage(await pull);
    for (const label of ['Applied writes/s', 'Final pages/s']) {
      assert.notEqual(await page.getByLabel(label).locator('small').textContent(), 'peak 0');
    }
  });
  await getPanel('Catch-up')
    .getByText(/sum of 3 of 3 nodes.*initial_sync 1\s*$/s)
    .waitFor();
});

it('keeps the focus while the partitions change, and passes them with one Tab', async () => {
  const replicas = getPanel('Cluster').locator('tbody').last();
  const { teams } = await cluster.sendRequest('GET', '/v1/admin/teams');
  await page.getByRole('radio', { name: String(teams[0].partition) }).click();
  const previousText = await replicas.textContent();
  await cluster.pushEdits([createEdit('p1', 'chart', { pulse: 61 })]);
  await waitUntil(async () => assert.notEqual(await replicas.textContent(), previousText));

  await page.keyboard.press('Tab');

  assert.equal(await getPanel('Purges').locator(':focus').count(), 1);
});

it('releases only the reviewed write, at the reviewed version, after double clicks and a refresh', async () => {
  await pushHeldNotes('first', 'second', 'third');
  await getReviewButton('second').dblclick();
  await dialog.getByText(MARKUP).waitFor();
  const { version } = await cluster.sendRequest('GET', '/v1/admin/patients/p2');
  await cluster.pushEdits([createEdit('p2', 'chart', { pulse: 60 })]);
  await discardWrites('first');
  await getPanel('Held writes').getByText('first').waitFor({ state: 'detached' });

  await getButton(dialog, 'Release to the chart').click({ clickCount: 3, delay: 150 });

  await dialog.getByText('Applied as').waitFor();
  assert.deepEqual(
    changes.map((request) => request.postDataJSON()),
    [{ keys: ['second'], version }],
  );
  await getButton(dialog, 'Close').click();
  await waitForTexts(getPanel('Held writes').locator('.key'), ['third']);
  assert.deepEqual(await readFields('second'), { note: MARKUP });
});

it('does not confirm a discard by a key repeat, or by a click as the step appears', async () => {
  await openReview('third');
  await getButton(dialog, 'Discard').click({ trial: true });
  await getButton(dialog, 'Discard').evaluate(async (button) => {
    button.click();
    await new Promise((resolve) => setTimeout(resolve));
    document.querySelector('dialog .danger').click();
  });
  await getButton(dialog, 'Discard permanently').click({ trial: true });
  await page.keyboard.down('Enter');
  await getButton(dialog, 'Discard permanently').focus();
  await page.keyboard.down('Enter');
  await page.keyboard.up('Enter');
  assert.ok(await getButton(dialog, 'Discard permanently').isEnabled());

  await confirmDecision(page, 'Discard permanently', 'Discarded. The chart is unchanged.');

  assert.equal(changes.length, 2);
  assert.equal(await readFields('third'), undefined);
  assert.equal(await page.getByText(MARKUP).count(), 0);
});

it('shows a held value beside a newer one, and keeps the newer one', async () => {
  await pushHeldEdits({ outdated: ['order', { dose: '100 mg', route: 'oral' }] });
  await cluster.pushEdits([createEdit('p2', 'order', { dose: '10 mg' })]);

  await openReview('outdated');

  await dialog
    .getByText(/Written by nurse-1 on device tablet-1, and held since\s+\w+ \d+, 20/)
    .waitFor();
  await dialog.getByText('Its author had lost access to the patient').waitFor();
  await waitForTexts(dialog.locator('td'), ['100 mg', '10 mg', 'oral', 'not set']);
  assert.equal(await getButton(dialog, 'Release to the chart').count(), 0);
  await getButton(dialog, 'Discard').click({ trial: true });
  await saveScreenshot(dialog, 'review.png');
  await confirmDecision(page, 'Release and keep current values', ', except where');
  assert.deepEqual(await readFields('order'), { dose: '10 mg', route: 'oral' });
});

it('overwrites only the values that the review has shown', async () => {
  await pushHeldEdits({ racing: ['order', { dose: '20 mg' }] });
  await openReview('racing');
  for (const [name, dose] of [
    ['Release to the chart', '30 mg'],
    ['Release and overwrite', '40 mg'],
  ]) {
    const writeBeforeRelease = async (route) => {
      await cluster.pushEdits([createEdit('p2', 'order', { dose })]);
      await route.continue();
    };
    await page.route('**/release', writeBeforeRelease, { times: 1 });
    await getButton(dialog, name).click();
    await waitForTexts(dialog.locator('td'), ['20 mg', dose]);
    await dialog.getByText('Nothing changed: the chart was edited').waitFor();
    assert.equal((await readFields('order')).dose, dose);
  }

  await confirmDecision(page, 'Release and overwrite', 'Applied as');

  assert.equal((await readFields('order')).dose, '20 mg');
});

it("releases a patient's writes together, in the order of their arrival", async () => {
  await pushHeldEdits({
    typo: ['order', { dose: '500 mg' }],
    correction: ['order', { dose: '50 mg' }],
  });
  await openReview('correction');

  await getButton(dialog, 'Review all 2 of this patient').click();
  await waitForTexts(dialog.locator('.key'), ['typo', 'correction']);
  await confirmDecision(page, 'Release all 2 in this order', 'Applied as');

  assert.equal((await readFields('order')).dose, '50 mg');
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
  await page.route('**/release', (route) => route.fetch().then(() => route.abort()), { times: 1 });

  await confirmDecision(page, 'Release to the chart', /applied/i);

  const [first, second] = changes.slice(-2);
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

it('says why a release changed nothing', async () => {
  await pushHeldNotes('decided');
  await openReview('decided');
  await page.route('**/release', (route) => discardWrites('decided').then(() => route.continue()), {
    times: 1,
  });

  await confirmDecision(page, 'Release to the chart', /^Nothing changed: .*discarded/);
});

// A key expires only after 14 days, so the responses are replaced.
it('copies a write whose key has expired, and shows the digits of its numbers', async () => {
  await pushHeldEdits({ expired: ['vitals', { weight: 7777 }] });
  const { version } = await cluster.sendRequest('GET', '/v1/admin/patients/p2');
  await page.route('**/held/expired', async (route) => {
    const response = await route.fetch();
    const body = (await response.text()).replace('access_revoked', 'key_expired');
    await route.fulfill({ response, body: body.replace('7777', '70.50') });
  });
  await page.route('**/held/expired/copy', (route) =>
    route.fulfill({ json: { status: 'applied', version: version + 1 } }),
  );
  await openReview('expired');
  await waitForTexts(dialog.locator('td'), ['70.50', 'not set']);

  await confirmDecision(page, 'Copy to the chart', 'Applied as');

  assert.deepEqual(changes.at(-1).postDataJSON(), { version });
  await page.unrouteAll({ behavior: 'wait' });
  await discardWrites('expired');
});

it('erases an open review when its record is purged', async () => {
  await pushHeldNotes('misfiled');
  await openReview('misfiled');

  await cluster.purgeData('p2', ['misfiled']);

  await page.getByText(MARKUP).waitFor({ state: 'detached' });
  await getButton(dialog, 'Close').click();
});

it('shows a purge, and lists a device until it has confirmed it', async () => {
  await pushHeldNotes('visit-17', 'visit-18');
  const cursor = await pullPage();
  const body = { scope: 'patient', patient: 'p3', reference: 'Request 4711' };
  const { purge } = await cluster.sendRequest('POST', '/v1/admin/purges', body);
  const item = getPanel('Purges').locator('details', { hasText: body.reference });

  await item.getByText('1 device pending').click();
  await item.getByText('tablet-1').waitFor();
  const values = await item.locator('dd').allTextContents();
  assert.deepEqual(values.slice(0, 3), [purge, 'administrator', 'the whole patient']);
  await getReviewButton('visit-18').waitFor();
  await saveScreenshot(page, 'console.png');

  await pullPage(await pullPage(cursor));
  await cluster.sendRequest('POST', '/v1/admin/erasure-sweeps');
  await waitForTexts(item.getByText(/tablet-1|1 device/), []);
  await item.locator('dt:text("Erased at") + dd', { hasText: /, 20\d\d/ }).waitFor();
});

it('finds a purge beyond the first page, and shows its status beside a long ID', async () => {
  const patients = Array.from({ length: 10 }, (_, index) => String(index).padStart(128, 'x'));
  await cluster.importPatients(patients.map((patient) => ({ patient, teams: ['north'] })));
  await Promise.all(patients.map((patient) => cluster.purgeData(patient)));
  const targets = getPanel('Purges').locator('summary strong');
  await waitUntil(async () => assert.deepEqual((await targets.allTextContents()).sort(), patients));
  for (const viewport of [PHONE_VIEWPORT, VIEWPORT]) {
    await page.setViewportSize(viewport);
    await assertWithinViewport(page, getPanel('Purges').locator('summary .badge').last());
  }

  for (const [text, patient] of [
    ['request 47', 'p3'],
    ['p2', 'p2'],
  ]) {
    await searchPanel('Purges', text);
    await waitForTexts(targets, [patient]);
  }
  assert.equal(await getPanel('Purges').locator('dd').nth(2).textContent(), 'misfiled');
});

it("finds a patient's held writes, and leaves a page that has become empty", async () => {
  const panel = getPanel('Held writes');
  const addedKeys = Array.from({ length: 8 }, (_, index) => `key-${index}`);
  const firstKeys = ['visit-17', 'visit-18', ...addedKeys];
  await pushHeldNotes(...addedKeys);
  await cluster.assignPatient('p4', ['north']);
  const operations = [{ op: 'update', record: 'missing', set: { pulse: 60 } }];
  await cluster.pushEdits([{ key: 'last', patient: 'p4', operations }], {
    token: deviceToken,
    expectedStatus: 'held',
  });

  await searchPanel('Held writes', 'p4');
  await waitForTexts(panel.locator('.key'), ['last']);
  await searchPanel('Held writes', '');
  for (const [name, expectedKeys] of [
    ['Next', ['last']],
    ['Previous', firstKeys],
    ['Next', ['last']],
  ]) {
    await getButton(panel, name).click();
    await waitForTexts(panel.locator('.key'), expectedKeys);
  }
  await getReviewButton('last').click();
  await confirmDecision(page, 'Release to the chart', 'Applied as');

  await waitForTexts(panel.locator('.key'), firstKeys);
});

it('fails over from the node that served it, and shows that node as down', async () => {
  cluster.killNode(cluster.urls[0]);

  await waitForTexts(getPanel('Cluster').locator('td .badge'), ['down', 'up', 'up']);
  await getPanel('Cluster').getByText(': 2 of 3 replicas serving').waitFor();
  await getPanel('Catch-up').getByText('sum of 2 of 3 nodes').waitFor();
  await openReview('visit-17');
  await confirmDecision(page, 'Release to the chart', /applied/i);
});

it("shows the data's age, and no node as up, while no node answers", async () => {
  await browser.setOffline(true);

  await waitForTexts(getPanel('Cluster').locator('td .badge'), Array(3).fill('unknown'));
  await getPanel('Cluster')
    .getByText(/^Updated ([3-9]|\d\d) s ago$/)
    .waitFor();
});

it('sends an idempotency key and an expiry time with each change', () =>
  assertIdempotencyHeaders(changes));

it('has no uncaught error and no policy violation', () => assert.deepEqual(errors, []));
