// The tests are the steps of one session, and run in order.
import assert from 'node:assert/strict';
import { after, before, it } from 'node:test';
import { waitUntil } from '../../clients/typescript/test/support/cluster.js';
import {
  changes,
  closeConsole,
  cluster,
  dialog,
  errors,
  getPanel,
  MARKUP,
  openConsole,
  page,
  pullPage,
  searchPanel,
  signIn,
} from './support/console.js';
import {
  assertAccessible,
  assertIdempotencyHeaders,
  confirmDecision,
  createSignal,
  getButton,
} from './support/page.js';

before(async () => {
  await openConsole();
  await pullPage(await pullPage());
  await signIn(cluster.createAdminToken());
});

after(closeConsole);

async function confirmWithWarning(name, hasText) {
  await getButton(dialog, name).click();
  await dialog.locator('.alert.warning', { hasText }).waitFor();
  assert.equal(await dialog.locator('.alert.success').count(), 0);
  await getButton(dialog, 'Close').click();
}

it('warns of a mistyped user or device', async () => {
  for (const name of ['User', 'Device']) {
    await searchPanel(name, 'mistyped', 'Access');
    await getPanel(name).getByText('Check for a typing error.').waitFor();
  }
});

it('says that a reviewer needs no team, and that its suspension affects none', async () => {
  const panel = getPanel('User');
  await searchPanel('User', 'reviewer-1', 'Access');
  await panel.getByText('A reviewer or an administrator need not be one').waitFor();

  await getButton(panel, 'Suspend').click();
  await dialog.getByText('has never been a member').waitFor();
  await confirmWithWarning('Yes, suspend', 'the user was in no team');

  await getButton(panel, 'Resume').waitFor();
  await panel.getByText('This suspension affects no team.').waitFor();
});

it('shows the progress of a revoke, and warns that its device is unknown', async () => {
  const checked = createSignal();
  await page.route('**/v1/admin/devices/mistyped', async (route) => {
    await (route.request().method() === 'DELETE' && checked.promise);
    await route.continue();
  });
  await searchPanel('Device', 'mistyped', 'Access');
  await getButton(getPanel('Device'), 'Revoke for all users').click();
  await dialog.getByText('No team lists this device.').waitFor();

  const outcome = confirmWithWarning('Yes, revoke for all users', 'no team listed this device');
  await dialog.getByRole('status').getByText('Waiting for the server').waitFor();
  await assertAccessible(page);
  checked.resolve();

  await outcome;
});

it("shows a user's devices, and suspends and resumes the user", async () => {
  const panel = getPanel('User');
  await waitUntil(async () =>
    assert.equal((await cluster.sendRequest('GET', '/v1/admin/users/nurse-1')).devices.length, 1),
  );
  await searchPanel('User', 'nurse-1', 'Access');
  await panel.getByRole('cell', { name: 'tablet-1' }).waitFor();

  await getButton(panel, 'Suspend').click();
  await confirmDecision(page, 'Yes, suspend', 'Suspended.');
  await assert.rejects(pullPage(), { actual: 403 });
  await assertAccessible(page);

  await getButton(panel, 'Resume').click();
  await confirmDecision(page, 'Yes, resume', 'The suspension has ended.');
  assert.ok(await pullPage());
});

it('revokes a device for all users', async () => {
  await searchPanel('Device', 'tablet-1', 'Access');

  await getButton(getPanel('Device'), 'Revoke for all users').click();
  await confirmDecision(page, 'Yes, revoke for all users', 'Revoked.');

  await getPanel('Device').getByText('revoked', { exact: true }).waitFor();
  await assert.rejects(pullPage(), { actual: 403 });
});

it('blocks a purge until the legal hold is released', async () => {
  const panel = getPanel('Legal hold');
  await searchPanel('Legal hold', 'p3', 'Purges');
  await getButton(panel, 'Place a hold').click();
  await dialog.getByLabel('Reference').fill(MARKUP);
  await confirmDecision(page, 'Yes, place a hold', 'The hold is placed.');
  await panel.getByText(MARKUP).waitFor();
  await assert.rejects(cluster.purgeData('p3'), /legal_hold/);

  await getButton(panel, 'Release the hold').click();
  await confirmDecision(page, 'Yes, release the hold', 'The hold is released.');

  assert.ok((await cluster.purgeData('p3')).changed);
});

it('offers no legal hold for a purged patient', async () => {
  await searchPanel('Legal hold', 'p3', 'Purges');

  await getPanel('Legal hold').getByText('purged, so it can get no hold').waitFor();
  assert.deepEqual(await getPanel('Legal hold').getByRole('button').allInnerTexts(), ['Search']);
});

it('does not release a legal hold that has replaced the one that it shows', async () => {
  const path = '/v1/admin/patients/p1/legal-hold';
  await cluster.sendRequest('PUT', path, { reference: 'First case' });
  await searchPanel('Legal hold', 'p1', 'Purges');
  await getPanel('Legal hold').getByText('First case').waitFor();
  await cluster.sendRequest('DELETE', path);
  await cluster.sendRequest('PUT', path, { reference: 'Second case' });

  await getButton(getPanel('Legal hold'), 'Release the hold').click();
  await getButton(dialog, 'Yes, release the hold').click();

  await dialog.getByText('has another legal hold').waitFor();
  assert.equal((await cluster.sendRequest('GET', path)).legalHold.reference, 'Second case');
  await getButton(dialog, 'Cancel').click();
  await getPanel('Legal hold').getByText('Second case').waitFor();
});

it('offers no change to a token that can only read', async () => {
  await getButton(page, 'Sign out').click();
  await signIn(cluster.createToken({ sub: 'auditor', scope: 'admin:read' }));
  await searchPanel('User', 'nurse-1', 'Access');

  await getPanel('User').getByText('not suspended').waitFor();
  assert.deepEqual(await getPanel('User').getByRole('button').allInnerTexts(), ['Search']);
});

it('sends an idempotency key and an expiry time with each change', () =>
  assertIdempotencyHeaders(changes));

it('has no uncaught error and no policy violation', () => assert.deepEqual(errors, []));
