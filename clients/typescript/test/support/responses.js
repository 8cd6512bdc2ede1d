import { ByteWriter } from '../../dist/protocol/bytes.js';
import { REMOVE_REASONS, RESYNC_REASONS } from '../../dist/protocol/events.js';
import { PAGES_MEDIA_TYPE } from '../../dist/protocol/page-reader.js';

const [NOTICES_FRAME, PAGE_END_FRAME] = [0, 3];
const [REMOVE_TEAM_TAG, REMOVE_PATIENT_TAG, RESYNC_TAG] = [0, 1, 3];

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
 * Returns the binary form of a page without data. It removes `removedPatients`, and resyncs the team
 * if it has a `resyncReason`. Without `cursor`, it removes the team.
 */
export function encodePage({ cursor = '', hasMore = false, removedPatients = [], resyncReason }) {
  const notices = new ByteWriter().writeVarint(
    removedPatients.length + Number(!cursor) + Number(Boolean(resyncReason)),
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
      .writeVarint(REMOVE_REASONS.indexOf('access_revoked'));
  }
  const pageEnd = new ByteWriter().writeString(cursor).writeVarint(Number(hasMore));
  return Uint8Array.of(
    ...encodeFrame(NOTICES_FRAME, notices),
    ...encodeFrame(PAGE_END_FRAME, pageEnd),
  );
}

export function encodeFrame(type, payload) {
  const header = new DataView(new ArrayBuffer(14));
  header.setUint8(0, type);
  header.setUint32(9, payload.size + 1);
  header.setUint8(13, 1);
  return [...new Uint8Array(header.buffer), ...payload.toBytes()];
}
