import { IdentityError } from '../errors.js';
import type { Identity } from '../protocol/identity.js';
import { createKey, getKeyMillis } from '../protocol/keys.js';
import type { WriteBatch } from '../store/store.js';

const OWNER_KEY = 'owner';
const LAST_KEY_MILLIS_KEY = 'lastKeyMillis';

/**
 * The identity that the store belongs to, and the timestamp of its newest idempotency key. Methods
 * change memory at once and add their writes to `batch`.
 */
export class DeviceRecord {
  owner: Identity | undefined;
  private lastKeyMillis: number;

  /** @param storedKeys the keys in the queue, which are all that a store of release 0.1.0 has */
  constructor(
    private readonly batch: WriteBatch,
    metadata: ReadonlyMap<string, string>,
    storedKeys: readonly string[],
  ) {
    const ownerJson = metadata.get(OWNER_KEY);
    this.owner = ownerJson ? (JSON.parse(ownerJson) as Identity) : undefined;
    this.lastKeyMillis = storedKeys.reduce(
      (maxMillis, key) => Math.max(maxMillis, getKeyMillis(key)),
      Number(metadata.get(LAST_KEY_MILLIS_KEY) ?? 0),
    );
  }

  /** Makes `identity` the owner, unless the store has one. */
  bindOwner(identity: Identity | undefined): void {
    if (identity && !this.owner) {
      this.owner = identity;
      this.batch.metadata.set(OWNER_KEY, JSON.stringify(identity));
    }
  }

  /** Throws an `IdentityError` if the store has an owner other than `identity`. */
  checkOwner(identity: Identity | undefined): void {
    const { owner } = this;
    if (owner && (owner.user !== identity?.user || owner.device !== identity.device)) {
      throw new IdentityError(owner, identity);
    }
  }

  /** Returns a key whose timestamp is above that of every recorded one, even if the clock went back. */
  createNextKey(nowMillis: number): string {
    return createKey(Math.max(Math.floor(nowMillis), this.lastKeyMillis + 1));
  }

  recordKey(key: string): void {
    this.lastKeyMillis = Math.max(this.lastKeyMillis, getKeyMillis(key));
    this.writeLastKeyMillis();
  }

  writeLastKeyMillis(): void {
    this.batch.metadata.set(LAST_KEY_MILLIS_KEY, String(this.lastKeyMillis));
  }
}
