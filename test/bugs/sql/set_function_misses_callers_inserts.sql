-- Each row of a volatile SQL set function sees the rows that its caller has inserted so far.
CREATE TABLE t (n bigint);
CREATE FUNCTION list_counts() RETURNS SETOF bigint LANGUAGE sql AS 'SELECT (SELECT count(*) FROM t WHERE g = g) FROM generate_series(1, 3) g';
INSERT INTO t SELECT list_counts();
SELECT n FROM t ORDER BY n;
