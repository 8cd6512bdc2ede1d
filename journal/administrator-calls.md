# Administrator calls: at most once, with a result

## The problem

On 0.1.0, a grant was sent to a node under SIGSTOP. The CLI timed out and repeated it on another node, and the user was
then revoked. When the node resumed, it read the first request from its socket and granted access again. The directory
removed duplicates by a random ID that each node drew for itself, so it saw two requests. Responses were `{}`, so a
mistyped purge, an ignored revoke and a skipped import looked like successes.

A copy can wait in a proxy, an accept queue, a socket buffer, the node that read it, a peer link, or a leader's admission
and command queues. A check at the HTTP edge covers only the first three.

## Decisions

The alternatives below were rejected by reasoning. None was built and measured.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where is a repeat recognized? | In the directory that applies it (`CallLedger`), atomically with the change. The controller does the same for cluster calls (`RecentCalls`). | One table of responses in front: a copy that has passed it can still run late. |
| Where is a reused key detected? | In the partition that the key hashes to, which costs one more commit for each request with a key. | At the target: two requests for different users never meet. |
| Where is the expiry checked? | By the leader, as it gives the log entry its time. | In the state machine: the same comparison with the same time, but each command needs a stored wrapper. |
| On which clock? | The receiving node reads the leader's clock and adds the remaining duration. A sample is shared for 1 s. | An absolute deadline of 8 s: with the fault test's jumps of 40 s, a leader that is ahead would refuse every revoke. |
| When is a key removed? | On a replicated clock that advances at most 10 s for each entry. | A horizon on entry times: after one jump of a day, it would refuse calls for a day. |
| What if the ledger is full? | Drop the call whose retention ends first. | Refuse new calls: an import could then block a revoke. |
| What if the caller's clock is behind? | The refusal has `serverTime`, and the CLI repeats the call with that offset. | A duration in the header: it restarts after each delay. |

For callers without the headers, a thread reads both clocks every 50 ms, and a gap of 500 ms is a pause. Each check also
reads the clocks, because an I/O thread can wake before that thread. A request's arrival is taken from the kernel
(`tcpi_last_data_recv`), so a long accept queue does not make it look new. The second after a pause is refused too, for
packets that were retransmitted to a suspended machine. The check is repeated before each attempt inside the cluster.

## Cases that the first design missed

- **A batch with a gap.** If a grant got 503 and the following revoke succeeded, a repeat would run the grant and skip
  the revoke as a duplicate. Calls after a 503 for the same target no longer run.
- **Retries inside the cluster.** After a leader change, a call without a key would report `already_member` for its own
  grant. It gets a random ID, which is stored for 30 s.
- **A mistyped purge, twice.** A purge still blocks a missing ID, because the record can be in an offline tablet's queue.
  The second attempt then found a purge marker, and would have reported `already_purged`. Each purge stores its missing IDs.
- **A device that had lost its team.** Its registry row was deleted, so it would have been reported as never seen. The
  row now stays. Pulls are committed up to 2 s late, so a negative answer is checked again after that time.

## Limits

- The controller creates teams in batches without a deadline, and a sweep has none. Neither can undo another call.
- A device that has only pushed, or whose row 0.1.0 deleted, counts as never seen. It is revoked all the same.
- The ledger is in memory. Its cost at the limit of 50,000 calls for each partition has not been measured.
