# Reads of one large patient stopped the requests for small ones

An independent tester (a model) found it as a regression of [bug-concurrent-ledger-loads.md](bug-concurrent-ledger-loads.md). While six
administrators listed held writes in a loop, one push loaded 100 patients after a restart. That push, another one and a read got no answer in 25 s, and a
purge got 503. With the fix, all took at most 1 s in six attempts.

- **Cause.** A full window of small operations ran no job while any large job ran or waited. If the operations that filled it need a second small
  load, they wait for as long as large jobs keep coming.
- **Fix.** `LoadAdmission` counts the bytes of the operations that await a large job, their own or a shared one. It stops small jobs only while
  those fill the window.
- **Test.** `LoadAdmissionTest`.
- **Cost.** Not measured.
