# `restore` ran out of heap on one small patient with many changes

An independent tester (a model) found it with a field of 500 kB that was replaced 1,200 times, and a heap of 512 MiB.

**Cause.** A part has all records of a patient, and the planner kept each change until it had the last one. Up to eight planners also ran in any heap.

**Fix.** Beyond the first 64 MiB of a part, the planner keeps only a change's position, and reads it again from the temporary file. There is one planner for
each 256 MiB of heap.

**First attempt.** Another independent tester (a model) added a small record to each write. Each small field kept its whole entry, so the patient is now encoded again after
every 32 MiB of changes.

**Test.** The case `restore_heap_grows_with_patient_history`.

**Cost.** Those changes are decrypted twice, and a heap below 2 GiB restores fewer parts at once. Speed was not measured.
