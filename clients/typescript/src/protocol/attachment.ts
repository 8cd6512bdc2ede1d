import { MalformedDataError } from '../errors.js';
import { parseObject } from './json-text.js';
import type { JsonText } from './json-text.js';
import { checkIdentifier } from './limits.js';
import { encodeUtf8 } from './utf8.js';

export const ATTACHMENT_FIELD = '$attachment';
export const CHUNK_MEDIA_TYPE = 'application/octet-stream';
export const CHUNK_BYTES = 256 << 10;
const MAX_ATTACHMENT_BYTES = 64 << 20;
const KEY_BYTES = 32;
const MEDIA_TYPE_PATTERN = /^[\w.+-]{1,127}\/[\w.+;=, -]{1,127}$/;

/** The content of an attachment. Its author has chosen `mediaType`, which nothing has checked against `bytes`. */
export interface AttachmentContent {
  readonly mediaType: string;
  readonly bytes: Uint8Array;
}

/** An attachment as the application writes it. */
export interface AttachmentInput extends AttachmentContent {
  readonly record: string;
}

/** A validated copy of an `AttachmentInput`. */
export interface ValidAttachment {
  readonly record: string;
  readonly mediaType: string;
  readonly size: number;
  readonly chunks: readonly Uint8Array<ArrayBuffer>[];
}

/** The value of a record's `ATTACHMENT_FIELD`. */
export interface Descriptor {
  readonly size: number;
  readonly mediaType: string;
  readonly encryptionKey: string;
  readonly chunkHashes: readonly string[];
}

/** Names one attachment in a request. */
export interface AttachmentAddress {
  readonly patient: string;
  readonly record: string;
  /** Tells it from a later attachment of the same record. */
  readonly keyHash: string;
  /** The write of an upload. */
  readonly key?: string;
}

/** Throws a `TypeError` or `RangeError` that names the invalid member below `path`. */
export function validateAttachment(
  { record, mediaType, bytes }: AttachmentInput,
  path: string,
): ValidAttachment {
  checkIdentifier(`${path}.record`, record);
  if (typeof mediaType !== 'string' || !MEDIA_TYPE_PATTERN.test(mediaType)) {
    throw new TypeError(`${path}.mediaType must be a media type such as image/jpeg`);
  }
  if (!(bytes instanceof Uint8Array)) {
    throw new TypeError(`${path}.bytes must be a Uint8Array`);
  }
  const size = bytes.length;
  if (size > MAX_ATTACHMENT_BYTES) {
    throw new RangeError(
      `${path}.bytes has ${size} bytes, expected at most ${MAX_ATTACHMENT_BYTES}`,
    );
  }
  // The method `slice` of a Buffer would not copy.
  const chunks = listChunkIndexes(size).map(
    (index) => new Uint8Array(bytes.subarray(index * CHUNK_BYTES, (index + 1) * CHUNK_BYTES)),
  );
  return { record, mediaType, size, chunks };
}

export function listChunkIndexes(size: number): number[] {
  return Array.from({ length: Math.ceil(size / CHUNK_BYTES) }, (_, index) => index);
}

/** Returns a descriptor with a new key. */
export async function createDescriptor({
  size,
  mediaType,
  chunks,
}: ValidAttachment): Promise<Descriptor> {
  const encryptionKey = formatHex(crypto.getRandomValues(new Uint8Array(KEY_BYTES)));
  return {
    size,
    mediaType,
    encryptionKey,
    chunkHashes: await Promise.all(chunks.map(computeHash)),
  };
}

export function parseDescriptor(field: JsonText): Descriptor {
  const { size, mediaType, encryptionKey, chunkHashes } = parseObject(field.text);
  if (
    typeof size !== 'number' ||
    !Number.isInteger(size) ||
    size < 0 ||
    size > MAX_ATTACHMENT_BYTES ||
    typeof mediaType !== 'string' ||
    !MEDIA_TYPE_PATTERN.test(mediaType) ||
    typeof encryptionKey !== 'string' ||
    !Array.isArray(chunkHashes) ||
    chunkHashes.length !== listChunkIndexes(size).length
  ) {
    throw new MalformedDataError(`the field ${ATTACHMENT_FIELD} does not describe an attachment`);
  }
  return { size, mediaType, encryptionKey, chunkHashes: chunkHashes.map(String) };
}

export function computeKeyHash({ encryptionKey }: Descriptor): Promise<string> {
  return computeHash(encodeUtf8(encryptionKey));
}

/** Returns the SHA-256 of `bytes` in hexadecimal. */
export async function computeHash(bytes: Uint8Array): Promise<string> {
  if (typeof (crypto.subtle as SubtleCrypto | undefined)?.digest !== 'function') {
    throw new TypeError(
      'crypto.subtle.digest is missing; use HTTPS, or in React Native install that of expo-crypto',
    );
  }
  return formatHex(
    new Uint8Array(await crypto.subtle.digest('SHA-256', bytes as Uint8Array<ArrayBuffer>)),
  );
}

function formatHex(bytes: Uint8Array): string {
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, '0')).join('');
}
