-- A difference in docs/writes.md: a multi-row INSERT takes its sequence values before it writes the rows.
-- PostgreSQL takes no sequence value for the rows after the one that fails.
CREATE TABLE t (id serial, n int CHECK (n > 0));
INSERT INTO t (n) VALUES (0), (1), (2);
INSERT INTO t (n) VALUES (1) RETURNING id;
