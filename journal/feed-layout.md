# Feed layout

## Problem

The storm delivers 1.25 billion changes. At the 15 s goal on 48 cores, everything together may cost 576 ns per change.

## Options

A prototype before this project measured, per delivered change, with 20 readers after 10% of patients had left:

| Layout | Read | With sealing | Bytes on the wire |
| --- | --- | --- | --- |
| A row per change, compressed per request | 1,430-1,700 ns | 1,570-1,860 ns | 48.9 |
| **Time-ordered shared blocks of 4,096** | 48-79 ns | 90-143 ns | 44.4 |
| A frame per patient, with a dictionary | 4-5 ns | 98-99 ns | 52.2 |
| A frame per patient, without a dictionary | 4-5 ns | 88-91 ns | 61.1 |

Its writes arrived in visits, which favors frames per patient. A byte costs 4 to 8 ns on the test machines, so 17 more
bytes cost more than filtering does.

## Choice

Shared blocks of up to 2,048 changes. A block covers a range of offsets, so a cursor is one number. Inside, the changes
were stored [in columns](#columns-instead-of-runs), and are now [words](word-blocks.md).

The first layout, which the next three sections measure, had one run of adjacent changes per patient, so that the filter
could copy byte ranges. It compressed structure and values separately.

A filtered block is cached with the access epoch up to which it is clean. A removal records the range of offsets in
which its patient has changes, so blocks outside that range stay valid. The open tail is cut into shared chunks of at
least 128 changes as readers arrive.

## Both layouts on the production codec

Commit `4c471c4ba9` has per-patient frames (`PatientFrames`) and the benchmark, and the next commit removes them. Both
layouts were measured as codecs; frames were not wired into a server.

```sh
java -XX:+UseSerialGC -cp 'cli/target/lib/*' io.epochsync.bench.layout.LayoutBenchmark workloads/shift-change.yaml backlog
```

One team has about 1,500 patients and 49,152 changes, and a wave removes 10 patients. The decoded result is compared
with the visible changes. Times are thread CPU in ns per change, each the median of 9 repetitions. Ranges cover the runs
(two or more) on a shared machine, so only large differences count. Sizes are exact. The dictionary has 110 KiB and was
trained on later changes of the same team, so it knows the IDs, which favors frames.

| Writes | Layout | Seal | Filter | Serve (copy) | Decode | Bytes |
| --- | --- | --- | --- | --- | --- | --- |
| Not in visits | **Blocks of 2,048** | 650-1,070 | 550-850 | 1-2 | 180-260 | **30.5** |
| | Frames, segments of 4,096 | 3,290-3,360 | 140 | 48-52 | 780-870 | 68.7 |
| | The same with a dictionary | 1,390-2,560 | 70-140 | 7-46 | 400-730 | 46.9 |
| | Segments of 16,384 with a dictionary | 1,930-1,970 | 10-40 | 3-5 | 530-560 | 37.4 |
| In visits of 65 | **Blocks of 2,048** | 880-1,480 | 770-990 | 1-2 | 210-330 | **35.6** |
| | Frames, segments of 4,096 | 1,210-1,690 | 2 | 2 | 310-490 | 49.9 |
| | The same with a dictionary | 1,460-1,900 | 5-12 | 2 | 490-520 | 38.6 |
| | Segments of 16,384 with a dictionary | 1,620-2,070 | 1 | 2 | 300-450 | 38.2 |

All rows use zstd level 3. The visit rows are `visit-bursts.yaml`, whose values are longer.

With 20 readers, one byte per change costs 80 to 160 ns. Without visits, the 16 more bytes of frames with a dictionary
cost 1,300 to 2,600 ns, and they save about 600 ns per wave. With visits, their 3 more bytes cost 240 to 480 ns, sealing
costs about 500 ns more on each of 3 replicas, and they save about 900 ns per wave: frames win there once a block is
filtered three times. Blocks stay, because they never lose by much, decode about twice as fast and need no dictionary.

## Levels and block sizes

| Level | Block | Seal | Filter | Bytes | Bytes, in visits |
| --- | --- | --- | --- | --- | --- |
| **1** | **2,048** | 430-480 | 470-480 | 32.0 | 36.8 |
| 3 | 2,048 | 650-1,070 | 550-850 | 30.5 | 35.6 |
| 6 | 2,048 | 1,780-2,160 | 1,470-2,050 | 30.2 | 34.0 |
| 9 | 2,048 | 1,980-3,320 | 2,270-3,020 | 29.8 | 33.9 |
| 3 | 512 | 590-1,000 | 590-870 | 34.5 | 38.7 |
| 3 | 1,024 | 530-840 | 550-860 | 32.5 | 36.8 |
| 3 | 4,096 | 540-1,030 | 530-920 | 29.0 | 34.1 |
| 3 | 8,192 | 690-920 | 550-720 | 27.2 | 33.4 |

- Level 3 saves 1.5 bytes over level 1, worth 120 to 240 ns. It costs about 400 ns more on each replica and 250 ns
  more per filtering, so level 1 is cheaper. Levels 6 and 9 cost over 1,000 ns more for less than one further byte.
- A reader also receives the part of its first block that precedes its cursor, half a block on average. For a mean
  catch-up of 31,000 changes, the sizes from 2,048 to 8,192 then come to 31.5, 30.9 and 30.8 bytes (derived). That is
  too little for an open tail that is two or four times as large, so blocks stay at 2,048.

## Where the bytes are

The storm's 41 wire bytes per change also include patient states, uploads, skipped changes and TLS. A block has 30.5 at
level 3, and 19.4 of them are values.

| Option at level 3 | Bytes | Outcome |
| --- | --- | --- |
| A dictionary for blocks | 29.3 | Rejected: 4% with a dictionary of the team's own data, which every client would need. |
| One section per column, tables of record and field names, patients in sorted order | 26.5; 32.2 in visits | Led to the current layout. |

The columns take: patient 2.0, offset 1.6, value length 0.9, record 0.8, field 0.7, user 0.4, and 0.9 for the rest.

**The benchmark's backlog flatters the size.** It is loaded in batches with one author and one commit time. With an
author and a time for each write (the benchmark's argument `live`), a block has 34.0 bytes per change instead of 30.5.

## Columns instead of runs

In 0.1.0 and 0.2.0, a block has 15 columns in offset order. Patients, users, records and fields are
references into tables in order of first use. Nothing is grouped or sorted: a patient reference costs 0.9 bytes, where
the offset inside a run cost 1.6. The filter copies the remaining changes and renumbers the references, so its output
equals their encoding byte for byte, which a property test checks. The filter of runs had kept the users and commit times
of dropped changes.

The data is that of `LayoutBenchmark`, at level 1. Sizes are exact. Times are the fastest of repeated passes over several
runs, on shared cores where runs differ by up to 70%. Encoding starts from the rows of an open block. Each cell is per
change, for runs and then columns.

| Data | Block | Bytes | Encode, ns | Filter, ns | Java decode, ns | TypeScript decode, ns |
| --- | --- | --- | --- | --- | --- | --- |
| `shift-change`, backlog | 2,048 | 32.0, **25.3** | 420, 390 | 390, 390 | 150, 160 | |
| `shift-change`, live | 2,048 | 35.5, **28.5** | 450, 430 | 390, 460 | 160, 180 | 380, 490 |
| | 128 | 45.1, **39.8** | 630, 680 | 420, 630 | 260, 310 | 650, 870 |
| | 10 | 66.9, **64.8** | 1,440, 1,190 | 640, 660 | 570, 520 | 1,810, 1,870 |
| | 1 | 119.1, **108.1** | 1,650, 690 | 550, 540 | 550, 460 | 5,930, 5,830 |
| `visit-bursts` | 2,048 | 36.8, **33.6** | 580, 520 | 390, 360 | 170, 170 | |
| `large-payloads` | 2,048 | 355.4, **348.0** | 2,250, 2,490 | 2,510, 2,120 | 670, 690 | |

The gain is in bytes, and in the allocation of encoding. Filtering is no faster, and decoding large blocks is slower,
because a reader expands each reference. For 6 to 20 readers at 4 to 8 ns per byte, 7 bytes are worth 170 to 1,100 ns.

The guess that columns would make filtering cheap was wrong. Of its 460 ns on live data, zstd takes 250 for the long
values (14.1 bytes), 50 for the short values (5.2 bytes) and 75 for the other 13 columns (9.0 bytes).

| Attempt, on live data | Result | Outcome |
| --- | --- | --- |
| Encode rows without decoding them into objects | 100 instead of 380 allocated bytes | Kept |
| No zstd below 192 bytes | A block of one change has 108 instead of 120 bytes | Kept |
| An inlined path for varints of one byte | Filter 490 to 470 ns in adjacent runs | Kept |
| TypeScript: no copy of values that are in one column, and the same varint path | Decode 670 to 580 ns | Kept |
| TypeScript: ranges instead of views for names, and a presized buffer | Decode 580 to 490 ns | Kept |
| `minMatch` 7 and `hashLog` 6 outside the long values | 30 ns less, 0.7 bytes more | Rejected |
| `minMatch` 5 and `hashLog` 15 for the long values | 0.35 bytes less, 17 ns more, and a table four times as large | Rejected |
| Level 3 for the long values | 0.6 bytes less, 70 ns more | Rejected |
| Level -1 for the long values | 2.9 bytes more | Rejected |
| Long values in 4 or 16 frames, so that the filter could reuse untouched ones | 1.0 or 2.7 bytes more; only the size was measured | Rejected: a wave removes about 5 long values from a block |

Reading the code again found two flaws. The name tables had a fixed polynomial hash, so colliding field names would have
made encoding quadratic; the multiplier is now random. The decoder used a per-thread array, which every virtual thread of
a reader would have kept; only the filter uses one now. The Java decode times above were measured with that array.
