# A repeated start of a stopped export returned cursors that skipped every change

A developer (a model) found it while testing [interrupted calls](bug-interrupted-calls.md). In 0.3.0, it needs a stop that races the start.

**Cause.** The repeat of a start has no effect, but gets new cursors. After a stop they stood exactly at the horizon, so they were valid, and
their streams had heartbeats without the changes that nobody recorded. `backup run` repeats a start whose response was lost.

**Fix.** A cursor of a stopped export precedes the horizon. It gets `export_cursor_expired`, like the original ones, also after a later start.

**Test.** `InterruptedCallTest.cursorsOfAStartThatIsRepeatedAfterAStopStayExpired`.

**Cost.** None.
