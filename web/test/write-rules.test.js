// The TypeScript client writes against a policy, and the console reviews the result.
import assert from 'node:assert/strict';
import { join } from 'node:path';
import { after, before, it } from 'node:test';
import { findWriteRule, SyncClient } from '@epochsync/client';
import { openSqliteStore } from '@epochsync/client/sqlite';
import { createEdit } from '../../clients/typescript/test/support/cluster.js';
import { createTemporaryDirectory } from '../../clients/typescript/test/support/files.js';
import {
  closeConsole,
  cluster,
  dialog,
  errors,
  openConsole,
  openReview,
  openSection,
  page,
  readFields,
  signIn,
} from './support/console.js';
import { assertAccessible, confirmDecision, getButton } from './support/page.js';

const VISIT_RULE = {
  name: 'visits',
  recordPrefix: 'visit-',
  roles: { update: ['nurse'] },
  fields: { pulse: { type: 'integer' } },
  lockedWhen: { field: 'status', equals: 'signed' },
};
const POLICY = { version: 3, rules: [{ name: 'all', recordPrefix: '' }, VISIT_RULE] };

let client;

before(async () => {
  await openConsole(POLICY);
  client = await SyncClient.open({
    baseUrls: cluster.urls,
    getToken: () =>
      cluster.createToken({ sub: 'nurse-1', device: 'tablet-2', roles: 'aide clerk' }),
    store: await openSqliteStore(join(createTemporaryDirectory(), 'tablet.db')),
  });
  await signIn(cluster.createAdminToken());
  await openSection('Held writes');
});

after(() => Promise.all([client?.close(), closeConsole()]));

it('gives the client the policy and its roles', async () => {
  const policy = await client.fetchWritePolicy();

  assert.deepEqual(policy, { ...POLICY, mode: 'enforce', tokenRoles: ['aide', 'clerk'] });
  assert.deepEqual(findWriteRule(policy, 'visit-1'), VISIT_RULE);
  assert.equal(findWriteRule(policy, 'chart').name, 'all');
});

it('names each violation to the author and the reviewer, who must confirm the release', async () => {
  await cluster.pushEdits([createEdit('p1', 'visit-1', { pulse: 60, status: 'signed' })]);
  await client.sync();
  const key = await client.write(createEdit('p1', 'visit-1', { pulse: 'banana' }));
  await client.sync();

  assert.equal((await client.listHeldWrites('p1'))[0].result.reason, 'rule_violation');
  assert.deepEqual((await client.fetchAwaitingWrites('p1'))[0].conflicts, [
    { record: 'visit-1', rule: 'visits', check: 'roles.update' },
    { record: 'visit-1', field: 'pulse', rule: 'visits', check: 'fields' },
    { record: 'visit-1', field: 'status', rule: 'visits', check: 'lockedWhen' },
  ]);
  await openReview(key);
  for (const text of [
    'Rule violation',
    'Rule visits: its author had no role that may change this record.',
    'Rule visits: the written value is not permitted in this field.',
    'Rule visits: this value locks the record. Last changed by administrator',
  ]) {
    await dialog.getByText(text).waitFor();
  }
  await assertAccessible(page);
  await getButton(dialog, 'Release and overwrite').click();
  await dialog.getByText('This overrides 1 write rule: visits.').waitFor();
  await confirmDecision(page, 'Yes, release and overwrite', 'Applied as');
  assert.deepEqual(await readFields('visit-1', 'p1'), { pulse: 'banana', status: 'signed' });
  assert.deepEqual(errors, []);
});
