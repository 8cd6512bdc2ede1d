import { throwIfAborted } from '../abort.js';
import type { ClientConfig } from '../config.js';
import { OwnerUnknownError, TokenError } from '../errors.js';
import type { Listeners } from '../listeners.js';
import type { LocalDatabase } from '../local/local-database.js';
import { awaitWithTimeout, runAsPromise } from '../promises.js';
import { parseIdentity } from '../protocol/identity.js';

/** The timeout of a callback whose last call has not returned, if the caller need not wait for it. */
const BLOCKED_TIMEOUT_MILLIS = 100;

/**
 * Gets tokens from the application, and passes on only those of the store's owner. If the callback
 * fails or blocks, its last token is used, so that removals and pushes still get through.
 */
export class TokenSource {
  private lastToken: string | undefined;
  private callCount = 0;
  /** The number of the call that has returned `lastToken`. The token of an earlier one is outdated. */
  private lastTokenCallNumber = 0;
  /** The database's `resumeCount` at the latest call. */
  private resumeCount = 0;
  private isBlocked = false;
  private refresh: Promise<unknown> | undefined;
  private readonly refreshController = new AbortController();

  constructor(
    private readonly config: ClientConfig,
    private readonly database: LocalDatabase,
    private readonly listeners: Listeners,
  ) {}

  /**
   * Returns a token of the store's owner, and binds a new store to its identity. Throws
   * `IdentityError` for another one, and `OwnerUnknownError` if the owner must be proven first.
   *
   * @param hasTimedOut whether the caller has already waited for the callback in vain
   */
  async getToken(signal: AbortSignal, hasTimedOut = false): Promise<string> {
    const { resumeCount } = this.database;
    const token = await this.getUncheckedToken(signal, hasTimedOut);
    const identity = parseIdentity(token, this.config);
    const isTokenNew = await this.database.read((state) => {
      if (state.isOwnerUnproven()) {
        throw new OwnerUnknownError();
      }
      return identity && state.device.isTokenNew(identity);
    });
    if (resumeCount !== this.database.resumeCount) {
      return this.getToken(signal, hasTimedOut);
    }
    if (identity && isTokenNew) {
      throwIfAborted(signal);
      await this.database.transactOrDefer(({ device }) => device.recordToken(identity));
    }
    await this.database.read(({ device }) => device.checkOwner(identity));
    return token;
  }

  getUncheckedToken(signal: AbortSignal, hasTimedOut = false): Promise<string> {
    return this.callApplication(signal, hasTimedOut).catch((error: unknown) => {
      if (this.lastToken === undefined || signal.aborted) {
        throw error;
      }
      this.listeners.emit('error', error);
      return this.lastToken;
    });
  }

  /**
   * Lets the store see the current token: to bind a new store to the author of its first write, or
   * to find that the owner is back. Waits only briefly and never fails, because that needs no token.
   */
  async refreshIdentity(): Promise<void> {
    if (!this.refresh) {
      const promise = this.getToken(this.refreshController.signal)
        .catch(() => undefined)
        .finally(() => (this.refresh = undefined));
      const delay = awaitWithTimeout(promise, BLOCKED_TIMEOUT_MILLIS, () => new TokenError());
      this.refresh = delay.catch(() => undefined);
    }
    await this.refresh;
  }

  /** Ends a `refreshIdentity` that still waits for the callback. */
  close(): void {
    this.refreshController.abort();
  }

  private callApplication(signal: AbortSignal, hasTimedOut: boolean): Promise<string> {
    const { getToken, tokenTimeoutMillis } = this.config;
    if (this.resumeCount !== this.database.resumeCount) {
      this.resumeCount = this.database.resumeCount;
      this.lastToken = undefined;
      this.lastTokenCallNumber = this.callCount;
    }
    const timeoutMillis =
      this.isBlocked && (hasTimedOut || this.lastToken !== undefined)
        ? Math.min(BLOCKED_TIMEOUT_MILLIS, tokenTimeoutMillis)
        : tokenTimeoutMillis;
    const callNumber = ++this.callCount;
    const result = runAsPromise<unknown>(getToken).then(
      (token) => {
        if (typeof token !== 'string') {
          throw new TokenError(
            `getToken returned a value of type ${typeof token}, expected a string`,
          );
        }
        this.isBlocked = false;
        if (callNumber > this.lastTokenCallNumber) {
          this.lastTokenCallNumber = callNumber;
          this.lastToken = token.trim();
        }
        return this.lastToken ?? token.trim();
      },
      (cause: unknown) => {
        throw new TokenError(`getToken failed: ${String(cause)}`, { cause });
      },
    );
    const createTimeoutError = (): Error => {
      this.isBlocked = true;
      return new TokenError(`getToken did not return within ${timeoutMillis} ms`);
    };
    return awaitWithTimeout(result, timeoutMillis, createTimeoutError, signal);
  }
}
