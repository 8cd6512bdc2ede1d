import { randomBytes } from 'node:crypto';
import { rmSync, statfsSync, statSync, writeFileSync } from 'node:fs';
import { resolve } from 'node:path';
import { OWNER_ONLY_MODE } from './store-files.js';

const RESERVE_BYTES = 512 << 10;

/**
 * The free space beside a database file, and the file `PATH-reserve`, which is deleted to make room
 * for a removal on a full disk.
 */
export class DiskSpace {
  private readonly databasePath: string;
  private readonly reservePath: string;
  private hasReserve: boolean;

  constructor(databasePath: string) {
    this.databasePath = resolve(databasePath);
    this.reservePath = `${this.databasePath}-reserve`;
    this.hasReserve = statSync(this.reservePath, { throwIfNoEntry: false })?.size === RESERVE_BYTES;
  }

  getFreeBytes(): number {
    const { bavail, bsize } = statfsSync(this.databasePath);
    return bavail * bsize;
  }

  /** Creates the reserve if it is missing and takes at most half of the free space. */
  restoreReserve(): void {
    if (!this.hasReserve && this.getFreeBytes() >= 2 * RESERVE_BYTES) {
      // Random bytes take up space on a compressing file system too.
      writeFileSync(this.reservePath, randomBytes(RESERVE_BYTES), { mode: OWNER_ONLY_MODE });
      this.hasReserve = true;
    }
  }

  releaseReserve(): void {
    rmSync(this.reservePath, { force: true });
    this.hasReserve = false;
  }
}
