import type { Listeners } from '../listeners.js';
import type { LocalDatabase } from '../local/local-database.js';
import type { Route } from './route.js';
import type { Transport } from './transport.js';

/**
 * What one attempt achieved. A `finished` one ends its task, and an `incomplete` one is repeated at
 * once. An attempt that throws is repeated after a delay.
 */
export type AttemptOutcome = 'finished' | 'incomplete';

/** What the attempts of one task work with. */
export interface Attempt {
  readonly database: LocalDatabase;
  readonly listeners: Listeners;
  readonly transport: Transport;
  readonly route: Route;
}
