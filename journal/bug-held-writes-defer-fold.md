# Ordinary writes to a patient with large held writes exhausted the heap

Found by an independent tester (a model). With 60 held writes of 1 MB, a node with 384 MiB exited after about 85 further writes.

- **Cause.** From the code. A fold waited until the journal had twice the size of the held writes, and then loaded it whole.
- **Fix.** None of its own. Since large held writes are stored in pages, only their part in the ledger postpones a fold.
- **Test.** `cases/memory/held_writes_defer_fold`.
