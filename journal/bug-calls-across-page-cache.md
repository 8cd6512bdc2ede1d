# K2, K5: calls that were pending in the back/forward cache lost writes

A developer (a model) suspected the first two from the code, and another reproduced all four with a store that the test suspends.

| Bug | Cause | Fix |
| --- | --- | --- |
| `replaceWrite` withdrew the held write, and then refused the edit as if the store were wiped. | After any return, it took a missing local copy of the held write for a wipe. It checked only after the withdrawal. | It uses the owner check of `write`, before and after the withdrawal. |
| A forced `wipe` that was not awaited continued after Back, and erased the unsent writes of the page in between. | `force` applied to whatever the store had at the commit. | It is ignored if a return since the call has found a new key. The wipe then throws as one without `force` does. |
| A patient whose removal or wipe was aborted by `pagehide` was shown again after Back. | The closed store could not set its marker, and the return dropped the deferred removal. | A marker that could not be set counts as set at the return. |
| In both clients, `replaceWrite` threw after it had queued the edit, so the application saved it twice. | The held write's deletion is a second transaction, which can fail. | The listeners get that error, and the call returns the key. |

**Test.** The last seven tests of `hiding.test.js`, of which one is a control, and `SyncClientTest.replacementSucceedsIfOnlyTheDismissalFails`.

**Cost.** After an aborted removal, the returned page hides its teams until they are pulled. A forced `wipe` in a `pageshow` listener is refused once if the other page has left unsent writes.
A `wipe` that the page's end interrupts still erases nothing, as in a killed process.
