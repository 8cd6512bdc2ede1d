# Suspensions, shared devices, legal holds and identity providers

A trial as a new customer found that a roster sync undid a leaver's revokes, that a shared tablet needed one revoke for each user, and that
Keycloak gave `admin` to any account that asked. The rejected options below were reasoned about, not built or measured.

| Decision | Chosen | Rejected |
| --- | --- | --- |
| Suspension | The user's directory entry revokes every membership and keeps the roster's teams aside. Teams, fences, cursors and clients see ordinary revokes and grants. | A flag on each member needs a new check on every path, and a new removal reason in released clients. |
| Shared device | A directory operation tells every partition, and fences all of them. Each keeps a sorted list of interned IDs. | Revoking it for the users in the device registries misses a user who has a token on the tablet and has not pulled yet. A list in the controller reaches nodes by heartbeat, so it has no fence. |
| Legal hold | A field of the patient's directory entry, where purges are already ordered. It has its own scope, so a purge job cannot release it. | A check before the purge is submitted races with the hold. |
| Role claim | No default with a JWKS. | `scope` as the default keeps the escalation. `roles` as the default takes away administrators' rights silently at an upgrade. |
| A suspended reviewer or administrator | After the directory's commit, every partition commits a command that changes no state, and awaits its fence. The command aborts the user's transmissions, and drops the replica's cached result of the directory lookup, without which the gate refuses. Any open gate with that result also admits the user's other calls. | A lookup before each call, which was the first version for reviewers, does not stop a running read. It would add an eighth round trip to a revoke, and make every call depend on one partition. A replicated set in each partition needs a migration and an entry in backups. |
| Devices in the purge of a write | The key's outcome keeps the author's hash, which selects its stores. They are pending until they confirm the loss of the patient. | A removal event in the feed would let a cursor confirm it, but takes a version and a new event. |
| Wider IDs | Only for users and devices. | Released clients refuse a team list with other characters. |

The revoked devices stay in memory: a reference for each device and replica, and one string for each device and node. A check is a binary search.
Claims and roles are read only when a token enters the cache.

`KeycloakIT` took 42 and 44 s on three shared cores, most of it Keycloak's start.
