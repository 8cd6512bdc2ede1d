// Converts between binary pushes and the JSON in which tests state them and their results.
import { ByteReader, ByteWriter } from '../../dist/protocol/bytes.js';
import { decodeValues, EncodedOperations } from '../../dist/protocol/operations.js';
import { PUSH_MEDIA_TYPE, RESULT_STATUSES } from '../../dist/protocol/push.js';

/** Returns a `fetch` that lets `jsonFetch` receive and answer pushes in JSON. */
export function convertPushes(jsonFetch) {
  return async (url, request) => {
    if (request.headers?.['Content-Type'] !== PUSH_MEDIA_TYPE) {
      return jsonFetch(url, request);
    }
    const push = decodePush(request.body);
    const response = await jsonFetch(url, { ...request, body: JSON.stringify(push) });
    if (!response.ok || !response.headers.get('Content-Type')?.startsWith('application/json')) {
      return response;
    }
    const { results = [] } = await response.json();
    const headers = new Headers(response.headers);
    headers.set('Content-Type', PUSH_MEDIA_TYPE);
    return new Response(encodeResults(results), { headers });
  };
}

/** Returns the JSON push that equals the binary `body`. */
export function decodePush(body) {
  const reader = new ByteReader(body, 1);
  const teams = readStrings(reader);
  const histories = reader.readList(() => ({
    team: reader.readString(),
    cursor: reader.readString(),
  }));
  const mutations = reader.readList(() => readMutation(reader.readSlice(), teams));
  return JSON.parse(JSON.stringify({ histories, mutations }));
}

function readMutation(reader, teams) {
  const [teamTag, history] = [reader.readVarint(), reader.readVarint()];
  const mutation = {
    key: reader.readString(),
    patient: reader.readString(),
    operations: EncodedOperations.read(reader).decode().map(formatOperation),
    baseVersion: reader.readSignedVarint(),
  };
  const flags = reader.readVarint();
  return {
    ...mutation,
    team: teams[(teamTag >> 1) - 1],
    createPatient: teamTag & 1 ? true : undefined,
    history: history > 0 ? history - 1 : undefined,
    needsReview: flags & 16 ? true : undefined,
    onConflict: flags & 1 ? 'hold' : 'overwrite',
    after: flags & 2 ? reader.readList(() => readDependency(reader)) : undefined,
  };
}

function formatOperation({ op, record, set, unset }) {
  const fields = [...decodeValues(new Map([[record, set]])).get(record)];
  return {
    op,
    record,
    unset: omitIfEmpty(unset),
    set: omitIfEmpty(Object.fromEntries(fields.map(([name, text]) => [name, text.toValue()]))),
  };
}

function readDependency(reader) {
  return {
    key: reader.readString(),
    version: reader.readVarint() || undefined,
    fields: readFields(reader),
    deletions: omitIfEmpty(readStrings(reader)),
  };
}

function readFields(reader) {
  const fieldsByRecord = new Map();
  reader.readList(() => {
    const record = reader.readString();
    fieldsByRecord.set(record, [...(fieldsByRecord.get(record) ?? []), reader.readString()]);
  });
  return omitIfEmpty(Object.fromEntries(fieldsByRecord));
}

function readStrings(reader) {
  return reader.readList(() => reader.readString());
}

function omitIfEmpty(collection) {
  return Object.keys(collection).length > 0 ? collection : undefined;
}

function encodeResults(results) {
  const writer = new ByteWriter().writeVarint(1).writeString(results[0]?.key ?? '');
  writer.writeVarint(results.length);
  for (const result of results) {
    const { status, duplicate, conflicts = [], detail = '', purgedRecords = [] } = result;
    writer.writeVarint(RESULT_STATUSES.indexOf(status) | (duplicate ? 4 : 0) | 8);
    if (status === 'applied') {
      writer.writeVarint(result.version);
    } else {
      writer.writeString(result.reason ?? '');
    }
    writer.writeVarint(conflicts.length);
    conflicts.forEach(({ record, field = '' }) => writer.writeString(record).writeString(field));
    writer.writeString(detail).writeVarint(purgedRecords.length);
    purgedRecords.forEach((record) => writer.writeString(record));
  }
  return writer.toBytes();
}
