// The tests are the steps of one session with teams of the default size, and run in order.
import assert from 'node:assert/strict';
import { after, before, it } from 'node:test';
import { saveScreenshot, waitForTexts } from '../../clients/typescript/test/support/browser.js';
import { startCommand, waitUntil } from '../../clients/typescript/test/support/cluster.js';
import { assertAccessible, confirmDecision, getButton, openPage } from './support/page.js';

const OWN_PATIENTS = ['p-1001', 'p-1002', 'p-1003', 'p-1004', 'p-1005'];
const PHOTO_WIDTH = 640;
let demo, browser, page, errors, north, south;

before(async () => {
  demo = await startCommand(['demo', '--port=0']);
  ({ browser, page, errors } = await openPage(demo.urls[0], { width: 1440, height: 820 }));
  [north, south] = ['Team North', 'Team South'].map((name) => page.getByRole('region', { name }));
});

after(() => Promise.all([browser?.close(), demo?.stop()]));

function waitForPatients(tablet, patients) {
  return waitForTexts(tablet.getByLabel('Patients').locator('code'), patients);
}

function getAssignmentButton(patient, name) {
  return getButton(page.locator('#assignments li', { hasText: patient }), name);
}

async function drawPhoto() {
  const url = await page.evaluate((width) => {
    const canvas = Object.assign(document.createElement('canvas'), { width, height: 400 });
    const context = canvas.getContext('2d');
    const gradient = context.createRadialGradient(width / 2, 200, 20, width / 2, 200, 220);
    gradient.addColorStop(0, '#b5443c');
    gradient.addColorStop(1, '#ecc9ad');
    context.fillStyle = gradient;
    context.fillRect(0, 0, width, canvas.height);
    return canvas.toDataURL();
  }, PHOTO_WIDTH);
  return Buffer.from(url.split(',')[1], 'base64');
}

async function attachFile(tablet, mimeType, buffer) {
  const [chooser] = await Promise.all([
    page.waitForEvent('filechooser'),
    getButton(tablet, 'Attach photo').click(),
  ]);
  await chooser.setFiles({ name: 'photo', mimeType, buffer });
}

async function showImage(parent, name) {
  await getButton(parent, 'Show image').click();
  const image = parent.getByRole('img', { name });
  await waitUntil(async () =>
    assert.equal(await image.evaluate((element) => element.naturalWidth), PHOTO_WIDTH),
  );
}

it("lists today's visits in order of time, out of the whole team", async () => {
  await north.getByText('nurse-1 · 1,503 patients').waitFor();
  await south.getByText('nurse-2 · 1,503 patients').waitFor();
  await waitForPatients(north, ['p-101', 'p-102', 'p-103', ...OWN_PATIENTS]);
  await waitForTexts(
    north.locator('time'),
    '08:00 08:45 09:30 12:30 13:15 14:00 14:45 15:30'.split(' '),
  );
  await waitUntil(async () =>
    assert.equal(await north.getByLabel('Patients').getByText('Live').count(), 8),
  );
});

it('searches by given and by family name while offline, and writes in a found chart', async () => {
  await north.getByRole('switch').click();
  for (const text of ['  ALMA ex', 'exam']) {
    await north.getByRole('searchbox').fill(text);
    await waitForPatients(north, ['p-101']);
  }
  await north.getByRole('searchbox').fill('Elsa');
  await north.getByText('0 found').waitFor();
  await north.getByRole('searchbox').fill('oak');
  await north.getByText('Over 20 found').waitFor();
  const matches = north.getByLabel('Patients').getByRole('button', { name: /Oak\w+ p-\d+ As of/ });
  await waitUntil(async () => assert.equal(await matches.count(), 20));
  await assertAccessible(page);

  await matches.last().click();
  await north.getByRole('searchbox').fill('');
  await north.getByRole('textbox').fill('Found by name');
  await getButton(north, 'Save').click();

  await north.getByLabel('Notes').getByText('Found by name').waitFor();
  assert.equal(await north.getByLabel('Notes').locator('li').count(), 29);
  await north.getByRole('switch').click();
  await north.getByLabel('Sync log').getByText('is saved').waitFor();
});

it('updates a search when its patient is reassigned and purged', async () => {
  for (const tablet of [north, south]) {
    await tablet.getByRole('searchbox').fill('boris');
  }
  await waitForPatients(north, ['p-102']);

  await getAssignmentButton('p-102', 'South').click();
  await waitForPatients(north, []);
  await waitForPatients(south, ['p-102']);
  await getAssignmentButton('p-102', 'Purge').click();
  await confirmDecision(page, 'Purge permanently', 'p-102 is purged.');

  await waitForPatients(south, []);
  await north.getByRole('searchbox').fill('');
});

it("shows today's visits long before the end of a first sync on the slow link", async () => {
  await south.getByRole('searchbox').fill('fern');
  await south.getByLabel('Patients').getByRole('button').first().click();
  await page.getByRole('switch', { name: 'Slow link' }).click();

  await getButton(north, 'Reset').click();

  const progress = north.getByRole('progressbar', { name: /of 1,502 patients/ });
  await progress.waitFor();
  await waitForPatients(north, ['p-101', 'p-103', ...OWN_PATIENTS]);
  assert.equal(await north.getByLabel('Patients').getByText('As of').count(), 7);
  assert.ok(Number(await progress.getAttribute('value')) < 751);
  await waitUntil(async () => assert.ok(Number(await progress.getAttribute('value')) > 300));
  await saveScreenshot(page, 'demo.png');
  await page.getByRole('switch', { name: 'Slow link' }).click();
  await north.getByText('nurse-1 · 1,502 patients').waitFor();
  await north.getByLabel('Chart').getByText('Live').waitFor();
});

it('attaches a photo offline, and downloads it to the other tablet only on request', async () => {
  const downloads = [];
  page.on('request', (request) => {
    if (request.method() === 'GET' && request.url().includes('/chunks/')) {
      downloads.push(request);
    }
  });
  await south.getByRole('searchbox').fill('');
  for (const tablet of [north, south]) {
    await tablet.getByRole('button', { name: 'p-103' }).click();
  }
  await north.getByRole('switch').click();

  await attachFile(north, 'image/png', await drawPhoto());

  await north.getByText('Pending upload: photo for p-103').waitFor();
  await showImage(north, 'Photo of p-103');
  await north.getByRole('switch').click();
  await north.getByLabel('Sync log').getByText('bytes of the photo for p-103').waitFor();
  await getButton(south, 'Show image').waitFor();
  assert.deepEqual(downloads, []);
  await showImage(south, 'Photo of p-103');
  await assertAccessible(page);
});

it('shows the reviewer a photo whose patient was reassigned, and removes it from the tablet', async () => {
  await north.getByRole('switch').click();
  await attachFile(north, 'image/png', await drawPhoto());
  await north.getByText('Pending upload: photo for p-103').waitFor();
  await getAssignmentButton('p-103', 'South').click();
  await page.getByText('p-103 is now assigned to South.').waitFor();

  await north.getByRole('switch').click();

  await north.getByText('Held: photo for p-103').waitFor();
  await north.getByText('Pending upload').waitFor({ state: 'detached' });
  assert.equal(await north.locator('img').count(), 0);
  await getButton(page, 'Review').click();
  await showImage(page.getByRole('dialog'), /Attachment of record photo-/);
  await saveScreenshot(page, 'review-photo.png');
  await confirmDecision(page, 'Release to the chart', 'Applied as');
});

it('runs no file, whatever its media type says', async () => {
  const svg = Buffer.from('<svg xmlns="http://www.w3.org/2000/svg" onload="top.hasRun = true"/>');
  await south.getByRole('button', { name: 'p-104' }).click();

  await attachFile(south, 'image/svg+xml', svg);
  await south.getByText("The file has the type 'image/svg+xml'").waitFor();
  await attachFile(south, 'image/png', svg);
  await getButton(south, 'Show image').click();

  await south.getByText('not a valid image/png').waitFor();
  assert.equal(await page.evaluate(() => globalThis.hasRun), undefined);
});

it('throws no uncaught error', () => assert.deepEqual(errors, []));
