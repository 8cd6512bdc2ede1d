# A resync page without data made the clients of 0.3.0 erase acknowledged writes

Found by an independent tester (a model), in 12 of 12 tablets. After a revoke, a new grant and a restore, an acknowledged note was lost without an error. No release had it.

- **Cause.** [A fix](bug-gaps-of-late-pages.md) gave a team's resync a page of its own, for every version of both libraries. Those of 0.3.0 take a resync without a state for one without a token, and erase the writes that they keep for a replay.
- **Fix.** Only libraries from 0.4.0 on get that page. Earlier ones hold back no page, so it costs them nothing.
- **Limit.** If the token expires between the two pages, a current client erases its text of a held write, as after any resync without a token. The server keeps the write.
- **Test.** `cases/answers/pages_for_late_page_rule`
