# The withdrawal or discard of a copied write reported success

Found by an independent tester (a model). Both calls got 200 with `discarded`, although the write was in the chart.

- **Cause.** A copied write is stored as discarded, and `ReviewDecider` looked for its copy only in the repeat of a copy.
- **Fix.** Both calls look for the copy and get 409, as for a released write. The leader decides this, so old entries replay unchanged.
- **Test.** `ReleaseTest.copiedWriteCanBeNeitherDiscardedNorWithdrawn`.
- **Cost.** Not measured. The call loads no further page.
