# R7: a revoked device erased a write that an undeclared restore had lost

The [fix of T5](bug-move-erases-replay-copy.md) knew it, and a developer (a model) reproduced it in both clients.

**Cause.** `device_revoked` erased the applied and held writes at once. If no cursor is from the lost history, only a status call shows that the server lacks one.

**Fix.** That removal only ends their retention. The status call that follows erases them, or has a lost one replayed, which the server holds as `device_revoked`. If the removal or that call has no valid token, nothing can be replayed, and they are erased at once.

**Test.** The fixture `revoked-device-replays-lost-write`, and the case `revoked-device-loses-replay`.

**Cost.** A revoked device with a valid token keeps the hidden text of its own writes until that call is answered, and confirms nothing until then. Its copies are erased as before.
