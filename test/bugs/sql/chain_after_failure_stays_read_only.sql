-- In PostgreSQL an error undoes its block's READ ONLY, so the block that AND CHAIN then starts can write.
CREATE TABLE item (id int);
BEGIN READ ONLY;
SELECT 1 / 0;
ROLLBACK AND CHAIN;
INSERT INTO item VALUES (1) RETURNING id;
COMMIT;
-- A mode that was itself chained survives an error.
BEGIN READ ONLY;
COMMIT AND CHAIN;
SELECT 1 / 0;
ROLLBACK AND CHAIN;
SHOW transaction_read_only;
ROLLBACK;
-- A mode that was set inside an open savepoint does not survive the rollback.
BEGIN;
SAVEPOINT first;
SET TRANSACTION READ ONLY;
ROLLBACK AND CHAIN;
SHOW transaction_read_only;
ROLLBACK;
-- A chained mode also survives the statements that a failed block refuses.
BEGIN READ ONLY;
COMMIT AND CHAIN;
SELECT 1 / 0;
SELECT 1;
ROLLBACK AND CHAIN;
INSERT INTO item VALUES (2) RETURNING id;
ROLLBACK;
