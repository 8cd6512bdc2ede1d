import assert from 'node:assert/strict';
import { describe, it } from 'node:test';
import { MalformedDataError } from '@epochsync/client';
import { openSqliteStore } from '@epochsync/client/sqlite';
import { FIXTURE_NAMES, readFixture } from './support/files.js';
import { decodePages, runFixture } from './support/fixture-runner.js';
import { assertChecks } from './support/platform-suite.js';
import { createPath, hasText } from './support/sqlite-suite.js';

describe('fixtures on SQLite', () => {
  for (const name of FIXTURE_NAMES) {
    it(name, async () => {
      const path = createPath();
      assertChecks(
        await runFixture(
          readFixture(name).steps,
          () => openSqliteStore(path),
          (text) => hasText(path, text),
        ),
      );
    });
  }
});

describe('readPages', () => {
  const streams = FIXTURE_NAMES.flatMap((name) => readFixture(name).steps).flatMap(
    ({ page }) => page?.binary ?? [],
  );

  for (const { description, binary } of readFixture('malformed/streams.json')) {
    it(`refuses: ${description}`, () => assert.rejects(decodePages(binary), MalformedDataError));
  }

  it('decodes a reference with an escape code', async () => {
    const [{ events }] = await decodePages(
      'AgAAAAAAAAAAAAAAOwIBNwACAAABAQEEAQUBAAEBARACcDEBAAABCAF1AQAAAQgBcgEAAAEIAWYBAAABCAFhAgD/BAAAAAIAAwAAAAAAAAAAAAAABAEBYwA=',
    );
    const { bytes, start, tag } = events[0].operations.decode()[0].set.get('f');
    assert.equal(new TextDecoder().decode(bytes.subarray(start, start + (tag >> 1))), 'a a');
  });

  it('decodes the same pages from chunks of any length', async () => {
    assert.notEqual(streams.length, 0);
    for (const stream of streams) {
      for (const chunkLength of [1, 7, 13]) {
        assert.deepEqual(await decodePages(stream, chunkLength), await decodePages(stream));
      }
    }
  });

  it('yields nothing of a truncated page', async () => {
    for (const bytes of streams.map((stream) => Buffer.from(stream, 'base64'))) {
      for (let length = 0; length < bytes.length; length++) {
        assert.deepEqual(await decodePages(bytes.toString('base64', 0, length)), []);
      }
    }
  });

  it('throws only MalformedDataError for a corrupted byte', async () => {
    let errorCount = 0;
    for (const stream of streams) {
      for (const [index] of Buffer.from(stream, 'base64').entries()) {
        const bytes = Buffer.from(stream, 'base64');
        bytes[index] ^= 1 << (index % 8);
        await decodePages(bytes.toString('base64')).catch((error) => {
          assert.ok(error instanceof MalformedDataError, error);
          errorCount++;
        });
      }
    }
    assert.notEqual(errorCount, 0);
  });
});
