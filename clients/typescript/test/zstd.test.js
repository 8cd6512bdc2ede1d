// This process refuses WebAssembly, as a Content Security Policy can.
import assert from 'node:assert/strict';
import { it, mock } from 'node:test';
import { MalformedDataError } from '@epochsync/client';
import { decompressFrames, initializeZstd } from '../dist/protocol/zstd.js';

const TEXT = 'Wound is healing. '.repeat(40);
/** `TEXT` from `zstd -1 --check`. */
const FRAME = Buffer.from('KLUv/WTQAc0AAJBXb3VuZCBpcyBoZWFsaW5nLiABAHZVNcNZlyQ6', 'base64');

mock.method(WebAssembly, 'instantiate', () => Promise.reject(new Error('refused')));
mock.method(globalThis, 'fetch', () => Promise.reject(new Error('refused')));
await initializeZstd();

it('decompresses concatenated frames', () => {
  const raw = decompressFrames(Buffer.concat([FRAME, FRAME]), 2 * TEXT.length);
  assert.equal(Buffer.from(raw).toString(), TEXT + TEXT);
});

it('refuses a wrong length and a truncated frame', () => {
  for (const rawLength of [0, TEXT.length - 1, TEXT.length + 1]) {
    assert.throws(() => decompressFrames(FRAME, rawLength), MalformedDataError);
  }
  for (const length of FRAME.keys()) {
    assert.throws(
      () => decompressFrames(FRAME.subarray(0, length), TEXT.length),
      MalformedDataError,
    );
  }
});

it('never returns other text for a corrupted bit', () => {
  for (let bit = 0; bit < 8 * FRAME.length; bit++) {
    const frame = Uint8Array.from(FRAME);
    frame[bit >> 3] ^= 1 << (bit & 7);
    try {
      assert.equal(Buffer.from(decompressFrames(frame, TEXT.length)).toString(), TEXT);
    } catch (error) {
      assert.ok(error instanceof MalformedDataError, error);
    }
  }
});
