# K14: a failing write delayed another patient's large write

Found by an independent tester (a model). In TypeScript, while one patient's write always failed, another patient's write of over 64 KiB and the writes behind it waited for the next `sync`, `write` or team list. This was a regression of the split into small and large pushes.

**Cause.** The task of the small pushes listed the groups again only when it finished, which the failing write prevented.

**Fix.** Every attempt lists the groups again, also one that throws. After a failure it only starts missing tasks, so that two tasks that wait for a quota do not wake each other.

**Test.** `network.test.js`: "pushes another patient's large write while a small one fails".

**Cost.** One more scan of the queue for each push; not measured.
