# K7: the Back button undid the wipe of another page

An independent tester (a model) found it in the [fix for the back/forward cache](bug-back-button-loses-write.md). A second page signed out and wiped the store. The first page returned, and pulled the charts again.

**Cause.** The restored client read the store again, but kept its last token, which it uses when `getToken` throws. That token bound the empty store. The response to an earlier first pull could have filled it too.

**Fix.** After a return, the client drops every token and page from before it.

A further tester found that a pending `replaceWrite` queued its edit for the next user. After a return, it now fails unless the store still has the held write.

The next one did the same in WebKit with plain `write` calls that waited behind a commit. An edit now fails if the return that follows its call finds another owner, or none.

**Test.** `hiding.test.js`, the four tests with "another page".

**Cost.** After a return, the client needs `getToken` to succeed once, as after a restart.
