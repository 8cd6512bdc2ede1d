# T60: a large patient could be neither read nor reviewed

Found by the project's journal and by an independent tester (a model): 45 MB with a heap of 512 MiB, or 62 MB of held writes with 1 GiB.

- **Cause.** `PatientRead` refused any patient above a ninth of the pool, because a read held three copies of it. It applied that to
  reviews too, and counted held bytes twice.
- **Fix.** A read holds the records once, in chunks, and encodes its JSON chunk by chunk. A review is limited only by the size of
  its own group and records.
- **Tests.** `cases/memory/review_of_large_patient`, and `LargeReadTest` for the chunked document.
- **Cost.** A review above its limit gets 413 instead of 503. Speed was not measured.
