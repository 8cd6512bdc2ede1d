// The tests are the steps of one session, and run in order.
import assert from 'node:assert/strict';
import { after, before, it } from 'node:test';
import {
  launchBrowser,
  saveScreenshot,
  waitForTexts,
} from '../../clients/typescript/test/support/browser.js';
import {
  createEdit,
  TestCluster,
  waitUntil,
} from '../../clients/typescript/test/support/cluster.js';
import { createTemporaryDirectory } from '../../clients/typescript/test/support/files.js';

const MARKUP = '<b>dose</b> & more';
const pageErrors = [];
let cluster, browser, page, deviceToken;

before(async () => {
  cluster = await TestCluster.start();
  deviceToken = cluster.createToken({ sub: 'nurse-1', device: 'tablet-1' });
  await cluster.addMember('north', 'nurse-1');
  for (const patient of ['p1', 'p2', 'p3']) {
    await cluster.assignPatient(patient, ['north']);
  }
  await cluster.assignPatient('p2', []);
  browser = await launchBrowser(createTemporaryDirectory(), {
    viewport: { width: 1440, height: 980 },
  });
  page = await browser.newPage();
  page.on('pageerror', (error) => pageErrors.push(error));
  page.on('dialog', (dialog) => dialog.accept());
  await page.goto(`${cluster.urls[0]}/console/`);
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

function pushHeldWrites(keys) {
  return cluster.pushEdits(
    keys.map((key) => ({ key, ...createEdit('p2', key, { note: MARKUP }) })),
    { token: deviceToken, expectedStatus: 'held' },
  );
}

it("shows why a tablet's token is refused, and forgets it at sign-out", async () => {
  await signIn(deviceToken);
  await getPanel('Cluster').getByText(/^403 /).waitFor();
  await page.getByRole('button', { name: 'Sign out' }).click();
  await page.getByLabel('Administrator token').waitFor();
});

it('shows the nodes and the replicas of a partition', async () => {
  await signIn(cluster.createAdminToken());
  await waitForTexts(getPanel('Cluster').locator('td .badge'), ['up', 'up', 'up']);
  await getPanel('Cluster').getByRole('button', { name: '2' }).click();
  await getPanel('Cluster').getByText('Partition 2: 3 of 3 replicas serving').waitFor();
});

it('shows open pulls, the write rate and resyncs', async () => {
  const pull = pullPage(await pullPage(), 120);
  await waitForTexts(page.getByLabel('Open pulls').locator('strong'), ['1']);
  await waitUntil(async () => {
    await cluster.pushEdits(Array(100).fill(createEdit('p1', 'chart', { pulse: 60 })));
    await pullPage(await pull);
    for (const label of ['Applied writes/s', 'Final pages/s']) {
      assert.notEqual(await page.getByLabel(label).locator('small').textContent(), ' peak 0');
    }
  });
  await getPanel('Catch-up')
    .getByText(/sum of 3 of 3 nodes.*initial_sync 1$/)
    .waitFor();
});

it('releases and discards held writes, and shows their markup as text', async () => {
  await pushHeldWrites(['first', 'second', 'third']);
  const getItem = (hasText) => getPanel('Held writes').locator('li', { hasText });

  await getItem('first').getByRole('button', { name: 'Review' }).click();
  await getItem('first').getByText(MARKUP).waitFor();
  await getItem('first').getByRole('button', { name: 'Release' }).click();
  await getItem('first').waitFor({ state: 'detached' });
  await getItem('second').getByRole('button', { name: 'Discard' }).click();

  await waitForTexts(getPanel('Held writes').locator('.key'), ['third']);
  const { records } = await cluster.sendRequest('GET', '/v1/admin/patients/p2');
  assert.deepEqual(records, [{ record: 'first', fields: { note: MARKUP } }]);
});

it('lists a device until it has confirmed a purge', async () => {
  const cursor = await pullPage();
  await cluster.sendRequest('POST', '/v1/admin/purges', {
    scope: 'patient',
    patient: 'p3',
    reference: 'request 4711',
  });

  await getPanel('Purges').getByRole('button', { name: '1 device' }).click();
  await getPanel('Purges').getByText('tablet-1').waitFor();
  await saveScreenshot(page, 'console.png');

  await pullPage(await pullPage(cursor));
  await waitForTexts(getPanel('Purges').getByText(/tablet-1|1 device/), []);
});

it('pages through held writes', async () => {
  await pushHeldWrites(Array.from({ length: 11 }, (_, index) => `key-${index}`));
  const keys = getPanel('Held writes').locator('.key');
  await waitUntil(async () => assert.equal(await keys.count(), 10));
  const firstKeys = await keys.allTextContents();

  await getPanel('Held writes').getByRole('button', { name: 'Next' }).click();
  await waitUntil(async () =>
    assert.equal(new Set([...firstKeys, ...(await keys.allTextContents())]).size, 12),
  );

  await getPanel('Held writes').getByRole('button', { name: 'Previous' }).click();
  await waitForTexts(keys, firstKeys);
});

it('shows a killed node', async () => {
  cluster.killNode(cluster.urls[2]);

  await waitForTexts(getPanel('Cluster').locator('td .badge'), ['up', 'up', 'down']);
  await getPanel('Cluster').getByText('Partition 2: 2 of 3 replicas serving').waitFor();
  await getPanel('Catch-up').getByText('sum of 2 of 3 nodes').waitFor();
});

it('throws no uncaught error', () => assert.deepEqual(pageErrors, []));
