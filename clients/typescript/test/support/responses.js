import { ByteWriter } from '../../dist/protocol/bytes.js';
import { REMOVE_REASONS, RESYNC_REASONS } from '../../dist/protocol/events.js';
import { EncodedOperations } from '../../dist/protocol/operations.js';
import { PAGES_MEDIA_TYPE } from '../../dist/protocol/page-reader.js';

const [NOTICES_FRAME, STATE_FRAME, PAGE_END_FRAME] = [0, 1, 3];
const [REMOVE_TEAM_TAG, REMOVE_PATIENT_TAG, REMOVE_RECORD_TAG, RESYNC_TAG] = [0, 1, 2, 3];

export function createPageResponse(body) {
  return new Response(body, { headers: { 'Content-Type': PAGES_MEDIA_TYPE } });
}

export function createUnsignedToken(claims = { sub: 'nurse', device: 'tablet' }) {
  return `e30.${btoa(JSON.stringify(claims)).replaceAll('=', '')}.`;
}

export function decodeBase64(text) {
  return Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
}

/**
 * Returns the binary form of a page. It removes `removedPatients`, and resyncs the team
 * if it has a `resyncReason`. Without `cursor`, it removes the team.
 *
 * @param purgedRecords pairs of a patient and a record
 * @param states the JSON text of each value, by patient, record and field
 */
export function encodePage({
  cursor = '',
  hasMore = false,
  removedPatients = [],
  removeReason = 'access_revoked',
  purgedRecords = [],
  resyncReason,
  states = {},
}) {
  const notices = new ByteWriter().writeVarint(
    removedPatients.length + purgedRecords.length + Number(!cursor) + Number(Boolean(resyncReason)),
  );
  if (!cursor) {
    notices.writeVarint(REMOVE_TEAM_TAG).writeVarint(REMOVE_REASONS.indexOf('membership_revoked'));
  }
  if (resyncReason) {
    notices.writeVarint(RESYNC_TAG).writeVarint(RESYNC_REASONS.indexOf(resyncReason));
    notices.writeString('').writeString('detail');
  }
  for (const patient of removedPatients) {
    notices
      .writeVarint(REMOVE_PATIENT_TAG)
      .writeString(patient)
      .writeVarint(REMOVE_REASONS.indexOf(removeReason));
  }
  for (const [patient, record] of purgedRecords) {
    notices.writeVarint(REMOVE_RECORD_TAG).writeString(patient).writeString(record);
  }
  const pageEnd = new ByteWriter().writeString(cursor).writeVarint(Number(hasMore));
  const page = new ByteWriter().writeRaw(encodeFrameBytes(NOTICES_FRAME, notices));
  Object.entries(states).forEach((state) => page.writeRaw(encodeState(...state)));
  return page.writeRaw(encodeFrameBytes(PAGE_END_FRAME, pageEnd)).toBytes();
}

/** Returns the frame of a whole, uncompressed state at version 1. */
function encodeState(patient, fieldsByRecord) {
  const encodeValue = (json) => {
    const isString = json.startsWith('"');
    const bytes = new TextEncoder().encode(isString ? json.slice(1, -1) : json);
    return { bytes, start: 0, tag: 2 * bytes.length + Number(isString) };
  };
  const operations = Object.entries(fieldsByRecord).map(([record, fields]) => ({
    op: 'create',
    record,
    set: new Map(Object.entries(fields).map(([name, json]) => [name, encodeValue(json)])),
    unset: [],
  }));
  const records = EncodedOperations.encode(operations).write(new ByteWriter());
  const state = new ByteWriter().writeString(patient).writeRaw(Uint8Array.of(1, 1, 1, 1));
  state.writeVarint(records.size).writeVarint(0).writeRaw(records.toBytes());
  return encodeFrameBytes(STATE_FRAME, state);
}

export function encodeFrame(type, payload) {
  return [...encodeFrameBytes(type, payload)];
}

function encodeFrameBytes(type, payload) {
  const header = new DataView(new ArrayBuffer(14));
  header.setUint8(0, type);
  header.setUint32(9, payload.size + 1);
  header.setUint8(13, 1);
  return new ByteWriter()
    .writeRaw(new Uint8Array(header.buffer))
    .writeRaw(payload.toBytes())
    .toBytes();
}
