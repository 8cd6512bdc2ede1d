-- IS TRUE prevents a join. The plan is one ordered index scan that probes a hash table.
SELECT body FROM change
WHERE team = :team AND seq > :seq
  AND (patient IN (SELECT patient FROM assignment WHERE team = :team)) IS TRUE
ORDER BY seq;
