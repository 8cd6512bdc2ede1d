# In a private window of Firefox, every reload hid all teams

An independent tester (a model) found it.

**Cause.** `navigator.storage.getDirectory` exists there and always fails. The store chose the markers in that file system, and a marker that fails counts as set.

**Fix.** The store calls it when it opens, and uses the markers of WebKitGTK after a `SecurityError`. It does not after any other error, such as a full disk, because a file may then be set.

**Test.** `browsers.test.js`, "keeps a clear marker if the origin private file system is refused".

**Cost.** One more call when a store opens (not measured). Safari's private windows were not tried.
