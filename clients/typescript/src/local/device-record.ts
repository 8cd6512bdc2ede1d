import { IdentityError } from '../errors.js';
import { listRecords } from '../protocol/form.js';
import type { ForeignIdentity, Identity, Owner } from '../protocol/identity.js';
import { createKey, getKeyMillis } from '../protocol/keys.js';
import type { Mutation } from '../protocol/mutation.js';
import type { WriteBatch } from '../store/store.js';
import { SaveTimes } from './save-times.js';
import { isDeviceId } from '../protocol/limits.js';

const OWNER_KEY = 'owner';
const FOREIGN_IDENTITY_KEY = 'foreignIdentity';
const STORE_ID_KEY = 'storeId';
const LAST_KEY_MILLIS_KEY = 'lastKeyMillis';
const HISTORY_KEY = 'history';
const SENT_KEY_MILLIS_KEY = 'sentKeyMillis';

/**
 * The store's ID, the identity that it belongs to, and the timestamp of its newest idempotency key. Methods
 * change memory at once and add their writes to `batch`.
 */
export class DeviceRecord {
  /** Distinguishes the stores of one device, each of which confirms its own erasures. */
  storeId: string | undefined;
  owner: Owner | undefined;
  /** The identity of the last token, if that was not the owner's. */
  foreignIdentity: ForeignIdentity | undefined;
  lastKeyMillis: number;
  readonly saveTimes: SaveTimes;
  /** The ID of the cluster's history in which the writes were answered. */
  history: string | undefined;
  /** No write with a later key timestamp has been sent in `history`. */
  sentKeyMillis: number;

  /** @param storedKeys the keys in the queue, which are all that a store of release 0.1.0 has */
  constructor(
    private readonly batch: WriteBatch,
    metadata: ReadonlyMap<string, string>,
    storedKeys: readonly string[],
  ) {
    this.storeId = metadata.get(STORE_ID_KEY);
    this.saveTimes = new SaveTimes(batch, metadata);
    this.history = metadata.get(HISTORY_KEY);
    this.sentKeyMillis = Number(metadata.get(SENT_KEY_MILLIS_KEY) ?? 0);
    this.owner = parseRow(metadata.get(OWNER_KEY));
    this.foreignIdentity = parseRow(metadata.get(FOREIGN_IDENTITY_KEY));
    this.lastKeyMillis = storedKeys.reduce(
      (maxMillis, key) => Math.max(maxMillis, getKeyMillis(key)),
      Number(metadata.get(LAST_KEY_MILLIS_KEY) ?? 0),
    );
  }

  /** Sets the ID, unless the store has one. */
  setStoreId(storeId: string | undefined): void {
    if (storeId && !this.storeId) {
      this.storeId = storeId;
      this.batch.metadata.set(STORE_ID_KEY, storeId);
    }
  }

  /** Makes `identity` the owner, unless the store has one. Adds the device to a user without a valid one. */
  bindOwner(identity: Owner | undefined): void {
    if (identity && this.canBind(identity)) {
      this.owner = identity;
      this.batch.metadata.set(OWNER_KEY, JSON.stringify(identity));
      this.setForeignIdentity(undefined);
    }
  }

  /** Returns whether `recordToken` would change anything. */
  isTokenNew(identity: Identity): boolean {
    return this.canBind(identity) || this.isOwner(identity) !== !this.foreignIdentity;
  }

  /** Binds the store to the identity of a token, or else records whether that is the owner. */
  recordToken(identity: Identity): void {
    this.bindOwner(identity);
    this.setForeignIdentity(this.isOwner(identity) ? undefined : identity);
  }

  setForeignIdentity(identity: ForeignIdentity | undefined): void {
    if (identity ?? this.foreignIdentity) {
      this.foreignIdentity = identity;
      this.batch.metadata.set(FOREIGN_IDENTITY_KEY, identity ? JSON.stringify(identity) : null);
    }
  }

  /** Refuses access because of a token whose identity an earlier process could not store. */
  refuseUnknownIdentity(): void {
    this.setForeignIdentity(this.foreignIdentity ?? 'unknown');
  }

  hasUncommittedRefusal(): boolean {
    return Boolean(this.batch.metadata.get(FOREIGN_IDENTITY_KEY));
  }

  /** Throws an `IdentityError` if the store has an owner other than `identity`. */
  checkOwner(identity: Owner | undefined): void {
    if (this.owner && !(identity && this.isOwner(identity))) {
      throw new IdentityError(this.owner, identity);
    }
  }

  /** Throws an `IdentityError` if the last token was not the owner's. */
  checkAccess(): void {
    if (this.foreignIdentity) {
      throw new IdentityError(this.owner, this.foreignIdentity);
    }
  }

  /** Returns a key whose timestamp is above that of every recorded one, even if the clock went back. */
  createNextKey(nowMillis: number): string {
    return createKey(Math.max(Math.floor(nowMillis), this.lastKeyMillis + 1));
  }

  recordSave({ key, patient, operations }: Mutation): void {
    this.saveTimes.recordSave(
      patient,
      listRecords(operations),
      getKeyMillis(key),
      this.lastKeyMillis,
    );
    this.recordKey(key);
  }

  recordKey(key: string): void {
    this.lastKeyMillis = Math.max(this.lastKeyMillis, getKeyMillis(key));
    this.writeLastKeyMillis();
  }

  setHistory(history: string | undefined, sentKeyMillis: number): void {
    this.history = history;
    this.sentKeyMillis = sentKeyMillis;
    if (history !== undefined) {
      this.batch.metadata.set(HISTORY_KEY, history);
      this.batch.metadata.set(SENT_KEY_MILLIS_KEY, String(sentKeyMillis));
    }
  }

  writeRowsThatOutliveWipe(): void {
    this.batch.metadata.set(STORE_ID_KEY, this.storeId ?? null);
    if (this.lastKeyMillis > 0) {
      this.writeLastKeyMillis();
    }
  }

  private writeLastKeyMillis(): void {
    this.batch.metadata.set(LAST_KEY_MILLIS_KEY, String(this.lastKeyMillis));
  }

  private canBind({ user, device }: Owner): boolean {
    const { owner } = this;
    return !owner || (owner.user === user && !isDeviceId(owner.device) && isDeviceId(device));
  }

  private isOwner({ user, device }: Owner): boolean {
    const { owner } = this;
    return (
      owner?.user === user &&
      (device === undefined || owner.device === device || ![owner.device, device].some(isDeviceId))
    );
  }
}

function parseRow(json: string | undefined): Identity | undefined {
  return json ? (JSON.parse(json) as Identity) : undefined;
}
