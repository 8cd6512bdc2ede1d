import type { JsonText, MutationResult } from '@epochsync/client';

const RESULT_EXPLANATIONS: Record<string, string> = {
  access_revoked: 'arrived after the reassignment. The server keeps it for review.',
  conflict: 'would have replaced a newer text. The server keeps it for review.',
  rule_violation: 'violates a write rule. The server keeps it for review.',
  depends_on_held: 'builds on a write that is not in the chart. The server keeps it for review.',
  unconfirmed_replay: 'was sent before a restore. The server keeps it for review.',
  base_lost: 'builds on a change that a restore has lost. The server keeps it for review.',
  purged: 'is erased, because its patient or record was purged.',
  discarded: 'was discarded, and is erased from this tablet. Reviewers can still read it.',
  withdrawal_refused: 'is not sent, because a reviewer has decided on the note that it replaces.',
  write_purged: 'was discarded and purged by the administrator, and is erased.',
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

/** The server gives a discarded write a `detail` only if a reviewer has copied it. */
export function isCopied({ reason, detail }: MutationResult): boolean {
  return reason === 'discarded' && detail !== undefined;
}

export function explainResult(kind: string, patient: string, result: MutationResult): string {
  if (isCopied(result)) {
    return `The ${kind} for ${patient} was entered in the chart under a reviewer's name.`;
  }
  const { status, reason } = result;
  const explanation =
    status === 'applied'
      ? 'is saved on the server.'
      : (RESULT_EXPLANATIONS[reason ?? ''] ?? `is not in the chart (${reason ?? status}).`);
  return `The ${kind} for ${patient} ${explanation}`;
}

/** Returns the string value of the field `name`, or an empty string. */
export function getText(fields: ReadonlyMap<string, JsonText> | undefined, name: string): string {
  const value = fields?.get(name)?.toValue();
  return typeof value === 'string' ? value : '';
}
