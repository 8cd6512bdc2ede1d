# T71: a buffered page renewed the offline duration

Found by an independent tester (a model). A tablet that woke after 8 days read a page from its socket buffer, and showed a lost team for
7 more days.

- **Cause.** A page was stamped with the time at which it was applied.
- **Fix.** It is stamped with the time of its request, the only time after which the server has provably sent it. A following client
  requests its stream again after 15 minutes, or sooner with a short `maxOfflineDuration`.
- **Rejected.** The arrival time of the previous page, because several pages can be buffered.
- **Tests.** `OfflineDurationTest.doesNotCountPageThatWasBufferedDuringSleep`; `hiding.test.js`: "does not count a page…".
- **Cost.** One more request for each stream every 15 minutes. A followed team can expire up to 15 minutes early.
