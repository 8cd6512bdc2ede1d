# The console's manual promised a check that the server does not make

An independent tester (a model) found it. While a release was in transit, a correction of the same dose was held in a group of its own. The release was applied, although `docs/operations/console.md` said that the server refuses it.

- **Cause.** That sentence came with [the server's check of records](bug-release-after-change.md), and was not in a release. Only the dialog looks at held writes outside the group.
- **Change.** The sentence now names what the server checks. No code changed, and no check was attempted.
- **Why.** The outcome equals that of a correction that arrives just after the release, which no check can prevent. In both cases it stays held, and a correction that depends on the first write still prevents the release.
