# Bugs found in the protocol codecs and the Java client

| Bug | Found by | Regression test |
| --- | --- | --- |
| The operations of a `STATE` frame were not validated. A client would store them and fail on every later read of the patient. | Reading the decoder | Fixture "state with truncated operations" |
| A value that starts with a quote but is not tagged as a string changed when it was encoded again, as a record purge does. | Fuzzing, seeds 205 and 773 | `ParserFuzzTest` |
| A resync's patient did not have to match its scope. | Fuzzing, seed 1329 | `ParserFuzzTest` |
| A page without frames threw `IllegalArgumentException`. | Fuzzing, seed 7 | `ParserFuzzTest` |
| `FrameReader` called `ByteBuffer.clear()` with a signature that Android 8 lacks. | Animal Sniffer | The build |
| A result `applied` without a version removed the write from the queue. | Scripted responses | `keepsWritesAfterMalformedPushResponse` |
| An edit saved after `maxOfflineDuration` had no `baseVersion`, so its conflicts could not be detected, and no routing hint. | Reading the code, then a test | `notifiesOfExpiryAndStillQueuesWritesWithRoutingHint` |
| A team removal that answered an older request could let a sync complete without a team that had been granted again. | Reading the code | `removalFromEarlierRequestDoesNotHideNewMembership` |
| After one failure, requests stayed on a follower until the replica list changed. | Reading the code | `failsOverAfterTimeoutAndIgnoresLateResponse` |
| A held write kept its content after the purge of a patient that the device had lost. | Reading the code | `erasesHeldWriteWhenRecheckRevealsPurge` |
| The database was readable by every user of the machine. | A test | `onlyOwnerCanReadFiles` |

Mutating compressed blocks found nothing, because the zstd checksum refuses the input first. The encoding bug needed the
targets that mutate the content and then compress it. After the fixes, Jazzer 0.30 ran 2.0 million coverage-guided
inputs in 91 s without a finding.
