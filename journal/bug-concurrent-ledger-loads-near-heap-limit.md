# The cache kept several large ledgers, which exhausted the smallest heap

Found by CI, twice: the scenario "concurrent calls on patients with 100,000 held writes" of `cases/memory/small_requests_with_large_loads` ended with an `OutOfMemoryError`.
A developer (a model) reproduced it in 3 of 10 runs that shared 9 cores and logged class histograms.

- **Cause.** The cache never evicted the image of a patient with over 1 MiB of unflushed entries, because the segment is charged for those. But the image also has the stored
  content. The three heap dumps each had five images of 73 to 78 MB. In the one whose cache entries could all be read, each was unpinned and kept for less than 2 MB of entries.
  The number of such patients depended on where the last flushes had fallen, so the exit was rare. The cache also counted a folded held write at twice its encoding, without its objects.
- **Wrong guess.** That `LoadAdmission` had let several loads run at once; see [its fix](bug-concurrent-ledger-loads.md). The first 20 reruns passed, and the bug was left open without a cause.
- **Fix.** Such an image stays only if its segment's charge covers half of it, or if it has the cache's single exemption. The last used large image has that, until another load above the budget starts.
  A folded held write counts 600 bytes more.
- **Rejected.** No exemption, because each command of a bulk push would load the whole ledger again.
- **Failed attempt.** Taking the exemption only with a long buffer dropped the image after the write that made the buffer long.
- **Tests.** Three tests of `ImageRetentionTest` fail without the fix. The scenario is unchanged. Under the same load it passed 6 of 6 times, as did four variants with up to 125,000 writes
  and concurrent pushes. The largest heap after a full collection was 114 MiB instead of 383.
- **Cost.** Concurrent bulk pushes to several such patients load them more often. Each patient in memory has 8 bytes more. The main job was not measured again.
