import type { EncodedOperations } from './operations.js';

// The order of the elements of both arrays is part of the binary format.
export const REMOVE_REASONS = [
  'membership_revoked',
  'device_revoked',
  'access_revoked',
  'purged',
] as const;
export const RESYNC_REASONS = [
  'initial_sync',
  'cursor_invalid',
  'history_changed',
  'membership_changed',
  'tombstone_horizon_passed',
  'access_gained',
] as const;

export type RemoveReason = (typeof REMOVE_REASONS)[number];
export type ResyncReason = (typeof RESYNC_REASONS)[number];

/** A removal or a resync, with the server's reason for it. */
export type Notice =
  | { readonly type: 'remove'; readonly scope: 'team'; readonly reason: RemoveReason }
  | {
      readonly type: 'remove';
      readonly scope: 'patient';
      readonly patient: string;
      readonly reason: RemoveReason;
    }
  | {
      readonly type: 'remove';
      readonly scope: 'record';
      readonly patient: string;
      readonly record: string;
      readonly reason: 'purged';
    }
  | {
      readonly type: 'resync';
      readonly scope: 'team' | 'changed_patients';
      readonly reason: ResyncReason;
      readonly detail: string;
    }
  | {
      readonly type: 'resync';
      readonly scope: 'patient';
      readonly patient: string;
      readonly reason: 'access_gained';
      readonly detail: string;
    };

/** A patient's records, or one chunk of them, as one `create` operation for each record. */
export interface StateEvent {
  readonly type: 'state';
  readonly patient: string;
  readonly version: number;
  readonly first: boolean;
  readonly last: boolean;
  /** If `last`, the version from which the client's copy is exact. */
  readonly throughVersion: number;
  readonly records: EncodedOperations;
}

/** An applied mutation. */
export interface ChangeEvent {
  readonly type: 'change';
  readonly patient: string;
  readonly version: number;
  readonly user: string;
  readonly committedAtMillis: number;
  readonly operations: EncodedOperations;
}

/** Ends a page of priority patients. The client asks again for the IDs that are in neither list. */
export interface PriorityEvent {
  readonly type: 'priority';
  /** The patients of which the client now has every write that was acknowledged before its request. */
  readonly current: readonly string[];
  /** The patients that only an ordinary pull can deliver, or that the team lacks. */
  readonly skipped: readonly string[];
}

export type PageEvent = Notice | StateEvent | ChangeEvent | PriorityEvent;

/** The unit that a client applies in one transaction. */
export interface Page {
  readonly events: readonly PageEvent[];
  /** Null exactly if the page removes the team. */
  readonly cursor: string | null;
  readonly hasMore: boolean;
  /** The size of the page in the binary stream. */
  readonly byteCount: number;
  /** Whether the page has record data, and has arrived after the end of its node's lease. */
  readonly isLate?: boolean;
  /** Whether the page has only removals that are ahead of its cursor, so a later page repeats them. */
  readonly isEarly?: boolean;
  /** The patients whose early removal has arrived after this page, which thus need not repeat it. */
  readonly laterRemovals?: ReadonlySet<string>;
}

/** Removals come first, so only a page that has nothing else can leave some for the next page. */
export function hasAllRemovals({ events, hasMore }: Page): boolean {
  return !hasMore || events.some(({ type }) => type !== 'remove');
}

/** Returns whether `event` removes data. A resync of a team stands for removals that it does not list. */
export function isRemoval(event: PageEvent): event is Notice {
  return event.type === 'remove' || isTeamResync(event);
}

export function isTeamResync(event: PageEvent): boolean {
  return event.type === 'resync' && event.scope === 'team';
}
