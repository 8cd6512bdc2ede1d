# T80: a checked exception of the token supplier was uncaught

Found by an independent tester (a model). A Kotlin lambda's `IOException` ended its thread, and the request waited for the timeout.

**Cause.** `TokenSource` caught only `RuntimeException`.

**Fix.** It catches `Exception`, and the request uses the last token.

**Test.** `TokenTest.usesLastTokenIfSupplierThrowsCheckedException`, and the case `token-supplier-checked-exception`.

**Cost.** None.
