# Partitioning

## Problem

A catch-up reads everything of one team, a write belongs to one patient, and 60,000 patients a day change teams.
Whichever key places the data, one of these crosses partitions. In the reference storm there are 44,000 team
pulls, 4.3 million queued writes and about 1,000 reassignments.

## Options

These were compared by calculation; only the chosen one was built.

| Option | Catch-up | Push of 108 writes | Reassignment |
| --- | --- | --- | --- |
| By patient | 64 partitions and a cursor with 64 offsets; 47 GB cross the network twice; one slow partition delays every tablet | up to 64 commits | one commit |
| By patient, with a derived feed per team | one partition | two commits for every write, on up to 64 partitions | one commit and two messages |
| **By team, with a copy of each shared patient** | one partition, from local blocks | one commit, and more for the 10% of writes on shared patients | about nine commits in sequence |

On the test machines a byte of egress costs 4 to 8 ns of CPU, so a second crossing of 47 GB alone would use 190 to
380 of the 720 core-seconds that the 15 s goal allows.

## Decisions that followed

- **One state thread per node**, for Raft and all partitions. Partitions on separate threads would need a hand-off
  for every message between them and for the shared log, and the simulation would not cover their interleavings.
  The price: a node's apply rate is that of one core, so a cluster grows by nodes of up to about 8 cores.
- **Routing guesses first.** A push goes to its hinted team without a directory lookup, because the team checks
  everything again when it applies the entry. A wrong guess costs one wasted commit.
- **The directories are read in order, patient and then user.** The first sketch read them in parallel. Then a
  write could be held although there was no instant at which its author lacked access. With this order, and with
  the home checking that the assignment epoch is still the one that was read, the user's read is such an instant.
- **Trims are lazy**, one entry per partition and second. A new leader ships untrimmed messages again, and the inbox
  drops them.
