# A held admission lost its text

Found by an independent tester (a model). An admission was held because of an import. If that result preceded the first page, both clients erased its operations.

**Cause.** "No copy yet" counted as the loss of the patient.

**Fix.** That of [the move](bug-move-erases-replay-copy.md): only a status call confirms a loss.

**Test.** The fixture `held-admission`.

**Cost.** None.
