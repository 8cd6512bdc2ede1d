import { StoreError } from '../errors.js';
import { isTimeSliceOver, yieldToEventLoop } from '../event-loop.js';
import type { DeferrableAction } from '../local/local-database.js';
import type { LocalState } from '../local/local-state.js';
import type { RequestTime } from '../local/offline-clock.js';
import type { PageOutcome } from '../local/page-applier.js';
import type { QueuedMutation } from '../local/upload-queue.js';
import { hasAllRemovals, isRemoval } from '../protocol/events.js';
import type { Page } from '../protocol/events.js';
import type { Attempt } from './attempt.js';

type Batches = AsyncIterable<Page[]> | Page[][];

interface PageResult {
  readonly page: Page;
  readonly outcome: PageOutcome;
}

/** Stores the pages of one response. */
export class PageWriter {
  private readonly resumeCount: number;

  /**
   * @param cursor the cursor of the request, and then of the last stored page
   * @param appliedMutations the writes that were acknowledged before the request
   * @param minVersions the copies of `team` that were outdated before the request
   */
  constructor(
    private readonly attempt: Pick<Attempt, 'database' | 'listeners'>,
    private readonly team: string,
    public cursor: string | null,
    readonly requestTime: RequestTime,
    private appliedMutations: readonly QueuedMutation[],
    private readonly minVersions: ReadonlyMap<string, number> = new Map(),
  ) {
    this.resumeCount = attempt.database.resumeCount;
  }

  /**
   * Stores each of `batches` in one transaction, up to its first page that is not `applied`, and then
   * yields those pages with their outcomes.
   *
   * If the store fails, all removals of the team still take effect before its error is thrown. The
   * cursor then stays behind them, so the server does not take them as confirmed.
   *
   * @param pullAfter requests the pages after `cursor`, and must confirm nothing
   */
  async *storeBatches(
    batches: Batches,
    pullAfter?: (cursor: string) => Batches,
  ): AsyncGenerator<PageResult[]> {
    const { database, listeners } = this.attempt;
    let storeError: StoreError | undefined;
    let unsavedCursor: string | null = null;
    for await (const pages of batches) {
      try {
        if (!storeError) {
          const results = await database.transact(
            (state) => this.applyPages(state, pages),
            this.createRemovalAction(pages),
          );
          for (const { page, outcome } of results) {
            this.cursor = page.cursor;
            this.appliedMutations = page.hasMore ? this.appliedMutations : [];
            outcome.notices.forEach((notice) =>
              listeners.emit('notice', { team: this.team, notice }),
            );
          }
          yield results;
          continue;
        }
      } catch (error) {
        if (!(error instanceof StoreError)) {
          throw error;
        }
        storeError = error;
      }
      unsavedCursor = await this.storeRemovals(pages);
      if (unsavedCursor === null) {
        break;
      }
    }
    for (let previousCursor; pullAfter && unsavedCursor && unsavedCursor !== previousCursor;) {
      previousCursor = unsavedCursor;
      for await (const pages of pullAfter(previousCursor)) {
        unsavedCursor = await this.storeRemovals(pages);
        if (unsavedCursor === null) {
          break;
        }
      }
    }
    if (storeError) {
      throw storeError;
    }
  }

  /** Returns the cursor after `pages`, or null if no removal can follow them. */
  private async storeRemovals(pages: readonly Page[]): Promise<string | null> {
    // Without their pages' data, the removals may fit on the disk.
    await this.attempt.database.transactOrDefer(this.createRemovalAction(pages));
    return pages.some(hasAllRemovals) ? null : (pages[pages.length - 1]?.cursor ?? null);
  }

  private async applyPages(state: LocalState, pages: readonly Page[]): Promise<PageResult[]> {
    const results: PageResult[] = [];
    let { cursor } = this;
    if (pages.some(({ events }) => events.some(({ type }) => type !== 'change'))) {
      await state.replica.hashes.fillCache(state.replica.teams.get(this.team));
    }
    for (const page of pages) {
      if (results.length > 0 && isTimeSliceOver()) {
        await yieldToEventLoop();
      }
      // A wiped store has the same cursor as a first pull.
      const outcome: PageOutcome =
        this.resumeCount === this.attempt.database.resumeCount
          ? await state.applyPage(this.team, cursor, page, this.requestTime)
          : { type: 'stale', notices: [] };
      results.push({ page, outcome });
      if (outcome.type !== 'applied') {
        break;
      }
      if (!page.hasMore) {
        state.writes.resolveMissingMutations(this.team, this.appliedMutations);
        state.replica.clearMinVersions(this.team, this.minVersions);
      }
      cursor = page.cursor;
    }
    return results;
  }

  private createRemovalAction(pages: readonly Page[]): DeferrableAction {
    const { team, cursor } = this;
    const notices = pages.flatMap(({ events }) => events.filter(isRemoval));
    const completeMillis = pages.some(hasAllRemovals) ? this.requestTime.offlineMillis : 0;
    return (state) => state.applyRemovals(team, cursor, notices, completeMillis);
  }
}
