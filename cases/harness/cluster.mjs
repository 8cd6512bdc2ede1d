/** Controls a development cluster of three nodes. */
import { spawn } from 'node:child_process';
import { createHmac, randomBytes } from 'node:crypto';
import { once } from 'node:events';
import fs from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { CheckFailure, assertEqual, assertTrue, getOutcome, retryCheck } from './checks.mjs';
import { PAGE_URL, startDevice } from './device.mjs';

const { CASE_BASE_PORT, CASE_DIRECTORY, CASE_DISTRIBUTION } = process.env;
const MAX_ATTEMPT_COUNT = 300;

export const generateId = (prefix) => `${prefix}-${randomBytes(6).toString('hex')}`;

export class Cluster {
  directory = CASE_DIRECTORY;
  hasClosed = false;
  dataDirectory = `${CASE_DIRECTORY}/cluster`;
  baseUrls = [0, 1, 2].map((node) => `http://127.0.0.1:${Number(CASE_BASE_PORT) + node}`);

  async start() {
    const options = [
      `--data-dir=${this.dataDirectory}`,
      '--partitions=8',
      `--base-port=${CASE_BASE_PORT}`,
      `--cors-origin=${PAGE_URL}`,
      '--jvm-option=-Xmx512m',
      `--jvm-option=-Djava.io.tmpdir=${CASE_DIRECTORY}`,
    ];
    const env = { ...process.env, EPOCHSYNC_JAVA_OPTS: '-Xmx256m' };
    this.process = spawn(`${CASE_DISTRIBUTION}/bin/epochsync`, ['dev', ...options], { env });
    let output = '';
    for (const stream of [this.process.stdout, this.process.stderr]) {
      stream.on('data', (chunk) => (output += chunk));
    }
    const deadlineMillis = Date.now() + 180_000;
    while (!/^ready/m.test(output)) {
      if (this.process.exitCode !== null || Date.now() > deadlineMillis) {
        throw new Error(`epochsync dev did not become ready: ${output}`);
      }
      await sleep(100);
    }
    this.secret = Buffer.from(
      fs.readFileSync(`${this.dataDirectory}/jwt-secret`, 'utf8').trim(),
      'hex',
    );
  }

  async stop() {
    clearTimeout(this.reopeningTimer);
    this.reopeningTimer = undefined;
    if (this.process?.kill()) {
      await once(this.process, 'exit');
    }
  }

  /**
   * Copies every node's disk, calls `writeLostHistory`, and then restores the copies as snapshots of
   * block devices, without a declaration. The cluster is open until a cursor shows the restore.
   */
  async restoreDisksAfter(writeLostHistory) {
    await this.stop();
    fs.cpSync(this.dataDirectory, `${this.directory}/backup`, {
      recursive: true,
      filter: (path) => !/\/created-\d+$/.test(path),
    });
    await this.start();
    await writeLostHistory();
    await this.stop();
    fs.rmSync(this.dataDirectory, { recursive: true });
    fs.renameSync(`${this.directory}/backup`, this.dataDirectory);
    await this.start();
    await this.assertOpen();
  }

  async isClosed() {
    return (await this.callAdmin('GET', 'cluster')).isClosed;
  }

  async assertOpen() {
    assertEqual(await this.isClosed(), false, 'isClosed');
  }

  /**
   * Pushes the queued writes of `devices`, which use the blocking proxies of `link`, and asserts that the cluster stays
   * open. A pull would close it, and a pull or a status call would replay the lost writes first.
   */
  async pushBeforeClosure(devices, link) {
    const pushQueue = async (device) => {
      await device.startFollowing();
      await retryCheck(async () =>
        assertTrue(!(await device.listWrites()).includes('queued'), 'a write is still queued'),
      );
      await device.stopFollowing();
    };
    link.blockedPath = /(pull|status)$/;
    await Promise.all(devices.map(pushQueue));
    await this.assertOpen();
    link.blockedPath = undefined;
  }

  /** Opens the cluster whenever it has closed itself, until `stop` or an error, which `assertReopened` throws. */
  startReopening() {
    const reopenIfClosed = async () => {
      if (await this.isClosed()) {
        this.hasClosed = true;
        await this.callAdmin('POST', 'cluster/open');
      }
      this.reopeningTimer?.refresh();
    };
    this.reopeningTimer = setTimeout(
      () => reopenIfClosed().catch((error) => (this.reopeningError = error)),
      500,
    );
  }

  /** Asserts that the cluster has closed itself since `startReopening`, and that no opening failed. */
  assertReopened() {
    if (this.reopeningError) {
      throw this.reopeningError;
    }
    assertTrue(this.hasClosed, 'the cluster has not closed itself after the restore');
  }

  signToken(claims) {
    const payload = { aud: 'epochsync', exp: Math.floor(Date.now() / 1000) + 3600, ...claims };
    const encodePart = (part) => Buffer.from(JSON.stringify(part)).toString('base64url');
    const message = `${encodePart({ alg: 'HS256', typ: 'JWT' })}.${encodePart(payload)}`;
    return `${message}.${createHmac('sha256', this.secret).update(message).digest('base64url')}`;
  }

  /** Returns `{status, body}`. Retries 421, 503 and connection errors on the next node. */
  async sendRequest(
    method,
    path,
    body,
    token = this.signToken({ sub: 'administrator', scope: 'admin' }),
  ) {
    for (let attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      const response = await fetch(`${this.baseUrls[attempt % 3]}/v1/${path}`, {
        method,
        headers: { Authorization: `Bearer ${token}` },
        body: typeof body === 'object' ? JSON.stringify(body) : body,
      })
        .then(async (received) => ({ status: received.status, body: await received.json() }))
        .catch(() => undefined);
      if (response && ![421, 503].includes(response.status)) {
        return response;
      }
      await sleep(100);
    }
    throw new CheckFailure(`${method} ${path} failed ${MAX_ATTEMPT_COUNT} times`);
  }

  async callAdmin(method, path, requestBody) {
    const { status, body } = await this.sendRequest(method, `admin/${path}`, requestBody);
    assertTrue(status === 200, `${method} ${path} returned ${status}: ${body.detail}`);
    return body;
  }

  /** Returns the final result of `mutation`. The default `token` is the administrator's. */
  pushMutation(mutation, token) {
    const request = { mutations: [{ key: generateId('key'), ...mutation }] };
    return retryCheck(async () => {
      const { status, body } = await this.sendRequest('POST', 'push', request, token);
      assertTrue(
        status === 200 && body.results[0].status !== 'retry',
        `the push returned ${JSON.stringify(body)}`,
      );
      return body.results[0];
    });
  }

  /** Applies one mutation as the administrator. */
  async writeOperations(patient, ...operations) {
    assertEqual(
      (await this.pushMutation({ patient, operations })).status,
      'applied',
      "administrator's write",
    );
  }

  async createTeam(...users) {
    const team = generateId('team');
    await this.callAdmin('PUT', `teams/${team}`);
    for (const user of users) {
      await this.callAdmin('PUT', `teams/${team}/members/${user}`);
    }
    return team;
  }

  /** Imports `patientCount` patients that have the record `chart`, and returns their IDs in ascending order. */
  async createPatients(teams, patientCount = 1, createFields = () => ({ dose: '5 mg' })) {
    const patients = Array.from({ length: patientCount }, () => generateId('patient')).sort();
    const lines = patients.map((patient) =>
      JSON.stringify({ patient, teams, records: [{ record: 'chart', fields: createFields() }] }),
    );
    assertEqual(
      (await this.callAdmin('POST', 'import', lines.join('\n'))).errors,
      [],
      'import errors',
    );
    return patients;
  }

  /** Returns the server's records in the format of a device's `getRecords`, in which values are JSON text. */
  async getRecords(patient) {
    const { records } = await this.callAdmin('GET', `patients/${patient}`);
    const convertFields = (fields) =>
      Object.fromEntries(
        Object.entries(fields).map(([name, value]) => [name, JSON.stringify(value)]),
      );
    return Object.fromEntries(records.map(({ record, fields }) => [record, convertFields(fields)]));
  }

  /** Returns the server's records with parsed values. */
  async getChart(patient) {
    const { records } = await this.callAdmin('GET', `patients/${patient}`);
    return Object.fromEntries(records.map(({ record, fields }) => [record, fields]));
  }

  /** Returns whether the status of `purge` lists no pending device within `timeoutMillis`. */
  async waitForConfirmation(purge, timeoutMillis) {
    const assertConfirmed = async () =>
      assertEqual(
        (await this.callAdmin('GET', `purges/${purge}`)).pendingDevices,
        [],
        'pendingDevices',
      );
    return (await getOutcome(retryCheck(assertConfirmed, timeoutMillis))) === 'ok';
  }

  /** Returns the held writes of `patient`, with their operations. */
  async listHeldWrites(patient) {
    const writes = (await this.callAdmin('GET', 'held')).held.filter(
      (write) => write.patient === patient,
    );
    return Promise.all(
      writes.map(({ key }) => this.callAdmin('GET', `patients/${patient}/held/${key}`)),
    );
  }

  /** Creates a team, a patient and a member's device that has synced. */
  async createFixture(kind, options) {
    const user = generateId('user');
    const team = await this.createTeam(user);
    const [patient] = await this.createPatients([team]);
    const device = await this.openDevice(kind, user, options);
    await device.sync();
    return { user, team, patient, device };
  }

  /** Adds a user to `team`, and returns that user's device, which has synced. */
  async addMemberDevice(kind, team) {
    const user = generateId('other-user');
    await this.callAdmin('PUT', `teams/${team}/members/${user}`);
    const device = await this.openDevice(kind, user);
    await device.sync();
    return device;
  }

  async openDevice(
    kind,
    user,
    { deviceId = generateId('device'), profileDirectory, ...options } = {},
  ) {
    const device = await startDevice(kind, profileDirectory);
    device.deviceId = deviceId;
    device.token = this.signToken({ sub: user, device: deviceId });
    device.options = {
      baseUrls: this.baseUrls,
      storePath: `${CASE_DIRECTORY}/${generateId('store')}.db`,
      ...options,
    };
    await device.setToken(device.token);
    await device.open(device.options);
    return device;
  }
}
