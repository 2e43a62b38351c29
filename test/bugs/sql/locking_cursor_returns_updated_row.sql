-- A FOR UPDATE cursor skips the rows that its transaction has updated or deleted since DECLARE.
CREATE TABLE t (id int PRIMARY KEY, v int);
INSERT INTO t VALUES (1, 0), (2, 0), (3, 0), (4, 0);
BEGIN;
DECLARE c CURSOR FOR SELECT * FROM t ORDER BY id FOR UPDATE;
FETCH c;
UPDATE t SET v = 1 WHERE id = 2;
DELETE FROM t WHERE id = 3;
FETCH ALL c;
COMMIT;
