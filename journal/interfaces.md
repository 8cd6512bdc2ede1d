# The interfaces beside the storm

## Problem

Only the storm had been tuned. `InterfaceBenchmark` times import, first sync, JSON pulls, pushes and batch reassignment
on four shapes of input; [docs/reference/performance.md](../docs/reference/performance.md) has the method and the current figures.
All figures below are from 5 cores of a busy machine.

## Changes

| Gap | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| A small sync of the Java client never took less than about 50 ms | OkHttp leaves Nagle's algorithm on | `TCP_NODELAY` | 100 changes: 53 to 57 ms. First sync of 10 patients: 112 to 124 ms | 16 to 18 ms; 34 to 61 ms |
| An import used 15 CPU-seconds in the command for 165 MB | The launcher disabled the optimizing compiler, and AES-GCM led the profile | That compiler for `import` | 8.1 / 8.1 / 8.7 s | 6.5 / 6.9 / 7.7 s, of which 0.25 s is the next row |
| An `admin` command exited 0.3 s after its output | The JVM waits for the HTTP client's selector thread | Close the client | 2.58 / 2.81 / 2.86 s | 2.39 / 2.51 / 2.61 s |
| Reassigning 30,000 patients of one record | Each of 64 directory partitions got a few calls at a time, so log entries and messages were tiny | Sort by partition; 512 calls at a time instead of 256; 2,500 lines a request instead of 1,000 | 10.4 to 12.5 s | 9.3 to 11.0 s |

The second and third rows were alternated; the import was of patients that existed. The parts of the last row, with curl,
for 30,000 patients without records (one or two runs each):

| Variant | Time (s) | Server CPU (s) |
| --- | --- | --- |
| 1,000 calls a request, 256 at a time | 7.7 | 16.6 |
| Sorted by partition | 6.6, 6.8 | 14.2, 13.5 |
| Sorted, 5,000 calls a request | 5.5, 4.6 | 12.1, 10.3 |
| Not sorted, 1,024 at a time | 4.0 | 11.5 |
| Not sorted, 4,096 at a time | 2.9 | 10.3 |

With 30 records a patient, 1,024 at a time gained nothing: 6,000 patients took 4.5 s against 4.3 s. The state thread then
compresses and decompresses each patient that moves. The limits stay moderate because every call in progress must finish
within one request timeout, whatever its patient's size.

## Tried and not kept

- The optimizing compiler for every `admin` command: 5 CPU-seconds instead of 3 for a small one, and no faster.
- A class data archive: 1.5 to 1.6 s instead of 1.9, but it needs a writable cache for each user and JVM, and creating it
  printed warnings into the command's output.
- The JDK's HTTP client was suspected of limiting JSON pulls to 50 MB/s. OkHttp gave the same rate. curl reads a cached
  page of 9 MB at 160 MB/s, and the same page uncached at 39 MB/s.

## What remains

- An `admin` command starts in about 2 s. It loads 4,600 classes: 0.45 s for the command line model, 0.3 s for the
  development cluster's YAML and 0.6 s for HTTP and TLS.
- A reassignment could forward the stored image instead of encoding it again, and concurrent ones could share a fence.

## Bugs found by using the commands

| Bug | Fix |
| --- | --- |
| A second `dev` in the same directory advised another base port. With one, it overwrote the running nodes' `node.yaml`, and every `admin` command then retried silently for 60 s. | A lock on the directory (`ReadmeIT`). Retries are printed. |
| SIGTERM while `bench` started its nodes reported a node's failure and left the temporary directory. | The cluster deletes its own directory, and a failure during shutdown is not printed. |
| SIGTERM in the storm printed hundreds of stack traces, but only if a node was slow to stop: the run failed first, and its tasks connected on closed event loops. Reproduced by pausing a node before the signal. | A closed connector opens no connection. |
| A token file with a byte order mark was refused. A token or workload in UTF-16 gave `Input length = 1`. | `TextFiles` (`AdminCommandTest`) |
| Importing an indented JSON array printed an error for every line. | One refusal (`AdminCommandTest`) |

The systemd unit and the Dockerfile were checked in QEMU: create a cluster with TLS, push, stop or kill the node, start it
and pull. With three emulated processors the JVM crashed in compiled JDK code. With one processor of an older model and
without the optimizing compiler it did not, so the emulator is the likely cause.
