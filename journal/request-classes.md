# Where pulls wait, and why cores are idle

## Problem

In the full-size storm of 0.4.0, the poll of an online tablet had a p99 of 11.4 s. From 15 s on, 8 of 48 cores were idle while 22,000 pulls
were open, and the servers sent under half of what their links carry.

## Question for separate machines

In which queue do polls and catch-ups wait: for a handshake, the state thread, memory, a build or the egress window? On loopback the egress window
never fills, and no tunnel competes for the cores, so one machine cannot tell. Three servers and five generators at scale 0.25 have the full load per node.
