# The Java client's store

## Problem

A tablet in the storm receives about 31,000 changes. The target is 100,000 changes/s into SQLite, with each page and its
cursor in one fsynced transaction.

## Design

A patient copy is a list of **segments**: blobs of operations in the wire encoding. A page appends one segment for each
patient that it touches and parses no field. A read applies the segments in order and then the local edits, so a rebase
needs no code of its own. Versions and cursors are cached in memory. **Compaction** folds a copy's segments into one
when the appended bytes exceed the folded ones. The price is that applications cannot query records with SQL. A table
with one row for each record was not built, so there is no figure for it.

## Method

`ApplyBenchmark` decodes and applies the reference write mix to 1,500 patients, and compares every patient with a model.
Each variant ran three times on 2 pinned cores, alternating within its series. Other builds and load tests shared the
machine and its disk, so only differences well beyond the ranges count. Times are best / median / worst.

| Series | Variant | 500,000 changes, 2,000 a page (s) | 1,000,000 changes, 30,000 a page (s) | Kept |
| --- | --- | --- | --- | --- |
| 1 | Compact each copy as soon as it is due | 11.8 / 11.8 / 13.0 | 6.0 / 6.4 / 6.7 | No |
| 1 | **Compact in batches** | 6.0 / 6.2 / 6.9 | 4.1 / 4.8 / 4.8 | Yes |
| 1 | Batches, 32 KiB database pages instead of 8 | 7.2 / 7.3 / 7.4 | 3.4 / 4.6 / 5.1 | No |
| 2 | Batches | 6.3 / 6.6 / 7.5 | 4.9 / 5.2 / 5.2 | |
| 2 | Batches, a segment charged 64 bytes instead of 256 | 6.9 / 6.9 / 9.8 | 5.4 / 5.7 / 6.2 | No |
| 3 | Batches | 6.5 / 6.6 / 7.1 | 3.3 / 3.5 / 4.5 | |
| 3 | Batches, cached field-name strings | 5.9 / 6.5 / 6.6 | 4.4 / 4.6 / 4.7 | No |

## The worst gap

A long backlog in small pages ran at 42,000 changes/s, a quarter of the rate with full pages. The first guess was the
decoding of fields during compaction. The profile showed most of SQLite's time in `COMMIT` instead. Segments are stored
in order of arrival, so one copy's segments lie on as many database pages, and deleting them rewrites 8 KiB for each
segment of about 150 bytes.

Compaction now waits until a quarter of the copies are due, so their deletes share pages. A copy whose appended bytes
reach four times its folded size does not wait. That change alone gives 1.9x on small pages and 1.3x on full ones. It
makes the commit that compacts longer, and reading and checking a patient rose from 0.77 to 0.85 ms, within the noise.

Decoding field names was the top Java method (12% of Java samples), but caching them gave no measurable gain.

## What remains under 100,000 changes/s

| Case | Rate | Cause |
| --- | --- | --- |
| Pages of 2,000 changes, sustained | 80,000/s | A page has about two changes for each patient, so the cost is per row. Default pages are far larger. |
| 30,000 changes with an erasure | 87,000/s | The data is readable after 40 ms. The rest is the rewrite in [client-erasure.md](client-erasure.md). |
| 100 changes | 50,000/s | 2 ms in all: one fsync, and two rows for nearly every change. |
