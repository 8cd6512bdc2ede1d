import { hasAllRemovals, isTeamResync } from '../protocol/events.js';
import type { Page } from '../protocol/events.js';

/** After this time without a page, a failure starts a round even if the backlog got no turn. */
const MAX_SILENCE_MILLIS = 60_000;

/**
 * The priority patients that one team has yet to list in this sync or connection. Their states advance
 * no cursor, so each round downloads them again.
 */
export class PriorityRound {
  private patients: readonly string[] = [];
  private pendingPatients: readonly string[] = [];
  /** Whether this round has sent the latest request. A late page can outlast its round. */
  private hasSentRequest = false;
  private hasOrdinaryPage = false;
  private lastPageMillis = -Infinity;

  /** Replaces the patients, and returns whether any is new and has joined this round. */
  setPatients(patients: readonly string[]): boolean {
    const isNew = (patient: string): boolean => !this.patients.includes(patient);
    const hasNewPatient = patients.some(isNew);
    this.pendingPatients = patients.filter(
      (patient) => isNew(patient) || this.pendingPatients.includes(patient),
    );
    this.patients = patients;
    return hasNewPatient;
  }

  restart(): void {
    this.pendingPatients = this.patients;
    this.hasSentRequest = this.hasOrdinaryPage = false;
  }

  /** On a link that fails every few seconds, a round for each failure would starve the backlog. */
  recordFailure(): void {
    if (this.hasOrdinaryPage || performance.now() - this.lastPageMillis >= MAX_SILENCE_MILLIS) {
      this.restart();
    }
  }

  /** Returns the patients for the next request, which is an ordinary one if there are none. */
  startRequest(): readonly string[] {
    this.hasSentRequest = true;
    return this.pendingPatients;
  }

  /** Takes a page that was stored. */
  recordPage(page: Page): void {
    this.lastPageMillis = performance.now();
    const lastEvent = page.events[page.events.length - 1];
    if (page.events.some(isTeamResync)) {
      // The resync has deleted the states of this round.
      this.pendingPatients = this.patients;
    }
    if (lastEvent?.type !== 'priority') {
      this.hasOrdinaryPage ||= hasAllRemovals(page);
    } else if (lastEvent.current.length + lastEvent.skipped.length === 0) {
      // A server that lists no ID must not cause a busy loop.
      this.pendingPatients = [];
    } else if (this.hasSentRequest) {
      this.pendingPatients = this.pendingPatients.filter(
        (patient) => !lastEvent.current.includes(patient) && !lastEvent.skipped.includes(patient),
      );
    }
    if (!page.hasMore && this.hasSentRequest) {
      this.pendingPatients = [];
      this.hasOrdinaryPage = true;
    }
  }
}
