-- The end of a subtransaction restores the access mode of its parent.
CREATE TABLE t (id int PRIMARY KEY);
BEGIN;
SAVEPOINT s;
SET TRANSACTION READ ONLY;
RELEASE s;
SHOW transaction_read_only;
INSERT INTO t VALUES (1);
COMMIT;
SELECT count(*) FROM t;
