import { gcm } from '@noble/ciphers/aes.js';
import { createWebCipher } from './encrypted-store.js';
import type { Cipher } from './encrypted-store.js';

/** Hermes has no Web Crypto unless the application installs it, and then runs AES in JavaScript. */
export function createPortableCipher(key: Uint8Array): Cipher {
  const subtle = (globalThis.crypto as { subtle?: Partial<SubtleCrypto> } | undefined)?.subtle;
  return subtle?.encrypt
    ? createWebCipher(key)
    : (direction, nonce, associatedData, input) =>
        gcm(key, nonce, associatedData)[direction](input);
}
