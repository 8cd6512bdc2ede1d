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
