import type { WriteBatch } from '../store/store.js';

const BUCKET_COUNT = 1024;
const ROW_PREFIX = 'savedKeyMillis/';
/** The row of the time up to which saves of any record may have been made. */
const UNTRACKED_ROW = `${ROW_PREFIX}any`;

/**
 * The key timestamp of each record's last save, or a later one. It outlives a restart, and stores no
 * ID: the records share a fixed number of rows by their hashes.
 */
export class SaveTimes {
  private readonly millisByRow: Map<string, number>;
  private newestMillis: number;

  constructor(
    private readonly batch: WriteBatch,
    metadata: ReadonlyMap<string, string>,
  ) {
    const rows = [...metadata].filter(([row]) => row.startsWith(ROW_PREFIX));
    this.millisByRow = new Map(rows.map(([row, millis]) => [row, Number(millis)]));
    this.newestMillis = Math.max(0, ...this.millisByRow.values());
  }

  /**
   * Returns the present times, which later saves do not change.
   *
   * @param lastKeyMillis the timestamp of the store's newest key
   */
  createLookup(lastKeyMillis: number): (patient: string, record: string) => number {
    const millisByRow = new Map(this.millisByRow);
    const untrackedMillis = this.getUntrackedMillis(lastKeyMillis);
    return (patient, record) =>
      Math.max(untrackedMillis, millisByRow.get(getRow(patient, record)) ?? 0);
  }

  /** Records a save whose key follows the store's newest, which has `lastKeyMillis`. */
  recordSave(
    patient: string,
    records: readonly string[],
    keyMillis: number,
    lastKeyMillis: number,
  ): void {
    if (lastKeyMillis > this.newestMillis) {
      this.setRow(UNTRACKED_ROW, lastKeyMillis);
    }
    records.forEach((record) => this.setRow(getRow(patient, record), keyMillis));
    this.newestMillis = keyMillis;
  }

  /** An earlier release, a replay and a wipe advance the newest key without a row. */
  private getUntrackedMillis(lastKeyMillis: number): number {
    return lastKeyMillis > this.newestMillis
      ? lastKeyMillis
      : (this.millisByRow.get(UNTRACKED_ROW) ?? 0);
  }

  private setRow(row: string, millis: number): void {
    this.millisByRow.set(row, millis);
    this.batch.metadata.set(row, String(millis));
  }
}

/** The hash is FNV-1a. */
function getRow(patient: string, record: string): string {
  const id = `${patient}/${record}`;
  let hash = 0x811c9dc5;
  for (let index = 0; index < id.length; index++) {
    hash = Math.imul(hash ^ id.charCodeAt(index), 0x01000193);
  }
  return `${ROW_PREFIX}${(hash >>> 16) % BUCKET_COUNT}`;
}
