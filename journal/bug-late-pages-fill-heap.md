# The late pages of many teams filled the heap of the Java client

Found by a developer (a model), from a cost that [an earlier fix](bug-gaps-of-late-pages.md) had recorded. No release had it.

- **How it showed.** A tablet had 100 teams with 1 MB each. A proxy delayed each page by 1.6 s, and answered pulls without a token with 503. The client ran out of its heap of 96 MiB. Without the 503, the same sync succeeded.
- **Cause.** A team kept its [late page](../docs/reference/api.md#late-pages) after a failed confirmation, and gave its connection to the next team, which downloaded another.
- **Fix.** Only the 8 newest late pages without an open request are kept. The newest include those whose confirmation the end of a sync has cancelled.
- **Cost.** A discarded page is downloaded again.
- **Test.** `ManyTeamsTest.keepsOnlyTheNewestLatePagesWhoseConfirmationFailed`
- **TypeScript.** It is unchanged. With over five teams it starts each with a page of 16 KiB, and the same run added 8 MiB.
