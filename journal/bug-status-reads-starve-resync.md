# Status calls stopped every resync on a node

Found by an independent tester (a model). While 16 tablets polled `writes/status` for a patient with 10 MB of held writes, another
team's first sync and a purge's status got no response for 60 s.

- **Cause.** The worker pools ran jobs by strict priority, so a bulk job never started while any other one waited.
- **Fix.** `RankedJobs` starts a bulk job whenever none has started for 100 ms, but never two in a row ahead of other jobs. That
  also covers the loads of bulk writes behind urgent ones.
- **Rejected.** Ordering by a deadline, which would run all 64 waiting pages of a shard's resyncs ahead of live pulls at once.
- **Test.** `RankedJobsTest`.
- **Cost.** A saturated pool runs up to ten bulk jobs a second ahead of others. Not measured.
