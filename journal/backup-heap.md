# `backup run` needs a large heap for large patients

An independent tester (a model) named it as a lead, and a developer (a model) reproduced it. No promise names a heap for the command. It exits with 3, and loses nothing.

| Patients of 54 MB, in 8 partitions | Out of memory with | Complete with |
| --- | --- | --- |
| 1 | 256 MiB | 384 MiB |
| 8 | 1 GiB | 2 GiB |

**Cause.** A page has a whole patient, and decoding, compression and encryption each copy it. While `HistoryGuard` runs a check, as at every start, one page of each stream waits in the segment's buffer.

**Failed attempt.** One permit for each 384 MiB of heap, kept from the start of a snapshot's read until its page was handled. Twelve such patients still exhausted 1 GiB, because a check writes no segment. It was undone.

**Not tried.** Dropping the pages of a check and reading them again, and a streaming encoder.

**Test.** None. docs/operations/recovery.md has the figures.
