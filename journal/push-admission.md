# Admission of bulk pushes

## Problems

**A livelock.** In a full-size storm after a restart, one node had 5,231 open pushes and answered almost none. Waiting commands never
expired, the router sent a forwarded one again after 1.5 and 4.5 s, and tablets repeated their pushes after 20 s. Each repeat also
loaded its whole patients. In the end, only abandoned commands ran.

**Windows fitted to loopback.** A node committed 36 KiB of bulk writes at a time, and had 16 times as much JSON parsed and
unanswered: about 21 pushes. A push counted until its last mirror had answered, which takes up to nine round trips. With round trips of
20 to 200 ms, latency and not CPU time limited the rate. The push step's p99 was 37 s at full size.

## Decision

| Mechanism | Replaces |
| --- | --- |
| Unparsed pushes and commands wait in one queue, by the arrival of their request. Work counts only while it is parsed or committed. | Three queues, and waits for mirrors that held their windows |
| `BulkLimit` grows while the median live push takes under 25 ms, or while the backlog would wait over 8 s. | `WriteWindows`, its scaling by the fastest commit, and `DrainController` |
| A slow command stops counting for the node, but not for its partition. | A window that admitted more work when work was slow |
| A push has a deadline, which a closed connection ends and peer calls carry. A remote command is polled. | Copies of the command |
| A repeated key loads the patient's ledger, and decodes no record. | A load of the whole image |

A repeat from a tablet does not join its first attempt. The tablet has closed that connection, which cancels whatever has not started.

With one partition and one worker per node, 1,000 devices got the results of 110 first writes each in 3.8 s. After a checkpoint, they got those of
the same pushes in 4.5 s, without a failed attempt. The deadlines and the cheaper load were not measured separately.

## Measurements

Three servers and the generator shared 4 cores of a machine whose load average was 30 to 70 on 32 cores. **Each row is one run, and equal runs
differ by 30%.** 3,000 tablets pushed 320,000 writes to 16 partitions, under 1,000 live writes/s, with TLS and zero violations. The kernel had no netem, so a
patched `Messenger` delayed each frame. The live write p99 of 0.6 to 3.7 s mostly falls into the first seconds, when handshakes and the generator take the cores. The table has the median of seconds 5 to 10.

| Added round trip | Limit | Push step p99, s | Catch-up p99, s | Live write p50, ms |
| --- | --- | --- | --- | --- |
| 50 ms | Fixed at 36 KiB | 22.5 | 26.5 | 237 |
| 50 ms | Adaptive, with a target wait of 2 s | 7.3 | 10.1 | 339 |
| 50 ms | **Adaptive, 8 s** | 9.7 | 12.8 | 96 |
| None | Fixed at 36 KiB | 7.3 | 9.6 | 24 |
| None | Adaptive, 2 s | 7.6 | 11.1 | 390 |
| None | **Adaptive, 8 s** | 6.0 | 7.6 | 18 |

The previous windows, in a build that also lacked the changes to blocks, segments and codecs, took 9.5 and 12.7 s with the 50 ms. `DrainController` and
the scaling had widened them, so this load is too small to show the limit that 12 machines met.

## Wrong guesses

- **A short target wait would cost little.** When the CPU is the limit, a larger window drains nothing sooner, and live writes queue behind it.
- **A command could stop counting after a fixed 500 ms.** If all commands take longer, the limit bounds nothing. That probably caused a live write p99
  of 20 s in a heavier run, which was not repeated. The time now follows the mean commit time.
- **Starting tasks in slices of 2 ms would keep the window empty while the state thread is saturated.** It still filled, because applying
  an entry gets a slice of the same length and needs more. The slices stay, because they bound one task. Their gain was not measured alone.
- **One partition could always be limited to a share of the memory for pushes.** That refused bursts to a healthy leader. The share applies only after a second without progress.

## Left

[The scheduler](scheduler.md#why-cores-are-idle) has since replaced both targets of live pushes by one of 75 ms, which [rises with the latency without a backlog](distant-replicas.md#the-storm).

The limit cannot tell delay that it causes from delay that it must cover. A backlog that needs over 8 s at full speed therefore raises it to 1 MiB, and
a node that is short of CPU then delays live writes by the time that 10,000 writes take. Probing with a smaller limit, as BBR does, or a
target relative to the peers' round trip could separate the two. Neither was tried, because both need the round trips of real machines.
