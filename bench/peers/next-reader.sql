-- Precedes each catch-up query. The pgbench clients divide the rows of reader among them.
\set id :iteration * :client_count + :client_id + 1
\set iteration :iteration + 1
SELECT team, seq FROM reader WHERE id = :id \gset
