CREATE TEMPORARY TABLE unsorted (team int, seq bigint, patient int, body text);
\copy unsorted FROM change.tsv
-- A heap in the order of the primary key is the best case for a catch-up.
CREATE TABLE change AS SELECT * FROM unsorted ORDER BY team, seq;
ALTER TABLE change ADD PRIMARY KEY (team, seq);
CREATE SEQUENCE change_seq START 1000000000;

CREATE TABLE assignment (team int, patient int, PRIMARY KEY (team, patient));
\copy assignment FROM assignment.tsv
CREATE TABLE reader (id serial PRIMARY KEY, team int, seq bigint);
\copy reader (team, seq) FROM reader.tsv

VACUUM (FREEZE, ANALYZE) change, assignment, reader;
CHECKPOINT;
