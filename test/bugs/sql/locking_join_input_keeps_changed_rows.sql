-- A difference in docs/writes.md: a locking input returns the rows that its statement has changed, as in PostgreSQL's merge join.
-- PostgreSQL's default plan streams the locking input, which then skips the rows that the statement has changed.
CREATE TABLE t (id int PRIMARY KEY, n int);
INSERT INTO t SELECT i, 0 FROM generate_series(1, 6) i;
MERGE INTO t USING (SELECT id FROM t ORDER BY id FOR UPDATE) s ON t.id = s.id + 1 WHEN MATCHED THEN UPDATE SET n = 1;
SELECT array_agg(n ORDER BY id) FROM t;
