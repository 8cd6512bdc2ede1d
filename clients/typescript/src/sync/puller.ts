import { ApiError, NetworkError } from '../errors.js';
import type { SyncProgress } from '../listeners.js';
import type { PageOutcome } from '../local/page-applier.js';
import type { Page } from '../protocol/events.js';
import type { Attempt, AttemptOutcome } from './attempt.js';

/** What a 403 for a pull without a cursor means. */
const NOT_A_MEMBER_PAGE: Page = {
  events: [{ type: 'remove', scope: 'team', reason: 'membership_revoked' }],
  cursor: null,
  hasMore: false,
  byteCount: 0,
};

/** What the attempts at one team share. */
export class PullState {
  /** Whether the team had a gap and has not been current since. */
  isRepairing = false;
  /** What the team has received since it was last current. */
  private counters = { stateCount: 0, changeCount: 0, byteCount: 0 };

  /** Counts the applied `page`, and returns the progress with it. */
  recordPage({ events, byteCount, hasMore }: Page): Omit<SyncProgress, 'team'> {
    const { counters } = this;
    counters.byteCount += byteCount;
    for (const event of events) {
      if (event.type === 'change') {
        counters.changeCount++;
      } else if (event.type === 'state' && event.last) {
        counters.stateCount++;
      }
    }
    if (!hasMore) {
      this.isRepairing = false;
      this.counters = new PullState().counters;
    }
    return { ...counters, isCurrent: !hasMore };
  }
}

/**
 * Requests and applies the pages after the stored cursor of `team`. Finishes when the team is
 * removed or, unless `follow` is set, when it is current.
 */
export async function pullTeam(
  attempt: Attempt,
  team: string,
  follow: boolean,
  pull: PullState,
): Promise<AttemptOutcome> {
  const { database, listeners, transport, baseUrl } = attempt;
  const requestCursor = await database.transact(({ replica }) => replica.getCursor(team));
  let cursor = requestCursor;
  let hasUnconfirmedPurge = false;
  try {
    for await (const { page, outcome } of storePages(
      attempt,
      team,
      cursor,
      transport.pull(baseUrl, team, cursor, follow),
    )) {
      if (outcome.type === 'gap') {
        pull.isRepairing = true;
        throw outcome.error;
      }
      if (outcome.type !== 'applied') {
        return outcome.type === 'stale' ? 'incomplete' : 'finished';
      }
      cursor = page.cursor;
      listeners.emit('progress', { team, ...pull.recordPage(page) });
      // A gap that recurs in every repair must neither reset the backoff nor extend the timeout.
      if (!pull.isRepairing) {
        attempt.recordProgress();
      }
      // The server lists this device as pending until a request presents a cursor after the purge.
      hasUnconfirmedPurge ||= outcome.notices.some(({ reason }) => reason === 'purged');
      if (!page.hasMore && (hasUnconfirmedPurge || !follow)) {
        return hasUnconfirmedPurge ? 'incomplete' : 'finished';
      }
    }
  } catch (error) {
    if (error instanceof ApiError && error.status === 403 && cursor === null) {
      await storePages(attempt, team, null, [[NOT_A_MEMBER_PAGE]]).next();
      return 'finished';
    }
    throw error;
  }
  if (cursor === requestCursor) {
    throw new NetworkError(`pull of team ${team} from ${baseUrl} ended without progress`);
  }
  return 'incomplete';
}

/**
 * Stores each of `batches` in one transaction, up to its first page that is not `applied`, and then
 * yields those pages with their outcomes.
 */
async function* storePages(
  { database, listeners }: Attempt,
  team: string,
  requestCursor: string | null,
  batches: AsyncIterable<Page[]> | Page[][],
): AsyncGenerator<{ page: Page; outcome: PageOutcome }> {
  let cursor = requestCursor;
  for await (const pages of batches) {
    const results = await database.transact((state) => {
      const results = [];
      for (const page of pages) {
        const outcome = state.applyPage(team, cursor, page);
        results.push({ page, outcome });
        if (outcome.type !== 'applied') {
          break;
        }
        cursor = page.cursor;
      }
      return results;
    });
    for (const result of results) {
      result.outcome.notices.forEach((notice) => listeners.emit('notice', { team, notice }));
      yield result;
    }
  }
}
