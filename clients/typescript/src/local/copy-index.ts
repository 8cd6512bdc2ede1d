import type { WriteBatch } from '../store/store.js';
import type { CopyHeader } from './patient-copy.js';

const KEY_PREFIX = 'copies/';
const COPIES_PER_ROW = 32;

/** A complete copy, or a partly received state. */
export const COPY_KINDS = ['copy', 'partial'] as const;
export type CopyKind = (typeof COPY_KINDS)[number];

export interface CopyEntry {
  readonly kind: CopyKind;
  readonly team: string;
  readonly patient: string;
  readonly header: CopyHeader;
}

/**
 * The stored headers of all copies. IndexedDB's cost is per row, so copies with consecutive IDs
 * share the metadata row `copies/ROW_NUMBER`.
 */
export class CopyIndex {
  private readonly entries = new Map<number, CopyEntry>();
  private readonly dirtyRowNumbers = new Set<number>();
  private nextId = 0;

  constructor(metadata: ReadonlyMap<string, string>) {
    for (const [key, json] of metadata) {
      for (const entry of key.startsWith(KEY_PREFIX) ? (JSON.parse(json) as CopyEntry[]) : []) {
        this.entries.set(entry.header.id, entry);
        this.nextId = Math.max(this.nextId, entry.header.id + 1);
      }
    }
  }

  listEntries(): Iterable<CopyEntry> {
    return this.entries.values();
  }

  allocateId(): number {
    return this.nextId++;
  }

  putEntry(entry: CopyEntry): void {
    this.entries.set(entry.header.id, entry);
    this.markDirty(entry.header.id);
  }

  removeEntry(id: number): void {
    this.entries.delete(id);
    this.markDirty(id);
  }

  /** Adds the rows that changed since the last call to `batch`. */
  writeRows(batch: WriteBatch): void {
    for (const rowNumber of this.dirtyRowNumbers) {
      const entries = Array.from({ length: COPIES_PER_ROW }, (_, index) =>
        this.entries.get(rowNumber * COPIES_PER_ROW + index),
      ).filter(Boolean);
      batch.metadata.set(
        `${KEY_PREFIX}${rowNumber}`,
        entries.length > 0 ? JSON.stringify(entries) : null,
      );
    }
    this.dirtyRowNumbers.clear();
  }

  private markDirty(id: number): void {
    this.dirtyRowNumbers.add(Math.floor(id / COPIES_PER_ROW));
  }
}
