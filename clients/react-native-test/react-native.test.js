import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { existsSync, readFileSync, writeFileSync } from 'node:fs';
import { basename, dirname, join } from 'node:path';
import { after, before, describe, it } from 'node:test';
import { fileURLToPath, pathToFileURL } from 'node:url';
import { transformAsync } from '@babel/core';
import { openExpoSqliteStore } from '@epochsync/client/expo-sqlite';
import preset from '@react-native/babel-preset';
import { build } from 'esbuild';
import { CallServer } from '../typescript/test/support/call-server.js';
import { TestCluster } from '../typescript/test/support/cluster.js';
import { createTemporaryDirectory } from '../typescript/test/support/files.js';
import { createApplication } from '../typescript/test/support/platform-application.js';
import { definePlatformTests } from '../typescript/test/support/platform-suite.js';
import {
  createBatch,
  createPath,
  defineSqliteTests,
  listFiles,
} from '../typescript/test/support/sqlite-suite.js';
import { loadExpoModules } from './expo-modules.js';
import { NATIVE_MODULES } from './expo-native.js';
import { startHermes } from './hermes-process.js';

const DIRECTORY = fileURLToPath(new URL('.', import.meta.url));
const BINARY_DIRECTORY = process.platform === 'darwin' ? 'osx-bin' : 'linux64-bin';

async function bundleSource(contents) {
  const stdin = { contents, resolveDir: DIRECTORY };
  return (await build({ stdin, bundle: true, globalName: 'bundle', write: false })).outputFiles[0]
    .text;
}

const modules = await loadExpoModules();
let cluster;

before(async () => {
  cluster = await TestCluster.start();
});

after(() => cluster?.stop());

it('compiles to Hermes bytecode', async () => {
  const path = join(createTemporaryDirectory(), 'client.js');
  const source = await bundleSource(
    "export * from '@epochsync/client'; export * from '@epochsync/client/expo-sqlite';",
  );
  writeFileSync(path, await transformSource(source, 'hermes-stable'));
  const program = join(
    DIRECTORY,
    'node_modules/hermes-compiler/hermesc',
    BINARY_DIRECTORY,
    'hermesc',
  );
  assert.doesNotThrow(() =>
    execFileSync(program, ['-w', '-emit-binary', `-out=${path}.hbc`, path]),
  );
});

/** Applies the transformations of React Native's bundler. */
async function transformSource(source, profile) {
  const options = { enableBabelRuntime: false, dev: false, unstable_transformProfile: profile };
  const { code } = await transformAsync(source, {
    filename: 'bundle.js',
    compact: false,
    presets: [[preset, options]],
  });
  return code;
}

describe('Hermes, without WebAssembly or a streaming fetch', () => {
  let server, hermes;

  before(async () => {
    const source = await transformSource(
      await bundleSource("import './hermes-application.js';"),
      'default',
    );
    server = await CallServer.start();
    hermes = startHermes(
      join(DIRECTORY, 'node_modules/hermes-engine-cli', BINARY_DIRECTORY, 'hermes'),
      `${source}; startApplication('${server.origin}');`,
    );
    server.watchProcess(hermes);
  });

  after(() => {
    hermes?.kill();
    server?.close();
  });

  definePlatformTests(
    () => cluster,
    (...parameters) => server.call(...parameters),
  );
});

describe('expo-sqlite', () => {
  const documentDirectory = `${pathToFileURL(createTemporaryDirectory())}/`;
  const cacheDirectory = `${pathToFileURL(createTemporaryDirectory())}/`;
  Object.assign(NATIVE_MODULES.FileSystem, { documentDirectory, cacheDirectory });
  const openStore = (path, options) =>
    openExpoSqliteStore(basename(path), modules, {
      ...options,
      noBackupDirectory: pathToFileURL(dirname(path)).href,
    });
  const directory = createTemporaryDirectory();
  const application = createApplication((name, options) =>
    openStore(join(directory, name), options),
  );

  it('names the invalid argument', async () => {
    await assert.rejects(openExpoSqliteStore('../tablet.db', modules), /name must be a file name/);
    await assert.rejects(openExpoSqliteStore('tablet.db'), /modules must be/);
  });

  it('opens in no default directory', async () => {
    for (const [noBackupDirectory, expectedError] of [
      [undefined, /options.noBackupDirectory must be the file: URI/],
      ['private', /options.noBackupDirectory must be the file: URI/],
      [documentDirectory, /must not be the document directory/],
      [documentDirectory.slice(0, -1), /must not be the document directory/],
      [cacheDirectory, /must not be in the cache directory/],
      [`${cacheDirectory}store`, /must not be in the cache directory/],
    ]) {
      await assert.rejects(
        openExpoSqliteStore('tablet.db', modules, { noBackupDirectory }),
        expectedError,
      );
    }
    await assert.rejects(openExpoSqliteStore('tablet.db', modules), /noBackupDirectory must be/);
    assert.deepEqual(listFiles(fileURLToPath(`${documentDirectory}tablet.db`)), []);
  });

  it('keeps a marker set after a power loss that reverts all writes of expo-file-system', async (context) => {
    const path = createPath();
    let store = await openStore(path);
    await store.removalMarker.write(false);
    for (const method of ['writeSync', 'delete']) {
      context.mock.method(NATIVE_MODULES.FileSystem.FileSystemFile.prototype, method, () => {});
    }
    const readFiles = () => listFiles(path).map((file) => [basename(file), readFileSync(file)]);
    const expectedFiles = new Map(readFiles()).set('store.db-removals-journal', Buffer.of());

    await store.removalMarker.write(true);

    // A truncation is the only change that needs no free space on every file system.
    assert.deepEqual(new Map(readFiles()), expectedFiles);
    await store.close();
    store = await openStore(path);
    assert.equal(await store.removalMarker.read(), true);
    await store.close();
  });

  /** Makes each write to a marker's journal fail while `isDiskFull()`. */
  const failJournalWrites = (context, isDiskFull) => {
    const { prototype } = NATIVE_MODULES.ExpoSQLite.NativeDatabase;
    const { execSync } = prototype;
    return context.mock.method(prototype, 'execSync', function (sql) {
      const [before, after] = isDiskFull() ? sql.split(/(?<=user_version = 2)/) : [sql];
      execSync.call(this, before);
      assert.equal(after, undefined, 'Error code 13: database or disk is full');
    }).mock;
  };
  const readMarkers = async (path) => {
    const store = await openStore(path);
    const values = [await store.removalMarker.read(), await store.identityMarker.read()];
    await store.close();
    return values;
  };

  it('gives up the reserve to open with clear markers on a full disk', async (context) => {
    const path = createPath();
    await readMarkers(path);
    writeFileSync(`${path}-reserve`, 'reserve');
    failJournalWrites(context, () => existsSync(`${path}-reserve`));

    assert.deepEqual(await readMarkers(path), [false, false]);
  });

  it('opens with set markers if they could not be set later, and keeps them set', async (context) => {
    const path = createPath();
    await readMarkers(path);
    const fault = failJournalWrites(context, () => true);

    const store = await openStore(path);
    assert.equal(await store.removalMarker.read(), true);
    await assert.rejects(store.removalMarker.write(false), /disk is full/);
    await store.close();
    fault.restore();

    assert.deepEqual(await readMarkers(path), [true, true]);
  });

  it('keeps the markers set if a power loss keeps a commit and reverts their truncation', async (context) => {
    const path = createPath();
    await readMarkers(path);
    const fault = failJournalWrites(context, () => true);
    context.mock.method(NATIVE_MODULES.FileSystem.FileSystemFile.prototype, 'writeSync', () => {});

    let store = await openStore(path);
    await store.commit(createBatch(['page'], Buffer.of(1)));
    await store.removalMarker.write(true);
    await store.close();
    fault.restore();

    assert.deepEqual(await readMarkers(path), [true, true]);
    store = await openStore(path);
    await store.removalMarker.write(false);
    await store.close();
    assert.deepEqual(await readMarkers(path), [false, true]);
  });

  defineSqliteTests(openStore);
  definePlatformTests(
    () => cluster,
    async (name, ...parameters) => application[name](...parameters),
  );
});
