# What the servers compute at full size

## Question for separate machines

The [table](time-profile.md) names the threads that are busy directly after loading, but no profile was taken. Which code do the workers, the state threads and
the HTTP threads run in each phase? One machine has idle cores after loading, and packets cost it almost nothing, so this needs 12 servers and 20 generators.
