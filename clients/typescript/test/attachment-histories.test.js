// Runs seeded histories of attachments, interrupted uploads, moves, revokes, reviews, purges and a restore
// on a real cluster, each with a Java and a TypeScript client. SEED and SEED_COUNT select others.
import assert from 'node:assert/strict';
import { existsSync, readdirSync } from 'node:fs';
import { createHash } from 'node:crypto';
import { join } from 'node:path';
import { after, before, it } from 'node:test';
import { SyncClient } from '@epochsync/client';
import { openSqliteStore } from '@epochsync/client/sqlite';
import { TestCluster, waitUntil } from './support/cluster.js';
import { createTemporaryDirectory, findTextInFiles } from './support/files.js';
import { openJavaClient } from './support/java-attachment-client.js';
import { JavaProcess } from './write-rules/java-process.js';
import { Random } from './write-rules/random.js';

const FIRST_SEED = Number(process.env.SEED ?? 1);
const SEED_COUNT = Number(process.env.SEED_COUNT ?? 6);
const STEP_COUNT = 30;
const CHUNK_BYTES = 256 << 10;

let cluster, javaProcess;

before(async () => {
  process.env.EPOCHSYNC_CONFIG_FILES_POLL_SECONDS = '1';
  process.env.EPOCHSYNC_CONFIG_FILES_DELETION_DELAY_SECONDS = '0';
  cluster = await TestCluster.start();
  javaProcess = new JavaProcess();
});

after(() => Promise.all([javaProcess?.stop(), cluster?.stop()]));

/** Two teams, each with one nurse, and the patients that move between them. */
class History {
  attachments = [];
  purges = [];
  tablets = [];
  steps = [];
  failsUploads = true;
  /** Whether a restore will undo the steps, which then change no access. */
  isLost = false;

  constructor(seed) {
    this.seed = seed;
    this.random = new Random(seed);
    this.teams = ['a', 'b'].map((name) => `team-${seed}-${name}`);
    this.patients = [0, 1, 2, 3].map((index) => `patient-${seed}-${index}`);
  }

  async createTeams() {
    for (const team of this.teams) {
      await cluster.addMember(team, `nurse-${team}`);
      this.tablets.push({ team, user: `nurse-${team}`, directory: createTemporaryDirectory() });
    }
    await cluster.importPatients(
      this.patients.map((patient) => ({
        patient,
        teams: this.teams,
        records: [{ record: 'chart', fields: {} }],
      })),
    );
  }

  async openTablet(tablet) {
    await tablet.client?.close();
    const createToken = () => cluster.createToken({ sub: tablet.user, device: 'tablet' });
    const path = join(tablet.directory, 'store.db');
    if (tablet === this.tablets[0]) {
      tablet.client = await openJavaClient(javaProcess, {
        url: cluster.adminUrl,
        token: createToken(),
        path,
        ...(this.failsUploads && { uploadFailureSeed: this.seed + this.steps.length }),
      });
      return;
    }
    tablet.client = await SyncClient.open({
      baseUrls: cluster.urls,
      getToken: createToken,
      store: await openSqliteStore(path),
      initialDelayMillis: 5,
      fetch: (url, request) =>
        request.method === 'PUT' &&
        this.failsUploads &&
        this.random.pickElement([true, true, false])
          ? Promise.reject(new Error('the link has failed'))
          : fetch(url, request),
    });
  }

  async runSteps(count) {
    for (const tablet of this.tablets) {
      await this.openTablet(tablet);
      await tablet.client.sync();
    }
    const tabletSteps = ['attach', 'attach', 'attach', 'sync', 'sync', 'download', 'openTablet'];
    for (let index = 0; index < count; index++) {
      const step = this.random.pickElement(
        this.isLost
          ? tabletSteps
          : [...tabletSteps, 'move', 'move', 'changeMembership', 'review', 'purge', 'purgeWrite'],
      );
      const [tablet, patient] = [
        this.random.pickElement(this.tablets),
        this.random.pickElement(this.patients),
      ];
      this.steps.push(`${step} ${tablet.user} ${patient}`);
      await this[step](tablet, patient);
    }
    await (this.isLost ? this.markUnreplayableWrites() : this.markAnsweredWrites());
    await Promise.all(this.tablets.map(({ client }) => client.close()));
  }

  async markAnsweredWrites() {
    for (const attachment of this.attachments) {
      attachment.isInBackup = !(await isQueued(attachment));
    }
  }

  /** A tablet erases an answered write of a patient that it has lost, so a restore can lose that write. */
  async markUnreplayableWrites() {
    for (const attachment of this.attachments) {
      const { patient, tablet } = attachment;
      attachment.canBeLost =
        !attachment.isInBackup &&
        !(await isQueued(attachment)) &&
        !(await tablet.client.getPatient(patient));
    }
  }

  async attach(tablet, patient) {
    const record = `photo-${this.attachments.length}`;
    const marker = `<pixels of ${record} of ${patient}>`;
    const bytes = new Uint8Array(
      Buffer.alloc(this.random.pickElement([100, CHUNK_BYTES, 2 * CHUNK_BYTES + 1]), marker),
    );
    const wasVisible = !!(await tablet.client.getPatient(patient));
    const key = await tablet.client.write({
      patient,
      attachments: [{ record, mediaType: 'image/png', bytes }],
    });
    this.attachments.push({ patient, record, key, marker, bytes, tablet, wasVisible });
  }

  async sync(tablet) {
    await tablet.client.sync();
    await this.checkConfirmations(tablet);
  }

  /** A purge lists each tablet, also a revoked one, whose files have a photo that it took of a visible patient. */
  async checkConfirmations(tablet) {
    for (const { purge, patient, record } of this.purges) {
      const markers = this.attachments
        .filter((other) => other.tablet === tablet && other.wasVisible && other.patient === patient)
        .filter((other) => [undefined, other.record].includes(record))
        .map(({ marker }) => marker);
      const { pendingDevices } = await cluster.sendRequest('GET', `/v1/admin/purges/${purge}`);
      if (markers.length > 0 && !pendingDevices.some(({ user }) => user === tablet.user)) {
        assert.equal(findTextInFiles(tablet.directory, markers), undefined);
      }
    }
  }

  async download(tablet, patient) {
    const attachment = this.random.pickElement(
      this.attachments.filter((other) => other.patient === patient),
    );
    const content =
      attachment &&
      (await tablet.client.downloadAttachment(patient, attachment.record).catch((error) => {
        assert.match(error.code ?? error.message, /attachment_pending|forbidden|not_found/);
      }));
    if (content) {
      assert.deepEqual(content.bytes, attachment.bytes);
      const isOwn = (await tablet.client.listUploads()).some(({ key }) => key === attachment.key);
      assert.ok(
        isOwn || !this.isPurged(attachment),
        `${attachment.marker} was downloaded after its purge`,
      );
    }
  }

  async move(_, patient) {
    if (!this.isPurged({ patient })) {
      await cluster.assignPatient(
        patient,
        this.random.pickElement([this.teams, ...this.teams.map((team) => [team]), []]),
      );
    }
  }

  changeMembership(tablet) {
    const method = this.random.pickElement(['PUT', 'PUT', 'DELETE']);
    tablet.isRevoked = method === 'DELETE';
    return cluster.sendRequest(method, `/v1/admin/teams/${tablet.team}/members/${tablet.user}`);
  }

  async review(_, patient) {
    const [write] = this.isPurged({ patient })
      ? []
      : (await cluster.sendRequest('GET', `/v1/admin/held?patient=${patient}`)).held;
    if (write) {
      // A write with dependencies is refused, and stays held.
      await sendAsAdmin(
        'POST',
        `patients/${patient}/held/${write.key}/${this.random.pickElement(['release', 'discard'])}`,
      );
    }
  }

  async purge(_, patient) {
    const record = this.random.pickElement([
      undefined,
      ...this.attachments.filter((other) => other.patient === patient).map((other) => other.record),
    ]);
    if (!this.isPurged({ patient }) && (record || this.random.pickElement([true, false, false]))) {
      const { purge } = await cluster.purgeData(patient, record && [record]);
      this.purges.push({ purge, patient, record });
    }
  }

  /** Discards and purges a held write. A reviewer copies half of them into the chart first. */
  async purgeWrite() {
    const held = [];
    for (const patient of this.patients.filter((patient) => !this.isPurged({ patient }))) {
      held.push(...(await cluster.sendRequest('GET', `/v1/admin/held?patient=${patient}`)).held);
    }
    const write = this.random.pickElement(held);
    const attachment = this.attachments.find(({ key }) => key === write?.key);
    if (!attachment || this.isPurged(attachment)) {
      return;
    }
    const { patient, key } = attachment;
    if (!(await sendAsAdmin('POST', `patients/${patient}/held/${key}/discard`)).ok) {
      return;
    }
    attachment.isWritePurged = this.random.pickElement([true, false]);
    if (!attachment.isWritePurged) {
      const { operations } = await cluster.sendRequest(
        'GET',
        `/v1/admin/patients/${patient}/held/${key}`,
      );
      await cluster.pushEdits([{ patient, operations }]);
    }
    await cluster.sendRequest('POST', '/v1/admin/purges', { scope: 'write', patient, key });
    this.steps.push(`(${attachment.isWritePurged ? 'purged' : 'copied'} ${attachment.marker})`);
  }

  isPurged({ patient, record }) {
    return this.purges.some(
      (purge) => purge.patient === patient && [undefined, record].includes(purge.record),
    );
  }

  async checkResult() {
    this.failsUploads = false;
    for (const tablet of this.tablets) {
      await this.openTablet(tablet);
      await tablet.client.sync();
    }
    for (const attachment of this.attachments.filter(({ canBeLost }) => canBeLost)) {
      if (!this.isPurged(attachment) && (await findQuery(attachment)) === undefined) {
        this.attachments = this.attachments.filter((other) => other !== attachment);
        await attachment.tablet.client.dismissUpload(attachment.key);
      }
    }
    for (const { purge } of this.purges) {
      await waitUntil(async () => {
        await Promise.all(this.tablets.map(({ client }) => client.sync()));
        const { attachmentsDeletedAt, pendingDevices } = await cluster.sendRequest(
          'GET',
          `/v1/admin/purges/${purge}`,
        );
        assert.ok(attachmentsDeletedAt);
        // A store that has lost its team stays listed if it was closed before it could confirm that.
        // `checkAttachment` reads its files too.
        const members = this.tablets.filter(({ isRevoked }) => !isRevoked).map(({ user }) => user);
        assert.deepEqual(
          pendingDevices.filter(({ user }) => members.includes(user)),
          [],
          await this.describeTablets(),
        );
      });
    }
    for (const attachment of this.attachments) {
      await this.checkAttachment(attachment);
    }
    await Promise.all(this.tablets.map(({ client }) => client.close()));
  }

  async describeTablets() {
    const describeTablet = async ({ user, client }) => ({
      user,
      uploads: await client.listUploads(),
      writes: (await client.listWrites()).map(({ key, result }) => ({ key, result })),
    });
    return JSON.stringify({
      purges: this.purges,
      tablets: await Promise.all(this.tablets.map(describeTablet)),
    });
  }

  /** A purged attachment is nowhere. Any other is whole on the server, and no longer pending. */
  async checkAttachment(attachment) {
    const { patient, record, key, marker, bytes, tablet } = attachment;
    assert.deepEqual(
      (await tablet.client.listUploads()).filter((upload) => upload.key === key),
      [],
      marker,
    );
    if (this.isPurged(attachment)) {
      assert.equal(findTextInFiles(tablet.directory, [marker]), undefined);
      const directory = join(
        cluster.directory,
        'files/attachments',
        hashName(patient),
        hashName(record),
      );
      assert.deepEqual(existsSync(directory) ? readdirSync(directory) : [], [], marker);
      return;
    }
    if (attachment.isWritePurged) {
      assert.equal(findTextInFiles(tablet.directory, [marker]), undefined);
      assert.equal(await findQuery(attachment), undefined, marker);
      return;
    }
    const query = await findQuery(attachment);
    assert.notEqual(query, undefined, `${marker} is lost`);
    for (let start = 0; start < bytes.length; start += CHUNK_BYTES) {
      const response = await sendAsAdmin(
        'GET',
        `patients/${patient}/attachments/${record}/chunks/${start / CHUNK_BYTES}${query}`,
      );
      const body = Buffer.from(await response.arrayBuffer());
      assert.ok(
        body.equals(bytes.subarray(start, start + CHUNK_BYTES)),
        `${marker}: ${body.subarray(0, 200)}`,
      );
    }
  }
}

async function isQueued({ tablet, key }) {
  return (await tablet.client.listWrites()).some((write) => write.key === key && !write.result);
}

/** Returns the query that selects the attachment's held write or its record, or undefined if the server has neither. */
async function findQuery({ patient, record, key }) {
  for (const query of [`?key=${key}`, '']) {
    if ((await sendAsAdmin('GET', `patients/${patient}/attachments/${record}${query}`)).ok) {
      return query;
    }
  }
  return undefined;
}

function sendAsAdmin(method, path) {
  return waitUntil(async () => {
    const response = await fetch(`${cluster.adminUrl}/v1/admin/${path}`, {
      method,
      headers: { Authorization: `Bearer ${cluster.createAdminToken()}` },
    });
    assert.notEqual(response.status, 503);
    return response;
  });
}

function hashName(text) {
  return createHash('sha256').update(text).digest('hex').slice(0, 32);
}

it('loses no attachment, and keeps no purged one', async () => {
  const histories = Array.from(
    { length: SEED_COUNT },
    (_, index) => new History(FIRST_SEED + index),
  );
  const runAll = (action) =>
    Promise.all(
      histories.map((history) =>
        action(history).catch((cause) => {
          throw new Error(`seed ${history.seed} has failed after: ${history.steps.join('; ')}`, {
            cause,
          });
        }),
      ),
    );
  const backup = createTemporaryDirectory();
  await runAll((history) => history.createTeams());
  await runAll((history) => history.runSteps(STEP_COUNT));
  await cluster.copyNodes(cluster.directory, backup);
  await runAll((history) => Object.assign(history, { isLost: true }).runSteps(STEP_COUNT / 3));
  await cluster.copyNodes(backup, cluster.directory);
  await cluster.sendRequest('POST', '/v1/admin/cluster/restores', { name: 'restore' });
  await cluster.sendRequest('POST', '/v1/admin/cluster/open');
  await cluster.sendRequest('PUT', '/v1/admin/attachment-deletion');
  await runAll((history) => Object.assign(history, { isLost: false }).runSteps(STEP_COUNT));

  await runAll((history) => history.checkResult());
});
