# T2: a form without a copy overwrote imported values

Found by an independent tester (a model). A form on an offline admission replaced an imported "penicillin" with "none known", without a hold.

**Cause.** "No copy" and "the imported copy" both have version 0. The server told them apart only by `createPatient`, which a later save lacks.

**Fix.** A form from a copy has a history. So `BinaryPushParser` treats base 0 with `after` and without a history as an author who has seen nothing. That also covers queued writes and clients of 0.3.0.

**Rejected.** A new flag would leave deployed clients unfixed, and a server of 0.3.0 would reject it. In JSON `history` is optional, so the rule would hold the writes of existing programs.

**Test.** `BinaryPushParserTest.marksPatientAsUnseenIfFormHadNoCopy`, and the case `admission-form-overwrites-import`.

**Cost.** Binary and JSON pushes differ in this rule. A Java write to an unchanged import is held needlessly if its form was opened between a gap and its repair.
