import { ApiError, NetworkError } from '../errors.js';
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
  /** What the team has received since it was last current. */
  counters = { stateCount: 0, changeCount: 0, byteCount: 0 };
  /** Whether the team had a gap and has not been current since. */
  isRepairing = false;
}

/**
 * Requests the pages after the stored cursor of `team` and applies each in one transaction.
 * Finishes when the team is removed or, unless `follow` is set, when it is current.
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
    for await (const page of transport.pull(baseUrl, team, cursor, follow)) {
      const outcome = await storePage(attempt, team, cursor, page);
      if (outcome.type === 'gap') {
        pull.isRepairing = true;
        throw outcome.error;
      }
      if (outcome.type !== 'applied') {
        return outcome.type === 'stale' ? 'incomplete' : 'finished';
      }
      // A gap that recurs in every repair must neither reset the backoff nor extend the timeout.
      pull.isRepairing &&= page.hasMore;
      if (!pull.isRepairing) {
        attempt.recordProgress();
      }
      cursor = page.cursor;
      hasUnconfirmedPurge ||= outcome.notices.some(({ reason }) => reason === 'purged');
      countPage(pull, page);
      listeners.emit('progress', { team, ...pull.counters, isCurrent: !page.hasMore });
      if (!page.hasMore) {
        pull.counters = new PullState().counters;
        // The server lists this device as pending until a request presents a cursor after the purge.
        if (hasUnconfirmedPurge) {
          return 'incomplete';
        }
        if (!follow) {
          return 'finished';
        }
      }
    }
  } catch (error) {
    if (error instanceof ApiError && error.status === 403 && cursor === null) {
      await storePage(attempt, team, null, NOT_A_MEMBER_PAGE);
      return 'finished';
    }
    throw error;
  }
  if (cursor === requestCursor) {
    throw new NetworkError(`pull of team ${team} from ${baseUrl} ended without progress`);
  }
  return 'incomplete';
}

async function storePage(
  { database, listeners }: Attempt,
  team: string,
  answeredCursor: string | null,
  page: Page,
): Promise<PageOutcome> {
  const outcome = await database.transact((state) => state.applyPage(team, answeredCursor, page));
  for (const notice of outcome.notices) {
    listeners.emit('notice', { team, notice });
  }
  return outcome;
}

function countPage({ counters }: PullState, page: Page): void {
  counters.byteCount += page.byteCount;
  for (const event of page.events) {
    if (event.type === 'change') {
      counters.changeCount++;
    } else if (event.type === 'state' && event.last) {
      counters.stateCount++;
    }
  }
}
