# K2: in WebKit, the Back button lost a saved write

An independent tester (a model) found it. Two pages of one application opened the store in turn. After Back, the first page's next write overwrote the row of the second page's. The second page also hid every team. After two such pages, the first showed a removed patient with the records of another, whose copy had the same ID.

**Cause.** WebKit releases a page's Web Locks when the page enters the back/forward cache. The restored client went on without its lock and with its old metadata. The markers' session did not end either.

**Fix.** At such a `pagehide`, the store closes its connection, ends its markers and releases its lock. The client's next call takes the lock and reads rows and markers as a new process does. Without the lock, it throws `StoreError`.

A second tester found that an unfinished transaction of the cached page blocked the next one, and that a `pageshow` listener could precede the store's. The store now aborts its transactions, and resumes within any such listener.

That fix made its test hang in WebKitGTK in a full CI run. WebKit omits the `abort` event if the database is closed before the aborted transaction has started, so the store's call never settled. A client's calls would wait for the store's timeout. The call now rejects when `abort()` returns. A commit whose last request is done still waits for its event, because Chromium's `abort()` can return after it has sent the commit (read in its source, not reproduced).

**Rejected.** The reload after a failed commit, because it deletes the writes that it does not know. Rejecting on the requests' `error` events, because WebKit omits those too for a blocked transaction.

**Test.** The five tests of the back/forward cache in `browsers.test.js`, which dispatch the events. Each fails if its part of the fix is removed; the last simulates Chromium's late `abort()`. The tester's script passes with real navigation in WebKitGTK.

**Cost.** A `write` in a `pagehide` listener, or one that is queued behind an aborted transaction, throws if the page is being cached. A form that was open follows the rules of a restart. Safari was not tried.
