# T79: a listener that waited for a future stopped the Java client

Found by an independent tester (a model). After a listener had called `fetchAwaitingWrites(…).join()`, no timer ran and no future completed.

- **Cause.** One thread ran timers, listeners and the completion of futures.
- **Fix.** Listeners have their own thread, and each future completes on a new one, because its dependent actions can wait too. The
  future of a sync still follows its notifications, but no longer than until its timeout.
- **Tests.** `BlockingCallbackTest`.
- **Cost.** One more thread for each client, and a short-lived one for each future. Not measured.
