// Usage: measure-erasure.js PATH KEY. Erases a segment, and prints the growth of the peak resident bytes.
import assert from 'node:assert/strict';
import { openSqliteStore } from '@epochsync/client/sqlite';
import { WriteBatch } from '../../dist/store/store.js';

const [path, key] = process.argv.slice(2);
const store = await openSqliteStore(path);
const initialBytes = process.memoryUsage.rss();
const batch = new WriteBatch();
batch.segments.set(key, null);
batch.erasesData = true;
await store.commit(batch);
await store.awaitBackgroundErasure();
assert.ok(store.isErasureComplete());
process.stdout.write(String(process.resourceUsage().maxRSS * 1024 - initialBytes));
