import { formatCount } from '#console/format.js';
import type { Severity } from '#console/view.js';
import type { Notice, SyncClient } from '@epochsync/client';
import type { StoredValue } from './stored-value.js';
import type { Tablet } from './tablet.js';
import { capitalizeWord, explainResult, isCopied, STATUS_SEVERITIES } from './texts.js';

export interface LogEntry {
  readonly id: number;
  readonly severity: Severity;
  readonly label: string;
  readonly text: string;
  readonly reason: string;
  readonly detail: string;
}

const MAX_ENTRY_COUNT = 100;

const NOTICE_EXPLANATIONS: Record<Notice['reason'], string> = {
  access_revoked: 'was reassigned away from this team.',
  access_gained: 'was assigned to this team. Only this patient is resynced.',
  purged: 'was purged, and is deleted from this tablet.',
  membership_revoked: 'no longer has this user as a member.',
  device_revoked: 'is no longer available to this device.',
  initial_sync: 'has no cursor on this tablet yet.',
  membership_changed: 'was revoked and granted again.',
  cursor_invalid: 'did not issue the stored cursor.',
  history_changed: 'was restored to an earlier state.',
  tombstone_horizon_passed: 'no longer retains the changes after the cursor.',
};

/** Puts an entry at the start of `log`. */
export function addLogEntry(
  log: StoredValue<readonly LogEntry[]>,
  severity: Severity,
  label: string,
  text: string,
  reason = '',
  detail = '',
): void {
  const entries = log.getValue();
  const entry = { id: (entries[0]?.id ?? 0) + 1, severity, label, text, reason, detail };
  // A failure that is retried must not displace the other entries.
  if (label !== 'Error' || entries[0]?.label !== label) {
    log.setValue([entry, ...entries].slice(0, MAX_ENTRY_COUNT));
  }
}

export function logWithdrawal(log: StoredValue<readonly LogEntry[]>, patient: string): void {
  const text = `The held note for ${patient} has left the review queue. Reviewers can still read it.`;
  addLogEntry(log, 'neutral', 'Withdrawn', text);
}

/**
 * Explains each event of `client` in the tablet's log, newest first. Entries name patients by ID only, so the
 * log keeps nothing of a removed patient's data.
 */
export function attachSyncLog(client: SyncClient, tablet: Tablet): void {
  const { log } = tablet;
  // The errors of an earlier page are outdated, and include the requests that its unloading has aborted.
  log.setValue(log.getValue().filter(({ label }) => label !== 'Error'));
  const addEntry = addLogEntry.bind(undefined, log);
  client.addListener('notice', ({ team, notice }) => {
    const text = `${describeTarget(team, notice)} ${NOTICE_EXPLANATIONS[notice.reason]}`;
    if (notice.type === 'remove') {
      addEntry('error', 'Removed', text, notice.reason);
    } else if (notice.scope === 'patient') {
      addEntry('success', 'Gained', text, notice.reason, notice.detail);
    } else {
      addEntry('info', 'Resync', text, notice.reason, notice.detail);
    }
  });
  client.addListener('result', ({ mutation, result }) => {
    const text = explainResult(tablet.getWriteKind(mutation.key), mutation.patient, result);
    if (isCopied(result)) {
      addEntry('success', 'Copied', text);
    } else if (result.reason === 'discarded' && tablet.isBeingReplaced(mutation.key)) {
      logWithdrawal(log, mutation.patient);
    } else {
      addEntry(
        STATUS_SEVERITIES[result.status],
        capitalizeWord(result.status),
        text,
        result.reason,
      );
    }
  });
  client.addListener('upload', ({ upload, storedBytes }) => {
    if (upload.failure === undefined && storedBytes === upload.size) {
      addEntry('success', 'Stored', `The server has the bytes of the photo for ${upload.patient}.`);
    }
  });
  client.addListener('progress', ({ isCurrent, stateCount, changeCount, byteCount }) => {
    if (isCurrent && stateCount + changeCount > 0) {
      addEntry(
        'neutral',
        'Current',
        `Received ${formatCount(stateCount, 'patient')} and ${formatCount(changeCount, 'change')} in ${formatCount(byteCount, 'byte')}.`,
      );
    }
  });
  client.addListener('error', (error) => addEntry('error', 'Error', String(error)));
}

function describeTarget(team: string, notice: Notice): string {
  if (notice.scope === 'record') {
    return `Record ${notice.record} of ${notice.patient}`;
  }
  return notice.scope === 'patient' ? notice.patient : `Team ${capitalizeWord(team)}`;
}
