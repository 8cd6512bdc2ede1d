import { mkdtempSync, readdirSync, readFileSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { fileURLToPath } from 'node:url';

export const ROOT_DIRECTORY = fileURLToPath(new URL('../../../../', import.meta.url));
export const FIXTURE_DIRECTORY = join(ROOT_DIRECTORY, 'clients/fixtures');
export const FIXTURE_NAMES = readdirSync(FIXTURE_DIRECTORY).filter((name) =>
  name.endsWith('.json'),
);

const parentDirectory = mkdtempSync(join(tmpdir(), 'epochsync-test-'));
process.on('exit', () => rmSync(parentDirectory, { recursive: true, force: true, maxRetries: 5 }));

/** Returns an empty directory, which is deleted when the process exits. */
export function createTemporaryDirectory() {
  return mkdtempSync(join(parentDirectory, 'directory-'));
}

/** Describes the first occurrence of one of `texts` in a file below `directory`, if there is any. */
export function findTextInFiles(directory, texts) {
  for (const entry of readdirSync(directory, { recursive: true, withFileTypes: true })) {
    const path = join(entry.parentPath, entry.name);
    const content = entry.isFile() && texts.length > 0 ? readFileSync(path) : '';
    const text = texts.find((text) => content.includes(text));
    if (text) {
      return `${text} in ${path}`;
    }
  }
  return undefined;
}

export function readFixture(name) {
  return JSON.parse(readFileSync(join(FIXTURE_DIRECTORY, name), 'utf8'));
}
