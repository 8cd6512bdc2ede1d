import type { SiblingFiles } from './sqlite-driver.js';

const RESERVE_SUFFIX = 'reserve';
const RESERVE_BYTES = 512 << 10;

/**
 * The free space beside a database file, and the file `PATH-reserve`, which is deleted to make room
 * for a removal on a full disk.
 */
export class DiskSpace {
  private hasReserve: boolean;

  constructor(private readonly files: SiblingFiles) {
    this.hasReserve = files.getLength(RESERVE_SUFFIX) === RESERVE_BYTES;
  }

  getFreeBytes(): number {
    return this.files.getFreeBytes();
  }

  /** Creates the reserve if it is missing and takes at most half of the free space. */
  restoreReserve(): void {
    if (!this.hasReserve && this.getFreeBytes() >= 2 * RESERVE_BYTES) {
      // Random bytes take up space on a compressing file system too.
      const words = new Uint32Array(RESERVE_BYTES / 4).map(() => Math.random() * 2 ** 32);
      this.files.writeFile(RESERVE_SUFFIX, new Uint8Array(words.buffer));
      this.hasReserve = true;
    }
  }

  releaseReserve(): void {
    this.files.deleteFile(RESERVE_SUFFIX);
    this.hasReserve = false;
  }
}
