# R10: a jump of a tablet's clock erased the writes that it kept for a replay

A developer (a model) suspected it from the code, and another reproduced it in Java, Node.js and Chromium. The clock jumped by 4 days, in either direction, after a note was applied.
The next pull erased the retained note, and a restore then lost it.

**Cause.** The 72 hours were the absolute difference of two readings of the wall clock.

**Fix.** `RetentionClock` also takes the server's time, from the header `Date`. A retention starts at the later of the two times and ends by the earlier one, so it is never short while one clock is right.
A start that is ahead of both clocks is replaced by the present. The server exposes `Date` to pages of other origins. No stored format changes.

**Rejected.** Counting only the measured uptime: a browser that is open for an hour a day would keep writes until their keys expire. The server's clock alone: one wrong node would erase the writes of all its tablets.

**Test.** The case `clock-jump-loses-replay`, and the fixtures `retention-with-wrong-clock` and `retention-after-clock-correction`.

**Cost.** A clock that is wrong lengthens the retention by its error, up to the limit of 10,000 writes. Before a client's first response since it opened, the wall clock alone decides. No pull expires a write then,
but a forward jump still ends the retention of a removed patient's writes if the token is missing too.

## Replays of expired keys

It was also suspected that a replay applies a write twice once the server has forgotten its key. On a real cluster whose clocks were advanced by 20 days, and that was then restored from disks, both clients replayed such a write.
The server held it as `key_expired` with the action `copy`, the chart kept a colleague's later value, and the tablet's queued note was applied. So it applies twice only if a reviewer copies it.
The client cannot leave it out, because an expired key does not prove that the write has survived.
