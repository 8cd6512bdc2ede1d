# The repeat of an archived purge was a new purge in another number of partitions

Found by an independent tester (a model), with a restore of 4 partitions into 7. Repeats got other IDs, or 409 under a later legal hold, and lost their `missingRecords`. No data returned.

- **Cause.** An ID starts with the patient's directory partition. A restore keeps the ID and stores the purge where the ID says, so the patient's new directory did not know it.
- **Fix.** The restore gives that directory an alias of the ID, and the missing records. In a restored cluster, a purge and its dry run look for the alias first.
- **Cost.** One more directory read for each purge in a cluster that was filled from a backup. A cluster that 0.3.0 restored has no aliases. Speed was not measured.
- **Test.** `cases/recovery/purge_id_after_restore`.
