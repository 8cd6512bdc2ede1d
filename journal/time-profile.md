# Where the time goes at full size

## Question for separate machines

Release 0.4.0 took 22.8 s where its machines could move the bytes in 7.8 s. How much of that do stored states and spans, the warm-up, the
egress window and the removal of broadcasts save together, and what limits the storm now? Three servers share all partitions, and have
neither the fan-out nor the skew of twelve, so this needs the full size: 12 servers and 20 generators.
