import { ApiError } from '../errors.js';
import type { WithdrawalOutcome } from '../local/write-state.js';
import type { Transport } from './transport.js';

const OUTCOMES_BY_CODE = new Map<string, WithdrawalOutcome>([
  ['forbidden', 'access_lost'],
  ['conflict', 'decided'],
  ['patient_purged', 'decided'],
  ['not_found', 'not_found'],
]);

export interface WithdrawalResult {
  readonly outcome: WithdrawalOutcome;
  /** The response, unless `outcome` is `withdrawn`. */
  readonly refusal?: ApiError;
}

/** Withdraws the held write `key`. Throws each failure that says nothing about it, like those of a proxy. */
export async function requestWithdrawal(
  transport: Transport,
  baseUrl: string,
  patient: string,
  key: string,
): Promise<WithdrawalResult> {
  try {
    await transport.withdrawWrite(baseUrl, patient, key);
    return { outcome: 'withdrawn' };
  } catch (error) {
    const outcome = error instanceof ApiError && OUTCOMES_BY_CODE.get(error.code);
    if (!outcome) {
      throw error;
    }
    return { outcome, refusal: error };
  }
}
