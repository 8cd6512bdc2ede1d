import { GapError } from '../errors.js';
import { EVENTS_PER_YIELD_CHECK, isTimeSliceOver, yieldToEventLoop } from '../event-loop.js';
import { hasAllRemovals, isTeamResync } from '../protocol/events.js';
import type { ChangeEvent, Notice, Page, StateEvent } from '../protocol/events.js';
import { EncodedOperations } from '../protocol/operations.js';
import type { RequestTime } from './offline-clock.js';
import { hashPatientId } from './patient-hashes.js';
import type { Replica, TeamReplica } from './replica.js';

/**
 * What `applyPage` did. A `stale` page answers a cursor other than the stored one and changes
 * nothing. At a `gap`, the events before it were applied and the cursor was cleared, so that the
 * next pull repairs the team.
 */
export type PageOutcome =
  | { readonly type: 'applied' | 'stale' | 'team_removed'; readonly notices: readonly Notice[] }
  | { readonly type: 'gap'; readonly notices: readonly Notice[]; readonly error: GapError };

/**
 * Applies `page` and stores its cursor. A copy's version never decreases and advances by exactly one for each change,
 * nothing is applied past a gap, and data of a purged patient or record is never stored again.
 *
 * @param answeredCursor the cursor of the request, or of the previous page of the same stream
 */
export async function applyPage(
  replica: Replica,
  teamId: string,
  answeredCursor: string | null,
  page: Page,
  requestTime: RequestTime,
): Promise<PageOutcome> {
  const notices: Notice[] = [];
  if (answeredCursor !== replica.getCursor(teamId)) {
    return { type: 'stale', notices };
  }
  const team = replica.getOrCreateTeam(teamId);
  team.isCurrent = false;
  const lostRemoval = updateEarlyRemovals(replica, team, page);
  const recordGap = (patient: string, detail: string): PageOutcome => {
    replica.updateTeam(team, {
      cursor: null,
      gapCursor: team.header.cursor,
      earlyRemovals: undefined,
    });
    replica.hashes.writeRow(team);
    return { type: 'gap', notices, error: new GapError(teamId, patient, detail) };
  };
  let eventCount = 0;
  for (const event of page.events) {
    if (++eventCount % EVENTS_PER_YIELD_CHECK === 0 && isTimeSliceOver()) {
      await yieldToEventLoop();
    }
    if (event.type === 'remove' || event.type === 'resync') {
      notices.push(event);
      applyNotice(replica, team, event);
      if (!replica.teams.has(teamId)) {
        return { type: 'team_removed', notices };
      }
    } else if (event.type === 'priority') {
      for (const patient of lostRemoval === undefined ? event.current : []) {
        replica.markPatientCurrent(team, patient, requestTime.wallMillis);
      }
    } else if (lostRemoval === undefined && !replica.isPatientPurged(event.patient)) {
      const gap =
        event.type === 'change'
          ? applyChange(replica, team, event)
          : applyState(replica, team, event);
      if (gap !== undefined) {
        return recordGap(event.patient, gap);
      }
    }
  }
  if (lostRemoval !== undefined) {
    return recordGap(lostRemoval, 'the server has not repeated its removal');
  }
  replica.updateTeam(team, {
    cursor: page.cursor,
    lastSyncMillis: hasAllRemovals(page) ? requestTime.offlineMillis : team.header.lastSyncMillis,
    syncedMillis: page.hasMore ? team.header.syncedMillis : requestTime.wallMillis,
    isResyncing: team.header.isResyncing && page.hasMore,
    awaitedPatients: page.hasMore ? team.header.awaitedPatients : undefined,
  });
  if (!page.hasMore) {
    team.isCurrent = true;
    team.syncedMillisByPatient.clear();
  }
  replica.hashes.writeRow(team);
  return { type: 'applied', notices };
}

/**
 * Applies `notices` without advancing the cursor, so that the next pull repeats their pages. Each
 * copy that the team loses becomes an early removal that has only a hash of the patient's ID.
 */
export function applyRemovals(replica: Replica, teamId: string, notices: readonly Notice[]): void {
  const team = replica.teams.get(teamId);
  if (!team) {
    return;
  }
  for (const notice of notices) {
    if (
      notice.scope === 'patient' &&
      team.copy.has(notice.patient) &&
      !replica.hashes.hasRow(team)
    ) {
      replica.hashes.writeRow(team);
    }
    applyNotice(replica, team, notice);
    if (!replica.teams.has(teamId)) {
      return;
    }
  }
}

/**
 * Returns a patient whose early removal the server has not repeated, although `page` completes the
 * removals. A restore has then lost it, and no page would bring the patient back.
 */
function updateEarlyRemovals(replica: Replica, team: TeamReplica, page: Page): string | undefined {
  const earlyRemovals = replica.listEarlyRemovals(team);
  if (!page.isEarly && earlyRemovals.length === 0) {
    return undefined;
  }
  const patients = new Set(page.events.some(isTeamResync) ? [] : earlyRemovals);
  for (const event of page.events) {
    if (event.type === 'remove' && event.scope === 'patient') {
      patients[page.isEarly && event.reason !== 'purged' ? 'add' : 'delete'](event.patient);
      patients.delete(hashPatientId(event.patient));
    }
  }
  replica.updateTeam(team, { earlyRemovals: patients.size > 0 ? [...patients] : undefined });
  page.laterRemovals?.forEach((patient) => {
    patients.delete(patient);
    patients.delete(hashPatientId(patient));
  });
  return hasAllRemovals(page) ? [...patients][0] : undefined;
}

function applyNotice(replica: Replica, team: TeamReplica, notice: Notice): void {
  if (notice.type === 'resync') {
    // After a resync of scope patient, the state that follows replaces the copy.
    if (notice.scope === 'team') {
      replica.removeAllPatients(team);
      replica.updateTeam(team, {
        cursor: null,
        isResyncing: true,
        awaitedPatients: undefined,
        syncedMillis: undefined,
      });
    } else if (notice.scope === 'changed_patients') {
      replica.removePartialStates(team);
    }
  } else if (notice.scope === 'team') {
    replica.removeTeam(team);
  } else if (notice.scope === 'record') {
    replica.purgeRecord(notice.patient, notice.record);
  } else if (notice.reason === 'purged') {
    replica.purgePatient(notice.patient);
  } else {
    replica.removePatient(team, notice.patient);
    replica.updateTeam(team, {
      awaitedPatients: team.header.awaitedPatients?.filter((patient) => patient !== notice.patient),
    });
  }
}

/** Returns the description of a gap, if there is one. */
function applyChange(replica: Replica, team: TeamReplica, change: ChangeEvent): string | undefined {
  const expectedVersion = (team.copy.get(change.patient)?.header.version ?? 0) + 1;
  if (change.version > expectedVersion) {
    return `change has version ${change.version}, expected ${expectedVersion}`;
  }
  if (change.version === expectedVersion) {
    replica.applyChange(
      team,
      change,
      excludePurgedRecords(replica, change.patient, change.operations),
    );
  }
  return undefined;
}

/** Returns the description of a gap, if there is one. */
function applyState(replica: Replica, team: TeamReplica, state: StateEvent): string | undefined {
  const { patient, version } = state;
  const partial = state.first
    ? replica.beginState(team, patient, version)
    : team.partial.get(patient);
  if (partial?.header.version !== version) {
    return `state chunk of version ${version} has no first chunk`;
  }
  replica.appendState(
    team,
    patient,
    partial,
    excludePurgedRecords(replica, patient, state.records),
  );
  if (state.last && version < (team.copy.get(patient)?.header.version ?? 0)) {
    // A priority page has delivered a newer state than the one that a scan or a gain shares.
    replica.discardState(team, patient);
  } else if (state.last) {
    replica.completeState(team, patient, partial, state.first ? version : state.throughVersion);
  }
  return undefined;
}

function excludePurgedRecords(
  replica: Replica,
  patient: string,
  operations: EncodedOperations,
): EncodedOperations {
  const purged = replica.getPurgedRecords(patient);
  return purged
    ? EncodedOperations.encode(operations.decode().filter(({ record }) => !purged.has(record)))
    : operations;
}
