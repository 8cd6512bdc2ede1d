import type { Listeners } from '../listeners.js';
import type { LocalDatabase } from '../local/local-database.js';
import type { Transport } from './transport.js';

/**
 * What one attempt achieved. A `finished` one ends its task, and an `incomplete` one is repeated at
 * once. An attempt that throws is repeated after a delay.
 */
export type AttemptOutcome = 'finished' | 'incomplete';

/** What one attempt works with. */
export interface Attempt {
  readonly database: LocalDatabase;
  readonly listeners: Listeners;
  readonly transport: Transport;
  readonly baseUrl: string;
  /** Resets the backoff and the retry timeout. */
  readonly recordProgress: () => void;
}
