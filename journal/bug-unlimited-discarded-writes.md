# T43: discarded writes exhausted the heap, and again after each restart

Found by two independent testers (models). Tablets that pushed and withdrew 1 MB writes stopped a node with 384 MiB after about 200
of them. With 180 MB of discarded writes, a purge's fold did the same with 512 MiB.

- **Cause.** Discarded writes had no limit, and every load or fold of a patient decoded all held and discarded operations. They
  also kept the journal from being folded.
- **Fix.** A fold moves the operations of each write above 256 bytes into its own page, which only a review, a release or a purge of one of
  its records reads. The first load after the upgrade folds such patients' journals in steps of 8 MiB. Further holds get `retry`
  at 125,000 held and discarded writes or 80 MiB, because a handoff and a backup still carry them all.
- **Rejected.** A limit alone, which leaves a node in the crash loop. Dropping old discarded writes, which can be a note's only copy.
- **Tests.** `HeldPageTest`. Once, by script: on two directories on which release 0.3.0 exited at three starts in a row, the new code
  started within 8 s with the same heap, returned all 198 and 180 writes, erased a purge and moved the patient.
- **Cost.** A patient image with such pages has format version 4, which release 0.3.0 refuses. A review reads one more row for each
  write. A patient at the limit needs purges before it can have further held writes. Speed was not measured.
