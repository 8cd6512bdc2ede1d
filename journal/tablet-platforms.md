# Running the clients on tablet platforms

## Problem

The Java client needed JDBC and the zstd-jni jar, so an Android application had to write the whole storage. The TypeScript
client had run only in Node.js and Chromium. No device, emulator or ART was available for any of this work.

## One store, thin drivers

Each language has one SQL store over a driver interface. The tests of the store run unchanged on each driver. Robolectric has
only a JUnit 4 runner, so one test launches the client's JUnit 5 tests inside its sandbox.

| Android's `SQLiteDatabase` | Decision | Basis |
| --- | --- | --- |
| With a write-ahead log it opens several connections, before the application can ask for an exclusive lock | A truncated rollback journal | Reasoning; the log was not built |
| It deletes a corrupt database, queued writes included | An empty error handler | A test |
| A row must fit in 2 MiB | Blobs are read in slices | A test with 9 MiB |
| It replaces `BEGIN` and `COMMIT` with its own transactions | A leading semicolon | A test with `SQLITE_FULL` |
| A cached `SELECT *` keeps its old column count | A statement for each format version | Every store of 0.2.0 failed after its migration |

## zstd

| Option | Result |
| --- | --- |
| The AAR of zstd-jni | Could not be downloaded, and so not tested |
| aircompressor | Uses parts of `Unsafe` that Android lacks |
| zstd-kmp | Chosen: one API, with libraries for Android and for the tests' JVM |
| fzstd alone | Ignores checksums, and trusts a frame's length |
| fzstd, with checksums by @intrnl/xxhash64 | Hashes 1.9 MB/s in Hermes 0.12 (one run), and fails on the `ArrayBuffer` that its types name |
| fzstd, with checksums by xxhashjs | Hashes 6.9 MB/s. Chosen where WebAssembly is missing |

## A fetch that does not stream

A binary pull is one response up to the head, so a whole backlog would have to arrive within one timeout, and a lost connection
would lose all of it. JSON has one page a response, but needs a second decoder and costs the server far more. So a pull
can ask for `isSinglePage`.

## Faults in the TypeScript client

| Platform | Fault |
| --- | --- |
| WebKitGTK | It has no origin private file system. A marker that fails counts as set, so every restart hid all patients. |
| React Native | `cache: 'no-store'` becomes a query parameter, which the server refuses. |
| React Native | `AbortSignal` has no `reason` and no `throwIfAborted`. |
| Hermes | The pattern `{ set = {} }` does not parse. |
| Hermes 0.12 | `Promise.all` of an iterator resolves at once, so `sync` looped forever. |
