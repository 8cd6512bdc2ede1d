import type { ClientConfig } from '../config.js';
import { TokenError } from '../errors.js';
import type { Listeners } from '../listeners.js';
import type { LocalDatabase } from '../local/local-database.js';
import { awaitWithTimeout, runAsPromise } from '../promises.js';
import { parseIdentity } from '../protocol/identity.js';

/** The timeout of a callback whose last call has not returned, if an earlier token can replace it. */
const BLOCKED_TIMEOUT_MILLIS = 100;

/**
 * Gets tokens from the application, and passes on only those of the store's owner. If the callback
 * fails or blocks, its last token is used, so that removals and pushes still get through.
 */
export class TokenSource {
  private lastToken: string | undefined;
  private isBlocked = false;
  private binding: Promise<unknown> | undefined;
  private readonly bindingController = new AbortController();

  constructor(
    private readonly config: ClientConfig,
    private readonly database: LocalDatabase,
    private readonly listeners: Listeners,
  ) {}

  /** Binds a store without an owner to the token's identity. Throws `IdentityError` for another one. */
  async getToken(signal: AbortSignal): Promise<string> {
    const token = await this.callApplication(signal).catch((error: unknown) => {
      if (this.lastToken === undefined || signal.aborted) {
        throw error;
      }
      this.listeners.emit('error', error);
      return this.lastToken;
    });
    const identity = parseIdentity(token);
    if (identity && (await this.database.read(({ device }) => !device.owner))) {
      signal.throwIfAborted();
      await this.database.transactOrDefer(({ device }) => device.bindOwner(identity));
    }
    await this.database.read(({ device }) => device.checkOwner(identity));
    return token;
  }

  /**
   * Binds a store that has never synced to the author of its first write. Waits only briefly, and
   * never fails, because a write needs no token.
   */
  async bindStore(): Promise<void> {
    if (!this.binding) {
      this.binding = this.getToken(this.bindingController.signal).finally(
        () => (this.binding = undefined),
      );
      await awaitWithTimeout(this.binding, BLOCKED_TIMEOUT_MILLIS, () => new TokenError()).catch(
        () => undefined,
      );
    }
  }

  /** Ends a `bindStore` that still waits for the callback. */
  close(): void {
    this.bindingController.abort();
  }

  private callApplication(signal: AbortSignal): Promise<string> {
    const { getToken, tokenTimeoutMillis } = this.config;
    const timeoutMillis =
      this.isBlocked && this.lastToken !== undefined
        ? Math.min(BLOCKED_TIMEOUT_MILLIS, tokenTimeoutMillis)
        : tokenTimeoutMillis;
    const result = runAsPromise<unknown>(getToken).then(
      (token) => {
        if (typeof token !== 'string') {
          throw new TokenError(
            `getToken returned a value of type ${typeof token}, expected a string`,
          );
        }
        this.isBlocked = false;
        return (this.lastToken = token);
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
