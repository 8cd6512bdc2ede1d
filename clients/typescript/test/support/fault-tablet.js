// The TypeScript client as a tablet of `epochsync history record --client-command`. It responds to
// each line of JSON on standard input with one line. An unexpected error ends the process.
import { createInterface } from 'node:readline';
import {
  ApiError,
  GapError,
  MalformedDataError,
  NetworkError,
  SyncClient,
} from '@epochsync/client';
import { openSqliteStore } from '@epochsync/client/sqlite';

const resultsByKey = new Map();
let client;
let latestKey;

async function open({ urls, token, storeFile }) {
  const store = await openSqliteStore(storeFile);
  client = await SyncClient.open({ baseUrls: urls, getToken: () => token, store });
  client.addListener('result', ({ mutation, result }) => {
    if (!resultsByKey.has(mutation.key)) {
      resultsByKey.set(mutation.key, result);
    }
  });
  client.addListener('error', (error) => {
    if (error instanceof GapError || error instanceof MalformedDataError) {
      console.error(error);
      process.exit(1);
    }
  });
  return null;
}

async function writeChart({ patient, fields, holdOnConflict }) {
  const { version } = await client.getPatient(patient);
  const operations = [{ op: 'create', record: 'chart', set: fields }];
  latestKey = await client.write({ patient, baseVersion: version, holdOnConflict, operations });
  return { key: latestKey, baseVersion: version.number };
}

async function runSync() {
  try {
    await client.sync();
  } catch (error) {
    if (error instanceof NetworkError || error instanceof ApiError) {
      return null;
    }
    throw error;
  }
  const patients = await Promise.all((await client.listPatients()).map(readPatient));
  return { patients, result: resultsByKey.get(latestKey) };
}

async function readPatient(patient) {
  const view = await client.getPatient(patient);
  const records = [...view.records].map(([record, fields]) => ({
    record,
    fields: Object.fromEntries([...fields].map(([name, value]) => [name, value.toValue()])),
  }));
  return { patient, version: view.version.number, records };
}

const methods = { open, writeChart, runSync };
for await (const line of createInterface({ input: process.stdin })) {
  const { method, parameters } = JSON.parse(line);
  console.log(JSON.stringify(await methods[method](parameters)));
}
await client?.close();
