import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { statSync, writeFileSync } from 'node:fs';
import { it } from 'node:test';
import { fileURLToPath } from 'node:url';
import { openSqliteStore } from '@epochsync/client/sqlite';
import { createBatch, createPath, defineSqliteTests, listFiles } from './support/sqlite-suite.js';

defineSqliteTests(openSqliteStore);

it('lets only the owner read the files of a new or an existing store', async () => {
  const paths = [createPath(), createPath()];
  writeFileSync(paths[1], '', { mode: 0o644 });
  for (const path of paths) {
    const store = await openSqliteStore(path);
    await store.removalMarker.write(false);
    await store.commit(createBatch(['key'], Buffer.of(1)));

    const modes = listFiles(path).map((file) => statSync(file).mode & 0o777);

    assert.deepEqual(modes, [0o600, 0o600, 0o600, 0o600]);
    await store.close();
  }
});

it('erases a row in less memory than half of the file', async (context) => {
  const path = createPath();
  const store = await openSqliteStore(path);
  for (let round = 0; round < 64; round++) {
    const keys = Array.from({ length: 64 }, (_, index) => `${round}/${index}`);
    await store.commit(createBatch(keys, Buffer.alloc(64 << 10, 1)));
  }
  await store.close();

  const program = fileURLToPath(new URL('support/measure-erasure.js', import.meta.url));
  const addedBytes = Number(execFileSync(process.execPath, [program, path, '0/0']));

  context.diagnostic(`the erasure added ${addedBytes >> 20} MiB of resident memory`);
  assert.ok(addedBytes < statSync(path).size / 2);
});
