# K2: in WebKit, the Back button lost a saved write

An independent tester (a model) found it. Two pages of one application opened the store in turn. After Back, the first page's next write overwrote the row of the second page's. The second page also hid every team. After two such pages, the first showed a removed patient with the records of another, whose copy had the same ID.

**Cause.** WebKit releases a page's Web Locks when the page enters the back/forward cache. The restored client went on without its lock and with its old metadata. The markers' session did not end either.

**Fix.** At such a `pagehide`, the store closes its connection, ends its markers and releases its lock. The client's next call takes the lock and reads rows and markers as a new process does. Without the lock, it throws `StoreError`.

A second tester found that an unfinished transaction of the cached page blocked the next one, and that a `pageshow` listener could precede the store's. The store now aborts its transactions, and resumes within any such listener.

**Rejected.** The reload after a failed commit, because it deletes the writes that it does not know.

**Test.** The three tests of the back/forward cache in `browsers.test.js`, which dispatch the events. The tester's script passes with real navigation in WebKitGTK.

**Cost.** A `write` in a `pagehide` listener throws if the page is being cached. A form that was open follows the rules of a restart. Safari was not tried.
