# A moved patient returned to older values if the new team's state arrived after the removal

An independent tester (a model) found it in all clients. A patient was in two of a tablet's teams, and the second team's state was in transit while the first delivered a
corrected dose and then the removal. The tablet showed the dose from before the correction, also after a restart.

**Cause.** The [fix for shared patients](bug-older-copy-of-shared-patient.md) stored a removed copy's version only in the complete copies that existed at the removal.

**Fix.** A removal also marks partly received states, and the client keeps the version in memory for a copy that arrives later from another team. A state that replaces an outdated copy inherits its mark.
Memory is enough, because no page in transit outlives the client.

A second tester found a gap: a team that removed an outdated copy counted as the source of the version that this copy had only inherited, so its next state was shown. An inherited version now applies to every team.

**Rejected.** Applying that version to the same team's next state. A resync after a restore would then hide every patient that lost a change for one more pull.

**Test.** The fixtures `older-copy-after-removal` and `older-copy-after-two-removals`. The tester's script, which delays one team's bytes in a proxy, passes too.

**Cost.** One map entry for each removed patient, until it returns or the client closes.
