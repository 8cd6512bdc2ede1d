# Thresholds of `c9bbec8d`

The manual described every controller with its constants, and had grown to 70,000 words. Operators could act on none of those numbers, and each change of the tuning outdated some.
It now states what each mechanism does. This file keeps the constants, and the reasons that were given for them, as they stood at that commit.

## Memory, storage and load

### Heap

The heap is three eighths of the machine's memory unless `EPOCHSYNC_JAVA_OPTS=-Xmx3g` sets it. A node does not start with less
than 384 MiB. One pool of 85% of the heap grants each consumer its bytes, and a node does not start if settings make the grants exceed it. The rest holds connections,
verified tokens, teams, the boundaries of stored pages and blocks, the removals within the retention and the data of short jobs, and is the collector's reserve.

Each shard has an equal part of the grants for its partitions.

| Grant | Share of the heap | Content | When it is full |
| --- | --- | --- | --- |
| `blocks` | 2.4%, plus all that the rows down to `pushes` do not use | The keys of built blocks and states, and those too large for the cache | Eviction |
| `rosters` | 14.4% | Pages of rosters, directories and other stored maps | Eviction |
| `indexes` | 4.2% | The objects of the patient indexes | Eviction |
| `images` | 1.8% | Decoded patients | Eviction. A patient with over 1 MiB of unflushed writes stays if those make up half of it, because they count towards `checkpoints`. Otherwise only the last used one stays, until another load exceeds the grant. |
| `json` | 1.2% | The JSON text of pages | Eviction |
| `checkpoints` | 14.4% | The teams' segments, messages between partitions, and other changes that are only in the log | The largest segments are flushed. Then bulk writes wait. From seven sixths, or twice that on a full disk, committed entries wait in the log until checkpoints have caught up. |
| `log` | 4.8% | Raft entries | From half, entries are read from disk. Then writes wait. |
| `transfers` | 1.2% | Patients of up to 1 MiB that move between teams, and batches of messages above 16 KiB | Further ones wait. |
| `pages` | 6.0% | Pages and administrators' reads with their JSON text, from before their build until the reader has accepted them | Pages shrink. Then further ones wait, and get 503 after 8 s. While any waits, readers that have accepted nothing for 2 s are reset. A larger response runs alone. |
| `responses` | 1.8% | Other unsent responses | The reader that has stalled longest is reset. |
| `requests` | 5.4% | Bodies above 4 KiB of unanswered requests | 503 |
| `pushes` | 2.4% | Parsed pushes | 503, for bulk pushes first |
| `work` | 7.8% | The patients that jobs have decoded | Further jobs wait. A larger one runs alone. |
| `keys` | 7.8% | Administrators' idempotency keys | 503 |
| `buffers` | 3.1% | Arrays that threads reuse | A thread allocates one for each use. |
| `snapshots` | 6.3% | The keys of the rows that change while snapshots are sent | That snapshot starts again. |

#### Jobs

A job reserves its bytes from `work` before it decodes a patient: the loads of pushes, status calls and listings, reviews, releases, export pages, large
folds and large handoffs. Operations of up to 1 MiB and larger ones each have half of a shard's part, and at least 8 MiB, so a large patient delays no ordinary write.

Committed releases go first, and then the oldest operation. A job that does not fit starts when no other of its half is running. It takes the excess from `images`,
from what `blocks` has borrowed, and from the collector's reserve. The largest patient needs about 150 MiB for a load or a fold, so with `threads.shards`, leave each shard 384 MiB of heap.
A fold that waits for disk space, or a handoff that waits for its recipient, delays only further folds or handoffs.

#### Releases

A group of held writes of any size can be reviewed and released with the smallest heap, whatever the heaps of the other replicas.

| Step | Memory | Cost of a large group |
| --- | --- | --- |
| The leader plans it. | 8 MiB of writes and records at a time. A write counts 192 bytes more than its data for each record. | Above that size, a worker plans it, and starts again if the patient gets a write. If the call gets 503 meanwhile, its repeat uses the finished plan. |
| Each replica applies its one log entry. | A ninth of `checkpoints` at a time, with checkpoints in between | The partition's reads and writes wait until the last part. Tablets then receive its writes one by one. |
| A review is sent. | As the plan | It is read from the store while it is sent. If a fold of the patient intervenes, the connection is reset. Repeat the request. |

`GET /v1/admin/patients/{patient}` holds the records in memory once.

#### Idempotency keys

About 200,000 keys fit with the smallest heap, and 550,000 in each GiB. A call with
a new key gets 503 from the following share of the grant, until keys expire. A batch and an import have one key each.

| Call | Share |
| --- | --- |
| A team's creation or a reviewer's decision in a batch, which adds its own key | 1/2 |
| A call or batch without a revoke, suspension or purge | 3/4 |
| A device's revoke in a batch, which adds its own key | 7/8 |
| A revoke, suspension or purge, or a batch that has one | All |

#### Segments

A replica appends each change to its team's **segment**, and a checkpoint stores only the new bytes. A **flush** later
writes them to the rows of their patients. Segments fill up to four ninths of the `checkpoints` grant, two thirds during an
import and eight ninths in a storm, so a larger heap makes flushes rarer and writes cheaper. The roster pages of unflushed patients stay
in memory, and a full `rosters` grant also causes flushes. A restart reads all segments, so do not divide a node's heap by more than four in one step.

A flush **folds** a long journal into its patient's rows, which holds the rewritten pages in memory. A checkpoint folds up to 8 MiB
of patients in its atomic write. Further folds follow it, large ones as jobs, and a restart completes them.

### Stored states

A stored state is sent only if it belongs to the patient's current admission, and includes every record purge and every change before the offset at which
the reader's feed continues. Otherwise a worker builds it from the patient's image and journal, in about 0.2 ms. A pull in JSON always gets current states.

- **A gained patient** arrives folded. The records in an image have the encoding of a `STATE` frame, so they leave any replica in one read.
  A reader who lacks all arrivals of 16 aligned access epochs gets them as a bundle, which is cached and takes 25 to 40% fewer bytes.
- **A resync** gets bundles of about 30 patients, which take half the bytes of single states, or two thirds with clinical text. It reads those of the team's last **pass**,
  leaves out the patients that have gone, and replays the feed from there. That adds at most 2 KB to the 3.3 KB of a patient of the reference workload.
  It builds the bundles for a user who joined long after the pass. Patients above 256 KiB, and all for a 0.4.0 library, are built singly.
- **A pass** stores the bundles of one team with at least 256 patients. The table has its triggers. None runs in a storm, while pages wait or without disk space, and a sweep deletes the bundles of its teams.

| A pass starts | On the leader and its successor, after a minute without bulk load and below half of the CPU | On the leader, under any other load |
| --- | --- | --- |
| The raw size of the later changes, against that of the patients | 1/12, about 19 changes for each patient of the reference workload | 1/4. Resyncs use the bundles up to 1/2. |
| The part of the retained feed that precedes the last pass | Below 1/4 | Below 1/8. Resyncs use the bundles down to 1/16. |
| A grant, after more changes than the team has patients | Yes | Yes |
| Arrivals and removals | An eighth of the patients | No |

Under load, the successor starts a pass when resyncs can no longer use its bundles. Any further replica runs none, and deletes those that it has from an earlier role when one is due.

### Cache

Built blocks, built states and the tables of patient indexes are outside the heap, in `limits.cacheMegabytes`.
Each shard has an equal part, and one value can take a quarter of that. Blocks and states use what the indexes leave, and the states of resyncs
displace at most a quarter of it. An evicted value keeps its memory until the pages that contain it have been sent.

While no page waits, a node filters the blocks that a registered device has yet to read. The teams that it leads come first, and get one
build at a time in each shard during a burst of reassignments, below three quarters of the machine's CPU. The teams that it follows get the
remaining memory, and are filtered only below half of the CPU.

### Patient indexes

A leader decides a write from the patient's **index**: hashes of its keys and records, and who last changed each field. One of the reference workload
has about 4 KB. It keeps about five days of history, and a write from an older version loads the whole patient. Without it, a worker first scans the patient's rows once, which costs as much as 20 writes. A push loads all that it lacks together.

Every replica keeps indexes, in up to two thirds of the cache, so that a new leader loads nothing. A follower adds its writes to an index only when it
flushes them or begins to lead. If memory is short, the third replica of a partition drops its indexes first, then the leader's successor, and only then
does the leader trim their history. A node loads them in the opposite order after its start, while no catch-up waits.

### Spans

Each replica merges a feed's stored blocks of 2,048 changes into spans of up to 16,384 changes and 512 KiB, which replace them on disk and
take a fifth fewer bytes. A reader also receives the part of its first span that precedes its cursor, so spans end near the cursors of
offline devices, which the times of their last pulls give. Each shard runs one merge at a time, followed by a pause as long. It waits during a storm. Under longer bulk
load, it merges only feeds that have grown by 32,768 changes. A span is deleted when the horizon has passed all of it.

### Native memory

| Consumer | Bound |
| --- | --- |
| RocksDB | 192 MiB of memtables, and a cache of 128 MiB for blocks, indexes and filters |
| Encrypted output for clients | About the `responses` grant, then 4 KiB for each further stalled reader |
| Output for peers | 64 MiB for each peer that does not read |
| The lease watchdog, a second process | About 50 MiB |

The JVM's code, threads and collector tables come on top. Leave the remaining memory to the kernel's page cache.

### Warm-up

After each start, a node runs four small storms against three private nodes in its own JVM, so that its code is compiled before a real storm.
They have made-up data, their own keys and metrics, and ephemeral ports on 127.0.0.1. A second process sends the requests.
`warmUp` turns this on or off, and `EPOCHSYNC_LOG_LEVEL=DEBUG` shows their log.

| | |
| --- | --- |
| Start | When the node has been ready for 3 s, and its state and HTTP threads have needed less than half of its cores, and at most 50 tablets have caught up at once. A storm stops when that no longer holds, and is repeated up to twice. No request, vote or readiness check waits for it. |
| Cost | Three to four minutes of CPU time, at the lowest priority, and 400 MB for the second process. The node's resident memory stays about 300 MB higher. The process's own metrics, such as CPU time and heap, include it. |
| Files | In `/dev/shm`, or in `java.io.tmpdir` if only that has 1 GiB free. They are deleted at the end, also if the node is killed. If both processes are killed, the next start deletes them. |
| Requirements | That space, 160 MiB of the heap's pool, 1.5 GiB of memory beyond the heap and the cache, and 6,600 free file descriptors. Without one of them, the node logs a warning and omits the warm-up. |

In a rolling restart shortly before a shift change, wait until `epochsync_warm_up_pending` is 0.

### Disk

One RocksDB holds the rows of all of a node's replicas. The thread `compaction` merges the files of each partition in tiers, and
those of its segments and bundles separately.

| | |
| --- | --- |
| Size | One copy of the reference workload has about 51 GB: 38% patient images, 40% their journals, 12% feed blocks and 2% segments. Bundles add 20% on two of the replicas. The log comes on top. |
| Deleted and overwritten rows | They stay until their partition has grown by one to two thirds, or until a sweep. |
| Free space | Merging a partition whole needs its size. Without that, only its newer files are merged, and a sweep waits. Keep `limits.minFreeDiskMegabytes` above the size of the largest partition. |
| Rate of compaction | 16 MiB/s. It is 128 MiB/s while less than 40% of the machine's CPU is busy or a checkpoint waits for a flush, and otherwise 2 MiB/s from 85% and in a storm. It doubles with each flushed file beyond 8 that is not merged yet, and checkpoints wait at 48 such files. |

### Background work

A shard is in a **storm** while its queued writes, imports or pages wait, and up to 5 s longer. So is every shard of the cluster from when that holds for over a third of the nodes, until
it holds for an eighth. Passes, merges of spans and sweeps then wait, compactions run at their lowest rate, and only memory or the size of the log causes a checkpoint.
A storm ends after 60 s at the latest, and each second without bulk load restores three of those, so background work gets at least a quarter of the time.

### Live and bulk writes

A mutation counts 256 units of work, each operation 32, and each field or name in its `after` or policies 8. A push of up to 3,072 units and 64 KiB, in a body of
up to 128 KiB, is **live**: about 9 ordinary mutations, or one with 340 fields. Any other push, and every import, is **bulk**. Bulk work is
cut into commands of about 128 Ki units or bytes, which wait for admission before they enter the log, so live writes overtake them.
A mutation is atomic and is never cut: those with 170,000 fields or 200,000 operations delayed other teams by 0.2 to 0.5 s, with three
nodes on 4 shared cores.

One limit per shard, from 32 KiB to 1 MiB, bounds the bulk writes that are being parsed or committed. It grows while writes wait and the median live
push takes under 75 ms, and shrinks otherwise. While the waiting pushes would wait for more than 8 s, it is at least 320 KiB.
With distant replicas or slow disks, the target is 45 ms above that median without a backlog, and each of its milliseconds beyond 80 adds 4 KiB to the 320.
A slow partition gets one limit's worth of work, and stops counting for the others after 0.5 s, or four times the mean commit time if that is longer.

Waiting pushes of one team start together, unless the queue's oldest has waited for 8 s.

A push has 19 s. What has not started by then, or when its connection closes, is canceled, on other nodes too. A node whose queue has been busy
for 5 s refuses a push that it cannot start in time, with a `Retry-After` of up to 10 s. A push that has a final result for any mutation
gets status 200, and `retry` for the rest.

### Catch-ups

A node limits the tablets that wait inside it, with a bulk push, a catch-up or a resync. The limit is `limits.maxCatchUps` in the first 5 s of a burst.
Then it is the number that the node serves in 6 s, and at least an eighth of that setting. A tablet counts for as long as its pull waits for the node, and otherwise for 15 s at most.
It stops counting when its link has blocked one page for a second, or the response for 5 s. So neither an unavailable partition nor slow links block others.

Each further tablet gets 503 `queued`, a pull after its removals. The node admits them in the order of their first attempts, and `Retry-After`, from 1 to 60 s, is its estimate of their turn.
A waiting tablet needs no connection, and keeps its position for three minutes without a request. The libraries carry it to other nodes too. Below half of the limit, any tablet starts at once. At a limit of 1, an overtaken tablet can start as a second one.

Live writes, polls, priority patients and administrators are never queued. An admitted tablet's further requests, pulls at a follower and those from a cursor of the last three minutes start up to twice the setting.
While tablets are queued, the leader treats a pull from such a cursor as `live` for up to 32,768 changes and 16 pages, unless its tablet has recently been queued or admitted.

### Connections

Above `limits.maxConnections`, a node resets the connections that have been idle longest.

| The connection's last use | It may be reset after | Its idle time counts less by |
| --- | --- | --- |
| A catch-up whose pages TCP has acknowledged | 0.25 s | |
| A request that got `queued` | 0.25 s | 10 s |
| A request with an administrator's or a reviewer's token | 2 s | 600 s |
| Any other, also a step of its handshake | 2 s | 30 s |

At most 257 new connections are accepted ahead of those resets, and further ones wait in the kernel's queue. While 90% of the connections have a request in progress, new
bulk pushes, catch-ups, streams and long polls get 503 `overloaded`, a pull after its removals. `Retry-After` is then a quarter of the time for which that has lasted, from 1 to 10 s.

### Classes of pages

| Class | Pages | Order for a build and for the node's link |
| --- | --- | --- |
| `live` | Priority patients, and the first four of a pull that lacks at most four changes for each of the team's patients. That limit is at least 1,000 and at most 32,768. | Ahead of all that have waited for less than 15 s. |
| `catch_up` | Those of any other pull from a cursor, until it is current | In the order of the requests |
| `resync` | Those of a team's download | Each page waits again, and its build yields to the others. |

Pages above 16 KiB share an **egress window**, so that they do not fill the network's queues ahead of live writes. Each HTTP thread has
as many unacknowledged bytes as it sends in 25 ms, at least 1 MiB and at most 16. The readers of one IP address get 1 MiB of them. While TLS handshakes wait, pages get a sixth of that thread. After
a burst of connections, the newest and the oldest handshake start alternately. Bytes count for 30 round trips at most, so the window does not protect a slow link whose round trip takes only microseconds.

### Moving readers

A node estimates when its catch-ups will end from the changes and gained patients that all its shards have yet to send, its waiting pushes, the time in which no build has ended, its number of shards and its speed.
While that exceeds 0.6 s, and it needs all its cores or many readers wait, it offers readers to the other replicas of their partitions, ten times a second. A replica accepts work until its own estimate,
with the readers on their way, reaches 0.75 s or half of the other node's. It answers when it has a lease. So pulls move only to a node that is about to be idle.
Resyncs have an estimate of their own, which includes that of the catch-ups. Those of a team with stored bundles move only between the leader and its successor, and only with 400 states to go.

Binary pulls that are not `live` and have at least 1,000 events or 100 states to go move by team, so that one follower builds the team's blocks or states. Teams that the leader has not
built go first, and only a team with 32 waiting readers is split. A smaller one stays if it is most of the node's work. A response that has not started gets a 421. Any other ends after
a page, and the next pull gets the 421. A follower that turns out to be slow moves readers in the same way, also to the leader.
Each node moves a reader at most once a minute, so none moves in a loop.
`epochsync_moved_readers_total` counts the moves.

### Quotas

| Key | Default | Reason in the result |
| --- | --- | --- |
| `limits.createdPatientsPerDevicePerDay` | 10000 | `created_patient_quota` |
| `limits.heldWritesPerDevicePerDay` | 50000; a write counts once for each 4 KiB or part of it | `held_write_quota` |

A mutation past a quota gets `retry`, and so do the later ones of its patient. Both client libraries keep them queued, push
the writes of other patients at once, and end `sync` with an error that names the quota. A device's day starts at its
first use of a quota. Each node counts by itself and in memory, so a device can use the quota once on each node, and
a restart renews it. Administrators have no quota.

### Shortages

| A node lacks | When | Earlier alert |
| --- | --- | --- |
| Disk | Less than `limits.minFreeDiskMegabytes` (1024) is free. | `EpochsyncDiskFilling`, below 5 GB |
| Memory | The grants from `rosters` to `pushes` use more than 60% of the heap, or a full collection leaves more than 85% of the heap in use. | `EpochsyncMemoryLow` |

A user or group quota does not show in the free space. A node whose store exceeds one exits, so limit the size of its volume instead.

In a shortage, a node logs the cause and sets `epochsync_shortage`. A node that lacks disk is **required** while some partition has no majority
of other replicas that keep up and have disk space, for example because a node is down.

| Condition | Partitions that refuse new data |
| --- | --- |
| A majority of a partition's replicas have a shortage. | That one |
| A required node lacks disk. | All that have a replica on it |
| It has also used half of the space between the limit and 256 MiB. | All, because their mirrors and handoffs reach that node |
| A node with less than 256 MiB has missed log entries of a sixteenth of its free space above 64 MiB. | All that have a replica on it. They get no mirrored writes, and a reassignment's copies for further teams wait. |

Their pushes, imports and releases get 503 `overloaded`, and `detail` names the nodes and causes. Reads, access changes and purges
continue, and writes resume by themselves.

A node that is not required can fall below 256 MiB of free disk. It then postpones its sweeps. It gets log entries only if a partition has no
majority without it or if they fit twice and a sweep is about to erase them, and none below 32 MiB. The table's last row keeps the space to catch up, so revokes continue if
a second replica fails. To resume writes, free space on that node, or stop it. A node that has missed more than fits, for example while it was down,
counts as failed, and stops no writes.

#### Copies of shared patients

Each further team of a patient stores its own copy of a write, also during a shortage. A push, import or release therefore reserves
that space first: on the nodes of each further team twice the write's size, and on the nodes that send it once more. Each node may
reserve an equal share of every disk's free space, less the limit of the table's third row (640 MiB by default).
If a partition has no majority without the nodes that lack the space, the request gets 503 `overloaded` with both sizes.
Nodes learn each other's space with their heartbeats, within two intervals: a second for up to 200 nodes. Without the controller, they poll the nodes that they write to, and reserve at most 1 MiB on each until it has first answered.
For example, an import of 7 MB into 64 teams needs about 4.7 GB free in a cluster of three nodes.

#### Reassignments without space

A handoff sends up to four copies at a time, and reserves twice their size in a third of the space above its floor. It waits
unless all its remaining copies fit above that floor.

| Handoff | Floor |
| --- | --- |
| Its copies exceed 4 MiB in total. | 448 MiB |
| Four copies do not fit, so it sends them one at a time. | 640 MiB |
| Its copies have up to 4 MiB in total. | 224 MiB |
| It sends the new home's copy, and a purge, a legal hold or the removal of a team waits for it. | 112 MiB |

While a handoff waits, its call gets 503 and the patient takes no writes. The teams that lose the patient get no more data at once. Administrators' reads,
status calls, the export, backups, sweeps, and the requests in the last row continue. If the home moves, reviewers' reads, decisions and dry runs get 503, and a status call can take 1 s longer. The reassignment finishes by itself when its copies fit.

## Placement

The controller applies these rules in order:

1. Replicas leave nodes that are dead, draining or being removed. A node whose disk lacks space or hangs, or that cannot reach a voter, gets one only if no other can, and none by the later rules.
2. A partition's replicas are in as many zones as possible. Give zones equal numbers of nodes: with three zones
   and three replicas, each zone holds a full copy.
3. Replica counts are even, and leader counts follow each node's speed.
4. A node that shares partitions with more than 8 others (16 with five replicas) swaps replicas until it has no more, or no swap helps. Repairs and growth cause that, and then move
   up to about twice as many replicas. A node that replaces another causes no swap.
5. A node whose load has exceeded 1.25 times the mean for 30 minutes swaps a busy leader, or else a busy
   replica, for a less loaded one. A shorter burst, such as a shift change, moves nothing, because a new leader starts with an empty cache.

A new cluster places its partitions in *copysets*: with three replicas, a node shares its partitions with 4 other nodes, or with up to about 8 if the nodes do not divide into equal groups of three.
Its writes therefore share packets in a cluster of any size. The leaders of a failed node go to those peers first, which pass others on within seconds.

A new team goes to the partition with the fewest teams and stays there. A cluster holds up to 200,000 teams.
configuration.md has the timeouts and the limits on moves.

### Slow nodes

The controller gives each node a *speed*, relative to the median node, and moves leaders until they are in proportion to it, also in a storm. An overload of the whole cluster therefore moves nothing.
The speed is the lowest of these values. It changes only when a value has left it by more than a fifth, so the usual differences between machines do not count.

| Measurement | Speed | Falls after | Rises after |
| --- | --- | --- | --- |
| The cores that it uses or leaves idle, times their rate in a short test, while it needs them all | The ratio, or that of the allowed cores | 2 s at 55%, 5 s at 70% | 10 s |
| The time in which its process is not paused | The ratio | The same | 30 s |
| A sync of its log takes 25 ms and 4 times its peers' | 0 | 20 s, and 2 s from 250 ms on | 30 s |
| A round trip to it takes 40 ms and 4 times that to them, and to the other nodes of its zone | 0 | 13 s, and 2 s from 250 ms on | 30 s |
| Its median live push takes 0.5 s and 8 times theirs, although it serves no more | Halved each time | 4 s, and 2 s from 1 s on | 30 s |
| Its waiting bulk pushes, plus 600 for each core | Divided by the ratio | 2 s at twice the median, 5 s at 1.4 times | 30 s |
| Its `epochsync_cpu_pressure`, from 0.2 on, which shows slower memory or busier partitions | Divided by the ratio | 1 minute at twice the median, 2.5 at 1.4 times | 1 minute |

A rise takes eight times as long in a storm. Each relapse doubles that time, up to 30 minutes, and a restart resets the speed. A node's work as a follower counts as a third of the mean leader count: among 12 nodes with 64 partitions,
one with 60% of the speed leads 3. It sends the waiting pushes of its other partitions to their leaders, and its pulls move by its backlog. The status has the cause as `slowReason`, and the controller's leader logs `Node N has 60% of the usual speed`.

A node below a third of the usual speed is **slow**. It hands over all leaders at once, and sends waiting and new pushes and pulls to the new ones, but serves a device that returns within a minute.
It keeps its replicas, and commits do not wait for it. One node becomes slow in 4 s, and at most a third of the nodes are. The log has `Node N is slow`.

While a node is down, or over a third of the nodes serve a storm, an import or a reassignment wave, each transfer must lower the higher load of the two nodes by 5%. Under such load, the swaps of rules 4 and 5 wait until no leader has moved for 5 minutes.

A node whose waiting pushes are a ninth above the median, by the table's measure, takes leaders only from a slow node. Under load, a node that lacks leaders gets up to 50% more, and at least one, every 2 s, and none while its pressure is above 0.5 and 1.5 times the median. A restarted node
therefore compiles its code on a small load. A stopping node gives its leaders to peers that have run for a minute, if it can.

## Scheduling

Each state thread and the worker pool have one queue for each class. The highest class that has not used its guaranteed share goes
next, or else the highest class with waiting work. A task on a state thread is short, so a live request waits for one bulk task at most.

| Class | Share | Work |
| --- | --- | --- |
| `CONSENSUS` | 30% | Peer messages, syncs of the log, and the entries and loads that a write waits for |
| `REMOVAL` | 5% | The start of a revoke, suspension or purge, `/metrics` and the console's files. One worker is reserved for it. |
| `LIVE` | 30% | Live writes, polls, short queries, the later steps of admitted bulk writes, and a follower's overdue entries |
| `BULK_PUSH` | 10% | The admission, parsing and loads of queued writes and imports |
| `BULK_PULL` | 15% | The pages of catch-ups |
| `RESYNC` | 5% | The pages of resyncs, and long reads of administrators |
| `BACKGROUND` | 3% | Work that no request waits for |

The workers' shares are those of half of `threads.workers` cores. Beyond them, the last three classes get only spare cores: their number of running
jobs halves while a state or HTTP thread has a backlog and waits for a core, and grows by one in each 40 ms otherwise.

## Replication

1. The leader appends the entry to the node's log buffer.
2. When the log thread starts to write that buffer, the entries of all groups leave in one frame per peer.
3. A follower acknowledges after its own `fdatasync`. Votes wait for a sync in the same way.
4. The entry commits when a majority has synced it. Each replica applies it once it is committed and on that
   replica's disk. The leader then answers.

While three or more groups write at once, a node starts about one sync every 3 ms. A single writer, or a
batch of 256 KiB, does not wait. Above half of the machine's CPU the interval grows, to 10 ms at three quarters. The node then sends one frame to each peer after each
sync, with its acknowledgements and calls. Each leader proposes its waiting commands as one entry just before that frame, and syncs it while the followers do. A frame waits at most 1.5 intervals for a slow sync. Followers learn the commit index with the next entry, or within 60 ms.

A follower applies at once while it serves a reader, and otherwise in batches, within 150 ms. While catch-ups wait on its
node, it postpones applying for up to 30 s, 4 MiB per group and 64 MiB per node. The entries are synced as usual. It applies
them behind live writes when the catch-ups end, a reader arrives or three quarters of a limit are used. A follower that becomes
leader applies them first, so a failover in a storm takes longer.

A leader sends a heartbeat every 200 ms. A group whose followers are healthy and have applied everything is *quiescent*, and sends none: each node sends each
peer one keepalive at that interval, which lists their quiescent groups. A keepalive confirms no read and no lease. An entry, a fault or 0.5 s of silence restores the heartbeats.

A read confirms leadership with one heartbeat round (ReadIndex), shared by all concurrent reads of the group.
It depends on no clock. A follower gets its read index from the leader with its
serving lease.

## Failures of a replica

| Event | What happens |
| --- | --- |
| The leader's process dies | Its followers find the port closed and elect a leader without waiting for a timeout. |
| The leader's machine stops, pauses or is cut off | Followers campaign after 1 to 1.2 s of silence. Pre-vote keeps one cut-off follower from deposing a leader. |
| A group's own state thread stalls, or the node's main one | The stall does not count as its peers' silence. |
| A new leader is still replaying its log | After 0.4 s it hands over to a voter that has applied everything. |
| The leader's disk is full for 2 s | It hands over to a voter with space. |
| For 2 s, each write of the leader's log takes over 0.5 s | It hands over to a voter that syncs four times as fast, and otherwise stays. |
| The disks of a majority are slow | Elections and transfers wait for their syncs. A write that does not commit within 10 s is refused, and may still commit. |
| A periodic sync of the leader's store lasts 10 s | It hands over to a voter whose store works. |
| Less than 256 MiB is free | The node shrinks its log, and gets only the entries that cannot commit without it or that an erasure deletes. While it lacks other committed entries, it is unready and the status shows its replicas as waiting. A group without a majority that has 32 MiB refuses writes. It resumes by itself. |
| A log write, or a periodic sync of the store's directory, lasts 10 s | The node is unready until it ends, and the status shows its replicas as waiting. |
| A log write or `fdatasync` fails | The process halts. |
| The last log batch is torn | It is dropped at the next start. |
| An earlier batch is damaged | The log is cut there, with an error that names the file and offset. The node recovers as from an old disk. If a group has no other voter, the node refuses to start and changes nothing. |
| The oldest or the newest log file is missing | The replicas recover from their peers. Without another voter, the node refuses to start and changes nothing. |
| A follower's committed entries contradict its leader, after a majority of disks was lost | It stops, logs both positions and keeps its data; for a controller replica, the process exits. The check misses commits of the last 200 ms before a crash, and a follower that needs a snapshot gets the leader's state instead. |
| A running replica finds a wrong checksum | It stops. Once a leader confirms a majority without it, it is deleted and rebuilt. |
| A replica cannot apply an intact entry, or its outcomes differ from the majority's | It stops and keeps its data. |

## Log and snapshots

The log is a sequence of 32 MiB files, `wal-NNNNNNNNNN`. A node keeps the newest 256 MiB or 750,000 entries. It
keeps up to 12 times as much while a member of a group that it leads needs them. A state machine is flushed
when a file that it still depends on is due for deletion.

A restart reads the whole log, and replays the entries after each partition's last synced checkpoint. A node keeps those
below about 100,000 single writes or 500,000 queued ones. It postpones that work during a catch-up storm or an import,
and for up to 5 s after it. The memory for buffered changes and the size of the log are then the bounds.

A member that is further behind gets the leader's current state on a separate connection, with up to four chunks of 1 MiB in flight. A node
sends at most 4 snapshots at once, at a configured total rate. The log is kept from the
snapshot's index, within the limit above; a transfer that outlasts that limit is repeated. A row above 1 MiB travels in fragments.
Unsent rows that are overwritten during the transfer wait in an unlinked file in `store`. The transfer is also repeated if
they pass 4 GiB, or their keys 1/48 of the heap. A chunk that fails five times is logged.

An erasure deletes every log file up to the one that holds the purge. It waits 5 s for members that lag. A
member that is down for longer returns by snapshot.

## Peer connections

A connection opens with the first message, and closes after 2 to 4 minutes without one. Both sides check the feature levels, the cluster ID and
`cluster.restoreName`, and the side that dials checks the node ID. With TLS both must present a certificate of the cluster's authority; new
connections use reloaded certificates. Every frame and every log record has a CRC32C.

| Limit | Value | Past it |
| --- | --- | --- |
| One entry | 12 MiB | The proposal is refused. |
| Proposals that wait in one group | 2,048 entries or 32 MiB | The proposal is refused. |
| Unacknowledged entries per follower | 2 MiB | The leader waits. |
| Entries in a node's memory | 96 MiB | Synced ones are read from disk. Proposals are refused at twice that. |
| Bytes queued for one peer | 64 MiB | Frames are dropped, and Raft sends them again. |

### One process for each node ID

Each process has a random ID. When a node meets a new process of a peer, it fences one of the two for good:

| At the peer's address | Fenced process |
| --- | --- |
| The new process answers, or none within 3 s | The earlier one |
| Another process answers | The new one |

Nodes pass each fence on with their next message to a peer, ahead of it, and keep the last 4,096 in `log/peer-processes`. A new connection carries them only if the two nodes have different ones. A fenced process
exits when it reaches a peer. A node whose address has changed also asks its old address at its start, and exits unchanged if it still runs there.
Peers adopt an announced address only if the node no longer answers at its current one.

A node without the controller asks a seed and a random member for the cluster's state twice a second, and less often above 50 nodes, down to every 5 s.
A node that waits to join asks again after an eighth of the time that it has waited, and at least every 5 s, or every 10 ms for each seed if that is longer.

## Handoffs

A patient's content does not travel in outboxes, and no state thread decodes it.

1. The home records the handoff and announces it to each recipient. The patient takes no writes from then on.
2. The home's leader reads the stored rows on a worker, within a memory budget for the node. It folds a patient of up to 256 KiB, so that the
   recipients can send its image. It rewrites a larger one only to leave out purged values or, for a mirror, the keys, tombstones and held writes.
3. It commits them at each recipient's partition in chunks of up to 256 KiB, four at a time. The last chunk admits the patient.
4. It commits the end of the handoff. A former home then deletes its rows, and a remaining one reports.

A new leader continues after the last committed chunk if its rows are the same. Otherwise the recipient deletes the
chunks that it has. A chunk without a pending announcement is a late duplicate, and its data never enters the log.

While a new home awaits its copy, the former home's partition serves the export and administrators' reads of the patient.

A handoff can wait for disk space. If a purge, a legal hold or the removal of a team is queued behind it,
the leader sends only the new home's copy, and cancels the rest. Each mirror without all chunks deletes them and tells the directory, and the home stays pending.
The directory runs the queued operations, and then starts another handoff to the teams that still lack the patient. Only then does it answer the reassignment.

A node's handoffs share the `transfers` grant. If a partition commits no chunk for 2 s while other
handoffs wait, its handoffs give up their memory, and wait apart from the others until it commits again. That time then doubles, up to 8 s.

## Sweeps

| Work | Limit on each node |
| --- | --- |
| Purge calls | While the node has live writes, the next purge starts when the last has finished, or after 25 ms. Three nodes fence 3,000 purges in about 27 s, so give a large batch a long timeout. A purge gets a retryable error after 8 s, or at once if about 1,000 are waiting. Revokes do not wait. |
| Checkpoints and rewrites of blocks | One job at a time, followed by a pause twice as long. The pauses end after 15 minutes. |
| Compaction | 48 MiB/s, or the store's size in 5 minutes if that is more. The limit rises on an idle machine, and when flushes outpace it. |
| Any job of a sweep while pages or queued writes wait | A pause ten times as long, up to 10 s. In the first 15 minutes, it lasts until a storm has ended. |
| Rebuilding cached blocks after purges | 40 per second. A pull builds what it needs at once. |

## Overload of the HTTP server

| Client behavior | Response |
| --- | --- |
| A missing token or scope, or a declared body above 8 MiB | Refused after the headers. The body is not buffered. |
| Deeply nested or malformed JSON | Refused in one pass without recursion. |
| Many large bodies | 503 above 16 MiB per device or the node's budget. Bodies up to 4 KiB are still accepted. |
| Many requests or streams from one device | 503 with `Retry-After`. |
| Many pulls without a token | 503 above a device's limits for the same request, or above 1,024 in progress on the node. |
| A slow sender, or a handshake that never ends | Reset after the read timeout. |
| A reader that stops | It holds one shared page and at most 128 KiB of output (512 KiB if it was fast before), plus about 100 KiB in the kernel. It is reset after the write timeout, when memory is needed, or when a revoke affects its page. |
| Many idle connections | They are replaced at the connection limit. |
| A burst of handshakes and first token checks | They run behind the requests of established connections. |

## Java client

A client has at most 14 requests open: 3 streams, 4 other pulls, a pull of removals, 4 pushes, the team list and the status call. It adds one watch for each silent node. The first 3
teams in ID order get the streams, each at its leader. The others are polled every 5 s, or every 100 ms times the number
of teams if that is longer. While a team waits for its removals, only 2 of the 4 pulls may download a backlog. After 5 s of waiting, it pulls them without a token, which gets 401 if there are none.
The team whose last request is oldest gets the next connection, so repeated syncs with a timeout reach every team.

| Wait | Timeout | Then |
| --- | --- | --- |
| Connection | 5 s | The node is tried last for 60 s, by all requests. |
| Progress of a request or a stream | 20 s, plus up to 41 s for an upload in socket buffers | The same. |
| Watch of a silent node | Starts after 5 or 11 s without progress | The same, if another node cannot reach it either. |
| Token supplier | 10 s | The request uses the last token, as it does if the supplier throws. Without a valid token, the client still pulls removals, which its cursors authenticate. No token is stored. |
| Database that another client has open | 10 s | `SqliteStorage.open` throws `StorageException`. |

A push has up to 64 KiB at first. That limit halves after a failure, and doubles up to 512 KiB after a full push that is answered within 5 s. A sync pushes other patients' writes before one above 64 KiB.
The page size halves after a failure, and doubles each time the team is current. A request that the end of a sync cancels counts as a failure. A page that needs over 10 s at its rate so far is requested again with 64 KiB.
A page that arrives over about 1 s after it was built is stored only after a second request, which can be in the next sync. At most 8 such pages wait for a connection; older ones are downloaded again. From such a page on, the size also doubles after each page that takes under 5 s.

## TypeScript client

| Failure | What the client does |
| --- | --- |
| A node does not answer | Uses the next one, and tries that node last for 60 s. Streams open at the team's leader, and return to it. |
| A page needs over half a request timeout at its rate so far, or a sync is aborted | Requests pages of 64 KiB. The size doubles each time the team is current. |
| A page arrives over about 1 s after it was built | Stores it only after a second request, which can be in the next sync. From then on, the size also doubles after each page that takes under a quarter of a request timeout. |
| A push or page fails | Halves the size of the next one. Pushes start at 64 KiB and grow to 512 KiB. A write that always fails delays only its patient. Writes above 64 KiB have their own pushes. |
| `getToken` throws or blocks | Uses the last token that it returned. Without one, `sync` throws `TokenError`. |
| There is no valid token of the owner | Pulls each team's removals with its cursor and no token, which does not count as a sync. No token is stored. |
| The store is full or blocked | Keeps pushing, hides removed data at once, and tries to erase it every 10 s. `write` and `sync` throw `StoreError`. After a restart before the erasure, all teams are hidden until they are pulled. The marker for this is written in advance, and setting it needs no space: the client truncates a file and syncs it, so it also survives a power loss. In Node.js that file is `PATH-removals`. |
| A restore loses a removal that was stored without its page | Emits a `GapError`, and downloads the team again. If the store was full, it keeps only a 32-bit hash of the patient's ID until the next pull, also across a restart, and that is the error's `patient`. |
| A commit fails, but reaches the disk later | Deletes a write whose call has thrown, and emits `change`. If the process ends first, that write stays queued. |
| The store has a newer format | `open` throws a `StoreError` with the reason `newer_format`, and changes nothing. |
| The browser closes or deletes the open database | Reopens it, and stores its writes again. |

A following client uses at most 5 connections for pulls, so a browser's sixth is free for pushes. Three teams get a
stream, and the others are polled in turn. The clients in all tabs of one origin keep at most 4 streams at a node.
While teams are polled, each push of a write above 64 KiB replaces one stream, from that stream's next page on.
Pulls never wait for pushes. A team that has waited a poll interval for a connection pulls its removals on a sixth, without a token, which gets 401 if there are none.
While over six pulls and large pushes are open, a browser queues some. Each download then frees its connection at its first page after 5 s.
A `sync` starts with the teams whose last request is oldest, so repeated syncs with a timeout reach every team. During a `sync`, a following client polls all teams, and still pushes each write at once.
One of its uploads above 64 KiB outlives the start and the timeout of a `sync`, which sends the same write beside it. The first answer ends both.

## Replay

Both clients keep each applied write for 72 hours after their copy includes it, up to 10,000 writes. A write expires only after a pull has
confirmed its history, and only if both the tablet's clock and the header `Date` of the latest response show that the time has passed. A purge erases it with its record.

A state names no purged record and a change has no key. So a write gets a status call in the same sync if a state
lacks its record or its values, or if the change with its version has other operations. The store confirms no removal until a resync has ended and that call is answered.

A response whose `Epochsync-History` differs from the stored one starts the replay, before a removal in it erases anything. The client queues its
applied, held and discarded writes again, under their keys and before the others. Each gets a further result.

| Rule | Reason |
| --- | --- |
| A write that was held or discarded, or was sent without an answer, gets `needsReview`, and is hidden until it is answered. | A reviewer may have discarded it. |
| A new write is sent only after a response in the same sync, and again after a failed request. If needed, an empty push gets one. | Otherwise every write from the outage would count as unanswered. |
| Up to 256 own writes at the top of a base move into `after`. | A nurse's successive notes are applied again without a review. |
| A write that the copy had included is hidden until it is answered, and so are its queued dependents. | A colleague may have replaced its values. |

Only a sync shows whether a tablet has the only copy of these writes. While it has any, `wipe` needs `force` unless a `sync` has succeeded in the
last 10 s. It throws `unverified_writes` in Java and `UnverifiedWritesError` in TypeScript, and only if no write is queued or rejected.

Until an undeclared restore has closed the cluster, the replay starts when a pull gets `history_changed` or lacks an acknowledged write, a push gets `dependency_lost`, or a
status call does not know an applied write whose key cannot have expired. In that case an unanswered write needs no review.

### Removed patients

A removal does not say whether another team of the tablet is about to deliver the patient. While a patient has no copy, the client hides its
applied, held and discarded writes, confirms no removal, and asks for their status in each sync.

| Event | Applied writes | Held and discarded writes |
| --- | --- | --- |
| A copy arrives | Kept | Shown again |
| The status call says that a discarded write is held or applied | | Listed with that status |
| The status call does not know the write | Replayed, unless its key may have expired | Replayed, if held |
| The status call omits the patient from `accessiblePatients` | Erased | Erased |
| The patient is purged, or the device is revoked and has no valid token | Erased | Erased |
| A status call that follows the removal has no valid token of the owner | Erased when they expire | Erased |

That is a 401 or a missing or foreign token. Another refusal, such as 413, counts only while pulls with the token are refused too, or if no team is left.

A former member's pull without a valid token learns that its device is revoked from the partition of the user. If that does not answer
within 2 s, the removal has the reason `membership_revoked`, and the last row applies. It also applies if the device is revoked after the removal.
