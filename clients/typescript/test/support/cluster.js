import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { createHmac, randomUUID } from 'node:crypto';
import { once } from 'node:events';
import { cpSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { setTimeout as sleep } from 'node:timers/promises';
import { createTemporaryDirectory, ROOT_DIRECTORY } from './files.js';

const WAIT_TIMEOUT_MILLIS = 60_000;

/** Repeats `assertion` until it passes, and throws its last error after a timeout. */
export async function waitUntil(assertion) {
  const deadlineMillis = Date.now() + WAIT_TIMEOUT_MILLIS;
  for (;;) {
    try {
      return await assertion();
    } catch (error) {
      if (Date.now() > deadlineMillis) {
        throw error;
      }
      await sleep(50);
    }
  }
}

/** Runs `bin/epochsync` until it prints `ready`. Returns that line's URLs and a function that stops it. */
export async function startCommand(commandArguments) {
  const child = spawn(join(ROOT_DIRECTORY, 'bin/epochsync'), commandArguments, {
    stdio: ['ignore', 'pipe', 'inherit'],
  });
  const exit = once(child, 'exit');
  process.prependListener('exit', () => child.kill());
  for await (const line of createInterface(child.stdout)) {
    if (line.startsWith('ready')) {
      const stop = () => {
        child.kill();
        return exit;
      };
      return { urls: line.match(/http:\S+/g), stop };
    }
  }
  throw new Error(
    `epochsync ${commandArguments.join(' ')} exited before it was ready: ${await exit}`,
  );
}

/** A three-node `epochsync dev` cluster in a temporary directory. */
export class TestCluster {
  static async start(jvmOptions = [], corsOrigins = [], policy = undefined) {
    const cluster = Object.assign(new TestCluster(), {
      directory: createTemporaryDirectory(),
      jvmOptions,
      corsOrigins,
      policyFile: policy && join(createTemporaryDirectory(), 'policy.json'),
    });
    if (policy) {
      writeFileSync(cluster.policyFile, JSON.stringify(policy));
    }
    await cluster.#startNodes();
    return cluster;
  }

  /** Stops all nodes, calls `changeDisks`, and starts them on other ports. */
  async restart(changeDisks) {
    await this.stop();
    changeDisks();
    await this.#startNodes();
  }

  /** As `restart`, for the data of all nodes. Returns when no node lists another's former port to tablets. */
  async copyNodes(sourceDirectory, targetDirectory) {
    await this.restart(() => {
      for (const node of this.urls.keys()) {
        rmSync(join(targetDirectory, `node-${node}`), { recursive: true, force: true });
        cpSync(join(sourceDirectory, `node-${node}`), join(targetDirectory, `node-${node}`), {
          recursive: true,
        });
      }
    });
    for (const url of this.urls) {
      await waitUntil(async () => {
        const headers = { Authorization: `Bearer ${this.createAdminToken()}` };
        const { nodeUrls } = await (await fetch(`${url}/v1/admin/session`, { headers })).json();
        assert.deepEqual(new Set(nodeUrls), new Set(this.urls));
      });
    }
  }

  async #startNodes() {
    const command = await startCommand([
      'dev',
      '--partitions=4',
      ...['-Xmx1g', ...this.jvmOptions].map((option) => `--jvm-option=${option}`),
      ...this.corsOrigins.map((origin) => `--cors-origin=${origin}`),
      ...(this.policyFile ? [`--policy=${this.policyFile}`] : []),
      `--data-dir=${this.directory}`,
      '--base-port=0',
    ]);
    Object.assign(this, command, { adminUrl: command.urls[0] });
  }

  createToken(claims) {
    const key = Buffer.from(readFileSync(join(this.directory, 'jwt-secret'), 'utf8').trim(), 'hex');
    const content = [
      { alg: 'HS256' },
      { aud: 'epochsync', exp: Math.floor(Date.now() / 1000) + 3600, ...claims },
    ]
      .map((part) => Buffer.from(JSON.stringify(part)).toString('base64url'))
      .join('.');
    return `${content}.${createHmac('sha256', key).update(content).digest('base64url')}`;
  }

  createAdminToken() {
    return this.createToken({ sub: 'administrator', scope: 'admin' });
  }

  /** Returns the JSON of the response, which must be 200. Repeats the request after a 503. */
  async sendRequest(method, path, body, token = this.createAdminToken()) {
    const isJsonLines = typeof body === 'string';
    // A call that gets 503 can have taken effect. With a key, its repeat gets the original result.
    const key = method !== 'GET' && path.startsWith('/v1/admin/') && randomUUID();
    const { status, text } = await waitUntil(async () => {
      const response = await fetch(this.adminUrl + path, {
        method,
        headers: {
          Authorization: `Bearer ${token}`,
          'Content-Type': isJsonLines ? 'application/x-ndjson' : 'application/json',
          ...(key && { 'Idempotency-Key': key }),
        },
        body: isJsonLines ? body : JSON.stringify(body),
      });
      const text = await response.text();
      assert.notEqual(response.status, 503, text);
      return { status: response.status, text };
    });
    assert.equal(status, 200, `${method} ${path}: ${text}`);
    return JSON.parse(text || '{}');
  }

  async addMember(team, user) {
    await this.sendRequest('PUT', `/v1/admin/teams/${team}`);
    await this.sendRequest('PUT', `/v1/admin/teams/${team}/members/${user}`);
  }

  assignPatient(patient, teams) {
    return this.sendRequest('PUT', `/v1/admin/patients/${patient}/teams`, { teams });
  }

  /** Purges `records`, or the whole patient if there are none. */
  purgeData(patient, records) {
    return this.sendRequest('POST', '/v1/admin/purges', {
      scope: records ? 'records' : 'patient',
      patient,
      records,
    });
  }

  async importPatients(patients) {
    const { created } = await this.sendRequest(
      'POST',
      '/v1/admin/import',
      patients.map((patient) => JSON.stringify(patient)).join('\n'),
    );
    assert.equal(created, patients.length);
  }

  /** Pushes `edits`, each of which must get `expectedStatus`. */
  async pushEdits(edits, { token, expectedStatus = 'applied' } = {}) {
    const mutations = edits.map((edit) => ({ key: randomUUID(), ...edit }));
    await waitUntil(async () => {
      const { results } = await this.sendRequest('POST', '/v1/push', { mutations }, token);
      assert.deepEqual(new Set(results.map(({ status }) => status)), new Set([expectedStatus]));
    });
  }

  killNode(url) {
    process.kill(
      Number(readFileSync(join(this.directory, `node-${this.urls.indexOf(url)}/pid`), 'utf8')),
      'SIGKILL',
    );
    this.adminUrl = this.urls.find((other) => other !== url);
  }
}

/** Returns an edit that creates `record` with the fields of `set`, or merges them into it. */
export function createEdit(patient, record, set) {
  return { patient, operations: [{ op: 'create', record, set }] };
}
