# T27: a running batch outlived its caller's suspension

Found by an independent tester (a model). The rest of the batch purged a patient and ended the caller's own suspension.

**Cause.** The suspension and the token's expiry were checked once for each HTTP request. Imports had the same gap.

**Fix.** `Batch` checks the suspension before each call, and `PatientImport` before each line; concurrent lines share a lookup. No step of
any call starts after its token has expired: the request gets 503, so that the caller repeats it with a new token. A call that resumes its
own caller only reads the directory, because in the directory's queue it could follow a suspension that overtook its check.

**Test.** `BatchTest.noCallStartsAfterTheSuspensionOfTheCaller`,
`SuspendedAdministratorTest.requestThatWasAdmittedBeforeTheSuspensionNeitherImportsNorResumes`, and the case `batch_after_suspension`.

**Cost.** One directory read for each call of a batch, on a node that holds no serving lease; not measured.
