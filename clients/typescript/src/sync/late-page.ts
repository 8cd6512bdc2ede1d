import { ApiError, NetworkError } from '../errors.js';
import { isRemoval } from '../protocol/events.js';
import type { Page } from '../protocol/events.js';
import type { Attempt } from './attempt.js';
import type { PageWriter } from './page-writer.js';

/** How long the rest of a response is read, for the removals that have already arrived. */
const DRAIN_MILLIS = 200;
/** A page of this size lists over `MAX_REMOVAL_COUNT` removals, or all of them. */
const REMOVAL_PAGE_BYTES = 16 << 10;
const MAX_REMOVAL_COUNT = 256;
const MAX_REQUEST_COUNT = 4;
const TRANSIENT_STATUSES = [408, 421, 429];

/**
 * A page with record data that has arrived after the end of its node's lease, when a revoke or a purge
 * of that data may already have been acknowledged. It is stored only after a pull with its cursor and
 * no token has shown no such removal.
 */
export class LatePage {
  private readonly patients = new Set<string>();
  private isInvalid = false;
  private requestCount = 0;
  private readonly laterRemovals = new Set<string>();

  /**
   * @param writer is that of the response, and has stored the pages before `page`
   * @param history is that of the response. A restore can lose the cursor's key, which gets 401 too.
   */
  constructor(
    private readonly page: Page,
    readonly writer: PageWriter,
    private readonly history: string | undefined,
  ) {
    for (const event of page.events) {
      if (event.type === 'change' || event.type === 'state') {
        this.patients.add(event.patient);
      }
    }
  }

  /** Returns whether another `confirm` is worth more than a new pull after the stored `cursor`. */
  canConfirm(cursor: string | null): boolean {
    return (
      !this.isInvalid && this.requestCount < MAX_REQUEST_COUNT && cursor === this.writer.cursor
    );
  }

  /**
   * Yields the removals of this page, of `laterPages`, and of the `batches` that have arrived.
   *
   * @param controller ends `batches`
   */
  async *drainResponse(
    laterPages: Page[],
    batches: AsyncIterator<Page[]>,
    controller: AbortController,
  ): AsyncGenerator<Page[]> {
    yield* this.selectRemovals(this.page);
    yield* this.recordRemovals(laterPages);
    const timer = setTimeout(() => controller.abort(), DRAIN_MILLIS);
    try {
      // The failure of a response does not affect the pages that it has completed.
      for (let next; (next = await batches.next().catch(() => undefined)) && !next.done;) {
        yield* this.recordRemovals(next.value);
      }
    } finally {
      clearTimeout(timer);
    }
  }

  /**
   * Pulls and yields the removals after this page, and then the page unless they affect it.
   *
   * @param canMakeCurrent whether the page was requested in this attempt
   */
  async *confirm(attempt: Attempt, team: string, canMakeCurrent: boolean): AsyncGenerator<Page[]> {
    if (this.isInvalid) {
      return;
    }
    this.requestCount++;
    const removals = await pullFirstRemovals(attempt, team, this.page.cursor);
    this.isInvalid = attempt.transport.getReceivedHistory() !== this.history;
    if (removals) {
      this.isInvalid ||= removals.events.length > MAX_REMOVAL_COUNT;
      yield* this.recordRemovals([removals]);
    }
    if (!this.isInvalid) {
      // A cursor can stay the same, and the page must not be stored twice.
      this.isInvalid = true;
      const hasMore = this.page.hasMore || !canMakeCurrent;
      yield [{ ...this.page, hasMore, laterRemovals: this.laterRemovals }];
    }
  }

  private *recordRemovals(laterPages: Page[]): Generator<Page[]> {
    for (const page of laterPages) {
      this.isInvalid ||= page.events
        .filter(isRemoval)
        .some((removal) => !('patient' in removal) || this.patients.has(removal.patient));
      yield* this.selectRemovals(page);
    }
  }

  /** Keeps the stored cursor, so a later page repeats the removals of `page`. */
  private *selectRemovals(page: Page): Generator<Page[]> {
    const { cursor } = this.writer;
    const events = page.events.filter(({ type }) => type === 'remove');
    if (page.cursor === null) {
      yield [page];
    } else if (cursor !== null && events.length > 0) {
      for (const event of events) {
        if (event.type === 'remove' && event.scope === 'patient') {
          this.laterRemovals.add(event.patient);
        }
      }
      yield [{ events, cursor, hasMore: true, byteCount: 0, isEarly: true }];
    }
  }
}

/** Returns undefined if there is no removal after `cursor`, or if no pull without a token is possible. */
async function pullFirstRemovals(
  { database, transport, route }: Attempt,
  team: string,
  cursor: string | null,
): Promise<Page | undefined> {
  const owner = await database.read(({ device }) => device.owner);
  if (!owner?.device) {
    return undefined;
  }
  const { user, device } = owner;
  const request = { cursor, maxBytes: REMOVAL_PAGE_BYTES, follow: false, user, device };
  try {
    for await (const pages of transport.pull(route.selectBaseUrl(), team, request, null)) {
      // An empty page is a keepalive.
      const page = pages.find(({ events }) => events.length > 0);
      if (page) {
        return page;
      }
    }
  } catch (error) {
    const status =
      error instanceof ApiError || error instanceof NetworkError ? error.status : undefined;
    // The node answers 401. Any other lasting refusal is that of a proxy.
    if (status !== undefined && status < 500 && !TRANSIENT_STATUSES.includes(status)) {
      return undefined;
    }
    throw error;
  }
  throw new NetworkError(`pull of the removals of team ${team} ended without a result`);
}
