import assert from 'node:assert/strict';
import {
  copyFileSync,
  cpSync,
  existsSync,
  readdirSync,
  readFileSync,
  statSync,
  writeFileSync,
} from 'node:fs';
import { dirname, join } from 'node:path';
import { it } from 'node:test';
import { yieldToEventLoop } from '../../dist/event-loop.js';
import { DiskSpace } from '../../dist/store/disk-space.js';
import { WriteBatch } from '../../dist/store/store.js';
import { findTextInFiles, createTemporaryDirectory } from './files.js';
import { assertContent, getReleasedFile, RELEASES } from './released-content.js';
import { inspectStore } from './released-store.js';

export function createPath() {
  return join(createTemporaryDirectory(), 'store.db');
}

export function listFiles(path) {
  return readdirSync(dirname(path)).map((name) => join(dirname(path), name));
}

export function hasText(path, text) {
  return listFiles(path).some((file) => readFileSync(file).includes(text));
}

export function createBatch(keys, value) {
  const batch = new WriteBatch();
  keys.forEach((key) => batch.segments.set(key, value));
  batch.erasesData = value === null;
  return batch;
}

/** Returns the error that `driver` throws for SQLITE_FULL. */
function createFullDiskError(driver) {
  try {
    driver.executeScript('PRAGMA temp.max_page_count = 1; CREATE TEMP TABLE overflow (value)');
  } catch (error) {
    return error;
  }
}

/** Makes the method `name` of the store's tables fail while `isDiskFull(argument)`. */
function injectFullDisk({ tables, driver }, name, isDiskFull) {
  const error = createFullDiskError(driver);
  const method = tables[name].bind(tables);
  tables[name] = (argument) => {
    if (isDiskFull(argument)) {
      throw error;
    }
    method(argument);
  };
}

/** Stores rows of 50 bytes to 15 KB in both tables. The value of the row `key` repeats `<key>`. */
async function fillStore(store, rowCount) {
  const keys = Array.from({ length: rowCount }, (_, index) => String((index * 7919) % rowCount));
  // The second pass leaves the first one's values in free pages.
  for (const multiplier of [31, 17]) {
    const batch = new WriteBatch();
    for (const key of keys) {
      const value = `<${key}>`.repeat(10 + ((key * multiplier) % 55) ** 2);
      batch.metadata.set(key, value);
      batch.segments.set(key, Buffer.from(value));
    }
    await store.commit(batch);
  }
  return keys;
}

async function eraseRow(store, key) {
  const batch = createBatch([key], null);
  batch.metadata.set(key, null);
  await store.commit(batch);
  await store.awaitBackgroundErasure();
}

/** Gives the store the opportunity to finish a pending erasure. */
async function commitEmptyBatch(store) {
  await store.commit(new WriteBatch());
  await store.awaitBackgroundErasure();
}

/** Defines the tests that the store must pass on each SQLite driver. */
export function defineSqliteTests(openStore) {
  for (const release of RELEASES) {
    it(`opens a store of release ${release}`, async () => {
      const path = createPath();
      copyFileSync(getReleasedFile(release, 'sqlite.db'), path);
      assertContent(release, await inspectStore(await openStore(path)));
    });
  }

  it('refuses a second client, and keeps its markers across a restart', async () => {
    const path = createPath();
    let store = await openStore(path);
    await assert.rejects(openStore(path), /is already open/);
    assert.equal(await store.removalMarker.read(), undefined);
    await store.identityMarker.write(false);
    await store.removalMarker.write(false);
    await store.removalMarker.write(true);
    await store.close();

    store = await openStore(path);

    await assert.rejects(openStore(path), /is already open/);
    assert.deepEqual(
      [await store.removalMarker.read(), await store.identityMarker.read()],
      [true, false],
    );
    await store.close();
  });

  it('keeps each value of a marker across a crash and a restart', async () => {
    const path = createPath();
    const readMarker = async (storePath) => {
      const reopened = await openStore(storePath);
      return reopened.removalMarker.read().finally(() => reopened.close());
    };
    for (const values of [[false], [], [true], [], [false, true], [false, true, false], []]) {
      const store = await openStore(path);
      for (const isSet of values) {
        await store.removalMarker.write(isSet);
      }
      const expected = values.at(-1) ?? (await store.removalMarker.read());
      const crashPath = createPath();
      cpSync(dirname(path), dirname(crashPath), { recursive: true });
      await store.close();

      assert.deepEqual([await readMarker(crashPath), await readMarker(path)], [expected, expected]);
    }
  });

  it('reads a marker that is stored as the length of a file', async () => {
    const path = createPath();
    writeFileSync(`${path}-removals`, '');
    writeFileSync(`${path}-identity`, '0');
    for (let openCount = 0; openCount < 2; openCount++) {
      const store = await openStore(path);
      assert.deepEqual(
        [await store.removalMarker.read(), await store.identityMarker.read()],
        [true, false],
      );
      await store.close();
    }
  });

  it('keeps more small rows than one rewrite step moves', async (context) => {
    const store = await openStore(createPath());
    context.after(() => store.close());
    const keys = Array.from({ length: 10_000 }, (_, index) => String(index));
    await store.commit(createBatch(keys, Buffer.of(1)));

    await eraseRow(store, keys[0]);

    assert.equal(store.isErasureComplete(), true);
    assert.equal((await store.readSegments(keys)).filter(Boolean).length, keys.length - 1);
  });

  it('erases every remnant in steps that are far smaller than the store', async (context) => {
    // A reserve of random bytes contains a given text of three characters in 3% of runs.
    context.mock.method(Math, 'random', () => 0);
    const path = createPath();
    const store = await openStore(path);
    context.after(() => store.close());
    const keys = await fillStore(store, 150);
    const initialBytes = statSync(path).size + statSync(`${path}-wal`).size;
    context.mock.method(DiskSpace.prototype, 'getFreeBytes', () => 400_000);
    let maxLogBytes = 0;
    store.truncateLog();
    const truncateLog = store.truncateLog.bind(store);
    store.truncateLog = () => {
      maxLogBytes = Math.max(maxLogBytes, statSync(`${path}-wal`).size);
      truncateLog();
    };

    for (const key of keys.splice(0, 10)) {
      assert.ok(hasText(path, `<${key}>`));
      await eraseRow(store, key);
      assert.deepEqual([store.isErasureComplete(), hasText(path, `<${key}>`)], [true, false]);
    }

    assert.ok(
      initialBytes > 1_500_000 && maxLogBytes > 0 && maxLogBytes < 400_000,
      `${maxLogBytes}`,
    );
    const [metadata, segments] = [await store.readMetadata(), await store.readSegments(keys)];
    assert.deepEqual(new Set(metadata.keys()), new Set(keys));
    assert.deepEqual(
      segments.map(String),
      keys.map((key) => metadata.get(key)),
    );
  });

  it('stays usable during an interrupted rewrite, and finishes it after a restart', async (context) => {
    context.mock.method(DiskSpace.prototype, 'getFreeBytes', () => 0);
    for (let stepCount = 0, isInterrupted = true; isInterrupted; stepCount += 3) {
      const path = createPath();
      let store = await openStore(path);
      const [firstKey, secondKey, replacedKey, ...keys] = await fillStore(store, 30);
      const expected = [Buffer.of(1), ...(await store.readSegments(keys))];
      let remainingStepCount = stepCount;
      injectFullDisk(store, 'runRewriteStep', () => remainingStepCount-- <= 0);

      await eraseRow(store, firstKey);
      isInterrupted = remainingStepCount < 0;
      assert.equal(store.isErasureComplete(), !isInterrupted);
      await eraseRow(store, secondKey);
      await store.commit(createBatch([replacedKey], Buffer.of(1)));

      assert.deepEqual(await store.readSegments([replacedKey, ...keys]), expected);
      assert.equal((await store.readMetadata()).size, 28);
      await store.close();
      store = await openStore(path);
      assert.equal(store.isErasureComplete(), false);
      await commitEmptyBatch(store);
      assert.equal(store.isErasureComplete(), true);
      assert.ok(!hasText(path, `<${firstKey}>`) && !hasText(path, `<${secondKey}>`));
      assert.deepEqual(await store.readSegments([replacedKey, ...keys]), expected);
      await store.close();
    }
  });

  it('has no remnant of a row whose earlier values were in pages that others reuse', async (context) => {
    context.mock.method(DiskSpace.prototype, 'getFreeBytes', () => 400_000);
    const path = createPath();
    const store = await openStore(path);
    context.after(() => store.close());
    const keys = Array.from({ length: 200 }, (_, index) => String(index));
    let seed = 1;
    const getRandom = (bound) => (seed = (seed * 48_271) % 0x7fffffff) % bound;
    let remainingStepCount = Infinity;
    injectFullDisk(store, 'runRewriteStep', () => remainingStepCount-- <= 0);
    await store.commit(createBatch(keys, Buffer.alloc(4100, 1)));
    for (let round = 0; round < 24; round++) {
      const text = `<erased ${round}>`;
      for (let saveCount = 1 + getRandom(4); saveCount > 0; saveCount--) {
        const value = Buffer.alloc(100 + getRandom(20_000), text);
        await store.commit(createBatch([`copy/${saveCount}`], value));
      }
      const batch = createBatch(['copy/1', 'copy/2', 'copy/3', 'copy/4'], null);
      batch.erasesData = false;
      await store.commit(batch);

      remainingStepCount = round % 2 === 0 ? Infinity : getRandom(12);
      await eraseRow(store, 'copy/0');
      await store.commit(createBatch([keys[round]], Buffer.alloc(4100 + getRandom(9000), 1)));
      remainingStepCount = Infinity;
      store.nextMaintenanceMillis = 0;
      await commitEmptyBatch(store);

      assert.deepEqual([store.isErasureComplete(), hasText(path, text)], [true, false], text);
    }
  });

  it('erases in the background while commits of any size run between its steps', async (context) => {
    context.mock.method(Math, 'random', () => 0);
    const path = createPath();
    const store = await openStore(path);
    context.after(() => store.close());
    const keys = await fillStore(store, 600);
    const { mock } = context.mock.method(store.driver, 'executeScript');
    for (let round = 0; round < 4; round++) {
      // The larger erasure has a transaction in slices, which zeroes no page.
      const erasedKeys = keys.splice(0, round % 2 === 0 ? 1 : 70);
      const batch = createBatch(erasedKeys, null);
      erasedKeys.forEach((key) => batch.metadata.set(key, null));
      mock.resetCalls();
      await store.commit(batch);
      let commitCount = 0;
      for (; !store.isErasureComplete(); commitCount++) {
        const start = (commitCount * 37) % 300;
        const value = Buffer.alloc(4100 + ((commitCount * 977) % 9000), 1);
        await store.commit(
          createBatch(keys.slice(start, start + (commitCount % 5 ? 9 : 70)), value),
        );
        await yieldToEventLoop();
      }

      assert.ok(commitCount > 2, `${commitCount} commits`);
      const rewrites = mock.calls.filter((call) => call.arguments[0].includes('TABLE filler ('));
      assert.equal(rewrites.length, 1);
      assert.equal(
        findTextInFiles(
          dirname(path),
          erasedKeys.map((key) => `<${key}>`),
        ),
        undefined,
      );
    }
    assert.ok((await store.readSegments(keys)).every(Boolean));
  });

  it('rolls a transaction in slices back at its timeout, and repeats it on a full disk', async (context) => {
    const path = createPath();
    const store = await openStore(path);
    context.after(() => store.close());
    const keys = Array.from({ length: 200 }, (_, index) => String(index));
    const controller = new AbortController();
    const abortedCommit = store.commit(createBatch(keys, Buffer.of(1)), controller.signal);
    controller.abort();
    await store.commit(createBatch(['later'], Buffer.of(2)));
    await assert.rejects(abortedCommit, { name: 'AbortError' });
    assert.deepEqual(await store.readSegments(['0', 'later']), [undefined, Buffer.of(2)]);

    let sliceCount = 0;
    injectFullDisk(store, 'writeBatch', () => ++sliceCount === 2);
    await store.commit(createBatch(keys, Buffer.of(3)));
    assert.deepEqual(
      await store.readSegments(keys),
      keys.map(() => Buffer.of(3)),
    );
  });

  it('confirms only without the text of erased or uncommitted rows, across kills and full disks', async (context) => {
    let seed = 1;
    const getRandom = (bound) => (seed = (seed * 48_271) % 0x7fffffff) % bound;
    const [storedKeys, absentKeys] = [[], []];
    let [path, store, crashPath, fault] = [createPath()];
    const saveCrashImage = () =>
      cpSync(dirname(path), dirname((crashPath = createPath())), { recursive: true });
    const reopenStore = async () => {
      store = await openStore(path);
      // A small cache spills an uncommitted transaction into the log.
      store.driver.executeScript('PRAGMA cache_size = 10');
      const error = createFullDiskError(store.driver);
      for (const name of ['writeBatch', 'runRewriteStep']) {
        const method = store.tables[name].bind(store.tables);
        store.tables[name] = (argument) => {
          method(argument);
          if (fault?.(name)) {
            saveCrashImage();
            throw error;
          }
        };
      }
    };
    const storeRow = (key, byteCount) => {
      const batch = createBatch([key], Buffer.alloc(byteCount, `<${key}>`));
      batch.metadata.set(key, `<${key}>`.repeat(1 + getRandom(300)));
      return store.commit(batch);
    };
    const findTexts = (keys) => {
      const contents = listFiles(path).map((file) => readFileSync(file));
      return keys.filter((key) => contents.some((content) => content.includes(`<${key}>`)));
    };
    await reopenStore();
    context.after(() => store.close());
    for (let step = 0; step < 120; step++) {
      const key = `row ${step} of the history`;
      const action = getRandom(storedKeys.length < 3 ? 1 : 5);
      crashPath = undefined;
      if (action < 2) {
        await storeRow(key, 1 << (5 + getRandom(13)));
        storedKeys.push(key);
      } else if (action < 4) {
        const isDiskFull = getRandom(2) === 0;
        fault = (name) => isDiskFull && name === 'runRewriteStep';
        absentKeys.push(...storedKeys.splice(getRandom(storedKeys.length), 1));
        await eraseRow(store, absentKeys.at(-1));
      } else {
        fault = (name) => name === 'writeBatch';
        await assert.rejects(storeRow(key, 100_000 + getRandom(200_000)));
        absentKeys.push(key);
      }
      fault = undefined;
      if (crashPath && getRandom(2) === 0) {
        await store.close();
        path = crashPath;
        await reopenStore();
      }
      store.nextMaintenanceMillis = getRandom(2) === 0 ? 0 : Infinity;
      await commitEmptyBatch(store);
      if (store.isErasureComplete()) {
        assert.deepEqual(findTexts(absentKeys), [], `step ${step}`);
      }
    }
    store.nextMaintenanceMillis = 0;
    await commitEmptyBatch(store);

    assert.deepEqual(
      [store.isErasureComplete(), findTexts(absentKeys), findTexts(storedKeys)],
      [true, [], storedKeys],
    );
  });

  it('confirms nothing while the log has the text of a failed commit', async (context) => {
    const path = createPath();
    const store = await openStore(path);
    context.after(() => store.close());
    await commitEmptyBatch(store);
    store.driver.executeScript('PRAGMA cache_size = 10');
    const error = createFullDiskError(store.driver);
    const writeBatch = store.tables.writeBatch.bind(store.tables);
    context.mock.method(store.tables, 'writeBatch', (batch) => {
      writeBatch(batch);
      throw error;
    });

    await assert.rejects(store.commit(createBatch(['key'], Buffer.alloc(300_000, '<failed>'))));

    assert.deepEqual([store.isErasureComplete(), hasText(path, '<failed>')], [false, true]);
    await commitEmptyBatch(store);
    assert.deepEqual([store.isErasureComplete(), hasText(path, '<failed>')], [true, false]);
  });

  it('gives up the reserve file only for an erasure', async (context) => {
    const path = createPath();
    const store = await openStore(path);
    context.after(() => store.close());
    await store.commit(createBatch(['key'], Buffer.of(1)));
    injectFullDisk(store, 'writeBatch', () => existsSync(`${path}-reserve`));

    await assert.rejects(store.commit(createBatch(['other'], Buffer.of(2))), /disk is full/);
    await store.commit(createBatch(['key'], null));

    assert.deepEqual(await store.readSegments(['key', 'other']), [undefined, undefined]);
  });

  it('deletes more segments than fit in one transaction, across a restart', async () => {
    const path = createPath();
    let store = await openStore(path);
    const keys = Array.from({ length: 20 }, (_, index) => `${index}/0`);
    await store.commit(createBatch(keys, Buffer.of(1)));
    let remainingCommitCount = 3;
    injectFullDisk(
      store,
      'writeBatch',
      ({ segments }) => segments.size > 4 || remainingCommitCount-- <= 0,
    );
    const countSegments = async () => (await store.readSegments(keys)).filter(Boolean).length;

    await store.commit(createBatch(keys, null));
    assert.equal(await countSegments(), 12);
    await store.close();
    store = await openStore(path);
    await commitEmptyBatch(store);

    assert.equal(await countSegments(), 0);
    await store.close();
  });
}
