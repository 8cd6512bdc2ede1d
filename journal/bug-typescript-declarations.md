# T83: the packed TypeScript client needed `skipLibCheck`

Found by an independent tester (a model). The example of the manual did not compile with the default options.

**Cause.** The declaration of `isRetained` destructured a member that `stripInternal` removes.

**Fix.** It no longer destructures its parameter.

**Test.** `sync-client.test.js` compiles the declarations. The case is `typescript_declarations`.

**Cost.** None.
