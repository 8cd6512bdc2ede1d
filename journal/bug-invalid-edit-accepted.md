# T82: invalid edits were accepted and rejected later

Found by an independent tester (a model). Java accepted an operation that sets one field twice. A second tester found that TypeScript accepted a `JsonText` of 65 levels.

**Cause.** The clients' validation lacked these two rules of the server.

**Fix.** `Edit` refuses a repeated field. `JsonText.of` adds the depth of a `JsonText` to that of its position.

**Test.** `EditTest.refusesFieldThatIsSetTwice`, `sync-client.test.js`, and the case `repeated-field-accepted`.

**Cost.** None.
