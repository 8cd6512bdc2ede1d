# Held writes of a moving patient

`GET held/teams` added the totals of the partitions. With eight patients that moved continuously on three local nodes, 3,116 of 4,852 totals were too high,
because the source lists a patient until its handoff ends. All 2,524 listings were right. In the simulation, delayed packets also gave a total of 0.

- **Rejected: totals, with a retry after a departure.** A stalled handoff is listed twice for as long as it lasts, and continuous moves never leave a quiet round.
- **Not enough: a count for each patient, without duplicates.** If the recipient's acknowledgement is lost, the assignment finishes while the source still lists
  the patient. `HeldListingTest` then found a write in the listing of a team that had already passed the patient on.
- **Chosen: `MovingPatients`,** for the counts and the listing. A patient that departed during the query, or that only a source lists, is read at its home.
  If the home does not have it yet, the source counts only if the directory still has that handoff's assignment epoch. It replaces the listing's second round.

The coordinating node now holds the ID of each patient with held writes during a count. With 50,000 such patients on four shared cores, a count took about 25 ms before and 50 to 80 ms after.
