import assert from 'node:assert/strict';
import { createHash, randomBytes } from 'node:crypto';
import { after, before, it } from 'node:test';
import { waitUntil } from '../../clients/typescript/test/support/cluster.js';
import {
  closeConsole,
  cluster,
  deviceToken,
  dialog,
  openConsole,
  openReview,
  openSection,
  page,
  pushHeldEdits,
  signIn,
} from './support/console.js';
import { assertAccessible, getButton } from './support/page.js';

const CHUNK_BYTES = 256 << 10;

before(async () => {
  await openConsole();
  await signIn(cluster.createAdminToken());
  await openSection('Held writes');
});

after(closeConsole);

/** Pushes a held write whose key is its record ID. Returns its encryption key, and a function that uploads `bytes`. */
async function pushAttachment(key, mediaType, bytes) {
  const chunks = Array.from({ length: Math.ceil(bytes.length / CHUNK_BYTES) }, (_, index) =>
    bytes.subarray(index * CHUNK_BYTES, (index + 1) * CHUNK_BYTES),
  );
  const encryptionKey = randomBytes(32).toString('hex');
  const chunkHashes = chunks.map((chunk) => createHash('sha256').update(chunk).digest('hex'));
  await pushHeldEdits({
    [key]: [key, { $attachment: { size: bytes.length, mediaType, encryptionKey, chunkHashes } }],
  });
  const upload = async () => {
    for (const [index, body] of chunks.entries()) {
      const url = `${cluster.adminUrl}/v1/patients/p2/attachments/${key}/chunks/${index}?key=${key}`;
      const response = await fetch(url, {
        method: 'PUT',
        headers: { Authorization: `Bearer ${deviceToken}` },
        body,
      });
      assert.equal(response.status, 200);
    }
  };
  return { encryptionKey, upload };
}

it('shows no content that a browser could run', async () => {
  const svg = Buffer.from('<svg xmlns="http://www.w3.org/2000/svg" onload="top.hasRun = true"/>');
  await (await pushAttachment('drawing', 'image/svg+xml', svg)).upload();
  await (await pushAttachment('disguised', 'image/png', svg)).upload();

  await openReview('drawing');
  await dialog.getByText('epochsync admin attachment download').waitFor();
  assert.equal(await getButton(dialog, 'Show image').count(), 0);
  await page.keyboard.press('Escape');
  await openReview('disguised');
  await getButton(dialog, 'Show image').click();
  await dialog.getByText('not a valid image/png').waitFor();
  await page.keyboard.press('Escape');

  assert.equal(await page.evaluate(() => globalThis.hasRun), undefined);
});

it('shows a photo once it is uploaded, without its key, and drops it after a purge', async () => {
  const png = Buffer.concat([await page.screenshot(), randomBytes(CHUNK_BYTES)]);
  const { encryptionKey, upload } = await pushAttachment('photo', 'image/png', png);
  await openReview('photo');
  await getButton(dialog, 'Show image').click();
  await dialog.getByText('not uploaded yet').waitFor();

  await upload();
  await getButton(dialog, 'Show image').click();

  const image = dialog.getByRole('img', { name: 'Attachment of record photo' });
  await waitUntil(async () =>
    assert.equal(await image.evaluate((element) => element.naturalWidth), 1280),
  );
  assert.equal(await image.getAttribute('src'), `data:image/png;base64,${png.toString('base64')}`);
  assert.ok(!(await dialog.textContent()).includes(encryptionKey));
  await assertAccessible(page);
  await cluster.purgeData('p2', ['photo']);
  await image.waitFor({ state: 'detached' });
});
