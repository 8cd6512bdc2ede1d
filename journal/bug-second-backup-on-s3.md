# A second `backup run` on an S3 target was not refused

A developer (a model) found it as a remainder of [T103](bug-concurrent-exports.md), by reading.

**Cause.** Only a directory had a lock. Two runs that wrote different backups into one bucket deleted each other's files, and each reported
without the other's backups, so `backupsExpireAt` could become null while one of them remained.

**Fix.** `FileLease`: the holder creates the next of a series of numbered files every 2 s. A second run exits as soon as the number changes,
and takes over after 10 s without a change. The former holder then cannot create its next file, and exits.

**Rejected.** One object that is replaced with `If-Match` needs fewer requests, but more from the S3 server than 0.3.0 did. An expiry time in
the file would compare two machines' clocks.

**First attempt.** An independent tester (a model) broke it twice. A paused run that continued wrote one more segment, which ended its successor too, so
`GuardedStore` now checks the lease before every change. A run in another PID namespace with the same host name took the holder for dead, so a process ID
now counts only within one boot and namespace.

**Test.** `RecoveryDrillIT` starts a second run on MinIO. `FileLeaseTest` covers the takeover.

**Cost.** Three requests every 2 s. After a kill on another host, or in another container, the archive resumes 10 s later. A run
that is paused between its check and its upload can still end its successor, which must then be started again; segments are never overwritten.
