import { parseObject } from './json-text.js';
import { decodeUtf8 } from './utf8.js';

/** The `sub` and `device` claims of a token. An administrator's token has no device. */
export interface Identity {
  readonly user: string;
  readonly device: string | null;
}

/** The identity of a store. `device` is absent while only the application has named the user. */
export type Owner = Pick<Identity, 'user'> & Partial<Identity>;

/** The identity of a token that is not the owner's. It is `unknown` if it could not be stored. */
export type ForeignIdentity = Identity | 'unknown';

/** Returns the identity that `token` claims, or undefined if it is not a JWT with `sub`. */
export function parseIdentity(token: string): Identity | undefined {
  let payload: string;
  try {
    payload = atob((token.split('.')[1] ?? '').replaceAll('-', '+').replaceAll('_', '/'));
  } catch {
    return undefined;
  }
  const { sub, device } = parseObject(
    decodeUtf8(Uint8Array.from(payload, (character) => character.charCodeAt(0))),
  );
  return typeof sub === 'string'
    ? { user: sub, device: typeof device === 'string' ? device : null }
    : undefined;
}
