# T105: some repeats with one key took effect again, or lost their result

Found by an independent tester (a model). A repeated stop of the export expired a new export, an old backup report replaced a newer one, and
`declare-lost`, write purges and imports answered differently.

**Cause.** These calls stored no result, or checked the state before they looked for one.

**Fix.** The export's start and stop and the backup reports run through `Command.RunOnce`, in each partition. `declare-lost` stores its
result in the controller afterwards. An import stores a filled patient's outcome in the directory, and a write purge of a purged patient
goes on to the directory.

A repeat of `declare-lost` says `already_lost`, which is true, if the controller was down at the first attempt and could store nothing.
[Calls that fail between their steps](bug-interrupted-calls.md) needed a second fix.

**Test.** `RepeatedCallTest`, which takes its calls from `openapi.yaml`, `LossDeclarationTest.repeatWithTheSameKeyGetsTheFirstResult`, and
the cases `export_stop_repeated`, `calls_without_stored_result` and `call_repeat_after_patient_purge`.

**Cost.** One more commit for each filled patient. While the controller is down, `declare-lost` with a key takes 5 s longer. A new write
purge of a purged patient gets `already_purged` instead of 404.
