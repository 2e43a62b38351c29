-- A difference in docs/queries.md: under DISTINCT ON, a select list runs only for the returned rows.
-- Without ORDER BY, PostgreSQL evaluates a select list also for the rows that DISTINCT ON discards.
CREATE SEQUENCE s;
CREATE TABLE t (k int PRIMARY KEY, g int);
INSERT INTO t VALUES (1, 1), (2, 1), (3, 2), (4, 2);
SELECT DISTINCT ON (g) nextval('s') FROM t;
SELECT DISTINCT ON (k) nextval('s'), generate_series(1, 2) FROM t WHERE k < 3;
