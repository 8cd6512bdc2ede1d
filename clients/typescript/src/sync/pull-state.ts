import type { SyncProgress } from '../listeners.js';
import type { StoredTeamStatus } from '../local/local-state.js';
import type { Page } from '../protocol/events.js';
import type { LatePage } from './late-page.js';
import { PriorityRound } from './priority-round.js';
import { SizeLimit } from './size-limit.js';

const MIN_SHRUNK_PAGE_BYTES = 4 << 10;
/** A later release can append members. */
const BACKLOG_PATTERN = /^patients=(\d{1,15}), changes=(\d{1,15})(?:,|$)/;

/** How fresh the device's copy of a team is, and how far its catch-up has come. */
export interface TeamStatus extends StoredTeamStatus {
  /** The team's patients, or undefined until a response has named them. */
  readonly patientCount: number | undefined;
  /**
   * An upper bound of the changes that the catch-up lacked at its latest request and has not received
   * since, or undefined until a response has named them.
   */
  readonly remainingChangeCount: number | undefined;
}

/** What the pulls of one team share. */
export class PullState {
  /** Whether the team had a gap and has not been current since. */
  isRepairing = false;
  /** Whether the server may list this store as having a copy of the team. */
  isRegistered = false;
  /** How many `uploadPatients` the server accepts in a pull. */
  maxUploadPatientCount = 0;
  /** What the team has received since it was last current. */
  private counters = { stateCount: 0, changeCount: 0, byteCount: 0 };
  private backlog: { patientCount: number; remainingChangeCount: number } | undefined;
  /** Whether a pull or a sync has failed since the team was last current. */
  private hasFailed = false;
  private wasCurrentInSync = false;

  readonly priorityRound = new PriorityRound();
  /** Ends the open request if it is downloading a backlog. */
  interruptBacklog: (() => void) | undefined;
  readonly pageSize: SizeLimit;
  /** Added to a pull's timeout, because a page has at least one change and not every `fetch` reports progress. */
  downloadMillis = 0;
  /** It outlasts a failed or aborted pull, so that it is not downloaded twice. */
  latePage: LatePage | undefined;
  /** From a late page to the head, pages are pulled singly, for the same reason. */
  needsSinglePages = false;

  constructor(maxPageBytes: number) {
    this.pageSize = new SizeLimit(MIN_SHRUNK_PAGE_BYTES, maxPageBytes);
  }

  setPriorityPatients(patients: readonly string[]): void {
    if (this.priorityRound.setPatients(patients) && !this.latePage) {
      this.interruptBacklog?.();
    }
  }

  recordSyncStart(): void {
    this.priorityRound.restart();
    this.wasCurrentInSync = false;
  }

  recordSyncFailure(): void {
    this.hasFailed ||= !this.wasCurrentInSync;
  }

  recordFailure(): void {
    this.hasFailed = true;
    this.priorityRound.recordFailure();
  }

  /** Takes the header `Epochsync-Backlog` of a response, before its pages. */
  recordBacklog(headerValue: string | null): void {
    const match = BACKLOG_PATTERN.exec(headerValue ?? '');
    if (match) {
      this.backlog = { patientCount: Number(match[1]), remainingChangeCount: Number(match[2]) };
    }
  }

  /** Forgets the totals of a team that the device has lost. */
  clearBacklog(): void {
    this.backlog = undefined;
  }

  /** Counts the applied `page`, and returns the progress with it. */
  recordPage(page: Page): Omit<SyncProgress, 'team'> {
    const { events, byteCount, hasMore } = page;
    const { counters, backlog } = this;
    this.priorityRound.recordPage(page);
    counters.byteCount += byteCount;
    for (const event of events) {
      if (event.type === 'change') {
        counters.changeCount++;
        if (backlog && backlog.remainingChangeCount > 0) {
          backlog.remainingChangeCount--;
        }
      } else if (event.type === 'state' && event.last) {
        counters.stateCount++;
      }
    }
    if (!hasMore) {
      this.isRepairing = false;
      this.counters = { stateCount: 0, changeCount: 0, byteCount: 0 };
      this.backlog = undefined;
      this.hasFailed = false;
      this.wasCurrentInSync = true;
      this.pageSize.grow();
      this.downloadMillis = 0;
      this.needsSinglePages = false;
    }
    return { ...counters, isCurrent: !hasMore };
  }

  createStatus(stored: StoredTeamStatus): TeamStatus {
    return stored.isCurrent && !this.hasFailed
      ? { ...stored, patientCount: stored.storedPatientCount, remainingChangeCount: 0 }
      : {
          ...stored,
          isCurrent: false,
          patientCount: this.backlog?.patientCount,
          remainingChangeCount: this.backlog?.remainingChangeCount,
        };
  }
}
