SELECT body FROM change JOIN assignment USING (team, patient)
WHERE team = :team AND seq > :seq
ORDER BY seq;
