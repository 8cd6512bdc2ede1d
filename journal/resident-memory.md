# Resident memory after the warm-up

## Problem

A node had about 300 MiB more resident memory than one of release 0.4.0, so [five of nine small storms](storm-with-node-speeds.md) exceeded their 4 GiB. Most of it came with the
[warm-up](jit-warm-up.md), although the node trims its native heap afterwards.

## Cause

One idle node had a heap of 700 MiB, a cache of 524 MiB and no TLS, on 4 of a machine's 32 cores. The JVM's native memory tracking, `smaps` and `malloc_info` were read before and after its warm-up.

| Growth, MiB | |
| --- | --- |
| Free memory in glibc's 113 arenas | 188 |
| Compiled code and class metadata | 57 |
| The private nodes' caches, until a marking cycle has found them | 20 to 35 |

Each private thread gets an arena, because glibc allows eight for each core of the machine. `malloc_trim` returns the free chunks inside them, but not their ends. `free` returns an end only above a
threshold, and each freed large block raises that, up to 64 MiB.

## Options

Each row is one run, and the first is two. The node had about 1,375 MiB of anonymous resident memory before its warm-up.

| Setting | After the warm-up, MiB | Decision |
| --- | --- | --- |
| None | 1,621, 1,633 | |
| `MALLOC_ARENA_MAX=4` | 1,488 | Rejected: a preempted thread of low priority could hold the lock that a state thread needs. |
| Trim threshold of 256 KiB, `mmap` threshold of 4 MiB | 1,488 | Reading a span takes two blocks of about 250 KB, which would be returned each time. |
| **The same with a trim threshold of 1 MiB** | **1,482** | Kept, through `mallopt`, so that it applies with every launcher |

The compiled code is the purpose of the warm-up, and stays.

## Result

`865ba9d5` and `80120ace` ran `shift-change.yaml` and `full-resync.yaml` alternately, three times each, at scale 0.02 with 4 GiB for each of three servers. [The runs](pull-cost.md#results) also have the times.

| Peak resident memory of a server, MiB | |
| --- | --- |
| 0.4.0 | 3,787 to 3,906 |
| With the warm-up | 3,867 to 3,922 |
| Without it (`full-resync.yaml`) | 3,789 to 3,817 |

The difference is now about 65 MiB, and no server exceeded its 4,096. The CPU time of the additional page faults was not measured.
