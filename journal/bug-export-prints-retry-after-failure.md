# `export` announced a retry after its failure

Found by an independent tester (a model). Since [another fix](bug-export-hides-failed-last-checkpoint.md), the last line of a failed run was a false "Retrying after a failure" in 7 of 10 runs. The exit code and the file were right.

- **Cause.** Closing the HTTP client fails the open requests, whose interrupted threads printed that line. It had preceded the real error before.
- **Fix.** An interrupted thread announces no retry.
- **Test.** None, because the line depends on a race. With the fix, the tester's script printed it in 0 of 12 runs.
- **Cost.** None.
