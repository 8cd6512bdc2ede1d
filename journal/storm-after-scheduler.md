# The storm with bundles, warm followers, the scheduler and leader moves

## Question for separate machines

Does the main job reach 15 s at full size with these four, and what do a slow server, a cut server and a lost zone now cost? Three servers [predict the healthy storm](full-size-stacks.md),
but there each is a peer of all others and a zone by itself, so the faults and the copysets need 12 servers and 20 generators.
