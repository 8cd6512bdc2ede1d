import { runAsPromise } from '../promises.js';
import type { MarkerFile } from './sqlite-driver.js';
import type { SqliteTables } from './sqlite-tables.js';
import { WriteBatch } from './store.js';
import type { Marker } from './store.js';

/**
 * A marker that is set while its file is, or while the segment `key` exists. Each commit writes that
 * segment while the file is set without a sync, so no power loss keeps a commit and clears the marker.
 */
export class SqliteMarker implements Marker {
  constructor(
    private readonly file: MarkerFile,
    private readonly key: string,
    private readonly tables: SqliteTables,
    private readonly writeBatch: (batch: WriteBatch) => void,
  ) {}

  read(): Promise<boolean | undefined> {
    return runAsPromise(() => this.hasSegment() || this.file.read());
  }

  write(isSet: boolean): Promise<void> {
    return runAsPromise(() => {
      this.file.write(isSet);
      if (!isSet && this.hasSegment()) {
        const batch = new WriteBatch();
        batch.segments.set(this.key, null);
        this.writeBatch(batch);
      }
    });
  }

  prepareCommit(batch: WriteBatch): void {
    if (this.file.isSetWithoutSync?.()) {
      batch.segments.set(this.key, Uint8Array.of(1));
    }
  }

  close(): void {
    this.file.close?.();
  }

  private hasSegment(): boolean {
    return this.tables.readSegments([this.key])[0] !== undefined;
  }
}
