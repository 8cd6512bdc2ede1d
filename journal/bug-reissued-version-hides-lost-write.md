# T7: a reissued version hid a lost write

Found by an independent tester (a model). After an undeclared restore, a write of the user's second device got the lost write's version, and that write was never replayed. The journal knew it as J24.

**Cause.** A change has no key, and the clients compared only its user and its records. They did not compare a state at all.

**Fix.** An applied write whose change has other operations, or whose values a state lacks, gets a status call. The client replays it if the server does not know a key that is under 14 days old.

**Rejected.** A replay for each difference would repeat every write whose JSON the server normalizes.

**Test.** The fixtures `version-of-other-device`, `state-lacks-applied-write` and `forgotten-key-of-lost-patient`, and the case `reissued-version-hides-lost-write`.

**Cost.** A status call for such writes (not measured).
