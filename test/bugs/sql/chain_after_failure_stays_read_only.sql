-- In PostgreSQL an error undoes its block's READ ONLY, so the block that AND CHAIN then starts can write.
CREATE TABLE item (id int);
BEGIN READ ONLY;
SELECT 1 / 0;
ROLLBACK AND CHAIN;
INSERT INTO item VALUES (1) RETURNING id;
COMMIT;
