-- A constant key of grouping sets is NULL only in the result column that it names.
CREATE TABLE t (id int);
INSERT INTO t VALUES (5);
SELECT 1 a, 1 b, id FROM t GROUP BY GROUPING SETS ((1), (id)) ORDER BY id;
