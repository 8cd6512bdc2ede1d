import { readdirSync, readFileSync } from 'node:fs';
import { join } from 'node:path';
import { Decompress } from 'fzstd';

const ZSTD_MAGIC = Buffer.from('28b52ffd', 'hex');

/**
 * Returns a path below `directory` for each of `values` that is in a file, also inside a zstd frame at
 * any position. It searches for the random part of a value, which follows the name of its write.
 */
export function findValuesInFiles(directory, values) {
  const pathsByValue = new Map();
  if (values.length === 0) {
    return pathsByValue;
  }
  const valuesByText = new Map(values.map((value) => [value.split(':')[1], value]));
  const pattern = new RegExp([...valuesByText.keys()].join('|'), 'g');
  const entries = readdirSync(directory, { recursive: true, withFileTypes: true });
  for (const entry of entries.filter((entry) => entry.isFile())) {
    const path = join(entry.parentPath, entry.name);
    for (const content of listContents(readFileSync(path))) {
      for (const [text] of content.toString('latin1').matchAll(pattern)) {
        pathsByValue.set(valuesByText.get(text), path);
      }
    }
  }
  return pathsByValue;
}

/** Yields `bytes`, and the content of each frame in it. */
function* listContents(bytes) {
  yield bytes;
  let start = -1;
  while ((start = bytes.indexOf(ZSTD_MAGIC, start + 1)) >= 0) {
    yield* listContents(decompressFrame(bytes.subarray(start)));
  }
}

function decompressFrame(bytes) {
  const blocks = [];
  try {
    new Decompress((block) => blocks.push(Buffer.from(block))).push(bytes, true);
  } catch {
    // The decoder fails at the first byte after the frame, or where the frame is torn.
  }
  return Buffer.concat(blocks);
}
