# Work that never finished

Release 0.2.0 had four faults in which a node stayed healthy while a request could not end. Figures are single runs on three shared cores.

## Pages that aborted each other

Page memory was counted after a build, and above the budget the oldest page was aborted, whether or not its reader had stalled. A JSON page
waits for a worker before its first byte, so it was withdrawn, built again, and aborted the next. Of 250 concurrent pulls of 1 MB pages on a
heap of 1 GiB, 164 timed out after 20 s.

| Option | Decision |
| --- | --- |
| Reset the aborted reader | Its retry does the same work. |
| Only shrink JSON pages | It moves the threshold. One large state does not shrink. |
| Reserve before waiting in the page queue | Waiting pages would fill the budget, and it would replace that queue's order. |
| One queue for memory | A few slow readers of large states would block every live page. |
| **Reserve at the build, in two size classes, and abort only stalled readers** | All 250 got 200, in 0.3 to 0.8 s for each of five rounds. The changes were not measured separately. |

The reservation includes the JSON text, which was held weakly and encoded again after a collection. A page or an administrator's read whose
build outlasted the lease was also built again; it now waits for the next lease. The cost is that stalled readers keep their memory for 2 s.
A reservation is the page's raw size, plus an estimate of its text. It becomes the payloads' real size after the build.

## An image that outlived its pages

The cache key of a large patient's image lacked the content ID, so it survived a takeover. The key has it now, and an image whose cut fails
is evicted, which would also end any other loop of this kind.

The simulation had missed it for two reasons: no patient had pages, and a loop that a later write ends violated no check. Seeds now have
small pages, and a pull fails a seed after 200 attempts at one page. That did not find the bug in 500 seeds, because the next write came too
soon. A last phase without writes moves every home to its mirror between two reads, and seed 74 finds it.

## Handoffs behind an unavailable partition

| Option | Decision |
| --- | --- |
| Divide the export window by destination | One large patient fills any share, and two stopped nodes take the majorities of several partitions. |
| Drop an export after its first failed call | Each queued handoff would still hold the window for 8 s. |
| **Drop it after 2 s without a commit if others wait, and mark the partition** | The partition's other handoffs leave the queue at their turn, and share one probe. |

## The disk that a revoke needs

The guard counted a stopped replica as one with free space. Counting it as short would fix a cluster of three nodes only: in a larger one,
partitions with two other healthy replicas go on filling the same disk, and so do mirrors from partitions that the node does not hold. The
rule is therefore about the node. Leaders answer its announcement with whether they need it.

Refusing writes at any single shortage would also cover a second failure that comes after the disk is full. It was rejected, because one
full disk would then stop writes that a healthy majority can take. A first version kept the requirement for 4 s to bridge elections, and
resumed writes later than the existing test allows. Nodes now announce the end of a shortage.
