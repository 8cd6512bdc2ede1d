# T68: a removed or hidden patient's held write was listed with its text

Found by an independent tester (a model). It showed after a restart on a full disk (TypeScript), after a resync without a token, and, found later, after the expiry of its team (both clients).

**Cause.** The lists of writes ignored whether a team is hidden. A resync kept the text until its end, which never comes without a token.

**Fix.** A held or discarded write is listed without text unless a copy of its patient is visible. Without a token, that text is erased when no copy remains.

**Test.** The fixtures `held-write-of-expired-team` and `loss-without-token`, `removals.test.js`, and the cases `purged-text-after-full-disk-restart` and `held-text-after-resync-without-token`.

**Cost.** None. Queued and rejected writes stay listed, because the tablet has their only copy.
