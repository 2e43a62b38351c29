-- A FOR UPDATE cursor of PL/pgSQL skips the rows that its transaction has updated since OPEN.
CREATE TABLE t (id int PRIMARY KEY, v int);
INSERT INTO t VALUES (1, 0), (2, 0), (3, 0);
CREATE FUNCTION list_ids() RETURNS SETOF int LANGUAGE plpgsql AS $$
DECLARE
    c CURSOR FOR SELECT id FROM t ORDER BY id FOR UPDATE;
BEGIN
    FOR fetched IN c LOOP
        UPDATE t SET v = 1 WHERE id = 2;
        RETURN NEXT fetched.id;
    END LOOP;
END $$;
SELECT * FROM list_ids();
