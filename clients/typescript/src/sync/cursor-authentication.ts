// A cursor is signed for its user, so it can stand in for a token, and can prove who owns a store.
import { IdentityError, isUnauthenticated, NetworkError } from '../errors.js';
import type { Page } from '../protocol/events.js';
import { parseIdentity } from '../protocol/identity.js';
import type { Identity } from '../protocol/identity.js';
import { MIN_PAGE_BYTES } from '../protocol/limits.js';
import type { Attempt } from './attempt.js';
import { PageWriter } from './page-writer.js';

const REMOVAL_PAGE_BYTES = 16 << 10;

/**
 * Pulls and applies the removals of `team` without a token, until there are no more.
 *
 * @param mayHaveToken whether other requests can still replay the writes of a revoked device
 * @param baseUrl replaces the node that the route would select
 */
export async function pullRemovals(
  attempt: Attempt,
  team: string,
  mayHaveToken = false,
  baseUrl?: string,
): Promise<void> {
  for (let previousCursor; ;) {
    const { cursor, requestTime, user, device } = await attempt.database.read((state) => ({
      cursor: state.replica.getCursor(team),
      requestTime: state.readRequestTime(),
      ...state.device.owner,
    }));
    if (cursor === null || cursor === previousCursor || !user || !device) {
      return;
    }
    const pullAfter = (start: string): AsyncGenerator<Page[]> =>
      readRemovalPage(attempt, team, start, { user, device }, baseUrl);
    const writer = new PageWriter(attempt, team, cursor, requestTime, []);
    for await (const results of writer.storeBatches(pullAfter(cursor), pullAfter)) {
      if (
        !mayHaveToken &&
        results.some(({ outcome }) =>
          outcome.notices.some(({ reason }) => reason === 'device_revoked'),
        )
      ) {
        // It has no token to replay a write.
        await attempt.database.transactOrDefer(({ writes }) =>
          writes.eraseTextWithoutToken(writes.listUnconfirmed()),
        );
      }
    }
    previousCursor = cursor;
  }
}

/** Yields the next page of removals, if there is one. */
async function* readRemovalPage(
  attempt: Attempt,
  team: string,
  cursor: string,
  identity: Identity,
  baseUrl: string | undefined,
): AsyncGenerator<Page[]> {
  const page = await requestRemovals(attempt, team, cursor, identity, baseUrl);
  if (page) {
    // With hasMore, the page neither extends the offline duration nor counts as current.
    yield [{ ...page, hasMore: true }];
  }
}

/**
 * Binds a migrated store to the current token if the cursor of `team` was issued to its user.
 * Otherwise it throws an `IdentityError`, which reads and writes then throw too. It applies no page.
 */
export async function proveOwner(attempt: Attempt, team: string): Promise<void> {
  const { database, transport } = attempt;
  const cursor = await database.read((state) =>
    state.isOwnerUnproven() ? state.replica.getCursor(team) : null,
  );
  if (cursor === null) {
    return;
  }
  const token = await transport.getUncheckedToken();
  const identity = parseIdentity(token, transport.getTokenClaims());
  if (!identity?.device) {
    throw new IdentityError(undefined, identity);
  }
  // With a token, a team is removed for any former or non-member, whoever the cursor belongs to.
  // Any member gets history_changed for a cursor whose key a restore has lost.
  const isProven =
    (await requestRemovals(attempt, team, cursor, identity)) !== undefined ||
    !(await requestPage(attempt, team, { cursor, maxBytes: MIN_PAGE_BYTES }, token)).events.some(
      (event) =>
        (event.type === 'remove' && event.scope === 'team') ||
        (event.type === 'resync' && ['cursor_invalid', 'history_changed'].includes(event.reason)),
    );
  await database.transactOrDefer(({ device }) => {
    if (isProven) {
      device.bindOwner(identity);
    } else if (!device.owner) {
      device.setForeignIdentity(identity);
    }
  });
  await database.read(({ device }) => device.checkAccess());
}

/** Returns undefined if there is nothing to remove, or if `cursor` is not that of `identity`. */
async function requestRemovals(
  attempt: Attempt,
  team: string,
  cursor: string,
  identity: Identity,
  baseUrl?: string,
): Promise<Page | undefined> {
  try {
    const request = { cursor, maxBytes: REMOVAL_PAGE_BYTES, ...identity };
    return await requestPage(attempt, team, request, null, baseUrl);
  } catch (error) {
    if (isUnauthenticated(error)) {
      return undefined;
    }
    throw error;
  }
}

async function requestPage(
  { transport, route }: Attempt,
  team: string,
  request: { cursor: string; maxBytes: number } & Partial<Identity>,
  token: string | null,
  baseUrl = route.selectBaseUrl(),
): Promise<Page> {
  const body = { ...request, follow: false };
  for await (const [page] of transport.pull(baseUrl, team, body, token)) {
    if (page) {
      return page;
    }
  }
  throw new NetworkError(`pull of team ${team} ended without a page`, {
    isResponseTruncated: true,
  });
}
