import { validateConflictRules } from './protocol/conflict-rules.js';
import type { ConflictRules } from './protocol/conflict-rules.js';
import type { TokenClaims } from './protocol/identity.js';
import {
  checkIdentifier,
  checkUser,
  DEFAULT_PAGE_BYTES,
  MAX_PAGE_BYTES,
  MIN_PAGE_BYTES,
} from './protocol/limits.js';
import { checkNoMembers } from './protocol/mutation.js';
import { validateIndexes } from './query/query.js';
import type { IndexDefinitions } from './query/query.js';
import { STORE_TIMEOUT_MILLIS } from './store/store.js';
import type { Store } from './store/store.js';

/** The largest delay that `setTimeout` supports. */
const MAX_TIMER_MILLIS = 2 ** 31 - 1;

const DEFAULTS = {
  /** A team that has not synced for this long is hidden until it has all its removals. Queued writes stay. */
  maxOfflineDurationMillis: 7 * 24 * 3600 * 1000,
  /** The target size of a page, which is what a lost connection can cost. Failures lower it. */
  maxPageBytes: DEFAULT_PAGE_BYTES,
  /** A request fails if nothing arrives for this long. */
  requestTimeoutMillis: 20_000,
  /** How long the client waits for `getToken`. */
  tokenTimeoutMillis: 10_000,
  /** How long the client waits for a call of the store, plus a time for each row. */
  storeTimeoutMillis: STORE_TIMEOUT_MILLIS,
  /** `sync` fails if one of its request sequences has failed for this long. */
  retryTimeoutMillis: 60_000,
  /** The upper bound of the first delay between attempts. */
  initialDelayMillis: 100,
  /** The upper bound of all delays between attempts, apart from `Retry-After`. */
  maxDelayMillis: 10_000,
  /** How often a following client asks for its teams and for the outcomes of held writes. */
  teamRefreshIntervalMillis: 30_000,
  /** The minimum time between a following client's pulls of a team that has no stream. */
  pollIntervalMillis: 5000,
};

/** Everything that a client is configured with. */
export interface ClientConfig extends Readonly<typeof DEFAULTS>, TokenClaims {
  /** Base URLs of one or more nodes. The client learns the others from the server. */
  readonly baseUrls: readonly string[];
  /** Returns the device's JWT. It is called before each request, so it should cache the token. */
  readonly getToken: () => string | Promise<string>;
  /**
   * The user whom the store belongs to. A store without an owner takes this one without proof, and a
   * store of another user is refused. The default is the user of the first token.
   */
  readonly user: string | undefined;
  readonly conflictRules: ConflictRules;
  /** The names of the reference data that the client keeps current. */
  readonly referenceCollections: readonly string[];
  /** The indexes of `query` and `watchQuery`, by name. They exist only in memory. */
  readonly indexes: IndexDefinitions;
  /** The client closes the store when it is closed or fails to open. */
  readonly store: Store;
  readonly fetch: (url: string, request: RequestInit) => Promise<Response>;
  readonly getNowMillis: () => number;
}

export type ClientOptions = Pick<ClientConfig, 'baseUrls' | 'getToken' | 'store'> &
  Partial<ClientConfig>;

/** Validates `options` and adds the defaults. */
export function createConfig(options: ClientOptions): ClientConfig {
  const {
    baseUrls,
    getToken,
    user,
    userClaim = 'sub',
    deviceClaim = 'device',
    conflictRules = {},
    referenceCollections = [],
    indexes = {},
    store,
    fetch = globalThis.fetch.bind(globalThis),
    getNowMillis = Date.now,
    ...limits
  } = options;
  checkNoMembers(
    'options',
    Object.fromEntries(Object.entries(limits).filter(([name]) => !Object.hasOwn(DEFAULTS, name))),
  );
  if (!Array.isArray(baseUrls) || baseUrls.length === 0 || !baseUrls.every(isSecureUrl)) {
    throw new TypeError(
      'baseUrls must be an array of one or more URLs that start with https://, or with http:// for a loopback host',
    );
  }
  if (typeof getToken !== 'function') {
    throw new TypeError('getToken must be a function that returns a JWT');
  }
  if (typeof userClaim !== 'string' || typeof deviceClaim !== 'string') {
    throw new TypeError('userClaim and deviceClaim must be names of claims');
  }
  if (typeof (globalThis.crypto as Crypto | undefined)?.getRandomValues !== 'function') {
    throw new TypeError(
      'crypto.getRandomValues is missing; in React Native, install that of expo-crypto',
    );
  }
  if (user !== undefined) {
    checkUser(user);
  }
  if (!Array.isArray(referenceCollections)) {
    throw new TypeError('referenceCollections must be an array of names');
  }
  referenceCollections.forEach((name) => checkIdentifier('referenceCollections', name));
  const config = { ...DEFAULTS };
  for (const name of Object.keys(DEFAULTS) as (keyof typeof DEFAULTS)[]) {
    const value = limits[name] ?? DEFAULTS[name];
    const [minimum, maximum] = getRange(name);
    if (!Number.isInteger(value) || value < minimum || value > maximum) {
      throw new RangeError(
        `${name} is ${value}, expected an integer from ${minimum} to ${maximum}`,
      );
    }
    config[name] = value;
  }
  return {
    ...config,
    baseUrls: baseUrls.map((url) => url.replace(/\/$/, '')),
    getToken,
    user,
    userClaim,
    deviceClaim,
    conflictRules: validateConflictRules(conflictRules),
    referenceCollections: [...new Set<string>(referenceCollections)],
    indexes: validateIndexes(indexes),
    store,
    fetch,
    getNowMillis,
  };
}

/** Returns whether a token and record data can be sent to `url`: it uses TLS or a loopback host. */
export function isSecureUrl(url: unknown): url is string {
  return (
    typeof url === 'string' &&
    /^(https:\/\/.|http:\/\/(localhost|127(\.\d+){3}|\[::1\])(:\d+)?(\/|$))/.test(url)
  );
}

function getRange(name: keyof typeof DEFAULTS): [number, number] {
  if (name === 'maxPageBytes') {
    return [MIN_PAGE_BYTES, MAX_PAGE_BYTES];
  }
  return [
    1,
    name === 'maxOfflineDurationMillis'
      ? Number.MAX_SAFE_INTEGER
      : Math.floor(MAX_TIMER_MILLIS / 2),
  ];
}
