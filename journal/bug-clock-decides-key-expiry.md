# A tablet's clock decided whether the server had forgotten a key

The simulation found it (invariant I6, in seeds 83 and 3354 of two development commits). A tablet was offline for over 14 days, so the server had forgotten the key of its applied write,
and its clock was then set back by weeks. A status call answered `unknown`, and the client replayed the patient. The applied write returned as held
(`key_expired`), where a reviewer could apply it a second time. Reading the code showed the reverse too: with a clock 14 days ahead, or after 14 days offline, a write
that an undeclared restore had lost was not replayed.

**Cause.** Both clients took an unknown key for lost if it was under 14 days old by their own clock. Only the server knows what it has forgotten.

**Fix.** An `unknown` status has `"mayHaveExpired": true` under the rule that would hold a push of the key as `key_expired`. Both clients replay an unknown applied write
unless it has that member.

**Wrong guess.** Seed 3354 was first taken for a fault of the model, and I6 was relaxed. That is undone.

**Test.** `WriteStatusTest` and `PushFormatTest` for the server. The fixtures `forgotten-key-with-clock-set-back` and `lost-write-with-clock-ahead` for both clients.
The server's answer in `forgotten-key-of-lost-patient` has the new member. Both seeds pass with the fix on the commits where they failed.

**Cost.** One optional member in the response, and the author in the request between nodes. No stored format changes. An older server never sends the member, so a
new client replays a write whose key that server has forgotten, and it is held. Speed was not measured.

The 72 hours for which a client retains an applied write had [the same dependence](bug-clock-jump-ends-retention.md).
