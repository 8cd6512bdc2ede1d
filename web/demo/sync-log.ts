import { createBadge, createElement, formatCount } from '#console/dom.js';
import type { Severity } from '#console/dom.js';
import type { Notice, SyncClient } from '@epochsync/client';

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

const RESULT_EXPLANATIONS: Record<string, string> = {
  access_revoked: 'arrived after the reassignment. The server keeps it for review.',
  purged: 'is deleted, because the patient was purged.',
  discarded: 'was discarded by the administrator.',
};

export const STATUS_SEVERITIES = {
  queued: 'info',
  retry: 'info',
  applied: 'success',
  held: 'warning',
  rejected: 'error',
} as const;

export function capitalizeWord(word: string): string {
  return word.charAt(0).toUpperCase() + word.slice(1);
}

/**
 * Explains each event of `client` in `list`, newest first. Entries name patients by ID only, so the
 * log keeps nothing of a removed patient's data.
 */
export function attachSyncLog(client: SyncClient, list: HTMLElement): void {
  const addEntry = (
    severity: Severity,
    label: string,
    text: string,
    reason = '',
    detail = '',
  ): void => {
    list.prepend(
      createElement(
        'li',
        {},
        createBadge(severity, label),
        createElement('span', {}, ` ${text} `, createElement('code', { title: detail }, reason)),
      ),
    );
    list.children[MAX_ENTRY_COUNT]?.remove();
  };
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
  client.addListener('result', ({ mutation, result: { status, reason } }) => {
    const explanation = reason
      ? (RESULT_EXPLANATIONS[reason] ?? 'is not in the chart.')
      : 'is saved on the server.';
    addEntry(
      STATUS_SEVERITIES[status],
      capitalizeWord(status),
      `The note for ${mutation.patient} ${explanation}`,
      reason,
    );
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
