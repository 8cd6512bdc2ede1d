# New keys were forgotten at once after clocks had been ahead

Found by an independent tester (a model). One write committed while the clocks of the leader and of its author were 21 days ahead.
After their correction, the immediate repeat of another write was held as `key_expired`.

- **Cause.** A patient's key horizon never goes back, and it also applied to keys that committed later.
- **Fix.** `KeyTable.addOutcome` keeps a key until the horizon has advanced by the whole retention. Only leaders read the table for
  a decision, so no logged outcome changes.
- **Test.** `WriteTest.keyCommittedBehindTheHorizonIsRemembered`, which used to expect `key_expired`.
- **Cost.** After such a fault, that patient's keys are stored for longer, by up to the clocks' offset.
