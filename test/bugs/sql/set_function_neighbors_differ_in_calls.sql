-- A difference in docs/queries.md: a set-returning function's arguments run first, and only the list's volatile calls run again at its end.
-- PostgreSQL evaluates a select list from left to right, together with the arguments of its set-returning functions.
CREATE SEQUENCE s;
SELECT nextval('s'), generate_series(1, nextval('s')::int % 3) FROM generate_series(1, 4);
-- It evaluates the defaults of a single VALUES row, and an expression that is not volatile, also at the end of the set.
CREATE TABLE t (id serial, n int);
INSERT INTO t (n) VALUES (generate_series(1, 2));
SELECT currval('t_id_seq');
SELECT 1 / n, generate_series(1, n) FROM generate_series(0, 1) n;
