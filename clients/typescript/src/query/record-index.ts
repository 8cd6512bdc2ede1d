import { QueryError } from '../errors.js';
import { isTimeSliceOver, yieldToEventLoop } from '../event-loop.js';
import type { LocalState } from '../local/local-state.js';
import type { FieldSelector, Records } from '../protocol/operations.js';
import { encodeKey, toIndexValue } from './index-values.js';
import { MAX_ROWS_PER_QUERY } from './query.js';
import type { IndexDefinition, IndexDefinitions, QueryRow, ValidQuery } from './query.js';
import { SortedList } from './sorted-list.js';

const MAX_INDEX_BYTES = 64 << 20;
const ENTRY_OVERHEAD_BYTES = 96;
const VALUE_OVERHEAD_BYTES = 16;
/** Above this count, one pass over all entries is faster than a search for each. */
const MAX_SINGLE_DELETES = 512;

interface Index extends IndexDefinition {
  readonly entries: SortedList<Entry>;
}

interface Entry extends QueryRow {
  readonly key: string;
  readonly index: Index;
  readonly owner: PatientEntries;
}

interface PatientEntries {
  readonly entries: Entry[];
  byteCount: number;
  /** No query returns a dropped entry that is still in its list. */
  isDropped: boolean;
}

/**
 * The entries of all indexes, in memory only. See journal/local-queries.md.
 *
 * Invariant: the entries of a patient are those of its current view, or it has none and is not in
 * `entriesByPatient`. So `dropPatients` must get every change before the next read of the state.
 */
export class RecordIndex {
  private readonly indexes: ReadonlyMap<string, Index>;
  private readonly entriesByPatient = new Map<string, PatientEntries>();
  /** Includes each visible patient that is not indexed. It is undefined until a query needs them all. */
  private unindexedPatients: Set<string> | undefined;
  private byteCount = 0;
  /** The number of dropped entries that the running sweep has yet to delete. */
  private unsweptCount = 0;

  constructor(definitions: IndexDefinitions) {
    this.indexes = new Map(
      Object.entries(definitions).map(([name, definition]) => [
        name,
        { ...definition, entries: new SortedList<Entry>() },
      ]),
    );
  }

  dropPatients(patients: Iterable<string>): void {
    const dropped: PatientEntries[] = [];
    let entryCount = 0;
    for (const patient of patients) {
      this.unindexedPatients?.add(patient);
      const owner = this.entriesByPatient.get(patient);
      if (owner) {
        this.entriesByPatient.delete(patient);
        owner.isDropped = true;
        this.byteCount -= owner.byteCount;
        entryCount += owner.entries.length;
        dropped.push(owner);
      }
    }
    if (this.unsweptCount > 0) {
      this.unsweptCount += entryCount;
    } else if (entryCount > MAX_SINGLE_DELETES) {
      this.unsweptCount = entryCount;
      void this.sweepEntries();
    } else {
      dropped
        .flatMap(({ entries }) => entries)
        .forEach((entry) => entry.index.entries.delete(entry));
    }
  }

  clear(): void {
    this.unindexedPatients = undefined;
    this.dropPatients([...this.entriesByPatient.keys()]);
  }

  /**
   * Indexes the next patients that `query` needs, and returns its rows if none remains. It must be a
   * whole read of `state`, so that removals can commit between two steps.
   */
  async runQueryStep(state: LocalState, query: ValidQuery): Promise<QueryRow[] | undefined> {
    this.checkSize();
    const missing = query.patients
      ? new Set([...query.patients].filter((patient) => !this.entriesByPatient.has(patient)))
      : (this.unindexedPatients ??= new Set(
          state
            .listPatients(state.listVisibleTeams())
            .filter((patient) => !this.entriesByPatient.has(patient)),
        ));
    for await (const [patient, records] of state.readNextPatients(missing, this.selectFields)) {
      missing.delete(patient);
      this.unindexedPatients?.delete(patient);
      if (records) {
        this.addPatient(patient, records);
      }
      if (missing.size > 0 && isTimeSliceOver()) {
        await yieldToEventLoop();
      }
    }
    // The next read reports a team that has expired during this one.
    return missing.size > 0 || state.listExpiredTeams().length > 0
      ? undefined
      : state.filterVisibleRecords(this.selectRows(query));
  }

  private readonly selectFields: FieldSelector = (record) => {
    let selected: readonly string[] | undefined;
    for (const { recordPrefix, fields } of this.indexes.values()) {
      if (record.startsWith(recordPrefix)) {
        selected = selected ? [...selected, ...fields] : fields;
      }
    }
    return selected;
  };

  /** Deletes the dropped entries in several tasks. */
  private async sweepEntries(): Promise<void> {
    for (;;) {
      for (const { entries } of this.indexes.values()) {
        for (const deletedCount of entries.retain(({ owner }) => !owner.isDropped)) {
          if ((this.unsweptCount -= deletedCount) === 0) {
            return;
          }
          if (isTimeSliceOver()) {
            await yieldToEventLoop();
          }
        }
      }
    }
  }

  private addPatient(patient: string, records: Records): void {
    const owner: PatientEntries = { entries: [], byteCount: 0, isDropped: false };
    for (const [record, fields] of records) {
      for (const index of this.indexes.values()) {
        if (record.startsWith(index.recordPrefix)) {
          const values = index.fields.map((field) => toIndexValue(fields.get(field)));
          const key = encodeKey([...values, patient, record]);
          const entry = { key, patient, record, values, index, owner };
          owner.byteCount += estimateBytes(entry);
          owner.entries.push(entry);
          index.entries.insert(entry);
        }
      }
    }
    this.entriesByPatient.set(patient, owner);
    this.byteCount += owner.byteCount;
    this.checkSize();
  }

  private checkSize(): void {
    if (this.byteCount > MAX_INDEX_BYTES) {
      throw new QueryError(
        'index_too_large',
        `the entries of all indexes exceed ${MAX_INDEX_BYTES} bytes; index fewer records or shorter fields`,
      );
    }
  }

  private selectRows(query: ValidQuery): QueryRow[] {
    const { startKey, endKey, patients, limit = MAX_ROWS_PER_QUERY + 1 } = query;
    const rows: QueryRow[] = [];
    this.indexes
      .get(query.index)
      ?.entries.visitFrom(startKey, ({ key, patient, record, values, owner }) => {
        if (key < endKey && !owner.isDropped && (!patients || patients.has(patient))) {
          rows.push({ patient, record, values: [...values] });
        }
        return key < endKey && rows.length < limit;
      });
    if (rows.length > MAX_ROWS_PER_QUERY) {
      throw new QueryError(
        'too_many_rows',
        `more than ${MAX_ROWS_PER_QUERY} rows of index ${query.index} match; narrow the query or set limit`,
      );
    }
    return rows;
  }
}

function estimateBytes({ record, values }: Entry): number {
  let byteCount = ENTRY_OVERHEAD_BYTES + 2 * record.length;
  for (const value of values) {
    byteCount += VALUE_OVERHEAD_BYTES + (typeof value === 'string' ? 2 * value.length : 0);
  }
  return byteCount;
}
