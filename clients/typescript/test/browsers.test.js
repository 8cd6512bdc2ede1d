import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { existsSync, readdirSync, readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, before, describe, it } from 'node:test';
import { bundleModule, findProgram, launchBrowser } from './support/browser.js';
import { CallServer } from './support/call-server.js';
import { TestCluster } from './support/cluster.js';
import { createTemporaryDirectory } from './support/files.js';
import { createScenario, definePlatformTests } from './support/platform-suite.js';
import { assertContent, getReleasedFile, RELEASES } from './support/released-content.js';

/** Each function opens the page of a `CallServer`, and returns a function that ends the browser. */
const LAUNCHERS = { chromium: launchChromium, firefox: launchFirefox, webkit: launchWebKit };

async function launchChromium({ origin }) {
  const browser = await launchBrowser(createTemporaryDirectory());
  await (await browser.newPage()).goto(origin);
  return () => browser.close();
}

function launchFirefox(server) {
  const directory = createTemporaryDirectory();
  // The test's server is the proxy for all but loopback, so no background request leaves the machine.
  const preferences = {
    'network.dns.disabled': true,
    'network.proxy.type': 1,
    'network.proxy.http': '127.0.0.1',
    'network.proxy.http_port': server.port,
    'network.proxy.ssl': '127.0.0.1',
    'network.proxy.ssl_port': server.port,
    'network.proxy.allow_bypass': false,
    'network.proxy.failover_direct': false,
  };
  const lines = Object.entries(preferences).map(
    ([name, value]) => `user_pref("${name}", ${JSON.stringify(value)});\n`,
  );
  writeFileSync(join(directory, 'user.js'), lines.join(''));
  const program = findProgram(['firefox-esr', 'firefox'], 'FIREFOX_PATH');
  return startProcessGroup(server, program, ['--headless', '--profile', directory, server.origin]);
}

function launchWebKit(server) {
  const program = readdirSync('/usr/lib')
    .flatMap((name) =>
      ['4.0', '4.1'].map((api) => `/usr/lib/${name}/webkit2gtk-${api}/MiniBrowser`),
    )
    .find(existsSync);
  if (!program) {
    throw new Error("WebKitGTK's MiniBrowser is not in /usr/lib; install webkit2gtk-driver");
  }
  return startProcessGroup(server, 'xvfb-run', ['--auto-servernum', program, server.origin]);
}

function startProcessGroup(server, program, programArguments) {
  const env = { PATH: process.env.PATH, HOME: createTemporaryDirectory() };
  const child = spawn(program, programArguments, { env, detached: true, stdio: 'ignore' });
  server.watchProcess(child);
  return async () => {
    if (child.exitCode === null) {
      process.kill(-child.pid);
      await once(child, 'exit');
    }
  };
}

const files = await bundleModule(new URL('support/browser-application.js', import.meta.url));
const serversByBrowser = new Map();
for (const name of (process.env.TEST_BROWSERS ?? 'chromium').split(',')) {
  serversByBrowser.set(name, await CallServer.start(files));
}
let cluster;

before(async () => {
  cluster = await TestCluster.start(
    [],
    Array.from(serversByBrowser.values(), ({ origin }) => origin),
  );
});

after(() => cluster?.stop());

for (const [name, server] of serversByBrowser) {
  describe(`IndexedDB in ${name}`, () => {
    let closeBrowser;

    before(async () => {
      closeBrowser = await LAUNCHERS[name](server);
    });

    after(async () => {
      await closeBrowser?.();
      server.close();
    });

    definePlatformTests(
      () => cluster,
      (...parameters) => server.call(...parameters),
    );

    it('transfers an attachment and reference data across restarts', async (context) => {
      const call = (...parameters) => server.call(...parameters);
      await cluster.sendRequest('PUT', '/v1/admin/reference/drugs', { version: 1, content: ['é'] });
      const { id, restartClient } = await createScenario(context, cluster, call, {
        referenceCollections: ['drugs'],
      });
      const text = 'é🙂'.repeat(100_000);
      await call('callClient', 'sync');
      await call('writeAttachment', id, 'photo', text);
      await restartClient();

      await call('callClient', 'sync');

      assert.deepEqual(await call('callClient', 'listUploads'), []);
      await restartClient();
      assert.ok((await call('downloadAttachment', id, 'photo')) === text);
      assert.deepEqual(await call('callClient', 'getReferenceData', 'drugs'), {
        version: 1,
        content: { text: '["é"]' },
      });
    });

    it('keeps a marker until the store is opened again', async () => {
      const values = [];
      for (const isSet of [false, true, false, false]) {
        values.push(await server.call('swapMarker', isSet));
      }
      assert.deepEqual(values, [undefined, false, true, false]);
    });

    it('keeps a marker set after a power loss that reverts localStorage', async () => {
      assert.equal(await server.call('setMarkerBeforePowerLoss'), true);
    });

    it('keeps each value of a marker when its page is unloaded', async () => {
      for (const isSet of [false, true, false]) {
        assert.equal(await server.call('writeMarkerBeforeUnload', isSet), isSet);
      }
    });

    it('keeps the writes of another page after a return from the back/forward cache', async () => {
      assert.deepEqual(await server.call('writeAroundPageCache'), {
        errorName: 'StoreError',
        records: ['before', 'between', 'after'],
      });
    });

    it('leaves a clear marker to the next page when it enters the back/forward cache', async () => {
      assert.equal(await server.call('readMarkerOfCachedPage'), false);
    });

    it('keeps a clear marker if the origin private file system is refused', async () => {
      assert.equal(await server.call('readMarkerWithoutFileSystem'), false);
    });

    it('aborts its commit for the back/forward cache, and resumes in an earlier listener', async () => {
      assert.equal(await server.call('commitAroundPageCache'), 0);
    });

    it('rejects its blocked calls when it enters the back/forward cache', async () => {
      assert.deepEqual(await server.call('blockCallsBeforePageCache'), Array(3).fill('rejected'));
    });

    it('reports the outcome of a commit that the back/forward cache interrupts', async () => {
      const { isResolved, isStored } = await server.call('commitBeforePageCache', false);
      assert.equal(isResolved, isStored);
      assert.deepEqual(await server.call('commitBeforePageCache', true), {
        isResolved: true,
        isStored: true,
      });
    });

    for (const release of RELEASES) {
      it(`opens a store of release ${release}`, async () => {
        const dump = JSON.parse(readFileSync(getReleasedFile(release, 'indexeddb.json'), 'utf8'));
        assertContent(release, await server.call('inspectDump', release, dump));
      });
    }
  });
}
