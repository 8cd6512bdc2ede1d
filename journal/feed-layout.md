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

Shared blocks of up to 2,048 changes, with two changes to the prototype:

- **Runs per patient inside a block.** A block covers a range of offsets, so a cursor is still one number. Inside, each
  patient's changes are adjacent: its ID and first version appear once, and the filter copies byte ranges without
  decoding changes.
- **Structure and values are compressed separately**, so that IDs and text do not share one entropy table.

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
| One section per column, tables of record and field names, patients in sorted order | 26.5; 32.2 in visits | Only its size was measured. It is the best remaining option, and changes the format for both clients. |

The columns take: patient 2.0, offset 1.6, value length 0.9, record 0.8, field 0.7, user 0.4, and 0.9 for the rest.

**The benchmark's backlog flatters the size.** It is loaded in batches with one author and one commit time. With an
author and a time for each write (the benchmark's argument `live`), a block has 34.0 bytes per change instead of 30.5.
