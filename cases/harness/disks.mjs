/** Small disks for a Node.js case. Each is a tmpfs in a private mount namespace. */
import { execFileSync, spawnSync } from 'node:child_process';
import fs from 'node:fs';

/** Runs the case again in a private mount namespace, and returns only in that process. */
export function enterMountNamespace() {
  if (process.env.CASE_HAS_NAMESPACE) {return;}
  const { error, status } = spawnSync('unshare', ['--map-root-user', '--mount', ...process.argv], {
    env: { ...process.env, CASE_HAS_NAMESPACE: '1' },
    stdio: 'inherit',
  });
  if (error) {throw error;}
  process.exit(status ?? 2);
}

/** Returns the directory of a new disk. Requires enterMountNamespace. */
export function mountDisk(sizeMebibytes) {
  if (!process.env.CASE_HAS_NAMESPACE) {throw new Error('mountDisk requires enterMountNamespace');}
  const diskDirectory = fs.mkdtempSync(`${process.env.CASE_DIRECTORY}/disk-`);
  execFileSync('mount', ['-t', 'tmpfs', '-o', `size=${sizeMebibytes}m`, 'tmpfs', diskDirectory]);
  return diskDirectory;
}

/** Appends to the file `filler` in `diskDirectory` until at most `freeByteCount` bytes are free. */
export function fillDisk(diskDirectory, freeByteCount = 0) {
  const { bavail, bsize } = fs.statfsSync(diskDirectory);
  try {
    fs.appendFileSync(
      `${diskDirectory}/filler`,
      Buffer.alloc(Math.max(0, bavail * bsize - freeByteCount)),
    );
  } catch (error) {
    if (error.code !== 'ENOSPC') {throw error;}
  }
}
