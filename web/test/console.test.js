// The tests are the steps of one session, and run in order.
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { after, before, it } from 'node:test';
import { saveScreenshot, waitForTexts } from '../../clients/typescript/test/support/browser.js';
import { createEdit, waitUntil } from '../../clients/typescript/test/support/cluster.js';
import {
  browser,
  changes,
  closeConsole,
  cluster,
  deviceToken,
  dialog,
  discardWrites,
  errors,
  getPanel,
  getReviewButton,
  getSectionLink,
  MARKUP,
  openConsole,
  openReview,
  openSection,
  page,
  pullPage,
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
  createSignal,
  getButton,
  PHONE_VIEWPORT,
} from './support/page.js';

before(() => openConsole());

after(closeConsole);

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

it('does not look signed in before a node has accepted the token', async () => {
  await page.route('**/v1/admin/session', (route) => route.abort());

  await signIn(cluster.createAdminToken());

  await page.getByText('No node is available').waitFor();
  assert.equal(await getButton(page, 'Sign out').count(), 0);
  await getButton(page, 'Cancel').click();
  await page.unrouteAll({ behavior: 'wait' });
});

it('closes an open review and signs out when the token expires', async () => {
  await pushHeldNotes('expiring');
  await signIn(cluster.createAdminToken());
  await openReview('expiring');
  const expiredToken = cluster.createToken({ sub: 'administrator', scope: 'admin', exp: 1 });

  await page.route('**/v1/admin/**', (route) =>
    route.continue({
      headers: { ...route.request().headers(), authorization: `Bearer ${expiredToken}` },
    }),
  );

  await page.getByText(/The token was refused\. 401 .*expired/).waitFor();
  assert.equal(await page.getByText(MARKUP).count(), 0);
  await page.unrouteAll({ behavior: 'wait' });
});

it('offers no decision to a token that can only read', async () => {
  await signIn(cluster.createToken({ sub: 'auditor', scope: 'admin:read' }));
  await openReview('expiring');

  assert.deepEqual(await dialog.getByRole('button').allInnerTexts(), ['Close']);
  await page.keyboard.press('Escape');
  await getButton(page, 'Sign out').click();
  await discardWrites('expiring');
});

it('shows the sections that the scopes permit, and forgets the token at sign-out', async () => {
  await signIn(cluster.createToken({ sub: 'administrator', scope: 'admin:export' }));
  await page.getByText('The token permits no part of the console.').waitFor();
  await signIn(cluster.createToken({ sub: 'administrator', scope: 'admin:purge' }));
  await getPanel('Purges').getByText('Nothing has been purged.').waitFor();
  assert.deepEqual(await page.getByRole('link').allInnerTexts(), ['Purges']);
  await getButton(page, 'Sign out').click();
  assert.equal(await page.evaluate(() => sessionStorage.length), 0);
});

it('shows the nodes and the replicas of a partition', async () => {
  await signIn(cluster.createAdminToken());
  await waitForTexts(getPanel('Cluster').locator('td .badge'), ['up', 'up', 'up']);
  await getPanel('Cluster').getByRole('radio', { name: '2' }).click();
  await getPanel('Cluster').getByText('Partition 2: 3 of 3 replicas serving').waitFor();
  await assertAccessible(page);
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
  await saveScreenshot(page, 'console.png');
});

it('keeps the focus while the partitions change, and passes them with one Tab', async () => {
  const replicas = getPanel('Cluster').locator('tbody').last();
  const { teams } = await cluster.sendRequest('GET', '/v1/admin/teams');
  await page.getByRole('radio', { name: String(teams[0].partition) }).click();
  const previousText = await replicas.textContent();
  await cluster.pushEdits([createEdit('p1', 'chart', { pulse: 61 })]);
  await waitUntil(async () => assert.notEqual(await replicas.textContent(), previousText));

  assert.equal(await page.locator('[type=radio]:checked:focus').count(), 1);

  await page.keyboard.press('Tab');

  assert.equal(await page.locator('[type=radio]:focus').count(), 0);
});

for (const [moment, urlPattern, isLoaded] of [
  ['a review loads', '**/held/pending', false],
  ['a release reads its review again', '**/held/pending', true],
  ['a release waits for its response', '**/held/release', true],
]) {
  it(`neither opens the dialog nor releases after a sign-out while ${moment}`, async () => {
    await pushHeldNotes('pending');
    await searchPanel('Held writes', '');
    if (isLoaded) {
      await openReview('pending');
      await getButton(dialog, 'Release to the chart').click({ trial: true });
    }
    const signedOut = createSignal();
    // The first attempt fails only after the sign-out, so a retry would be sent after it.
    await page.route(urlPattern, (route) => signedOut.promise.then(() => route.abort()));
    const request = page.waitForRequest(urlPattern);
    await (
      isLoaded ? getButton(dialog, 'Release to the chart') : getReviewButton('pending')
    ).click();
    await request;
    await dialog.evaluate((element) => element.close());

    await getButton(page, 'Sign out').click();

    const tokens = new Set();
    const recordToken = (request) => tokens.add(request.headers().authorization);
    page.on('request', recordToken);
    signedOut.resolve();
    await page.unrouteAll({ behavior: 'wait' });
    assert.equal(
      await page.getByText('It may have taken effect.').count(),
      urlPattern.endsWith('release') ? 1 : 0,
    );
    const token = cluster.createToken({ sub: 'administrator', scope: 'admin', jti: moment });
    await signIn(token);
    // Two polls take longer than the delay of a retry.
    await page.waitForResponse('**/v1/admin/held/teams');
    await page.waitForResponse('**/v1/admin/held/teams');
    page.off('request', recordToken);
    assert.deepEqual([...tokens].filter(Boolean), [`Bearer ${token}`]);
    assert.equal(await page.locator('dialog').innerText(), '');
    assert.equal(await readFields('pending'), undefined);
  });
}

it('signs out if another page of the tab has signed out', async () => {
  await openReview('pending');

  await page.evaluate(() => sessionStorage.clear());

  await page.getByText(MARKUP).first().waitFor({ state: 'detached' });
  await signIn(cluster.createAdminToken());
  await discardWrites('pending');
});

it('shows a new purge in an open search, and does not show unknown records as erased', async () => {
  const panel = getPanel('Purges');
  await pushHeldNotes('misfiled');
  await searchPanel('Purges', 'p2');
  await panel.getByText('Nothing matches "p2".').waitFor();

  await cluster.purgeData('p2', ['mistyped-1', 'mistyped-2']);
  await cluster.purgeData('p2', ['misfiled', 'mistyped-3']);

  const [unmatched, partial] = ['mistyped-1', 'mistyped-3'].map((hasText) =>
    panel.locator('details', { hasText }),
  );
  await unmatched.getByText('2 unknown record IDs were blocked.').waitFor();
  await partial.getByText('1 unknown record ID was blocked.').waitFor();
  const pendingNodes = partial.locator('dt:text("Erasure pending on") + dd');
  await waitForTexts(pendingNodes, ['node 0, node 1, node 2']);
  await cluster.sendRequest('POST', '/v1/admin/erasure-sweeps');
  await waitForTexts(pendingNodes, ['no node']);
  await partial.getByText('1 of 2 erased').waitFor();
  await unmatched.getByText('nothing matched').waitFor();
  assert.equal(await panel.locator('.success').count(), 0);
});

it('shows no earlier result while a search is pending or has failed', async () => {
  const panel = getPanel('Purges');
  const checked = createSignal();
  await page.route('**/v1/admin/purges?*', (route) => checked.promise.then(() => route.abort()));

  await searchPanel('Purges', 'p3');

  assert.equal(await panel.getByText(/p2|Updated/).count(), 0);
  checked.resolve();
  await panel.getByText('No node is available').waitFor();
  assert.equal(await panel.getByText(/p2|Updated/).count(), 0);
  await page.unrouteAll({ behavior: 'wait' });
  await searchPanel('Purges', '');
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
  await assertAccessible(page);

  await pullPage(await pullPage(cursor));
  await cluster.sendRequest('POST', '/v1/admin/erasure-sweeps');
  await waitForTexts(item.getByText(/tablet-1|1 device/), []);
  await item.locator('dt:text("Erased at") + dd', { hasText: /, 20\d\d/ }).waitFor();
});

it('finds a purge among 200, and shows its status beside a long ID', async () => {
  const patients = Array.from({ length: 197 }, (_, index) => String(index).padStart(128, 'x'));
  await cluster.importPatients(patients.map((patient) => ({ patient, teams: ['north'] })));
  const requests = patients.map((patient) => ({
    method: 'POST',
    path: '/v1/admin/purges',
    body: { scope: 'patient', patient },
  }));
  await cluster.sendRequest('POST', '/v1/admin/batch', { requests });
  await getPanel('Purges').getByText('200 purges.').waitFor();
  const targets = getPanel('Purges').locator('summary strong');
  assert.ok(patients.includes(await targets.last().textContent()));
  for (const viewport of [PHONE_VIEWPORT, VIEWPORT]) {
    await page.setViewportSize(viewport);
    await assertWithinViewport(page, getPanel('Purges').locator('summary .badge').last());
  }

  for (const [text, expectedPatients] of [
    ['request 47', ['p3']],
    ['P2', ['p2', 'p2']],
  ]) {
    await searchPanel('Purges', text);
    await waitForTexts(targets, expectedPatients);
  }
  const request = await page.waitForRequest('**/v1/admin/purges?*');
  const nextRequest = await page.waitForRequest('**/v1/admin/purges?*');
  assert.deepEqual(
    [request, nextRequest].map((sent) => new URL(sent.url()).search),
    ['?limit=10', '?limit=10'],
    'a refresh reads only the newest purges',
  );
  assert.equal(await getPanel('Purges').locator('dd').nth(2).textContent(), 'misfiled, mistyped-3');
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

it('shows a slow node with its reason, and its latency beside that of its peers', async () => {
  const slowReason = 'it gets 0.8 cores, and its peers <b>2.2</b>';
  await page.route('**/v1/admin/cluster', async (route) => {
    const status = await (await route.fetch()).json();
    assert.ok(status.nodes.every(({ history }) => history.length > 0));
    const sample = { requestMillis: 2500, cpuPressurePercent: 400 };
    Object.assign(status.nodes[1], sample, { slowReason, history: [sample] });
    await route.fulfill({ json: status });
  });

  await getSectionLink('Overview').getByText('1 slow').click();

  await waitForTexts(getPanel('Cluster').locator('td .badge'), ['up', 'slow', 'up']);
  await getPanel('Cluster').getByText(`Node 1 is slow: ${slowReason}.`).waitFor();
  const row = getPanel('Cluster').locator('tr', { hasText: 'peak 2500 ms' });
  assert.equal(await row.locator('path').first().getAttribute('d'), 'M59 1v-1h1V1');
  await page.unrouteAll({ behavior: 'wait' });
});

it('fails over from the node that served it, and shows that node as down', async () => {
  cluster.killNode(cluster.urls[0]);

  await getSectionLink('Overview').getByText('1 not up').click();
  await waitForTexts(getPanel('Cluster').locator('td .badge'), ['down', 'up', 'up']);
  await getPanel('Cluster').getByText(': 2 of 3 replicas serving').waitFor();
  await getPanel('Catch-up').getByText('sum of 2 of 3 nodes').waitFor();
  await openReview('visit-17');
  await confirmDecision(page, 'Release to the chart', /Applied as|already released/);
});

it("shows the data's age, and no node as up, while no node answers", async () => {
  await openSection('Overview');
  await browser.setOffline(true);

  await waitForTexts(getPanel('Cluster').locator('td .badge'), Array(3).fill('unknown'));
  await getPanel('Cluster')
    .getByText(/^Updated ([3-9]|\d\d) s ago$/)
    .waitFor();
});

it('sends an idempotency key and an expiry time with each change', () =>
  assertIdempotencyHeaders(changes));

it('has no uncaught error and no policy violation', () => assert.deepEqual(errors, []));
