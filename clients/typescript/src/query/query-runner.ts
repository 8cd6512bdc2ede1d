import { StoreError } from '../errors.js';
import { yieldToEventLoop } from '../event-loop.js';
import type { Listeners } from '../listeners.js';
import type { LocalState } from '../local/local-state.js';
import { validateQuery } from './query.js';
import type { IndexDefinitions, Query, QueryRow, ValidQuery } from './query.js';
import { RecordIndex } from './record-index.js';

/** The delay after which a watch repeats a query that the store has failed. */
const RETRY_DELAY_MILLIS = 1000;

/** Gets the rows of a watched query. If the query fails, it gets no rows and the `error`. */
export type QueryListener = (rows: readonly QueryRow[], error?: unknown) => void;

/** Runs `action` as one read of the state, after checking the store's owner. */
type StateReader = <T>(action: (state: LocalState) => Promise<T>) => Promise<T>;

interface Watch {
  readonly query: ValidQuery;
  readonly listener: QueryListener;
  /** What the listener has got last. */
  result?: { readonly rows: readonly QueryRow[]; readonly error: unknown };
  isOutdated: boolean;
  isRunning: boolean;
  retryTimer?: ReturnType<typeof setTimeout>;
}

/** Runs queries in steps, and repeats the watched ones after each change. */
export class QueryRunner {
  private readonly index: RecordIndex;
  private readonly watches = new Set<Watch>();

  constructor(
    private readonly definitions: IndexDefinitions,
    private readonly readState: StateReader,
    private readonly listeners: Listeners,
  ) {
    this.index = new RecordIndex(definitions);
    listeners.add('change', ({ patients }) => {
      this.index.dropPatients(patients);
      this.watches.forEach((watch) => void this.refreshWatch(watch));
    });
  }

  async runQuery(query: Query): Promise<QueryRow[]> {
    const validQuery = validateQuery(query, this.definitions);
    for (;;) {
      const rows = await this.readState((state) => this.index.runQueryStep(state, validQuery));
      if (rows) {
        return rows;
      }
      await yieldToEventLoop();
    }
  }

  /** Returns the function that cancels the watch. */
  startWatch(query: Query, listener: QueryListener): () => void {
    if (typeof listener !== 'function') {
      throw new TypeError('listener must be a function');
    }
    const validQuery = validateQuery(query, this.definitions);
    const watch = { query: validQuery, listener, isOutdated: true, isRunning: false };
    this.watches.add(watch);
    void this.refreshWatch(watch);
    return () => this.cancelWatch(watch);
  }

  cancelWatches(): void {
    this.watches.forEach((watch) => this.cancelWatch(watch));
  }

  clearIndex(): void {
    this.index.clear();
  }

  private cancelWatch(watch: Watch): void {
    clearTimeout(watch.retryTimer);
    this.watches.delete(watch);
  }

  private async refreshWatch(watch: Watch): Promise<void> {
    watch.isOutdated = true;
    if (watch.isRunning) {
      return;
    }
    watch.isRunning = true;
    clearTimeout(watch.retryTimer);
    while (watch.isOutdated && this.watches.has(watch)) {
      watch.isOutdated = false;
      await this.readState((state) => this.runWatchStep(state, watch)).catch((error: unknown) => {
        this.deliverResult(watch, [], error);
        if (error instanceof StoreError && this.watches.has(watch)) {
          clearTimeout(watch.retryTimer);
          watch.retryTimer = setTimeout(() => void this.refreshWatch(watch), RETRY_DELAY_MILLIS);
        }
      });
      if (watch.isOutdated as boolean) {
        await yieldToEventLoop();
      }
    }
    watch.isRunning = false;
  }

  /** Calls the listener inside the read, so that no removal lies between the rows and their delivery. */
  private async runWatchStep(state: LocalState, watch: Watch): Promise<void> {
    // Neither a long build nor a blocked store may delay the end of a removed row.
    const shownRows = watch.result?.rows ?? [];
    const visibleRows = state.filterVisibleRecords(shownRows);
    if (visibleRows.length < shownRows.length) {
      this.deliverResult(watch, visibleRows, undefined);
    }
    const rows = await this.index.runQueryStep(state, watch.query);
    watch.isOutdated = !rows;
    if (rows) {
      this.deliverResult(watch, rows, undefined);
    }
  }

  private deliverResult(watch: Watch, rows: readonly QueryRow[], error: unknown): void {
    const { result } = watch;
    const isRepeated =
      result?.rows.length === rows.length &&
      String(result.error) === String(error) &&
      result.rows.every((row, index) => isSameRow(row, rows[index] ?? row));
    if (!isRepeated && this.watches.has(watch)) {
      watch.result = { rows, error };
      try {
        watch.listener(
          rows.map((row) => ({ ...row, values: [...row.values] })),
          error,
        );
      } catch (listenerError) {
        this.listeners.emit('error', listenerError);
      }
    }
  }
}

function isSameRow(left: QueryRow, right: QueryRow): boolean {
  return (
    left.patient === right.patient &&
    left.record === right.record &&
    left.values.every((value, index) => value === right.values[index])
  );
}
