# A reader can have a part of a released group

Found by an independent tester (a model). After an interrupted sync, both clients showed 4, 12 or 20 of 40 released writes of 200 kB. A mirror team's pull ended with `hasMore: false` after 1 of 2 writes of 600 kB,
while the release was not acknowledged yet. No write is lost or split, and the next sync completes the group.

**Cause.** Each released write is a change with its own version. Neither a feed block nor a message to a mirror says that the next change belongs to the same group.

**It is a known issue,** and `ReleaseDeliveryTest` expects both failures. No option was built:

| Option | Obstacle |
| --- | --- |
| One change for the group | A change is never split, and a group can have 64 MiB. Each write's result also names its own version. |
| Pages never end inside a group | The planner does not decode stored blocks, and a page would lose its bound. |
| A mark on each change but the last, and clients that hide an incomplete group | It fixes both, but changes the blocks, the mirrors' messages and both clients' stores. |
| A mirror applies a release as one message | It changes a message, fixes only the mirror, and needs the mirror to apply one entry in parts. |
