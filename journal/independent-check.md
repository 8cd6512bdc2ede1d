# Independent check of the write rules

`history record` sends no `baseVersion`, admits no patient, has only small patients and reads no file. A temporary load
therefore ran beside it on three processes with 384 MiB heaps: an exact model of conflicts, releases and purges on patients
that moved every second, a contended read-modify-write counter, offline admissions, 160,000 further patients, and a scan of
all files for the markers of erased purges.

| Bug | Found by | Fix | Rejected option |
| --- | --- | --- | --- |
| An offline admission replaced imported values | A manual call | The server gives `createPatient` with `baseVersion` 0 a base before the import. | Starting imports at version 1 would not cover stored patients. |
| A patient's held writes were not listed during its handoff | The model, 18 times in 8 minutes | The listing of one patient asks its home. | The full listing would have to wait for every handoff, so it can still omit one. |
| A refused release applied later | The simulation | The held write stores the refusal. | A map in the leader's memory missed attempts with another deadline or leader. The partition's call ledger lost the refusal when the patient moved. |
| A crash left a released admission in no team | Review | The release's log entry starts the assignment. | Assigning first would admit the patient of a refused release. |

After the fixes, 84 faults on `6b96b04` and 40 on `0bffc95` gave no violation.
