import { ApiError, canDependOnToken, GapError, NetworkError, StoreError } from '../errors.js';
import type { ErasureStatus } from '../local/local-database.js';
import { hasAllRemovals } from '../protocol/events.js';
import type { Page } from '../protocol/events.js';
import { SlowPageError } from '../protocol/page-reader.js';
import type { Attempt } from './attempt.js';
import { pullRemovals } from './cursor-authentication.js';
import { canBeHiddenRefusal } from './fetch-support.js';
import { LatePage } from './late-page.js';
import { PageWriter } from './page-writer.js';
import type { PullState } from './pull-state.js';
import { SLOW_LINK_PAGE_BYTES } from './size-limit.js';

/** Enough for the largest record at 20 kbit/s. */
const MAX_DOWNLOAD_MILLIS = 30 * 60_000;

/** What a 403 for a pull without a cursor means. */
const NOT_A_MEMBER_PAGE: Page = {
  events: [{ type: 'remove', scope: 'team', reason: 'membership_revoked' }],
  cursor: null,
  hasMore: false,
  byteCount: 0,
};

export interface PullRequest {
  readonly team: string;
  readonly follow?: boolean;
  /** A further upper bound of the page size. */
  readonly maxBytes?: number;
  /** Whether the pull must soon free its connection, and so gets no `downloadMillis`. */
  readonly isProbe?: boolean;
  /** Returns whether the pull ends after `page`. */
  readonly shouldStop: (page: Page) => boolean;
}

/** `backlog` means that `shouldStop` ended the pull, and `incomplete` that it must be repeated. */
export type PullOutcome = 'current' | 'removed' | 'backlog' | 'incomplete';

/**
 * Makes one request for the pages after the team's stored cursor, or for its priority patients, and applies them. A `LatePage` ends
 * its response, and needs a second request.
 */
export async function pullTeam(
  attempt: Attempt,
  { team, follow = false, maxBytes = Infinity, isProbe = false, shouldStop }: PullRequest,
  pull: PullState,
): Promise<PullOutcome> {
  const { database, listeners, transport, route } = attempt;
  const newWriter = await database.read(
    (state) =>
      new PageWriter(
        attempt,
        team,
        state.replica.getCursor(team),
        state.readRequestTime(),
        state.queue.listApplied(),
        state.replica.listOutdatedCopies(team),
      ),
  );
  if (!pull.latePage?.canConfirm(newWriter.cursor)) {
    pull.latePage = undefined;
  }
  const writer = pull.latePage?.writer ?? newWriter;
  const requestCursor = writer.cursor;
  const wasStoreErased = database.isStoreErased();
  // It is read after the cursor, so it covers each removal that the cursor would confirm. After a
  // gap, the store has a copy but no cursor.
  const storeErasure = await database.readErasureStatus();
  const { uploadPatients } = storeErasure;
  const isErasurePending =
    storeErasure.isPending ||
    (requestCursor === null && (await database.read(({ replica }) => replica.teams.has(team))));
  const erasure = { isPending: isErasurePending, uploadPatients };
  const exceedsUploadLimit = uploadPatients.length > pull.maxUploadPatientCount;
  pull.isRegistered = true;
  const store = await database.read(({ device }) => device.storeId);
  const priorityPatients = pull.latePage ? [] : pull.priorityRound.startRequest();
  const isPriority = priorityPatients.length > 0;
  const request = {
    cursor: requestCursor,
    store,
    isErasurePending: isErasurePending || exceedsUploadLimit,
    ...(uploadPatients.length > 0 && !exceedsUploadLimit && { uploadPatients }),
    // The page of a probe would be too small for most patients.
    maxBytes: Math.min(isPriority ? Infinity : maxBytes, pull.pageSize.byteCount),
    follow: follow && !pull.needsSinglePages && !isPriority,
    ...(pull.needsSinglePages && { isSinglePage: true }),
  };
  let hasUnconfirmedPurge = false;
  let hasReachedHead = false;
  let lastPage: Page | undefined;
  const baseUrl = route.selectBaseUrl();
  const downloadMillis = isProbe ? 0 : pull.downloadMillis;
  const controller = new AbortController();
  const interruption = { isRequested: false };
  pull.interruptBacklog = (): void => {
    if (!isPriority && lastPage?.hasMore !== false) {
      interruption.isRequested = true;
      controller.abort();
    }
  };

  async function* pullConfirmedBatches(): AsyncGenerator<Page[]> {
    if (pull.latePage) {
      yield* pull.latePage.confirm(attempt, team, false);
      return;
    }
    const startMillis = performance.now();
    const body = isPriority ? { ...request, priorityPatients } : request;
    const batches = transport.pull(baseUrl, team, body, undefined, downloadMillis, controller);
    for await (const pages of batches) {
      const index = pages.findIndex(({ isLate }) => isLate);
      // Each single page costs round trips, so their size does not wait for the head to recover.
      if (
        pull.needsSinglePages &&
        pages.some((page) => page.hasMore && hasAllRemovals(page)) &&
        performance.now() - startMillis < transport.getTimeoutMillis() / 4
      ) {
        pull.pageSize.grow();
      }
      if (index !== 0) {
        yield index < 0 ? pages : pages.slice(0, index);
      }
      if (pages[index]) {
        const latePage = (pull.latePage = new LatePage(
          pages[index],
          writer,
          transport.getReceivedHistory(),
        ));
        pull.needsSinglePages = true;
        yield* latePage.drainResponse(pages.slice(index + 1), batches, controller);
        yield* latePage.confirm(attempt, team, true);
      }
    }
  }

  try {
    for await (const results of writer.storeBatches(pullConfirmedBatches(), (cursor) =>
      transport.pull(route.selectBaseUrl(), team, {
        ...request,
        cursor,
        isErasurePending: true,
        follow: false,
      }),
    )) {
      for (const { page, outcome } of results) {
        if (outcome.type === 'gap') {
          pull.isRepairing = true;
          throw outcome.error;
        }
        if (outcome.type !== 'applied') {
          return outcome.type === 'stale' ? 'incomplete' : await getRemovalOutcome(attempt);
        }
        const isHeartbeat = lastPage?.hasMore === false && page.events.length === 0;
        lastPage = page;
        listeners.emit('progress', { team, ...pull.recordPage(page) });
        // A gap that recurs in every repair must neither reset the backoff nor extend the timeout.
        if (!pull.isRepairing) {
          route.recordProgress();
        }
        // The server lists this device as pending until a request presents a cursor after the purge.
        hasUnconfirmedPurge ||= outcome.notices.some(({ reason }) => reason === 'purged');
        if (!page.hasMore) {
          route.forgetRedirect();
          if (hasUnconfirmedPurge || !request.follow) {
            if (follow) {
              return 'incomplete';
            }
            // The next request confirms what this one could not.
            const canConfirm =
              (hasUnconfirmedPurge || (isErasurePending && !wasStoreErased)) &&
              (await awaitErasure(attempt));
            return hasUnconfirmedPurge || canConfirm ? 'incomplete' : 'current';
          }
          if (
            (await canConfirmMore(attempt, erasure)) ||
            (isHeartbeat && (await isMissingChanges(attempt, team))) ||
            (hasReachedHead &&
              (await database.read(({ clock }) =>
                clock.isStreamRenewalDue(writer.requestTime.offlineMillis),
              )))
          ) {
            return 'incomplete';
          }
          hasReachedHead = true;
        }
      }
      if (lastPage && shouldStop(lastPage)) {
        return 'backlog';
      }
    }
    const hasPriorityEvent = lastPage?.events.some(({ type }) => type === 'priority');
    if (writer.cursor === requestCursor && !pull.latePage && !hasPriorityEvent) {
      throw new NetworkError(`pull of team ${team} ended without progress`, {
        isResponseTruncated: true,
      });
    }
    return 'incomplete';
  } catch (error) {
    if (interruption.isRequested && !(error instanceof StoreError || error instanceof GapError)) {
      return 'incomplete';
    }
    if (error instanceof SlowPageError) {
      pull.pageSize.shrinkTo(SLOW_LINK_PAGE_BYTES);
      return 'incomplete';
    }
    if (transport.isAborted() && !hasReachedHead) {
      pull.pageSize.shrinkTo(SLOW_LINK_PAGE_BYTES);
    }
    if (
      error instanceof ApiError &&
      error.status === 403 &&
      error.code === 'forbidden' &&
      requestCursor === null
    ) {
      await writer.storeBatches([[NOT_A_MEMBER_PAGE]]).next();
      pull.isRegistered = isErasurePending || uploadPatients.length > 0;
      return isErasurePending ? await getRemovalOutcome(attempt) : 'removed';
    }
    if (!transport.isAborted() && !(error instanceof ApiError && error.status === 421)) {
      pull.recordFailure();
    }
    const isRefused = canDependOnToken(error);
    if ((isRefused || canBeHiddenRefusal(error)) && requestCursor !== null) {
      transport.isTokenRefused ||= isRefused;
      // The route records a failure for its latest node, so a network error selects no other.
      await pullRemovals(attempt, team, !isRefused, isRefused ? undefined : route.getBaseUrl());
      if (await database.read(({ replica }) => !replica.teams.has(team))) {
        return 'removed';
      }
    }

    if (
      downloadMillis === pull.downloadMillis &&
      (await transport.isSlowDownload(error, baseUrl))
    ) {
      pull.downloadMillis = Math.min(
        MAX_DOWNLOAD_MILLIS,
        2 * pull.downloadMillis + transport.getTimeoutMillis(),
      );
    }
    const isTruncated = error instanceof NetworkError && error.isResponseTruncated;
    if (error instanceof StoreError || (isTruncated && !lastPage)) {
      pull.pageSize.recordFailure(error, request.maxBytes);
    }
    throw error;
  } finally {
    pull.interruptBacklog = undefined;
    if (!pull.latePage?.canConfirm(writer.cursor)) {
      pull.latePage = undefined;
    }
  }
}

/** Only a new request can prove that the server has lost a change that the store expects. */
function isMissingChanges({ database }: Attempt, team: string): Promise<boolean> {
  return database.read(
    ({ replica, writes }) =>
      writes.listUndelivered(team).length > 0 || replica.listOutdatedCopies(team).size > 0,
  );
}

/** A pull without a cursor confirms the removal of a team, at once or in a later session. */
async function getRemovalOutcome(attempt: Attempt): Promise<PullOutcome> {
  return (await awaitErasure(attempt)) ? 'incomplete' : 'removed';
}

/** Returns whether a pull can now confirm removals. */
async function awaitErasure({ database }: Attempt): Promise<boolean> {
  await database.awaitBackgroundErasure();
  return !(await database.readErasureStatus()).isPending;
}

/** Returns whether a pull would confirm a removal that one with `sent` has not. */
async function canConfirmMore({ database }: Attempt, sent: ErasureStatus): Promise<boolean> {
  if (!sent.isPending && sent.uploadPatients.length === 0) {
    return false;
  }
  const { isPending, uploadPatients } = await database.readErasureStatus();
  return (
    !isPending &&
    (sent.isPending || sent.uploadPatients.some((patient) => !uploadPatients.includes(patient)))
  );
}
