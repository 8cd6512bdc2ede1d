# After a restore had lost a discard, a tablet still listed the write as discarded

An independent tester (a model) saw it twice. The tablet had lost the patient, and a reviewer could release the write.

**Cause.** Only a replay corrected a discarded write, and one without text cannot be replayed. The status call omitted it.

**Fix.** The status call asks for every discarded write that the server keeps, and its answer replaces the result, as for a held write.

**Test.** The fixture `lost-discard-without-text`.

**Cost.** One more entry in each status call until the write is dismissed.
