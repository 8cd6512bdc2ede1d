import { parseObject } from './json-text.js';
import { decodeUtf8 } from './utf8.js';

/** The user and the device of a token. An administrator's token has no device. */
export interface Identity {
  readonly user: string;
  readonly device: string | null;
}

/** The identity of a store. `device` is absent while only the application has named the user. */
export type Owner = Pick<Identity, 'user'> & Partial<Identity>;

/** The identity of a token that is not the owner's. It is `unknown` if it could not be stored. */
export type ForeignIdentity = Identity | 'unknown';

/** The names of a token's claims, as in the server's `auth.userClaim` and `auth.deviceClaim`. */
export interface TokenClaims {
  readonly userClaim: string;
  readonly deviceClaim: string;
}

/** Returns the identity that `token` claims, or undefined if it is not a JWT with a user. */
export function parseIdentity(token: string, claims: TokenClaims): Identity | undefined {
  let payload: string;
  try {
    payload = atob((token.split('.')[1] ?? '').replaceAll('-', '+').replaceAll('_', '/'));
  } catch {
    return undefined;
  }
  const { [claims.userClaim]: user, [claims.deviceClaim]: device } = parseObject(
    decodeUtf8(Uint8Array.from(payload, (character) => character.charCodeAt(0))),
  );
  return typeof user === 'string'
    ? { user, device: typeof device === 'string' ? device : null }
    : undefined;
}
