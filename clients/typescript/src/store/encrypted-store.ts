import { throwIfAborted } from '../abort.js';
import { StoreError } from '../errors.js';
import { isTimeSliceOver, yieldToEventLoop } from '../event-loop.js';
import { isPlainObject } from '../protocol/json-text.js';
import { checkNoMembers } from '../protocol/mutation.js';
import { decodeUtf8, encodeUtf8 } from '../protocol/utf8.js';
import { FORMAT_VERSION_KEY, KEY_CHECK_KEY, WriteBatch } from './store.js';
import type { Store } from './store.js';

const KEY_BYTES = 32;
const NONCE_BYTES = 12;
/** These metadata rows have only IDs, versions and sizes. */
const READABLE_KEY_PATTERN = new RegExp(`^(copies/|purged/|${FORMAT_VERSION_KEY}$)`);
/** A call for fewer bytes never yields. Each row counts at least `MIN_ROW_BYTES`. */
const BYTES_PER_YIELD_CHECK = 32 << 10;
const MIN_ROW_BYTES = 512;
const MAX_CONCURRENT_ROWS = 256;
const MAX_CALL_ARGUMENTS = 8192;

export interface StoreOptions {
  /** 32 random bytes that encrypt a new store. Each later start needs the same key. */
  readonly encryptionKey?: Uint8Array;
}

/** AES-256-GCM. The ciphertext ends with a tag of 16 bytes, and `decrypt` throws if that is wrong. */
export type Cipher = (
  direction: 'encrypt' | 'decrypt',
  nonce: Uint8Array,
  associatedData: Uint8Array,
  input: Uint8Array,
) => Uint8Array | Promise<Uint8Array>;

/** Returns a copy of the key, if any. An `undefined` one throws, so that no store is readable by mistake. */
export function validateStoreOptions(options: StoreOptions): Uint8Array | undefined {
  if (!isPlainObject(options)) {
    throw new TypeError('options must be an object');
  }
  const { encryptionKey, ...unknownMembers } = options;
  checkNoMembers('options', unknownMembers);
  if (!('encryptionKey' in options)) {
    return undefined;
  }
  if (!(encryptionKey instanceof Uint8Array) || encryptionKey.length !== KEY_BYTES) {
    throw new TypeError(`encryptionKey must be a Uint8Array of ${KEY_BYTES} bytes`);
  }
  return Uint8Array.from(encryptionKey);
}

export function createWebCipher(key: Uint8Array): Cipher {
  let imported: Promise<CryptoKey> | undefined;
  return async (direction, iv, additionalData, input) => {
    imported ??= crypto.subtle.importKey('raw', key as BufferSource, 'AES-GCM', false, [
      'encrypt',
      'decrypt',
    ]);
    const algorithm = { name: 'AES-GCM', iv, additionalData };
    return new Uint8Array(
      await crypto.subtle[direction](algorithm, await imported, input as BufferSource),
    );
  };
}

/**
 * Makes `store` encrypt the values of its rows, and returns it. A value is a random nonce and the
 * ciphertext, in base64 for a metadata row. Its table and key are the associated data.
 *
 * The store's own rows, which are markers and pending deletes, do not pass through these methods.
 */
export function encryptStore(store: Store, cipher: Cipher): Store {
  const readMetadata = store.readMetadata.bind(store);
  const readSegments = store.readSegments.bind(store);
  const commit = store.commit.bind(store);

  const encryptRow = async (name: string, plaintext: Uint8Array): Promise<Uint8Array> => {
    const nonce = crypto.getRandomValues(new Uint8Array(NONCE_BYTES));
    const ciphertext = await cipher('encrypt', nonce, encodeUtf8(name), plaintext);
    const row = new Uint8Array(NONCE_BYTES + ciphertext.length);
    row.set(nonce);
    row.set(ciphertext, NONCE_BYTES);
    return row;
  };
  const decryptRow = async (name: string, row: Uint8Array): Promise<Uint8Array> => {
    try {
      const nonce = row.subarray(0, NONCE_BYTES);
      return await cipher('decrypt', nonce, encodeUtf8(name), row.subarray(NONCE_BYTES));
    } catch (cause) {
      throw name === `metadata/${KEY_CHECK_KEY}`
        ? new StoreError('invalid_key', 'encryptionKey is not the key of the store', { cause })
        : new StoreError('failed', `the encrypted row ${name} is corrupt`, { cause });
    }
  };
  const decryptText = async (key: string, text: string): Promise<string> =>
    decodeUtf8(await decryptRow(`metadata/${key}`, decodeBase64(text)));

  store.readMetadata = async () => {
    const metadata = await readMetadata();
    const keyCheck = metadata.get(KEY_CHECK_KEY);
    if (keyCheck !== undefined) {
      await decryptText(KEY_CHECK_KEY, keyCheck);
      metadata.delete(KEY_CHECK_KEY);
    } else if (metadata.size > 0) {
      throw new StoreError(
        'invalid_key',
        'the store is not encrypted, and only a new one can have an encryptionKey',
      );
    }
    await convertRows(metadata, (key, text) =>
      READABLE_KEY_PATTERN.test(key) ? text : decryptText(key, text),
    );
    return metadata;
  };

  store.readSegments = async (keys) => {
    const rows = new Map((await readSegments(keys)).map((row, index) => [keys[index] ?? '', row]));
    await convertRows(rows, (key, row) => decryptRow(`segments/${key}`, row));
    return keys.map((key) => rows.get(key));
  };

  store.commit = async (batch, signal) => {
    const encrypted = Object.assign(new WriteBatch(), batch, {
      metadata: new Map(batch.metadata),
      segments: new Map(batch.segments),
    });
    // The first batch that puts a row has the format version. Neither row is ever deleted.
    if (batch.metadata.get(FORMAT_VERSION_KEY)) {
      encrypted.metadata.set(KEY_CHECK_KEY, KEY_CHECK_KEY);
    }
    await convertRows(encrypted.segments, (key, bytes) => encryptRow(`segments/${key}`, bytes));
    await convertRows(encrypted.metadata, async (key, text) =>
      READABLE_KEY_PATTERN.test(key)
        ? text
        : encodeBase64(await encryptRow(`metadata/${key}`, encodeUtf8(text))),
    );
    throwIfAborted(signal);
    await commit(encrypted, signal);
  };
  return store;
}

/** Replaces each value of `rows` that is present. The conversions of one time slice run concurrently. */
async function convertRows<Value extends string | Uint8Array>(
  rows: Map<string, Value | null | undefined>,
  convert: (key: string, value: Value) => Value | Promise<Value>,
): Promise<void> {
  const conversions: Promise<unknown>[] = [];
  let byteCount = 0;
  for (const [key, value] of rows) {
    if (value !== null && value !== undefined) {
      conversions.push(
        Promise.resolve(convert(key, value)).then((result) => rows.set(key, result)),
      );
      byteCount += Math.max(MIN_ROW_BYTES, value.length);
    }
    if (byteCount >= BYTES_PER_YIELD_CHECK) {
      byteCount = 0;
      if (isTimeSliceOver() || conversions.length >= MAX_CONCURRENT_ROWS) {
        await Promise.all(conversions.splice(0));
      }
      if (isTimeSliceOver()) {
        await yieldToEventLoop();
      }
    }
  }
  await Promise.all(conversions);
}

function encodeBase64(bytes: Uint8Array): string {
  let text = '';
  for (let start = 0; start < bytes.length; start += MAX_CALL_ARGUMENTS) {
    text += String.fromCharCode(...bytes.subarray(start, start + MAX_CALL_ARGUMENTS));
  }
  return btoa(text);
}

function decodeBase64(base64: string): Uint8Array {
  const text = atob(base64);
  const bytes = new Uint8Array(text.length);
  for (let index = 0; index < text.length; index++) {
    bytes[index] = text.charCodeAt(index);
  }
  return bytes;
}
